#pragma once

#include <absl/hash/hash.h>

#include <string>
#include <vector>

#include "base/units.h"

namespace ridge {

// Small values that were recently read from a store's tables, because the requests for one file each read its
// inode. A key has one slot. `table_version` changes whenever the tables get other contents.
class ReadCache {
 public:
  // The result is valid until the next insertion.
  const std::string* find_value(std::string_view key, uint64_t table_version) const {
    const Slot& slot = slots_[get_slot_index(key)];
    return slot.table_version == table_version && slot.key == key ? &slot.value : nullptr;
  }

  void insert_value(std::string_view key, std::string_view value, uint64_t table_version) {
    if (key.size() + value.size() > kMaxPairBytes) return;
    Slot& slot = slots_[get_slot_index(key)];
    slot.table_version = table_version;
    slot.key = key;
    slot.value = value;
  }

 private:
  static constexpr size_t kSlotCount = 8192;
  static constexpr size_t kMaxPairBytes = kKiB;

  struct Slot {
    uint64_t table_version = UINT64_MAX;
    std::string key;
    std::string value;
  };

  static size_t get_slot_index(std::string_view key) { return absl::HashOf(key) % kSlotCount; }

  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
};

}  // namespace ridge
