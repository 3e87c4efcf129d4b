#pragma once

#include <array>
#include <cstdint>

namespace ridge {

// Tracks a client's mutations for which the shard sends it no recall (RequestHeader::change_epoch). A read
// that overlaps such a mutation of its name or inode may return the old state, and must not be cached.
//
// A `key` is an inode id or the hash of a name. Keys share slots, which costs only a cache miss.
class OwnChanges {
 public:
  uint64_t get_epoch() const { return epoch_; }
  uint64_t get_finished_count() const { return finished_count_; }

  void begin_change(uint64_t key) { ++slots_[key % kSlotCount].running_count; }
  // A change whose outcome is unknown may take effect later.
  void finish_change(uint64_t key, bool is_outcome_known) {
    Slot& slot = slots_[key % kSlotCount];
    --slot.running_count;
    slot.last_finished_count = ++finished_count_;
    epoch_ += is_outcome_known ? 0 : 1;
  }
  // `finished_count` is from the start of the read.
  bool has_overlapping_change(uint64_t key, uint64_t finished_count) const {
    const Slot& slot = slots_[key % kSlotCount];
    return slot.running_count > 0 || slot.last_finished_count > finished_count;
  }

 private:
  static constexpr size_t kSlotCount = 509;

  struct Slot {
    uint32_t running_count = 0;
    uint64_t last_finished_count = 0;
  };

  std::array<Slot, kSlotCount> slots_;
  uint64_t epoch_ = 1;
  uint64_t finished_count_ = 0;
};

}  // namespace ridge
