#pragma once

#include "vfs/mount_context.h"

namespace ridge {

// The caps of `ridge limit` that delay a request. kTransfer waits for both.
enum class LimitClass : uint8_t { kExempt, kOperation, kTransfer };

// One request of the kernel. It sends exactly one reply.
//
// A signal that ends the caller's process also ends its wait, and the kernel then drops its locks and
// releases its files (journal/710-abandoned-requests.md). A handler that changes nothing is cancelled before
// that, so it must be safe to cancel. Any other handler runs on, and its reply is dropped. Until it has
// ended, the mount keeps its file open and releases no lock. It starts no change in run_until_abandoned().
class Request final : private InterruptHandler {
 public:
  Request(MountContext& context, const KernelRequest& request);
  Request(const Request&) = delete;
  ~Request();

  // Runs `handler`, which calls wait_for_admission() first and finish() last. With `is_mandatory`, it also
  // runs for a caller that is being killed.
  Task<> run_handler(Task<> handler, bool is_mandatory);
  // Waits for the caps of the caller's user and job, and for earlier requests that this one depends on.
  Task<> wait_for_admission(LimitClass limit_class);

  MountContext& get_context() const { return context_; }
  Client& get_client() const { return context_.client; }
  NamespaceClient& get_namespace() const { return context_.client.get_namespace(); }
  CallerInspector& get_inspector() const { return context_.inspector; }
  pid_t get_thread_id() const { return thread_id_; }
  uint32_t get_user_id() const { return user_id_; }
  uint32_t get_group_id() const { return group_id_; }
  bool is_from_root() const { return user_id_ == 0; }
  // Returns the node that the request addresses. For a request on a name, that is the directory.
  NodeId get_node_id() const { return node_id_; }
  Credentials get_credentials() const;
  // Without the capabilities, the path and the umask.
  Credentials get_user_credentials() const;
  // get_credentials() has it from now on.
  void set_assumed_path(std::vector<PathStep> path) { assumed_path_ = std::move(path); }
  // Call it before a change of a name. It sets the path that the call has assumed. Returns true if the call's
  // lookup has reported the name as absent without a shard.
  Result<bool> apply_walk_assumptions();
  // True if the thread has just had ESTALE, so that the kernel may not repeat its call again.
  bool is_retry() const { return find_retry().has_value(); }
  std::optional<Retry> find_retry() const;
  // True if the thread's retry has found the request's directory. Its removal is then no reason for ESTALE.
  bool is_directory_of_retry() const;
  // Returns DirectoryNodes::get_record_count() at the start of the request.
  uint64_t get_directory_record_count() const { return directory_record_count_; }
  bool has_replied() const { return request_ == nullptr; }

  // Calls a send function of the channel. Returns false if the kernel did not get the reply.
  template <typename... Parameters>
  bool reply(bool (KernelChannel::*function)(RequestHandle, Parameters...),
             std::type_identity_t<Parameters>... arguments) {
    (record_argument(arguments), ...);
    return request_ != nullptr &&
           (context_.channel.*function)(std::exchange(request_, nullptr), arguments...);
  }
  // Leases have answered the lookup of `link`, so the kernel may cache the reply while they last.
  void mark_as_leased(Link link, Credentials credentials) {
    leased_lookup_.emplace(std::move(link), std::move(credentials));
  }
  // For a lookup of a name that the kernel may have cached. See get_revalidation_error_number().
  void mark_as_revalidation() { is_revalidation_ = true; }
  bool may_be_revalidation() const { return is_revalidation_; }
  // For a lookup. If it repeats a revalidation that was answered with a move, the move can be tried again.
  void cancel_untried_move(std::string_view name);
  // Sends `entry`, with a timeout for its name after mark_as_leased().
  bool reply_with_entry(EntryReply entry);
  // For a request that adds, replaces or removes `link` in the directory with `node_id`.
  void begin_name_change(const Link& link, std::optional<NodeId> node_id = std::nullopt) const {
    context_.kernel_leases.get_names().expect_update(thread_id_, node_id.value_or(node_id_), link);
    context_.walks.record_name_change(thread_id_, {node_id.value_or(node_id_), link.name});
  }
  // Replies to a read. If `may_suspend`, the copy into the caller's memory may run on another thread.
  Task<> reply_with_data(ByteChain data, bool may_suspend);
  // Any reply to an asynchronous read locks the buffer's pages. If those are a mapping of this mount, an
  // invalidation keeps them locked until the loop has answered their write-back. After this call a helper
  // thread therefore sends an error reply.
  void mark_as_direct_read() { is_direct_read_ = true; }
  // Replies to a direct read whose buffer may be a mapping of this mount.
  Task<> reply_on_helper_thread(ByteChain data);
  // From now on the caller waits for the handler's reply. Returns false if it has stopped waiting.
  bool ignore_interrupts();
  void count_read_bytes(uint64_t byte_count) { read_bytes_ += byte_count; }
  void count_written_bytes(uint64_t byte_count) { written_bytes_ += byte_count; }
  // Replies with the errno value of `status`, unless a reply was sent.
  void finish(const Status& status);
  // Returns the error for a request that the mount does not serve. The caller gets only EACCES.
  Error log_refusal(std::string cause) const;

