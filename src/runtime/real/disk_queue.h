#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "runtime/real/thread_pool.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/task.h"

namespace ridge {

// One preadv() or pwritev(). It owns its file and its memory, which the kernel still uses after cancellation.
struct DiskTransfer {
  std::shared_ptr<const UniqueDescriptor> file;
  bool is_write = false;
  uint64_t offset = 0;
  ByteChain memory;  // At most IOV_MAX slices.
  int flags = 0;     // Those of pwritev2().
};

// The kernel has one set of io_uring workers for all rings of a thread.
struct KernelWorkerLimit {
  uint32_t ring_count = 0;
  uint32_t worker_count = 0;
};

// Executes disk reads and writes, with io_uring or, where the kernel refuses that, on helper threads. Syncs
// do not pass through it, so a read never waits for the thread that a sync occupies.
class DiskQueue {
 public:
  // The queues of one thread share `worker_limit`.
  DiskQueue(bool is_io_uring_enabled, KernelWorkerLimit& worker_limit);
  // Waits for the transfers in flight.
  ~DiskQueue();

  // Returns the byte count, or a negated errno value.
  Task<int64_t> execute(DiskTransfer transfer);
  bool uses_io_uring() const { return ring_ != nullptr; }
  // Passes the transfers that were queued since the last call to the kernel, with one system call.
  void submit_queued_transfers();

 private:
  class Ring;

  void create_ring();
  // Bounds the threads, of the kernel or our own, that execute transfers that block.
  void raise_max_thread_count(uint32_t max_thread_count);

  bool should_create_ring_;
  KernelWorkerLimit& worker_limit_;
  uint64_t pending_bytes_ = 0;
  std::unique_ptr<Ring> ring_;
  ThreadPool thread_pool_{1};
};

}  // namespace ridge
