#include "runtime/real/blocking_call.h"

#include <condition_variable>
#include <thread>

#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kSampleInterval = 50ms;

}  // namespace

// Each thread that runs an event loop has one, so a standby thread may get its own.
class BlockingCall::StandbyThread {
 public:
  ~StandbyThread() {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    lock.unlock();
    state_changed_.notify_all();
    thread_.join();
  }

  void begin_call(RealRuntime& runtime, Duration timeout) {
    const std::lock_guard lock(mutex_);
    runtime_ = &runtime;
    timeout_ = timeout;
    iteration_count_ = runtime.iteration_count_;
    is_in_call_ = true;
    if (!std::exchange(has_new_call_, true)) state_changed_.notify_all();
  }

  void end_call() {
    std::unique_lock lock(mutex_);
    is_in_call_ = false;
    if (is_running_loop_) runtime_->post([] {});
    state_changed_.wait(lock, [this] { return !is_running_loop_; });
  }

 private:
  void watch_calls() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      state_changed_.wait(lock, [this] { return has_new_call_ || is_stopping_; });
      has_new_call_ = false;
      // Many short calls in one iteration hold up the loop as a long one does.
      const uint64_t sampled_iteration_count = iteration_count_;
      state_changed_.wait_for(lock, kSampleInterval, [this] { return is_stopping_; });
      if (!is_in_call_ || iteration_count_ != sampled_iteration_count) continue;
      is_running_loop_ = true;
      has_new_call_ = false;
      lock.unlock();
      runtime_->run_other_domains(is_in_call_, runtime_->get_time() + timeout_);
      lock.lock();
      is_running_loop_ = false;
      state_changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable state_changed_;
  RealRuntime* runtime_ = nullptr;
  Duration timeout_{};
  uint64_t iteration_count_ = 0;
  std::atomic<bool> is_in_call_ = false;
  bool has_new_call_ = false;
  bool is_running_loop_ = false;
  bool is_stopping_ = false;
  std::thread thread_{&StandbyThread::watch_calls, this};
};

BlockingCall::BlockingCall(Duration standby_timeout) {
  if (get_current_domain() == TaskDomain::kShared) return;
  RealRuntime& runtime = get_real_runtime();
  if (runtime.get_blockable_domain() == TaskDomain::kShared) return;
  thread_local StandbyThread standby;
  standby_ = &standby;
  standby.begin_call(runtime, standby_timeout);
}

BlockingCall::~BlockingCall() {
  if (standby_ != nullptr) standby_->end_call();
}

}  // namespace ridge
