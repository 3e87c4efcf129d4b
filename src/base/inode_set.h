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
  bool has_id(InodeId inode_id) const {
    const auto group = groups_.find(to_integer(inode_id) / kGroupSize);
    return group != groups_.end() && group->second[to_integer(inode_id) % kGroupSize];
  }

 private:
  static constexpr size_t kGroupSize = 128;

  absl::flat_hash_map<uint64_t, std::bitset<kGroupSize>> groups_;
};

}  // namespace ridge
