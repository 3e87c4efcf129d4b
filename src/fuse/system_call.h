#pragma once

// FUSE does not say which system call caused a request. These functions read it from /proc, and need the
// thread to be waiting for the request's reply.

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>

#include "fuse/caller_reader.h"
#include "protocol/namespace_types.h"
#include "runtime/runtime.h"

namespace ridge {

// Returns zero on failure. It sends no request to the file system.
dev_t read_device_id(const std::string& path);

inline constexpr int64_t kNoSystemCall = -1;

struct SystemCall {
  int64_t number = kNoSystemCall;  // Also if the mount may not inspect the thread.
  std::array<uint64_t, 6> arguments{};
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
  bool is_running = false;  // It has used `max_cpu_time`, so it waits for no reply.
};
// A worker of io_uring has the number of io_uring_enter(2), and no arguments.
Task<SystemCall> read_system_call(pid_t thread_id);
// The same for a thread that may not be waiting. The read then waits for a lock of execve(2), so a thread of
// `reader` makes it. The result is kNoSystemCall if the thread uses `max_cpu_time` without sleeping.
Task<SystemCall> read_system_call(pid_t thread_id, CallerReader& reader, Duration max_cpu_time);
// Returns once execve(2) has replaced the thread's memory, and has not yet loaded the program. In between it
// holds that lock and, before Linux 7.3, waits for the transfers of libaio.
Task<> wait_for_execve(pid_t thread_id);

uint64_t hash_registers(const SystemCall& call);
// Returns nullopt unless `call` is open(2), openat(2) or creat(2).
std::optional<int> find_open_flags(const SystemCall& call);

// All members are zero if the mount may not inspect the descriptor.
struct DescriptorInfo {
  uint64_t position = 0;
  int flags = 0;
  InodeId inode_id{};
};
DescriptorInfo read_descriptor_info(const std::string& info_path);
DescriptorInfo read_descriptor_info(pid_t thread_id, uint32_t descriptor);

}  // namespace ridge
