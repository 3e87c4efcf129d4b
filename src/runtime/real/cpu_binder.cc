#include "runtime/real/cpu_binder.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sched.h>

#include <mutex>

#include "runtime/runtime.h"

namespace ridge {
namespace {

// While any instance exists, a new thread of the process gets `cpus`, and not the CPU set of its creator.
class DefaultCpuSet {
 public:
  explicit DefaultCpuSet(const cpu_set_t& cpus) {
    const std::scoped_lock lock(mutex_);
    if (instance_count_++ == 0) set_default(cpus, sizeof(cpus));
  }
  DefaultCpuSet(const DefaultCpuSet&) = delete;
  ~DefaultCpuSet() {
    const std::scoped_lock lock(mutex_);
    if (--instance_count_ == 0) set_default({}, 0);
  }

 private:
  // A `size` of zero removes the default. The default stack size stays, because `attributes` has none.
  static void set_default(const cpu_set_t& cpus, size_t size) {
    pthread_attr_t attributes;
    // In glibc 2.28, pthread_getattr_default_np() does not copy the CPU set, which would then be freed twice.
    ::pthread_attr_init(&attributes);
    ::pthread_attr_setaffinity_np(&attributes, size, &cpus);
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }

  static inline std::mutex mutex_;
  static inline int instance_count_ = 0;
};

// It is empty on failure, as on a host with over CPU_SETSIZE CPUs.
cpu_set_t get_thread_cpus() {
  cpu_set_t cpus{};
  ::sched_getaffinity(0, sizeof(cpus), &cpus);
  return cpus;
}

Task<> bind_for(Duration duration) {
  const cpu_set_t original_cpus = get_thread_cpus();
  if (CPU_COUNT(&original_cpus) < 2) co_return co_await sleep_for(duration);
  const DefaultCpuSet default_cpus(original_cpus);
  cpu_set_t bound_cpus{};
  CPU_SET(::sched_getcpu(), &bound_cpus);
  ::sched_setaffinity(0, sizeof(bound_cpus), &bound_cpus);
  const absl::Cleanup unbind_thread = [&] {
    // An operator may have set other CPUs meanwhile.
    const cpu_set_t cpus = get_thread_cpus();
    if (CPU_EQUAL(&cpus, &bound_cpus)) ::sched_setaffinity(0, sizeof(original_cpus), &original_cpus);
  };
  co_await sleep_for(duration);
}

Task<> run_binding() {
  co_await bind_for(CpuBinder::kBoundTime);
  co_await sleep_for(CpuBinder::kUnboundTime);
}

}  // namespace

void CpuBinder::bind_thread() {
  if (binding_.size() == 0) binding_.spawn(run_binding());
}

}  // namespace ridge
