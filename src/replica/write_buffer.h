#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <map>
#include <memory_resource>
#include <mutex>
#include <ranges>
#include <vector>

#include "replica/store.h"

namespace ridge {

class SeekableCursor : public StoreCursor {
 public:
  // Moves to the first key that is not less than `key`.
  virtual void seek(std::string_view key) = 0;
};

// Recent writes in memory, above an older layer of the store. Several threads may read it once nobody writes
// it.
class WriteBuffer {
 public:
  // The latest write of one key.
  class Item {
   public:
    // `key` is followed in memory by its value.
    Item(std::string_view key, uint32_t value_size);

    std::string_view get_key() const { return {data_, key_size_}; }
    uint16_t get_partition_id() const { return prefix_[0] >> 48; }
    // Absent for an erasure.
    std::optional<std::string_view> get_value() const;

    friend bool operator<(const Item& left, const Item& right) {
      if (left.prefix_[0] != right.prefix_[0]) return left.prefix_[0] < right.prefix_[0];
      if (left.prefix_[1] != right.prefix_[1]) return left.prefix_[1] < right.prefix_[1];
      return left.get_key() < right.get_key();
    }

   private:
    friend class WriteBuffer;
    static constexpr uint32_t kErased = UINT32_MAX;

    // The first bytes of the key as numbers, so that most comparisons touch no other memory.
    std::array<uint64_t, 2> prefix_{};
    mutable const char* data_;
    uint32_t key_size_;
    mutable uint32_t value_size_;
  };

  struct Range {
    std::string begin;
    std::string end;
  };

  using Items = absl::btree_set<Item, std::less<>, std::pmr::polymorphic_allocator<Item>>;

  // The items whose keys have the same first two bytes, and so belong to one group. They are sorted only when
  // they are read, which on a follower happens once, on the thread that writes the table.
  class Partition {
   public:
    void add_item(const Item& item) { unsorted_items_.push_back(item); }
    Items& sort_items() const;

   private:
    mutable std::mutex mutex_;
    mutable std::vector<Item> unsorted_items_;  // Newer than `items_`. Oldest first.
    std::pmr::monotonic_buffer_resource arena_;
    mutable Items items_{&arena_};
  };

  using Partitions = std::map<uint16_t, Partition>;

  // Returns the present writes of `source` in [begin, end). The result shares their keys and values, and
  // other threads may read it while `source` is written.
  static std::shared_ptr<const WriteBuffer> copy_range(std::shared_ptr<const WriteBuffer> source,
                                                       std::string_view begin, std::string_view end);

  void write(std::span<const StoreWrite> batch);
  // Returns null if the buffer has no put or erasure of exactly this key.
  const Item* find_item(std::string_view key) const;
  // The ranges hide the older layer, but not this buffer's items.
  const Range* find_erased_range(std::string_view key) const;

  // In the order of their keys.
  const Partitions& get_partitions() const { return partitions_; }
  std::ranges::subrange<Partitions::const_iterator> find_partitions(std::string_view begin,
                                                                    std::string_view end) const;
  const std::vector<Range>& get_erased_ranges() const { return erased_ranges_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  bool has_cursors() const { return cursor_count_ > 0; }

 private:
  friend class LayeredCursor;

  std::shared_ptr<const WriteBuffer> source_;  // Of copy_range().
  std::pmr::monotonic_buffer_resource arena_;
  Partitions partitions_;
  std::vector<Range> erased_ranges_;
  uint64_t size_bytes_ = 0;
  mutable std::atomic<uint32_t> cursor_count_ = 0;
};

// Returns a cursor over `buffer` above `older`, for the keys in [begin, end). Call seek() first.
std::unique_ptr<SeekableCursor> make_layered_cursor(std::shared_ptr<const WriteBuffer> buffer,
                                                    std::unique_ptr<SeekableCursor> older,
                                                    std::string_view begin, std::string_view end);

}  // namespace ridge
