#include "cli/allocator.h"

#ifdef RIDGE_HAS_JEMALLOC

#include <jemalloc/jemalloc.h>

#include <string>

#include "base/units.h"

// By default jemalloc unmaps a freed block of 8 MiB or more at once, so that every chunk buffer is
// page-faulted again. That more than doubles the CPU time for a chunk.
[[gnu::visibility("default")]] const char* malloc_conf = "oversize_threshold:1073741824";

namespace ridge {

void configure_allocator() {
  // Arena 0 exists before the options are read.
  size_t threshold_bytes = kGiB;
  ::mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold_bytes, sizeof(threshold_bytes));
}

void release_unused_memory() {
  ::mallctl(("arena." + std::to_string(MALLCTL_ARENAS_ALL) + ".decay").c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace ridge

#else

namespace ridge {

void configure_allocator() {}
void release_unused_memory() {}

}  // namespace ridge

#endif
