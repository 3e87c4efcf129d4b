#include "client/write_budget.h"

#include <atomic>

namespace ridge {
namespace {

std::atomic<uint64_t> buffer_count = 0;

}  // namespace

bool WriteBudget::has_any_buffer() { return buffer_count > 0; }

WriteBudget::Account::~Account() {
  mark_flushing();
  if (memory_bytes_ > 0) --buffer_count;
  budget_.used_bytes_ -= memory_bytes_;
  budget_.space_released_.notify_all();
}

void WriteBudget::Account::record_write(uint64_t memory_bytes) {
  if (memory_bytes_ == 0 && memory_bytes > 0) ++buffer_count;
  const uint64_t added_bytes = memory_bytes - std::exchange(memory_bytes_, memory_bytes);
  budget_.used_bytes_ += added_bytes;
  budget_.idle_bytes_ += is_linked() ? added_bytes : memory_bytes;
  unlink();
  budget_.idle_accounts_.push_back(*this);
}

void WriteBudget::Account::mark_flushing() {
  if (!is_linked()) return;
  unlink();
  budget_.idle_bytes_ -= memory_bytes_;
}

Task<> WriteBudget::wait_for_space() {
  const Semaphore::Permit permit = co_await admission_.acquire();
  while (used_bytes_ > capacity_bytes_) co_await space_released_.wait();
}

void WriteBudget::flush_excess() {
  while (idle_bytes_ > capacity_bytes_ / 2) idle_accounts_.front().start_flush_();
}

}  // namespace ridge
