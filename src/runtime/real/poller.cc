#include "runtime/real/poller.h"

#include <fcntl.h>

#include <span>
#include <system_error>

#include "base/assertion.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kRegistrationRetryDelay = 10ms;

}  // namespace

Poller::Poller() : descriptor_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (!descriptor_.is_valid()) throw std::system_error(errno, std::generic_category(), "epoll_create1");
}

void Poller::poll_descriptors(bool should_block) {
  // One call reports every ready descriptor, so that no input is delivered after a timeout that it preceded.
  ready_events_.resize(std::max<size_t>(entry_count_, 1));
  const int count = ::epoll_wait(descriptor_.get(), ready_events_.data(),
                                 static_cast<int>(ready_events_.size()), should_block ? -1 : 0);
  // SIGCONT also interrupts the call.
  if (count < 0 && errno == EINTR) return poll_descriptors(false);
  RIDGE_ASSERT(count >= 0, "epoll_wait failed with errno {}", errno);
  for (const epoll_event& ready : std::span(ready_events_).first(count)) {
    Entry& entry = *static_cast<Entry*>(ready.data.ptr);
    uint32_t events = entry.events;
    for (const auto& [event, condition] :
         {std::pair(EPOLLIN, &entry.readable), {EPOLLOUT, &entry.writable}}) {
      if ((ready.events & (event | EPOLLERR | EPOLLHUP)) == 0) continue;
      if (!condition->has_waiters()) events &= ~event;
      condition->notify_all();
    }
    std::ignore = set_events(entry, events);
  }
}

Status Poller::set_events(Entry& entry, uint32_t events) {
  if (events == entry.events) return {};
  // An entry without events would still report EPOLLHUP and EPOLLERR.
  const int operation = entry.events == 0 ? EPOLL_CTL_ADD : events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  epoll_event request{.events = events, .data = {.ptr = &entry}};
  if (::epoll_ctl(descriptor_.get(), operation, entry.descriptor, &request) != 0) {
    const int error_number = errno;
    RIDGE_ASSERT(operation == EPOLL_CTL_ADD, "descriptor {} was closed before its watcher was destroyed",
                 entry.descriptor);
    return make_system_error(error_number, fmt::format("cannot poll descriptor {}", entry.descriptor));
  }
  if (operation == EPOLL_CTL_ADD) ++entry_count_;
  if (operation == EPOLL_CTL_DEL) --entry_count_;
  entry.events = events;
  return {};
}

Result<DescriptorWatcher> DescriptorWatcher::create(int descriptor) {
  ::fcntl(descriptor, F_SETFL, ::fcntl(descriptor, F_GETFL) | O_NONBLOCK);
  auto entry = std::make_unique<Poller::Entry>(get_real_runtime().get_poller(), descriptor);
  RIDGE_TRY(entry->poller.set_events(*entry, EPOLLIN));
  return DescriptorWatcher(std::move(entry));
}

DescriptorWatcher::~DescriptorWatcher() {
  if (entry_) std::ignore = entry_->poller.set_events(*entry_, 0);
}

Condition::Awaiter DescriptorWatcher::wait_for_event(uint32_t event, Condition& condition) {
  if (entry_->poller.set_events(*entry_, entry_->events | event)) return condition.wait();
  // The kernel is out of memory. A spurious wake-up makes the caller try again.
  return condition.wait_for(kRegistrationRetryDelay);
}

}  // namespace ridge
