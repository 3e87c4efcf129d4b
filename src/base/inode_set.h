#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "base/ids.h"

namespace ridge {

// Inode numbers are dense, so this takes a few bits for each member.
class InodeSet {
 public:
  // Returns false if `inode_id` already was a member.
  bool insert_id(InodeId inode_id) {
    auto bit = groups_[to_integer(inode_id) / kGroupSize][to_integer(inode_id) % kGroupSize];
    if (bit) return false;
    bit = true;
    return true;
  }

 private:
  static constexpr size_t kGroupSize = 128;

  absl::flat_hash_map<uint64_t, std::bitset<kGroupSize>> groups_;
};

}  // namespace ridge
