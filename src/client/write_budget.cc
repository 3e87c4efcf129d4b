#include "client/write_budget.h"

#include <algorithm>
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
  user_->used_bytes -= memory_bytes_;
  budget_.space_released_.notify_all();
}

void WriteBudget::Account::record_write(uint64_t memory_bytes) {
  if (memory_bytes_ == 0 && memory_bytes > 0) ++buffer_count;
  const uint64_t added_bytes = memory_bytes - std::exchange(memory_bytes_, memory_bytes);
  budget_.used_bytes_ += added_bytes;
  user_->used_bytes += added_bytes;
  const uint64_t added_idle_bytes = is_linked() ? added_bytes : memory_bytes;
  budget_.idle_bytes_ += added_idle_bytes;
  user_->idle_bytes += added_idle_bytes;
  unlink();
  budget_.idle_accounts_.push_back(*this);
}

void WriteBudget::Account::mark_flushing() {
  if (!is_linked()) return;
  unlink();
  budget_.idle_bytes_ -= memory_bytes_;
  user_->idle_bytes -= memory_bytes_;
}

const std::shared_ptr<WriteBudget::User>& WriteBudget::find_or_add_user(uint32_t user_id) {
  if (const auto entry = users_.find(user_id); entry != users_.end()) return entry->second;
  std::erase_if(users_, [](const auto& entry) { return entry.second.use_count() == 1; });
  return users_[user_id] = std::make_shared<User>();
}

uint64_t WriteBudget::get_share_bytes() const {
  return capacity_bytes_ - std::min(capacity_bytes_, used_bytes_ / 2);
}

bool WriteBudget::has_space(const User& user) const {
  return used_bytes_ <= capacity_bytes_ || user.used_bytes <= get_share_bytes();
}

bool WriteBudget::is_exhausted(uint32_t user_id) {
  const User& user = *find_or_add_user(user_id);
  return !has_space(user) || user.admission.get_available_count() == 0;
}

Task<> WriteBudget::wait_for_space(uint32_t user_id) {
  const std::shared_ptr<User> user = find_or_add_user(user_id);
  const Semaphore::Permit permit = co_await user->admission.acquire();
  while (!has_space(*user)) {
    flush_user_excess(*user);
    co_await space_released_.wait();
  }
}

// The user then waits for flushes of its own.
void WriteBudget::flush_user_excess(const User& user) {
  while (user.used_bytes < used_bytes_ && user.idle_bytes > get_share_bytes() / 2) {
    std::ranges::find_if(idle_accounts_, [&](const Account& account) {
      return account.user_.get() == &user;
    })->start_flush_();
  }
}

void WriteBudget::flush_excess() {
  while (idle_bytes_ > capacity_bytes_ / 2) idle_accounts_.front().start_flush_();
}

}  // namespace ridge
