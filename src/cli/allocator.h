#pragma once

namespace ridge {

// Call it first in main().
void configure_allocator();

// Returns memory that has been unused for a while to the kernel. The allocator itself does that only while
// the process allocates, so an idle server calls this every few seconds.
void release_unused_memory();

}  // namespace ridge
