#include "fuse/request.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <climits>
#include <csignal>
#include <fstream>

#include "fuse/linux_capabilities.h"
#include "fuse/session.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

// The kernel does not send supplementary groups, and reading them from /proc costs more than a request.
constexpr Duration kGroupCacheTime = 1s;
// Programs do not expect EINTR from files, so a timer or SIGCHLD ends only a wait that outlasts a failover.
constexpr Duration kInterruptGraceTime = 10s;
// A lock request that is in flight may still succeed. Undoing each would starve a program with a fast timer.
constexpr Duration kLockRequestGraceTime = 1s;
// Without an outage, the exit after SIGTERM returns only when the process's files are saved.
constexpr Duration kExitGraceTime = 3s;
constexpr Duration kSignalPollInterval = 50ms;
constexpr Duration kLogInterval = 200ms;

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

struct PendingSignals {
  bool is_fatal = false;
  bool is_terminating = false;  // Also during the exit, when the added SIGKILL is no longer pending.
  bool has_sigint = false;
  bool has_handler = false;
};

PendingSignals read_pending_signals(pid_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  uint64_t pending_mask = 0;
  uint64_t caught_mask = 0;
  for (std::string line; std::getline(status, line);) {
    const auto parse_mask = [&line] { return std::strtoull(line.c_str() + line.find(':') + 1, nullptr, 16); };
    if (line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) pending_mask |= parse_mask();
    if (line.starts_with("SigBlk:") || line.starts_with("SigIgn:")) pending_mask &= ~parse_mask();
    if (line.starts_with("SigCgt:")) caught_mask = parse_mask();
  }
  // The kernel adds SIGKILL for each signal that ends the process, except for those that dump core.
  uint64_t fatal_mask = 0;
  for (const int signal_number :
       {SIGKILL, SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS})
    fatal_mask |= get_signal_bit(signal_number);
  uint64_t nonfatal_mask = caught_mask;
  for (const int signal_number : {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH})
    nonfatal_mask |= get_signal_bit(signal_number);
  return {.is_fatal = (pending_mask & ~caught_mask & fatal_mask) != 0,
          .is_terminating = (pending_mask & ~nonfatal_mask) != 0,
          .has_sigint = (pending_mask & get_signal_bit(SIGINT)) != 0,
          .has_handler = (pending_mask & caught_mask) != 0};
}

Task<> store_status(Task<Status> task, std::optional<Status>& status, Condition& finished) {
  status = co_await task;
  finished.notify_all();
}

std::vector<uint32_t> read_supplementary_groups(fuse_req_t request) {
  std::vector<uint32_t> group_ids(64);
  while (true) {
    const size_t capacity = group_ids.size();
    group_ids.resize(std::max(fuse_req_getgroups(request, static_cast<int>(capacity), group_ids.data()), 0));
    if (group_ids.size() <= capacity) return group_ids;
  }
}

}  // namespace

Request::Request(fuse_req_t request)
    : request_(request),
      context_(ridge::get_context(request)),
      caller_(*fuse_req_ctx(request)),
      node_id_(context_.session.get_request_node_id()),
      load_caller_(context_.load_recorder.identify_caller(caller_.pid, caller_.uid)) {
  resolve_node_move();
  fuse_req_interrupt_func(request_, handle_interrupt, this);
}

Request::~Request() {
  reply_with_error(EIO);
  finish_abandoned_change();
  if (is_in_abandoned_nodes_) {
    context_.abandoned_node_ids.erase(context_.abandoned_node_ids.find(node_id_));
    context_.unlock_finished.notify_all();
  }
  // A release has no caller, and would count as a request of root.
  if (load_caller_ != nullptr && (caller_.pid != 0 || caller_.uid != 0 || read_bytes_ + written_bytes_ > 0))
    context_.load_recorder.record_load(*load_caller_,
                                       measure_request(start_time_, read_bytes_, written_bytes_));
}

// After a move the thread uses the node. After a failed move it repeats its path lookup from the start.
void Request::resolve_node_move() {
  const NodeId* moving_node_id = context_.moving_node_ids.find(caller_.pid);
  if (moving_node_id == nullptr) return;
  if (*moving_node_id == node_id_) {
    context_.directory_nodes.finish_move(node_id_);
  } else {
    context_.stale_error_times.insert(caller_.pid, get_time());
  }
  context_.moving_node_ids.erase(caller_.pid);
}

Credentials Request::get_credentials() const {
  Credentials credentials = get_user_credentials();
  // A thread gains and drops capabilities without a change of its ids, so they are not cached.
  if (caller_.uid != 0 && request_ != nullptr)
    credentials.linux_capabilities = read_linux_capabilities(caller_.pid);
  return credentials;
}

Credentials Request::get_user_credentials() const {
  Credentials credentials{.user_id = caller_.uid, .group_id = caller_.gid};
  if (caller_.uid == 0 || request_ == nullptr) return credentials;
  const ThreadCredentials* cached = context_.thread_credentials.find(caller_.pid);
  if (cached != nullptr && get_time() < cached->expiry_time && cached->credentials.user_id == caller_.uid &&
      cached->credentials.group_id == caller_.gid) {
    return cached->credentials;
  }
  credentials.supplementary_group_ids = read_supplementary_groups(request_);
  context_.thread_credentials.insert(caller_.pid, {credentials, get_time() + kGroupCacheTime});
  return credentials;
}

bool Request::ignore_interrupts() {
  if (request_ == nullptr) return false;
  fuse_req_interrupt_func(request_, nullptr, nullptr);
  interrupt_monitor_.cancel_all();
  return true;
}

