#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "runtime/synchronization.h"

namespace ridge {

// Bounds the memory of the write buffers of all files. Buffers that are not being flushed never hold more
// than half of it, so a writer that waits for space always waits for a flush that is in progress.
class WriteBudget {
 public:
  // The memory of one buffer, from its first write until it is committed.
  class Account
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `start_flush` must call mark_flushing().
    Account(WriteBudget& budget, std::function<void()> start_flush)
        : budget_(budget), start_flush_(std::move(start_flush)) {}
    Account(const Account&) = delete;
    ~Account();

    // `memory_bytes` never decreases. It undoes mark_flushing(). Call flush_excess() afterwards.
    void record_write(uint64_t memory_bytes);
    void mark_flushing();

   private:
    friend class WriteBudget;

    WriteBudget& budget_;
    std::function<void()> start_flush_;
    uint64_t memory_bytes_ = 0;
  };

  explicit WriteBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // True if a budget of this process has a buffer with bytes. Thread-safe, and takes no lock.
  static bool has_any_buffer();

  // Returns, in order of arrival, once at most the capacity is used. The caller then records one write
  // before it suspends, which may exceed the capacity by its own size.
  Task<> wait_for_space();
  bool is_exhausted() const { return used_bytes_ > capacity_bytes_ || admission_.get_available_count() == 0; }
  // Flushes the least recently written buffers.
  void flush_excess();

 private:
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t idle_bytes_ = 0;
  boost::intrusive::list<Account, boost::intrusive::constant_time_size<false>> idle_accounts_;
  Semaphore admission_{1};
  Condition space_released_;
};

}  // namespace ridge
