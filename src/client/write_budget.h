#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <memory>

#include "runtime/synchronization.h"

namespace ridge {

// Bounds the memory of the write buffers of all files. Buffers that are not being flushed never hold more
// than half of it, so a writer that waits for space always waits for a flush that is in progress.
//
// One user's stalled flushes can hold the whole capacity. So a reserve of the same size lets each user go on
// with buffers of up to half of the free reserve.
class WriteBudget {
  struct User;

 public:
  // The memory of one buffer, from its first write until it is committed.
  class Account
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `start_flush` must call mark_flushing().
    Account(WriteBudget& budget, uint32_t user_id, std::function<void()> start_flush)
        : budget_(budget), user_(budget.find_or_add_user(user_id)), start_flush_(std::move(start_flush)) {}
    Account(const Account&) = delete;
    ~Account();

    // `memory_bytes` never decreases. It undoes mark_flushing(). Call flush_excess() afterwards.
    void record_write(uint64_t memory_bytes);
    void mark_flushing();

   private:
    friend class WriteBudget;

    WriteBudget& budget_;
    const std::shared_ptr<User> user_;
    std::function<void()> start_flush_;
    uint64_t memory_bytes_ = 0;
  };

  explicit WriteBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // True if a budget of this process has a buffer with bytes. Thread-safe, and takes no lock.
  static bool has_any_buffer();

  // Returns, in the user's order of arrival, once at most the capacity is used or the user is within its
  // share. The caller then records one write before it suspends, which may exceed both by its own size.
  Task<> wait_for_space(uint32_t user_id);
  bool is_exhausted(uint32_t user_id);
  // Flushes the least recently written buffers.
  void flush_excess();
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct User {
    uint64_t used_bytes = 0;
    uint64_t idle_bytes = 0;
    Semaphore admission{1};
  };

  const std::shared_ptr<User>& find_or_add_user(uint32_t user_id);
  uint64_t get_share_bytes() const;
  bool has_space(const User& user) const;
  void flush_user_excess(const User& user);

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t idle_bytes_ = 0;
  boost::intrusive::list<Account, boost::intrusive::constant_time_size<false>> idle_accounts_;
  std::map<uint32_t, std::shared_ptr<User>> users_;
  Condition space_released_;
};

}  // namespace ridge
