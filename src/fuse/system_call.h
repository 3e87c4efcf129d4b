#pragma once

// FUSE does not say which system call caused a request. These functions read it from /proc, and need the
// thread to be waiting for the request's reply.

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_types.h"
#include "runtime/real/thread_pool.h"
#include "runtime/task.h"

namespace ridge {

// Returns zero on failure. It sends no request to the file system.
dev_t read_device_id(const std::string& path);

inline constexpr int64_t kNoSystemCall = -1;

struct SystemCall {
  int64_t number = kNoSystemCall;  // Also if the mount may not inspect the thread.
  std::array<uint64_t, 6> arguments{};
  bool is_running = false;  // It has used `max_cpu_time`, so it waits for no reply.
};
// A worker of io_uring has the number of io_uring_enter(2), and no arguments.
// The result is kNoSystemCall if the thread uses `max_cpu_time` without sleeping.
Task<SystemCall> read_system_call(pid_t thread_id, Duration max_cpu_time = Duration::max());

// All members are zero if the mount may not inspect the descriptor.
struct DescriptorInfo {
  uint64_t position = 0;
  int flags = 0;
  InodeId inode_id{};
};
DescriptorInfo read_descriptor_info(const std::string& info_path);
DescriptorInfo read_descriptor_info(pid_t thread_id, uint32_t descriptor);

// Returns the kernel's cached size of the file that the thread reads with sendfile(2) or splice(2). Returns
// nullopt for a page fault or another call, and if the mount may not inspect the thread.
Task<std::optional<uint64_t>> find_spliced_file_size(pid_t thread_id);

// Waits, for at most a second, until each thread sleeps or has had CPU time. They need not wait for a reply.
Task<> wait_for_preempted_threads(std::vector<pid_t> thread_ids);
// For a call that has at most a request left that the mount answers at once. Waits, for at most 10 s, until
// the thread stays asleep or has had more CPU time than the rest of the call needs.
Task<> wait_for_call_return(pid_t thread_id);

// True if the thread's system call repeats its path lookup once after ESTALE. False if it is not known to.
Task<bool> is_lookup_retried(pid_t thread_id);

// A call that may create a regular file. No member is set for any other call.
struct CreateCall {
  bool is_mknod = false;
  bool has_unknown_flags = false;  // Also if the mount may not inspect the thread.
  std::optional<int> open_flags;
};
Task<CreateCall> inspect_create_call(pid_t thread_id);

}  // namespace ridge
