#pragma once

#include "vfs/page_watchdog.h"

namespace ridge {

// Sets the watchdog of this process's mount, or null. It must outlive each handle_thread_shortage().
void set_thread_shortage_watchdog(const PageWatchdog* watchdog);

// Any thread calls it while it cannot start another. The mount could then not drop the pages of an expiring
// content lease, so it exits if it has such pages. That frees its threads, and makes the watchdog drop them.
void handle_thread_shortage();

}  // namespace ridge