Task<> Request::reply_with_data(ByteChain data, bool may_suspend) {
  if (request_ == nullptr) co_return;
  read_bytes_ += data.size();
  // libfuse adds one vector for the header.
  if (data.get_slices().size() >= IOV_MAX) data = data.flatten();
  absl::InlinedVector<iovec, 16> vectors;
  for (const Bytes& slice : data.get_slices())
    vectors.push_back({const_cast<char*>(slice.data()), slice.size()});
  context_.read_streams.record_transfer(caller_.pid, data.size());
  const auto send_reply = [&, request = std::exchange(request_, nullptr)] {
    fuse_reply_iov(request, vectors.data(), static_cast<int>(vectors.size()));
  };
  if (may_suspend && context_.read_streams.has_concurrent_streams()) {
    co_await run_bulk_work(data.size(), send_reply);
  } else {
    send_reply();
  }
}

Task<> Request::reply_on_helper_thread(ByteChain data) {
  const std::shared_ptr<void> token = context_.session.get_invalidation_token();
  if (token == nullptr || request_ == nullptr) co_return;
  read_bytes_ += data.size();
  auto send_reply = [token, bytes = data.flatten(), request = std::exchange(request_, nullptr)] {
    fuse_reply_buf(request, bytes.data(), bytes.size());
  };
  co_await context_.notification_threads.run(std::move(send_reply));
}

void Request::reply_with_error(int error_number) {
  if (request_ == nullptr) return;
  fuse_req_t request = std::exchange(request_, nullptr);
  fuse_req_interrupt_func(request, nullptr, nullptr);
  if (!is_direct_read_) {
    fuse_reply_err(request, error_number);
  } else if (const std::shared_ptr<void> token = context_.session.get_invalidation_token()) {
    context_.notification_threads.run_detached(
        [token, request, error_number] { fuse_reply_err(request, error_number); });
  } else {
    fuse_reply_none(request);  // The end of the connection fails the request.
  }
}

void Request::finish(const Status& status) {
  const int error_number = status ? 0 : get_error_number(status.error().code);
  if (error_number == ENOENT) context_.last_not_found_reply = {caller_.pid, get_time()};
  if (error_number == ESTALE) context_.stale_error_times.insert(caller_.pid, get_time());
  if (error_number == EIO || error_number == ENOSPC) log_failure(status.error());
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
  spdlog::warn("a request of thread {} failed: {}", caller_.pid, error.message);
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

// The release needs the requests of write-backs and of the mount's own threads. It can also need a kernel
// lock that the caller holds.
Task<Status> Request::wait_for_lost_lock_releases() {
  constexpr Duration kReleaseTimeout = 2s;
  if (caller_.pid == 0 || context_.refresher.is_refresh_thread(caller_.pid)) co_return {};
  for (const TimePoint deadline = get_time() + kReleaseTimeout; context_.lost_lock_release_count > 0;) {
    if (!co_await context_.unlock_finished.wait_until(deadline)) break;
  }
  co_return {};
}

void Request::mark_as_lock_change(bool is_lock_wait) {
  kind_ = is_lock_wait ? Kind::kLockWait : Kind::kLockChange;
  finish_abandoned_change();
}

void Request::finish_abandoned_change() {
  if (change_finished_ == nullptr) return;
  change_finished_->set();
  std::erase(context_.abandoned_changes, std::exchange(change_finished_, nullptr));
}

void Request::mark_as_abandoned() {
  is_abandoned_ = true;
  state_changed_.notify_all();
}

void Request::handle_interrupt(fuse_req_t /*request*/, void* self) {
  Request& request = *static_cast<Request*>(self);
  request.is_interrupted_ = true;
  request.state_changed_.notify_all();
  if (request.interrupt_monitor_.size() == 0)
    request.interrupt_monitor_.spawn(request.abandon_after_interrupt());
}

// The kernel reports only the first signal, and even SIGKILL waits for the reply, so later signals are
// polled.
Task<> Request::abandon_after_interrupt() {
  const TimePoint interrupt_time = get_time();
  if (read_pending_signals(caller_.pid).is_fatal) mark_as_abandoned();
  const auto should_abandon = [&](PendingSignals signals) {
    const Duration elapsed_time = get_time() - interrupt_time;
    if (is_abandoned_ || signals.is_fatal) return true;
    if (signals.is_terminating && elapsed_time >= kExitGraceTime) return true;
    if (kind_ == Kind::kLockWait) return elapsed_time >= kLockRequestGraceTime;
    return kind_ == Kind::kRepeatable &&
           (signals.has_sigint || (signals.has_handler && elapsed_time >= kInterruptGraceTime));
  };
  // The first wait also ends libfuse's callback, which must not reply.
  co_await sleep_for(kSignalPollInterval);
  while (request_ != nullptr && !should_abandon(read_pending_signals(caller_.pid)))
    co_await sleep_for(kSignalPollInterval);
  if (request_ == nullptr) co_return;
  mark_as_abandoned();
  if (kind_ == Kind::kChange)
    change_finished_ = context_.abandoned_changes.emplace_back(std::make_shared<Event>());
  if (kind_ != Kind::kRepeatable) {
    is_in_abandoned_nodes_ = true;
    context_.abandoned_node_ids.insert(node_id_);
    context_.unlock_finished.notify_all();
  }
  reply_with_error(EINTR);
}

void refuse_foreign_caller(fuse_req_t native_request) {
  Request request(native_request);
  request.mark_as_direct_read();  // It may be one.
  request.finish(request.log_refusal(fmt::format(
      "its caller, with uid {}, is outside the mount's PID namespace; run the mount in the host's "
      "PID namespace (docker run --pid=host, or hostPID in Kubernetes)",
      fuse_req_ctx(native_request)->uid)));
}

}  // namespace ridge
