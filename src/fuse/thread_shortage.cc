#include "fuse/thread_shortage.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>

namespace ridge {
namespace {

std::atomic<const PageWatchdog*> mount_watchdog = nullptr;

}  // namespace

void set_thread_shortage_watchdog(const PageWatchdog* watchdog) { mount_watchdog = watchdog; }

void handle_thread_shortage() {
  const PageWatchdog* const watchdog = mount_watchdog;
  if (watchdog == nullptr || watchdog->get_deadline() > std::chrono::steady_clock::now() + kWatchdogTimeout)
    return;
  spdlog::critical("the mount exits because it cannot start a thread to drop the pages of an expired lease");
  spdlog::default_logger()->flush();
  ::_exit(EXIT_FAILURE);
}

}  // namespace ridge
