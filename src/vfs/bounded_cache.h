#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace ridge {

// A cache with two generations, which discards the older one when the newer one is full. So an entry outlasts
// the insertion of kGenerationSize other keys, which the state of a thread's present call relies on.
template <typename Key, typename Value>
class BoundedCache {
 public:
  static constexpr size_t kGenerationSize = 8192;

  const Value* find(const Key& key) const {
    if (const auto entry = entries_.find(key); entry != entries_.end()) return &entry->second;
    const auto entry = previous_entries_.find(key);
    return entry == previous_entries_.end() ? nullptr : &entry->second;
  }
  void insert(const Key& key, Value value) {
    if (entries_.size() >= kGenerationSize) previous_entries_ = std::exchange(entries_, {});
    previous_entries_.erase(key);
    entries_.insert_or_assign(key, std::move(value));
  }
  // The result is valid until the next insertion.
  Value& find_or_insert(const Key& key) {
    if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second;
    const auto entry = previous_entries_.find(key);
    insert(key, entry == previous_entries_.end() ? Value() : std::move(entry->second));
    return entries_.at(key);
  }
  void erase(const Key& key) {
    entries_.erase(key);
    previous_entries_.erase(key);
  }

 private:
  // No key is in both.
  absl::flat_hash_map<Key, Value> entries_;
  absl::flat_hash_map<Key, Value> previous_entries_;
};

}  // namespace ridge
