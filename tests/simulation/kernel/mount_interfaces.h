#pragma once

// The interfaces of src/vfs on a Kernel. The mount's process calls them.

#include "simulation/kernel/thread.h"

namespace ridge::kernel {

class SimulatedKernelCache final : public KernelCache {
 public:
  explicit SimulatedKernelCache(Kernel& kernel) : kernel_(kernel) {}

  Task<Result<CachedAttributes>> access_path(HelperPool pool, const std::string& path, PathAccess access,
                                             SharedThreadId thread_id) override {
    return run_access(pool, path, access, std::move(thread_id));
  }
  bool invalidate_attributes(InodeId inode_id) override;
  void revoke_attributes(uint64_t node_id, TimePoint deadline) override {
    if (get_time() < deadline) invalidate_attributes(InodeId{node_id});
  }
  Task<> invalidate_pages(InodeId inode_id, ByteRange range) override;
  Task<> raise_size(InodeId inode_id, uint64_t size) override;
  const std::string& get_mount_point() const override { return mount_point_; }
  bool is_at_mount_point() const override { return true; }

 private:
  Task<Result<CachedAttributes>> run_access(HelperPool pool, std::string path, PathAccess access,
                                            SharedThreadId thread_id);
  Task<> run_job(HelperPool pool, Task<> job);

  Kernel& kernel_;
  const std::string mount_point_ = "/mnt";
};

class SimulatedInspector final : public CallerInspector {
 public:
  // Without `may_inspect_calls`, each system call is unknown.
  SimulatedInspector(Kernel& kernel, bool may_inspect_calls)
      : kernel_(kernel), may_inspect_calls_(may_inspect_calls) {}

  Task<bool> is_call_unknown(pid_t /*thread_id*/) override { co_return !may_inspect_calls_; }
  Task<bool> is_descriptor_call(pid_t thread_id) override { co_return get_call(thread_id).kind == kFstat; }
  Task<bool> may_return_times(pid_t thread_id) override {
    co_return !may_inspect_calls_ || get_call(thread_id).kind == kStat || get_call(thread_id).kind == kFstat;
  }
  Task<bool> is_changing_directory(pid_t /*thread_id*/) override { co_return false; }
  Task<bool> may_rename(pid_t thread_id) override {
    co_return !may_inspect_calls_ || get_call(thread_id).kind == kRename;
  }
  Task<bool> is_lookup_retried(pid_t thread_id) override {
    co_return get_call(thread_id).kind == kStat || get_call(thread_id).kind == kOpen;
  }
  Task<uint64_t> read_register_hash(pid_t thread_id) override { co_return get_call(thread_id).register_hash; }
  Task<std::optional<OpenCall>> inspect_open_call(pid_t thread_id) override {
    const SystemCall call = get_call(thread_id);
    co_return call.kind == kOpen ? std::optional(OpenCall{call.open_flags, call.register_hash})
                                 : std::nullopt;
  }
  Task<CreateCall> inspect_create_call(pid_t thread_id) override;
  Task<std::optional<PathCall>> inspect_path_call(pid_t thread_id) override {
    co_await yield_now();
    co_return get_call(thread_id).path_call;
  }
  Task<TruncationCall> inspect_truncation_call(pid_t thread_id) override {
    co_return get_call(thread_id).kind == kFtruncate ? TruncationCall::kFtruncate : TruncationCall::kUnknown;
  }
  Task<std::optional<uint64_t>> find_spliced_file_size(pid_t /*thread_id*/) override {
    co_return std::nullopt;
  }
  Task<WriteCall> inspect_write_call(DirectTransfer /*transfer*/, Bytes /*data*/,
                                     bool /*is_at_possible_size*/) override {
    co_return {may_inspect_calls_ ? AppendFlag::kNone : AppendFlag::kUnknown};
  }
  Task<bool> is_asynchronous_write(DirectTransfer /*transfer*/) override { co_return false; }
  Task<std::optional<size_t>> count_descriptors(DirectTransfer /*transfer*/) override {
    co_return std::nullopt;
  }
  Task<Status> fill_mapped_buffer(DirectTransfer /*transfer*/, ByteChain /*data*/,
                                  std::vector<InodeId> /*inode_ids*/) override {
    co_return {};
  }

  std::vector<uint32_t> read_supplementary_groups(pid_t /*thread_id*/) override { return {}; }
  LinuxCapabilities read_linux_capabilities(pid_t /*thread_id*/) override { return {}; }
  bool lacks_set_id_capability(pid_t /*thread_id*/) override { return false; }
  ThreadKind read_thread_kind(pid_t /*thread_id*/) override { return ThreadKind::kUser; }
  PendingSignals read_pending_signals(pid_t thread_id) override {
    return {.is_fatal = kernel_.connection.is_killed(thread_id)};
  }
  bool has_descriptor_table(pid_t thread_id) override { return !kernel_.connection.is_killed(thread_id); }
  // No simulated thread changes its user.
  Task<std::optional<std::vector<InodeId>>> list_open_files(pid_t /*thread_id*/) override {
    co_return std::vector<InodeId>();
  }
  std::optional<std::vector<uint32_t>> list_ancestor_users(pid_t /*thread_id*/) override {
    return std::vector<uint32_t>();
  }
  Task<std::string> read_job_id(pid_t /*thread_id*/) override { co_return ""; }

  bool has_thread_ended(pid_t thread_id) override { return !kernel_.threads.contains(thread_id); }
  bool can_observe_preemption(pid_t /*thread_id*/) override { return true; }
  Task<> wait_for_preempted_threads(std::vector<pid_t> thread_ids) override;
  Task<> wait_for_call_return(pid_t thread_id) override { return wait_for_preempted_threads({thread_id}); }

 private:
  using enum SystemCall::Kind;

  SystemCall get_call(pid_t thread_id) const;

  Kernel& kernel_;
  const bool may_inspect_calls_;
};

// It runs in the kernel's process, by the mount's `clock`.
class SimulatedWatchdog final : public PageWatchdog {
 public:
  SimulatedWatchdog(Kernel& kernel, const SimulatedClock& clock) {
    kernel.start_task(watch_deadline(kernel, clock, state_));
  }

  Result<size_t> add_file(InodeId inode_id) override {
    state_->end_offsets[to_integer(inode_id)] = 0;
    return to_integer(inode_id);
  }
  void remove_file(size_t index) override { state_->end_offsets.erase(index); }
  void record_pages(size_t index, uint64_t end_offset) override {
    state_->end_offsets.at(index) = std::max(state_->end_offsets.at(index), end_offset);
  }
  void set_deadline(TimePoint deadline) override { state_->deadline = deadline; }
  TimePoint get_deadline() const override { return state_->deadline; }
  void restart_ended_process() override {}

 private:
  struct State {
    std::map<NodeId, uint64_t> end_offsets;
    TimePoint deadline = TimePoint::max();
  };

  static Task<> watch_deadline(Kernel& kernel, const SimulatedClock& clock, std::shared_ptr<State> state);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace ridge::kernel
