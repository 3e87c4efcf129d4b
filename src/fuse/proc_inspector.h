#pragma once

#include <functional>
#include <optional>

#include "fuse/caller_reader.h"
#include "fuse/mount_table.h"
#include "fuse/system_call.h"
#include "runtime/real/thread_pool.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// Inspects callers through /proc and their memory. That memory may be a mapping of this mount, so
// `memory_threads` access it.
class ProcInspector final : public CallerInspector {
 public:
  explicit ProcInspector(ThreadPool& memory_threads) : memory_threads_(memory_threads) {}

  // Call it once the file system is mounted.
  void set_device_id(dev_t device_id) {
    device_id_ = device_id;
    mount_table_.emplace(device_id);
  }

  // A thread whose reply is delayed still sleeps, as if it had run since. `flush_replies` must wake it.
  void set_reply_flusher(std::function<void()> flush_replies) { flush_replies_ = std::move(flush_replies); }

  // path_call.cc
  Task<std::optional<PathCall>> inspect_path_call(pid_t thread_id) override;

  // system_call.cc
  Task<bool> is_call_unknown(pid_t thread_id) override;
  Task<bool> is_descriptor_call(pid_t thread_id) override;
  Task<bool> may_return_times(pid_t thread_id) override;
  Task<bool> is_changing_directory(pid_t thread_id) override;
  Task<bool> may_rename(pid_t thread_id) override;
  Task<bool> is_lookup_retried(pid_t thread_id) override;
  Task<std::optional<OpenCall>> inspect_open_call(pid_t thread_id) override;
  Task<uint64_t> read_register_hash(pid_t thread_id) override;
  Task<CreateCall> inspect_create_call(pid_t thread_id) override;
  Task<TruncationCall> inspect_truncation_call(pid_t thread_id) override;
  Task<std::optional<uint64_t>> find_spliced_file_size(pid_t thread_id) override;
  bool can_observe_preemption(pid_t thread_id) override;
  Task<> wait_for_preempted_threads(std::vector<pid_t> thread_ids) override;
  Task<> wait_for_call_return(pid_t thread_id) override;

  // caller_memory.cc
  Task<WriteCall> inspect_write_call(DirectTransfer transfer, Bytes data, bool is_at_possible_size) override;
  Task<bool> is_asynchronous_write(DirectTransfer transfer) override;
  Task<std::optional<size_t>> count_descriptors(DirectTransfer transfer) override;
  Task<std::optional<std::vector<InodeId>>> list_open_files(pid_t thread_id) override;
  Task<Status> fill_mapped_buffer(DirectTransfer transfer, ByteChain data,
                                  std::vector<InodeId> inode_ids) override;

  // linux_capabilities.cc
  LinuxCapabilities read_linux_capabilities(pid_t thread_id) override;
  bool lacks_set_id_capability(pid_t thread_id) override;

  std::vector<uint32_t> read_supplementary_groups(pid_t thread_id) override;
  ThreadKind read_thread_kind(pid_t thread_id) override;
  PendingSignals read_pending_signals(pid_t thread_id) override;
  bool has_descriptor_table(pid_t thread_id) override;
  std::optional<std::vector<uint32_t>> list_ancestor_users(pid_t thread_id) override;
  Task<std::string> read_job_id(pid_t thread_id) override;
  bool has_thread_ended(pid_t thread_id) override;

 private:
  // These wait for a lock that an execve(2) of the thread holds. It may be waiting for the transfer.
  Task<SystemCall> read_transfer_call(pid_t thread_id);
  Task<std::optional<std::vector<InodeId>>> read_open_files(pid_t thread_id, bool is_writable_only);
  Task<WriteCall> read_write_call(DirectTransfer transfer, Bytes data, bool is_at_possible_size);
  Task<bool> has_left_write_call(DirectTransfer transfer);
  Task<Status> store_into_mappings(DirectTransfer transfer, ByteChain data, std::vector<InodeId> inode_ids);

  ThreadPool& memory_threads_;
  // Reading an environment waits for a lock that the process can hold during a request to this mount. Such
  // reads must not occupy all threads of `caller_reader_`.
  Semaphore environment_reads_{4};
  CallerReader caller_reader_;
  CallerReader transfer_call_reader_;  // A page fault cannot block its threads.
  dev_t device_id_ = 0;
  std::optional<MountPointTable> mount_table_;
  std::function<void()> flush_replies_ = [] {};
};

}  // namespace ridge