  // Lets a signal cancel the handler, also one that the caller handles. Not for requests that change
  // something: programs repeat a call after EINTR, or take it for success if the call is close(2).
  void mark_as_repeatable() { kind_ = Kind::kRepeatable; }
  // The same, but only for a signal that ends the process. The kernel turns any error of a page fault into
  // EFAULT or SIGBUS.
  void mark_as_page_fault() { kind_ = Kind::kKillable; }
  // For a change of a file's bytes or attributes. If it is abandoned, the kernel's pages and size are updated
  // after the handler. The task ends when that is done for all earlier changes of the file, as if their
  // callers had kept the inode's lock.
  Task<> begin_file_change(InodeId inode_id);
  // For a request that only takes or releases locks from now on. With `is_lock_wait`, any signal ends the
  // wait.
  void mark_as_lock_change(bool is_lock_wait);
  // True once the caller cannot get the handler's result: it is being killed, or has got EINTR.
  bool is_abandoned() const { return is_abandoned_; }
  // Call it before a change that follows a wait.
  Status check_not_abandoned() const {
    if (is_abandoned_) return Error{ErrorCode::kInterrupted, "the caller has stopped waiting"};
    return {};
  }
  // Returns the result of `task`, or cancels it and returns kInterrupted when the caller gets any signal.
  Task<Status> run_until_interrupted(Task<Status> task);
  // The same once is_abandoned() holds.
  Task<Status> run_until_abandoned(Task<Status> task) {
    return run_until_set(std::move(task), is_abandoned_);
  }
  Task<> wait_until_abandoned();

 private:
  enum class Kind : uint8_t { kChange, kRepeatable, kKillable, kLockChange, kLockWait };

  void record_argument(const Attributes& attributes) { context_.acls.record_attributes(attributes); }
  void record_argument(const EntryReply& entry) { record_argument(entry.attributes); }
  void record_argument(const auto& /*argument*/) {}
  Task<Status> run_until_set(Task<Status> task, const bool& should_cancel);
  Task<> wait_for_lost_lock_releases();
  bool is_cancellable() const { return kind_ == Kind::kRepeatable || kind_ == Kind::kKillable; }
  bool lease_name(const Attributes* attributes);
  void log_failure(const Error& error) const;
  void reply_with_error(int error_number);
  void mark_as_abandoned();
  void register_abandoned_handler();
  void handle_interrupt() override;
  void resolve_node_move();
  void record_stale_error();
  Task<> abandon_after_interrupt();

  RequestHandle request_;  // Null once the reply is sent.
  MountContext& context_;
  const NodeId node_id_;
  const pid_t thread_id_;
  const uint32_t user_id_;
  const uint32_t group_id_;
  const uint32_t umask_;
  const uint64_t writer_id_;
  std::shared_ptr<LoadRecorder::Caller> load_caller_;  // Null if the request does not count as load.
  std::vector<PathStep> assumed_path_;
  std::optional<std::pair<Link, Credentials>> leased_lookup_;
  std::optional<NodeMove> unconfirmed_move_;  // Of the thread's previous request.
  TimePoint start_time_ = get_time();
  const uint64_t directory_record_count_ = context_.directory_nodes.get_record_count();
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  Kind kind_ = Kind::kChange;
  bool is_direct_read_ = false;
  bool is_revalidation_ = false;
  bool is_interrupted_ = false;
  bool is_abandoned_ = false;
  std::optional<InodeId> changed_file_id_;
  Condition state_changed_;
  // In the sets of MountContext.
  RequestSet::Membership abandoned_request_;
  RequestSet::Membership abandoned_file_change_;
  RequestSet::Membership unfinished_change_;
  RequestSet::Membership running_write_;
  TaskGroup handler_;
  TaskGroup interrupt_monitor_;
};

template <typename... Parameters>
Task<> call_handler(Request& request, LimitClass limit_class,
                    Task<Status> (*handler)(Request&, Parameters...),
                    std::type_identity_t<Parameters>&... arguments) {
  co_await request.wait_for_admission(limit_class);
  request.finish(co_await handler(request, std::move(arguments)...));
}

template <typename... Parameters>
Task<> run_request(MountContext& context, KernelRequest kernel_request, LimitClass limit_class,
                   bool is_mandatory, Task<Status> (*handler)(Request&, Parameters...),
                   std::type_identity_t<Parameters>... arguments) {
  Request request(context, kernel_request);
  const auto tracking = context.pending_creates.track_request(
      InodeId{request.get_node_id()},
      {request.get_thread_id(), request.get_user_id(), request.get_group_id()});
  co_await request.run_handler(call_handler(request, limit_class, handler, arguments...), is_mandatory);
}

}  // namespace ridge
