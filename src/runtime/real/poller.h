#pragma once

#include <sys/epoll.h>

#include <memory>
#include <vector>

#include "base/result.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/synchronization.h"

namespace ridge {

// The level-triggered epoll set of one RealRuntime. A descriptor stays in the set until it reports an event
// that nobody waits for, so a coroutine that waits again and again costs no epoll_ctl().
class Poller {
 public:
  // Throws std::system_error if the process has no descriptor left.
  Poller();

  // Wakes the coroutines whose descriptors are ready.
  void poll_descriptors(bool should_block);

 private:
  friend class DescriptorWatcher;

  struct Entry {
    Poller& poller;
    int descriptor;
    uint32_t events = 0;  // Zero while the descriptor is not in the set.
    Condition readable;
    Condition writable;
  };

  Status set_events(Entry& entry, uint32_t events);

  UniqueDescriptor descriptor_;
  size_t entry_count_ = 0;
  std::vector<epoll_event> ready_events_;
};

// Waits for a file descriptor on the calling thread's runtime. A wait ends at once if the descriptor is
// ready, and may end spuriously. Destroy the watcher before closing the descriptor.
class DescriptorWatcher {
 public:
  // Sets O_NONBLOCK.
  static Result<DescriptorWatcher> create(int descriptor);
  DescriptorWatcher(DescriptorWatcher&&) noexcept = default;
  ~DescriptorWatcher();

  Condition::Awaiter wait_readable() { return wait_for_event(EPOLLIN, entry_->readable); }
  Condition::Awaiter wait_writable() { return wait_for_event(EPOLLOUT, entry_->writable); }

 private:
  explicit DescriptorWatcher(std::unique_ptr<Poller::Entry> entry) : entry_(std::move(entry)) {}

  Condition::Awaiter wait_for_event(uint32_t event, Condition& condition);

  std::unique_ptr<Poller::Entry> entry_;
};

}  // namespace ridge
