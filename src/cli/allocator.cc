#include "cli/allocator.h"

#ifdef RIDGE_HAS_JEMALLOC

#include <jemalloc/jemalloc.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <memory>
#include <string>

#include "base/units.h"

// By default jemalloc unmaps a freed block of 8 MiB or more at once, so that every chunk buffer is
// page-faulted again. That more than doubles the CPU time for a chunk.
[[gnu::visibility("default")]] const char* malloc_conf = "oversize_threshold:1073741824";

namespace ridge {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
// Address space. A page becomes resident when it is first used.
constexpr size_t kHugePageHeapSize = 64 * kMiB;

// Gives the start of the main thread's heap transparent huge pages. The option thp:always would also cover
// jemalloc's sparse tables, and extent hooks deadlock in jemalloc 5.3 (journal/363-huge-pages.md).
void reserve_huge_page_heap() {
  void* heap = ::mallocx(kHugePageHeapSize, MALLOCX_ALIGN(kHugePageSize));
  if (heap == nullptr) return;
  ::madvise(heap, kHugePageHeapSize, MADV_HUGEPAGE);
  ::dallocx(heap, 0);
  // The arena keeps the purged range, and uses it before it maps another.
  ::mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
  // Its first extent is in use already.
  const auto object = std::make_unique<char>();
  ::madvise(object.get() - reinterpret_cast<uintptr_t>(object.get()) % kHugePageSize, kHugePageSize,
            MADV_COLLAPSE);
}

}  // namespace

void configure_allocator() {
  // Arena 0 exists before the options are read.
  size_t threshold_bytes = kGiB;
  ::mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold_bytes, sizeof(threshold_bytes));
  reserve_huge_page_heap();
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
