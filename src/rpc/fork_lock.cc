#include "rpc/fork_lock.h"

#include <pthread.h>

#include <memory>

#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

namespace ridge {
namespace {

std::shared_mutex fork_mutex;

// The child cannot unlock the mutex, because its thread has another id than the owner.
void reset_mutex_in_child() {
#if __has_feature(thread_sanitizer)
  __tsan_mutex_pre_unlock(&fork_mutex, 0);
  __tsan_mutex_post_unlock(&fork_mutex, 0);
#endif
  std::construct_at(&fork_mutex);
}

[[gnu::constructor]] void register_fork_handlers() {
  ::pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); }, reset_mutex_in_child);
}

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() { return std::shared_lock(fork_mutex); }

}  // namespace ridge
