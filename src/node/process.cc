#include "node/process.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <deque>
#include <future>
#include <thread>

#include "node/meta_thread.h"
#include "node/restart.h"
#include "node/storage_thread.h"
#include "replica/rocksdb_store.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kMemoryReleaseInterval = 5s;
constexpr Duration kExitTimeout = 10s;
// Names the index of the thread whose store had a failed read before the process restarted itself.
constexpr char kSuspectThreadVariable[] = "RIDGE_VERIFY_THREAD";

using ThreadBody = std::function<Task<Status>(uint32_t thread_index)>;

// Runs a task on each of several event loops, the first of them on the calling thread. A termination signal
// or the first error cancels all of them.
class ThreadGroup {
 public:
  // `handle_stop` gets the result of run() before that waits for the pending disk operations.
  explicit ThreadGroup(const NodeOptions& options, std::function<void(const Status&)> handle_stop = {})
      : options_(options), handle_stop_(std::move(handle_stop)) {}

  // Returns kInterrupted after a signal, and succeeds once every task has.
  Status run(uint32_t thread_count, const ThreadBody& body, const BackgroundTaskFactory& create_task = {}) {
    ignore_reload_signals();
    running_task_count_ = thread_count;
    main_stop_.emplace();
    std::deque<Worker> workers(thread_count - 1);
    for (uint32_t index = 1; index < thread_count; ++index) {
      Worker& worker = workers[index - 1];
      worker.thread = std::thread([this, &worker, &body, index] {
        pthread_setname_np(pthread_self(), fmt::format("ridge-loop-{}", index).c_str());
        worker.runtime.run(run_until_stopped(body, index, worker.stop));
      });
    }
    main_runtime_.run(run_main_loop(body, create_task));
    for (Worker& worker : workers) worker.runtime.post([&worker] { worker.stop.set(); });
    for (Worker& worker : workers) worker.thread.join();
    if (handle_stop_) handle_stop_(status_);
    return status_;
  }

 private:
  struct Worker {
    RealRuntime runtime;
    Event stop;
    std::thread thread;
  };

  Task<> run_main_loop(const ThreadBody& body, const BackgroundTaskFactory& create_task) {
    TaskGroup tasks;
    tasks.spawn(stop_on_signal());
    if (options_.release_unused_memory) tasks.spawn(release_memory_periodically());
    if (create_task) tasks.spawn(create_task());
    co_await run_until_stopped(body, 0, *main_stop_);
  }

  Task<> release_memory_periodically() {
    for (;; options_.release_unused_memory()) co_await sleep_for(kMemoryReleaseInterval);
  }

  Task<> stop_on_signal() {
    const int signal_number = co_await main_runtime_.wait_for_termination_signal();
    spdlog::info("stopping on signal {}", signal_number);
    finish_task(Error{ErrorCode::kInterrupted});
  }

  Task<> run_until_stopped(const ThreadBody& body, uint32_t thread_index, Event& stop) {
    TaskGroup tasks;
    tasks.spawn(run_and_report(body, thread_index));
    co_await stop.wait();
    while (!get_runtime().get_blocked_domains().empty()) co_await sleep_for(10ms);
  }

  Task<> run_and_report(const ThreadBody& body, uint32_t thread_index) {
    main_runtime_.post([this, status = co_await body(thread_index)] { finish_task(status); });
  }

  void finish_task(const Status& status) {
    if (status_) status_ = status;
    if (!status || --running_task_count_ == 0) main_stop_->set();
  }

  const NodeOptions& options_;
  std::function<void(const Status&)> handle_stop_;
  RealRuntime main_runtime_;
  // Only the calling thread uses these.
  std::optional<Event> main_stop_;
  uint32_t running_task_count_ = 0;
  Status status_;
};

Status ignore_interruption(const Status& status) {
  return status.has_error_code(ErrorCode::kInterrupted) ? Status() : status;
}

