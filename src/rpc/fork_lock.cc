#include "rpc/fork_lock.h"

#include <pthread.h>

#include <memory>

namespace ridge {
namespace {

std::shared_mutex fork_mutex;

[[gnu::constructor]] void register_fork_handlers() {
  // The child cannot unlock the mutex, because its thread has another id than the owner.
  ::pthread_atfork([] { fork_mutex.lock(); }, [] { fork_mutex.unlock(); },
                   [] { std::construct_at(&fork_mutex); });
}

}  // namespace

std::shared_lock<std::shared_mutex> block_fork() { return std::shared_lock(fork_mutex); }

}  // namespace ridge
