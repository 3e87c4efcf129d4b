#pragma once

#include <absl/numeric/int128.h>

#include <boost/intrusive/list.hpp>

#include "runtime/task.h"

namespace ridge {

class FileWriter;

// The growth of this client's files that quotas will count, but that their shards have not charged yet.
class GrowthLedger {
 public:
  // The growth of the buffers of `writer`, or that of one call in progress.
  class Account
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Account(GrowthLedger& ledger, FileWriter* writer = nullptr) : ledger_(ledger), writer_(writer) {}
    Account(const Account&) = delete;
    ~Account() { set_byte_count(0); }

    uint64_t get_byte_count() const { return byte_count_; }
    void set_byte_count(uint64_t byte_count);

   private:
    friend class GrowthLedger;

    GrowthLedger& ledger_;
    FileWriter* const writer_;
    uint64_t byte_count_ = 0;
  };

  // The growth of a write that waits to be buffered. It is withdrawn instead of released, because the file's
  // Account then adds it.
  class PendingWrite {
   public:
    PendingWrite(GrowthLedger& ledger, uint64_t byte_count) : ledger_(ledger), byte_count_(byte_count) {
      ledger_.added_bytes_ += byte_count_;
    }
    PendingWrite(const PendingWrite&) = delete;
    ~PendingWrite() { ledger_.added_bytes_ -= byte_count_; }

   private:
    GrowthLedger& ledger_;
    const uint64_t byte_count_;
  };

  // Returns the sum of all increases of accounts, and of the pending writes.
  absl::uint128 get_added_bytes() const { return added_bytes_; }
  // Returns the part of that which was saved or discarded.
  absl::uint128 get_released_bytes() const { return released_bytes_; }
  bool has_buffered_growth() const { return !buffer_accounts_.empty(); }
  // Saves the files with buffered growth. A stalled save delays only the calls of the first few seconds.
  Task<> flush_files();

 private:
  absl::uint128 added_bytes_ = 0;
  absl::uint128 released_bytes_ = 0;
  boost::intrusive::list<Account, boost::intrusive::constant_time_size<false>> buffer_accounts_;
};

}  // namespace ridge