// Ends the process unless it is destroyed within kExitTimeout of start_timer().
class ExitWatchdog {
 public:
  ~ExitWatchdog() { destroyed_.set_value(); }

  void start_timer(const Status& stop_status) {
    thread_ = std::jthread([stop_status, destroyed = destroyed_.get_future()] {
      if (destroyed.wait_for(kExitTimeout) == std::future_status::ready) return;
      if (const Status status = ignore_interruption(stop_status); !status)
        spdlog::error("{}", status.error().message);
      spdlog::warn("exiting although a disk operation is still pending after {} s", kExitTimeout / 1s);
      spdlog::default_logger()->flush();
      _exit(stop_status.has_error_code(ErrorCode::kInterrupted) ? EXIT_SUCCESS : EXIT_FAILURE);
    });
  }

 private:
  std::promise<void> destroyed_;
  std::jthread thread_;
};

// A transaction can neither continue without a value nor be undone, so the whole process starts again.
[[noreturn]] void restart_after_read_failure(uint32_t thread_index, const Error& error) {
  spdlog::error("{}; the node restarts and verifies the store of thread {}", error.message, thread_index);
  restart_process(kSuspectThreadVariable, std::to_string(thread_index));
}

Task<Result<std::unique_ptr<KeyValueStore>>> open_real_store(RocksDbOptions options, std::string directory) {
  co_return open_rocksdb_store(directory, options);
}

Task<Result<std::unique_ptr<KeyValueStore>>> open_store_for_loading(std::string directory) {
  co_return open_rocksdb_store_for_loading(directory);
}

Task<Status> open_directory(const MetaNodeOptions& options, MetaDirectory& directory) {
  Result<MetaDirectory> result = co_await open_meta_directory(options);
  // The outage that made the process restart itself may still last.
  while (result.has_error_code(ErrorCode::kIo) && std::getenv(kSuspectThreadVariable) != nullptr) {
    spdlog::error("cannot open the data directory yet: {}", result.error().message);
    co_await sleep_for(1s);
    result = co_await open_meta_directory(options);
  }
  RIDGE_CO_ASSIGN(directory, std::move(result));
  co_return {};
}

}  // namespace

Status format_meta_node(const MetaNodeOptions& options, const ClusterFormat& format,
                        GroupFormatter create_groups) {
  return RealRuntime().run(
      format_meta_directory(options, format, open_store_for_loading, std::move(create_groups)));
}

Status run_meta_node(const MetaNodeOptions& options, BackgroundTaskFactory create_task) {
  ThreadGroup threads(options.node);
  MetaDirectory directory;
  const Status status =
      threads.run(1, [&](uint32_t /*thread_index*/) { return open_directory(options, directory); });
  if (!status) return ignore_interruption(status);
  const MetaIdentity& identity = directory.identity;
  const char* const suspect_thread = std::getenv(kSuspectThreadVariable);
  return ignore_interruption(threads.run(
      identity.thread_count,
      [&](uint32_t thread_index) {
        const RocksDbOptions store_options{
            .block_cache_bytes = options.cache_bytes / identity.thread_count,
            .handle_read_failure = std::bind_front(restart_after_read_failure, thread_index)};
        return run_meta_thread(options, directory, thread_index,
                               std::bind_front(open_real_store, store_options),
                               suspect_thread != nullptr && suspect_thread == std::to_string(thread_index));
      },
      create_task));
}

Status run_storage_server(const StorageServerOptions& options, BackgroundTaskFactory create_task) {
  RIDGE_ASSIGN(const uint32_t thread_count, get_storage_thread_count(options));
  ServerDisks disks(options);
  ExitWatchdog watchdog;
  const Status status =
      ThreadGroup(options.node, std::bind_front(&ExitWatchdog::start_timer, &watchdog))
          .run(
              thread_count,
              [&](uint32_t thread_index) { return run_storage_thread(options, thread_index, disks); },
              create_task);
  return ignore_interruption(status);
}

}  // namespace ridge
