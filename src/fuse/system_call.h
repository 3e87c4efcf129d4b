#pragma once

// FUSE does not say which system call caused a request. These functions read it from /proc, and need the
// thread to be waiting for the request's reply.

#include <sys/types.h>

#include "protocol/namespace_types.h"
#include "runtime/task.h"

namespace ridge {

// True if the thread fills the page cache for sendfile(2), splice(2) or read-ahead advice. False for a page
// fault, and if the mount may not inspect the thread.
Task<bool> is_filling_cache_without_mapping(pid_t thread_id);

// True if the thread closes a descriptor by exiting, or by a call that drops the result, such as dup2(2).
// Only the first is known if the mount may not inspect the thread.
Task<bool> is_closing_implicitly(pid_t thread_id);

// Returns the permissions that the thread's system call needs on the FIFO, socket or device that it is
// looking up. Zero for a call that does not open it, and if the mount may not inspect the thread.
Task<AccessMask> get_special_file_access(pid_t thread_id);

// True if the thread's system call repeats its path lookup once after ESTALE. False if it is not known to.
Task<bool> is_lookup_retried(pid_t thread_id);

}  // namespace ridge
