#pragma once

// Inspects the arguments that a system call has in its caller's memory. As in system_call.h, the thread must
// be waiting for the reply to a request. That memory may be a mapping of this mount, so `threads` access it.

#include <sys/types.h>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// A FUSE_READ or FUSE_WRITE of direct I/O.
struct DirectTransfer {
  pid_t thread_id = 0;
  InodeId inode_id{};
  uint64_t offset = 0;
  uint64_t size = 0;
};

// The flag of one write call, which FUSE does not pass on.
enum class AppendFlag : uint8_t {
  kNone,
  kAppend,    // RWF_APPEND.
  kNoAppend,  // RWF_NOAPPEND.
  kUnknown,   // The mount may not inspect the thread, or cannot find the write in its call.
};

// The thread may have left the call, unless the write extends the kernel's size, as each append does. So
// kNone can also stand for RWF_NOAPPEND. `is_at_possible_size` is false if the write's offset rules out an
// append.
Task<AppendFlag> find_append_flag(DirectTransfer transfer, Bytes data, bool is_at_possible_size,
                                  ThreadPool& threads);

// Stores `data` into those parts of the read's buffer that are in a shared mapping of one of `inode_ids`.
//
// The kernel copies the reply into pages that it pinned before the request. If it has invalidated them since,
// they are no longer part of the file, and those bytes are lost. It does nothing for an asynchronous read, or
// if the mount may not inspect the thread. The request must not be answered before it returns.
Task<Status> fill_mapped_buffer(DirectTransfer transfer, ByteChain data, std::vector<InodeId> inode_ids,
                                ThreadPool& threads);

}  // namespace ridge
