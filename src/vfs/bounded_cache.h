#pragma once

#include <absl/container/flat_hash_map.h>

namespace ridge {

// A cache that empties itself when it is full.
template <typename Key, typename Value>
class BoundedCache {
 public:
  const Value* find(const Key& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  void insert(const Key& key, Value value) {
    if (entries_.size() >= kMaxEntryCount) entries_.clear();
    entries_.insert_or_assign(key, std::move(value));
  }
  // The result is valid until the next insertion.
  Value& find_or_insert(const Key& key) {
    if (!entries_.contains(key)) insert(key, {});
    return entries_.at(key);
  }
  void erase(const Key& key) { entries_.erase(key); }

 private:
  static constexpr size_t kMaxEntryCount = 8192;

  absl::flat_hash_map<Key, Value> entries_;
};

}  // namespace ridge
