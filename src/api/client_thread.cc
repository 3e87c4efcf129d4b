#include "api/client_thread.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "client/file_writer.h"
#include "client/process_identity.h"
#include "rpc/fork_lock.h"

namespace ridge {
namespace {

// Each save has its own timeouts. This one is for a loop thread that the application blocks.
constexpr Duration kExitTimeout = 10min;
constexpr Duration kCancellationPollInterval = 100ms;

std::atomic<bool> have_threads_stopped = false;
std::mutex threads_mutex;  // Held with block_fork().
// Never destroyed, because exit handlers use it.
auto& running_threads = *new std::set<ClientThread*>;

// Blocks each loop thread for ever, at a point where it is not inside OpenSSL.
void stop_all_threads() {
  const std::scoped_lock lock(threads_mutex);
  have_threads_stopped = true;
  for (ClientThread* thread : running_threads) {
    if (thread->is_inherited()) continue;
    std::promise<void> promise;
    const std::future<void> stopped = promise.get_future();
    thread->post([promise = std::move(promise)]() mutable {
      promise.set_value();
      while (true) ::pause();
    });
    stopped.wait();
  }
}

// Loop threads run until the process ends, and exit handlers may close files, so OpenSSL must not free its
// state at exit. It still does if the application used it before loading this library, or asks it to.
[[gnu::constructor]] void configure_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(stop_all_threads);
}

thread_local bool has_run_exit_handler = false;  // Since its last registration.

// Sets `ended` when `task` has finished, and cancels `task` if another caller sets it first.
Task<Status> run_until_ended(Task<Status> task, std::shared_ptr<std::optional<Event>> ended) {
  const absl::Cleanup destroy_event = [&] { ended->reset(); };
  std::optional<Status> status;
  TaskGroup group;
  group.spawn(store_result(std::move(task), status, &ended->emplace()));
  co_await (*ended)->wait();
  co_return status.value_or(Error{ErrorCode::kInterrupted, "the call was cancelled"});
}

void save_writes_at_exit() {
  has_run_exit_handler = true;
  // An exit without unsaved writes takes no lock, because programs call exit() in signal handlers.
  if (!WriteBudget::has_any_buffer() && !FileWriter::has_any_failed()) return;
  const std::scoped_lock lock(threads_mutex);
  std::vector<std::future<void>> results;
  for (ClientThread* thread : running_threads) {
    if (thread->is_running()) results.push_back(thread->start_exit_task());
  }
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (const std::future<void>& result : results) {
    if (result.wait_until(deadline) == std::future_status::timeout)
      spdlog::error("timeout at exit: buffered writes may be lost, and their files not flagged");
  }
}

// A handler that is registered at load runs after the application's, whose calls may still report a failure.
// Unlike a destructor function, it runs before that of an OpenSSL which was initialized earlier.
[[gnu::constructor]] void register_exit_handler() { std::ignore = std::atexit(save_writes_at_exit); }

}  // namespace

ClientThread::ClientThread(uint64_t write_buffer_bytes)
    : process_id_(::getpid()),
      credentials_(get_process_credentials()),
      write_buffer_bytes_(write_buffer_bytes) {
  // The new thread inherits the mask, so the application's signal handlers never run on it.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  thread_ = std::thread([this] {
    ::pthread_setname_np(::pthread_self(), "ridge-client");
    runtime_.run(serve_calls());
  });
  const std::shared_lock fork_lock = block_fork();
  const std::scoped_lock lock(threads_mutex);
  running_threads.insert(this);
}

ClientThread::~ClientThread() {
  if (const Status status = run_task([this] { return close_client(); }); !status)
    spdlog::error("{}", status.error().message);
  {
    const std::shared_lock fork_lock = block_fork();
    const std::scoped_lock lock(threads_mutex);
    running_threads.erase(this);
  }
  runtime_.post([this] { stop_requested_.set(); });
  thread_.join();
}

Result<std::shared_ptr<ClientThread>> ClientThread::connect(ClientOptions options) {
  std::shared_ptr<ClientThread> thread(new ClientThread(options.write_buffer_bytes));
  RIDGE_TRY(thread->run_task([&] { return thread->open_client(std::move(options)); }));
  return thread;
}

Status ClientThread::run_cancellable_task(absl::FunctionRef<Task<Status>()> function,
                                          absl::FunctionRef<bool()> should_cancel) {
  const auto ended = std::make_shared<std::optional<Event>>();  // Only the loop thread uses the event.
  const auto make_task = [&] { return run_until_ended(function(), ended); };
  std::future<Status> status = start_task(make_task);
  while (status.wait_for(kCancellationPollInterval) == std::future_status::timeout) {
    const bool is_cancelled = should_cancel();
    if (is_inherited()) return Error{ErrorCode::kInterrupted, "the process was forked during the call"};
    if (!is_cancelled) continue;
    post([ended] {
      if (*ended) (*ended)->set();
    });
    break;
  }
  return status.get();
}

Credentials ClientThread::make_credentials(uint32_t umask) const {
  Credentials credentials = credentials_;
  credentials.umask = umask;
  return credentials;
}

Task<Status> ClientThread::open_client(ClientOptions options) {
  RIDGE_CO_ASSIGN(client_, co_await Client::connect(std::move(options)));
  co_return {};
}

Task<> ClientThread::serve_calls() {
  co_await stop_requested_.wait();
  co_await tasks_.join();
}

std::future<void> ClientThread::start_exit_task() {
  std::promise<void> promise;
  std::future<void> result = promise.get_future();
  post([this, promise = std::move(promise)]() mutable {
    exit_tasks_.spawn(run_exit_task(std::move(promise)));
  });
  return result;
}

Task<> ClientThread::run_exit_task(std::promise<void> promise) {
  if (client_ && !is_closing_) co_await client_->save_open_files();
  promise.set_value();
}

Task<Status> ClientThread::close_client() {
  is_closing_ = true;
  co_await exit_tasks_.join();
  if (!client_) co_return {};
  const Status status = co_await client_->close();
  client_.reset();
  co_return status;
}

// The handlers that an application has registered before its dlopen() of the library run after the library's.
// One that is registered during exit() runs next.
void ClientThread::renew_exit_handler() {
  if (std::exchange(has_run_exit_handler, false)) register_exit_handler();
}

bool ClientThread::have_all_stopped() { return have_threads_stopped; }

bool ClientThread::is_inherited() const { return ::getpid() != process_id_; }

}  // namespace ridge
