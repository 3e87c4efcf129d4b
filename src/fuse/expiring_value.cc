#include "fuse/expiring_value.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <atomic>

namespace ridge {
namespace {

constexpr Duration kMaxEarlyExpiry = 10ms;
constexpr uint32_t kRingMagic = 0xa10a10a1;

// The memory at the address of an aio_context_t. libaio relies on the same layout.
struct CompletionRing {
  uint32_t id;
  uint32_t event_count;
  std::atomic<uint32_t> head;
  std::atomic<uint32_t> tail;
  uint32_t magic;
  uint32_t compatible_features;
  uint32_t incompatible_features;
  uint32_t header_length;
};

CompletionRing& get_ring(aio_context_t context) {
  return *reinterpret_cast<CompletionRing*>(context);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

Result<std::unique_ptr<ExpiringValue>> ExpiringValue::create(uint64_t value) {
  auto result = std::make_unique<ExpiringValue>(value);
  result->timer_ = UniqueDescriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (!result->timer_.is_valid()) return make_system_error(errno, "timerfd_create");
  if (::syscall(SYS_io_setup, 1, &result->context_) != 0) return make_system_error(errno, "io_setup");
  if (const CompletionRing& ring = get_ring(result->context_);
      ring.magic != kRingMagic || ring.incompatible_features != 0 || ring.header_length != sizeof(ring))
    return Error{ErrorCode::kUnsupported, "the kernel's AIO ring has an unknown layout"};
  return result;
}

ExpiringValue::~ExpiringValue() {
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

char* ExpiringValue::renew_value(TimePoint deadline) {
  CompletionRing& ring = get_ring(context_);
  if (ring.head != ring.tail) {
    io_event event{};
    const timespec timeout{};
    if (::syscall(SYS_io_getevents, context_, 1, 1, &event, &timeout) != 1) return nullptr;
    pending_event_ = nullptr;
  }
  if (pending_event_ == nullptr || deadline < expiry_time_ || deadline - kMaxEarlyExpiry > expiry_time_) {
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    if (::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) != 0) return nullptr;
    expiry_time_ = deadline;
  }
  if (pending_event_ == nullptr) {
    io_event* const event = reinterpret_cast<io_event*>(&ring + 1) + ring.tail;
    event->res2 = static_cast<int64_t>(value_);
    iocb poll{};
    poll.aio_lio_opcode = IOCB_CMD_POLL;
    poll.aio_fildes = timer_.get();
    poll.aio_buf = POLLIN;
    iocb* request = &poll;
    if (::syscall(SYS_io_submit, context_, 1, &request) != 1) return nullptr;
    pending_event_ = event;
  }
  // A timer that starts after its deadline expires only with the next interrupt.
  if (std::chrono::steady_clock::now() >= expiry_time_) return nullptr;
  return reinterpret_cast<char*>(&pending_event_->res2);
}

}  // namespace ridge
