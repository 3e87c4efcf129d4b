#include "vfs/request.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/simulation_hooks.h"
#include "client/namespace/lock_coverage.h"
#include "cluster/rate_limiter.h"

namespace ridge {
namespace {

// The kernel does not send supplementary groups, and reading them costs more than a request.
constexpr Duration kGroupCacheTime = 1s;
// Programs do not expect EINTR from files, so a timer or SIGCHLD ends only a wait that outlasts a failover.
constexpr Duration kInterruptGraceTime = 10s;
// A lock request that is in flight may still succeed. Undoing each would starve a program with a fast timer.
constexpr Duration kLockRequestGraceTime = 1s;
// Without an outage, the exit after SIGTERM returns only when the process's files are saved.
constexpr Duration kExitGraceTime = 3s;
constexpr Duration kSignalPollInterval = 50ms;
constexpr Duration kLogInterval = 200ms;

Task<> store_status(Task<Status> task, std::optional<Status>& status, Condition& finished) {
  status = co_await task;
  finished.notify_all();
}

Task<> record_payment(Task<> payment, bool& is_paid) {
  co_await payment;
  is_paid = true;
}

// fuse_dentry_revalidate() invalidates the entry, and detaches the mounts on it, after any error except EINTR
// and ENOMEM. So a failure that is no statement about the name becomes ENOMEM. EINTR would make many programs
// retry without a limit.
int get_revalidation_error_number(int error_number) {
  constexpr std::array kUnchangedNumbers{0, ENOENT, ENOTDIR, ENAMETOOLONG, ESTALE, EINTR};
  return std::ranges::count(kUnchangedNumbers, error_number) > 0 ? error_number : ENOMEM;
}

}  // namespace

Request::Request(MountContext& context, const KernelRequest& request)
    : request_(request.handle),
      context_(context),
      node_id_(request.node_id),
      thread_id_(request.thread_id),
      user_id_(request.user_id),
      group_id_(request.group_id),
      umask_(request.umask),
      writer_id_(request.writer_id),
      load_caller_(context_.load_recorder.identify_caller(thread_id_, user_id_)) {
  if (writer_id_ != 0) running_write_ = context_.running_writes.add_request(writer_id_);
  resolve_node_move();
  context_.kernel_leases.get_names().record_request(thread_id_);
  context_.link_counts.record_request(thread_id_);
  context_.channel.set_interrupt_handler(request_, this);
}

Request::~Request() {
  handler_.cancel_all();
  reply_with_error(EIO);
  // A release has no caller, and would count as a request of root.
  if (load_caller_ != nullptr && (thread_id_ != 0 || user_id_ != 0 || read_bytes_ + written_bytes_ > 0))
    context_.load_recorder.record_load(*load_caller_,
                                       measure_request(start_time_, read_bytes_, written_bytes_));
}

Task<> Request::run_handler(Task<> handler, bool is_mandatory) {
  if (!is_mandatory) kind_ = Kind::kKillable;
  if (is_mandatory || !is_abandoned_) handler_.spawn(std::move(handler));
  co_await handler_.join();
  reply_with_error(EINTR);  // If the handler was cancelled.
  if (abandoned_file_change_ && !RIDGE_IS_BUG_PLANTED("abandoned-change-keeps-pages"))
    co_await context_.page_cache.handle_unreported_change(*changed_file_id_);
}

// After a move the thread uses the node. After a failed move it repeats its path lookup from the start.
void Request::resolve_node_move() {
  const NodeMove* move = context_.node_moves.find(thread_id_);
  if (move == nullptr) return;
  if (move->node_id == node_id_) {
    context_.directory_nodes.finish_move(node_id_);
  } else {
    unconfirmed_move_ = *move;
    context_.rename_cycles.begin_retry(thread_id_, move->destination);
    record_stale_error();
  }
  context_.node_moves.erase(thread_id_);
}

// A revalidation moves no node. The kernel drops its entry, and repeats the lookup without a permission
// check.
void Request::cancel_untried_move(std::string_view name) {
  if (!unconfirmed_move_ || unconfirmed_move_->destination != NodeLink(node_id_, name) ||
      start_time_ >= unconfirmed_move_->uncached_end_time)
    return;
  context_.directory_nodes.cancel_move(unconfirmed_move_->node_id);
  context_.retries.erase(thread_id_);
}

std::optional<Retry> Request::find_retry() const {
  const Retry* retry = context_.retries.find(thread_id_);
  if (retry == nullptr || context_.retry_clock.has_reached(retry->end_tick)) return std::nullopt;
  return *retry;
}

bool Request::is_directory_of_retry() const {
  const std::optional<Retry> retry = find_retry();
  return retry && retry->directory_node_id == node_id_;
}

Result<bool> Request::apply_walk_assumptions() {
  // The thread's state may be that of its next call, so the path cannot be validated.
  if (has_replied()) return Error{ErrorCode::kInterrupted, "the caller has stopped waiting"};
  WalkTracker::Assumptions assumptions = context_.walks.begin_change(thread_id_);
  assumed_path_ = std::move(assumptions.path);
  return assumptions.is_name_absent;
}

void Request::record_stale_error() {
  context_.retries.insert(thread_id_, {context_.retry_clock.begin_retry()});
  context_.walks.exclude_retry(thread_id_);
}

Credentials Request::get_credentials() const {
  Credentials credentials = get_user_credentials();
  credentials.assumed_path = assumed_path_;
  credentials.umask = umask_;
  // A thread gains and drops capabilities without a change of its ids, so they are not cached.
  if (user_id_ != 0 && request_ != nullptr)
    credentials.linux_capabilities = context_.inspector.read_linux_capabilities(thread_id_);
  return credentials;
}

Credentials Request::get_user_credentials() const {
  Credentials credentials{.user_id = user_id_, .group_id = group_id_};
  if (user_id_ == 0 || request_ == nullptr) return credentials;
  const ThreadCredentials* cached = context_.thread_credentials.find(thread_id_);
  if (cached != nullptr && get_time() < cached->expiry_time && cached->credentials.user_id == user_id_ &&
      cached->credentials.group_id == group_id_) {
    return cached->credentials;
  }
  credentials.supplementary_group_ids = context_.inspector.read_supplementary_groups(thread_id_);
  context_.thread_credentials.insert(thread_id_, {credentials, get_time() + kGroupCacheTime});
  return credentials;
}

bool Request::ignore_interrupts() {
  if (request_ == nullptr) return false;
  context_.channel.set_interrupt_handler(request_, nullptr);
  interrupt_monitor_.cancel_all();
  return true;
}

bool Request::lease_name(const Attributes* attributes) {
  if (!leased_lookup_ || request_ == nullptr) return false;
  const auto& [link, credentials] = *leased_lookup_;
  return context_.kernel_leases.lease_name(thread_id_, node_id_, credentials, link, attributes);
}

bool Request::reply_with_entry(EntryReply entry) {
  entry.is_name_leased = lease_name(&entry.attributes);
  if (entry.is_name_leased)
    context_.rename_races.record_leased_name(entry.attributes.inode_id, node_id_, leased_lookup_->first);
  return reply(&KernelChannel::send_entry, entry);
}

Task<> Request::reply_with_data(ByteChain data, bool may_suspend) {
  if (request_ == nullptr) co_return;
  read_bytes_ += data.size();
  // The channel adds one vector for the header.
  if (data.get_slices().size() >= IOV_MAX) data = data.flatten();
  context_.read_streams.record_transfer(thread_id_, data.size());
  const auto send_reply = [&, request = std::exchange(request_, nullptr)] {
    context_.channel.send_data(request, data);
  };
  if (may_suspend && context_.read_streams.has_concurrent_streams()) {
    co_await run_bulk_work(data.size(), send_reply);
  } else {
    send_reply();
  }
}

Task<> Request::reply_on_helper_thread(ByteChain data) {
  if (request_ == nullptr) co_return;
  read_bytes_ += data.size();
  co_await context_.channel.send_data_from_helper(std::exchange(request_, nullptr), std::move(data));
}

void Request::reply_with_error(int error_number) {
  if (request_ == nullptr) return;
  RequestHandle request = std::exchange(request_, nullptr);
  context_.channel.set_interrupt_handler(request, nullptr);
  if (error_number != 0 && is_abandoned_ && !is_cancellable()) register_abandoned_handler();
  if (error_number != 0) context_.kernel_leases.get_names().cancel_updates(thread_id_);
  if (is_direct_read_) {
    context_.channel.send_status_from_helper(request, error_number);
  } else {
    context_.channel.send_status(request, error_number);
  }
}

void Request::finish(const Status& status) {
  int error_number = status ? 0 : get_error_number(status.error().code);
  if (is_revalidation_) error_number = get_revalidation_error_number(error_number);
  if (error_number == ENOENT) context_.last_not_found_reply = {thread_id_, get_time()};
  if (error_number == ESTALE) record_stale_error();
  if (error_number == EIO || error_number == ENOSPC || error_number == ENOMEM) log_failure(status.error());
  if (error_number == ENOENT && lease_name(nullptr)) reply(&KernelChannel::send_leased_absence);
  reply_with_error(error_number);
}

Error Request::log_refusal(std::string cause) const {
  Error error{ErrorCode::kPermissionDenied, std::move(cause)};
  log_failure(error);
  return error;
}

// The application gets only the number, so the log has to name the cause.
void Request::log_failure(const Error& error) const {
  if (get_time() < context_.next_log_time) return;
  context_.next_log_time = get_time() + kLogInterval;
  spdlog::warn("a request of thread {} failed: {}", thread_id_, error.message);
}

Task<Status> Request::run_until_interrupted(Task<Status> task) {
  load_caller_.reset();  // The wait is no latency.
  return run_until_set(std::move(task), is_interrupted_);
}

Task<Status> Request::run_until_set(Task<Status> task, const bool& should_cancel) {
  std::optional<Status> status;
  TaskGroup group;
  if (!should_cancel) group.spawn(store_status(std::move(task), status, state_changed_));
  while (!status && !should_cancel) co_await state_changed_.wait();
  co_return status.value_or(Error{ErrorCode::kInterrupted, "a signal interrupted the wait"});
}

Task<> Request::wait_until_abandoned() {
  while (!is_abandoned_) co_await state_changed_.wait();
}

// close(2) returns before the release of its lost lock, which would fail the process's next call. The release
// needs the requests of write-backs and of the mount's own threads. It can also need a kernel lock that the
// caller holds.
Task<> Request::wait_for_lost_lock_releases() {
  constexpr Duration kReleaseTimeout = 2s;
  if (thread_id_ == 0 || context_.refresher.is_refresh_thread(thread_id_)) co_return;
  for (const TimePoint deadline = get_time() + kReleaseTimeout;
       is_user_covered(user_id_, context_.recovering_user_ids);) {
    if (!co_await context_.unlock_finished.wait_until(deadline)) break;
  }
}

Task<> Request::wait_for_admission(LimitClass limit_class) {
  if (limit_class != LimitClass::kExempt) {
    RateLimiter& limiter = get_client().get_connection().get_rate_limiter();
    std::optional<Task<>> payment =
        limiter.make_payment_wait(load_caller_->owner, limit_class == LimitClass::kTransfer);
    // The kernel repeats a call only once after ESTALE, and the state for that repetition expires.
    if (payment && !is_retry() && !context_.refresher.is_refresh_thread(thread_id_)) {
      is_direct_read_ = limit_class == LimitClass::kTransfer;  // It may be one.
      // The user's unlocks wait for the writes of an exiting process.
      bool is_paid = false;
      co_await context_.monitored_cache.wait_unless_stalled(
          record_payment(std::move(*payment), is_paid),
          [this] { return context_.exiting_writers.has_request(writer_id_); });
      if (!is_paid) limiter.defer_debt(load_caller_->owner);
      is_direct_read_ = false;
    }
  }
  if (context_.lock_dependents.needs_descriptors(thread_id_, user_id_)) {
    is_direct_read_ = limit_class == LimitClass::kTransfer;
    co_await context_.lock_dependents.record_descriptors(thread_id_, user_id_);
    is_direct_read_ = false;
  }
  context_.lock_dependents.record_ancestors(thread_id_, user_id_);
  if (is_user_covered(user_id_, context_.recovering_user_ids)) co_await wait_for_lost_lock_releases();
  if (const auto create = context_.pending_creates.find_running_create(InodeId{node_id_}))
    co_await create->finished.wait();
  kind_ = Kind::kChange;
}

void Request::mark_as_lock_change(bool is_lock_wait) {
  kind_ = is_lock_wait ? Kind::kLockWait : Kind::kLockChange;
  unfinished_change_.reset();
}

Task<> Request::begin_file_change(InodeId inode_id) {
  changed_file_id_ = inode_id;
  return context_.abandoned_file_changes.wait_for_requests(to_integer(inode_id));
}

void Request::register_abandoned_handler() {
  abandoned_request_ = context_.abandoned_requests.add_request(node_id_);
  if (kind_ == Kind::kChange) unfinished_change_ = context_.unfinished_changes.add_request(user_id_);
  if (changed_file_id_)
    abandoned_file_change_ = context_.abandoned_file_changes.add_request(to_integer(*changed_file_id_));
}

void Request::mark_as_abandoned() {
  is_abandoned_ = true;
  state_changed_.notify_all();
  if (is_cancellable() && request_ != nullptr && !RIDGE_IS_BUG_PLANTED("page-read-outlives-caller"))
    handler_.cancel_all();
}

void Request::handle_interrupt() {
  is_interrupted_ = true;
  state_changed_.notify_all();
  if (interrupt_monitor_.size() == 0) interrupt_monitor_.spawn(abandon_after_interrupt());
}

// The kernel reports only the first signal, and even SIGKILL waits for the reply, so later signals are
// polled.
Task<> Request::abandon_after_interrupt() {
  const TimePoint interrupt_time = get_time();
  if (context_.inspector.read_pending_signals(thread_id_).is_fatal) mark_as_abandoned();
  const auto should_abandon = [&](PendingSignals signals) {
    const Duration elapsed_time = get_time() - interrupt_time;
    if (is_abandoned_ || signals.is_fatal) return true;
    if (signals.is_terminating && elapsed_time >= kExitGraceTime) return true;
    if (kind_ == Kind::kLockWait) return elapsed_time >= kLockRequestGraceTime;
    return kind_ == Kind::kRepeatable &&
           (signals.has_sigint || (signals.has_handler && elapsed_time >= kInterruptGraceTime));
  };
  // The first wait also ends handle_interrupt(), which must not reply.
  co_await sleep_for(kSignalPollInterval);
  while (request_ != nullptr && !should_abandon(context_.inspector.read_pending_signals(thread_id_)))
    co_await sleep_for(kSignalPollInterval);
  if (request_ == nullptr) co_return;
  mark_as_abandoned();
  reply_with_error(EINTR);
}

}  // namespace ridge
