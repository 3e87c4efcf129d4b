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
// it. A write of a key that it holds replaces a small value in place
// (journal/811-overwrites-in-the-buffer.md).
class WriteBuffer {
 public:
  // The latest write of one key. The key follows it in memory.
  class Record {
   public:
    std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size_}; }
    // Absent for an erasure.
    std::optional<std::string_view> get_value() const;

   private:
    friend class WriteBuffer;

    char* value_data_ = nullptr;
    uint32_t value_size_ = 0;
    uint32_t value_capacity_ = 0;
    uint32_t key_size_ = 0;
    bool is_erased_ = false;
  };

  // A record in the order of the keys, or without one the bound of a search.
  class Item {
   public:
    explicit Item(const Record& record) : Item(record.get_key()) {}
    explicit Item(std::string_view key);

    std::string_view get_key() const { return key_; }
    // Requires a record.
    std::optional<std::string_view> get_value() const {
      return (reinterpret_cast<const Record*>(key_.data()) - 1)->get_value();
    }

    friend bool operator<(const Item& left, const Item& right) {
      if (left.prefix_[0] != right.prefix_[0]) return left.prefix_[0] < right.prefix_[0];
      if (left.prefix_[1] != right.prefix_[1]) return left.prefix_[1] < right.prefix_[1];
      return left.key_ < right.key_;
    }

   private:
    // The first bytes of the key as numbers, so that most comparisons touch no other memory.
    std::array<uint64_t, 2> prefix_{};
    std::string_view key_;
  };

  struct Range {
    std::string begin;
    std::string end;
  };

  using Items = absl::btree_set<Item, std::less<>, std::pmr::polymorphic_allocator<Item>>;

  // The records whose keys have the same first two bytes, and so belong to one group. They are sorted only
  // for a scan, which on a follower happens once, on the thread that writes the table.
  class Partition {
   public:
    Items& sort_items() const;

   private:
    friend class WriteBuffer;

    // An open-addressing hash table. Abseil's cannot prefetch the record, and its misses took 3% of a node's
    // CPU time.
    struct Slot {
      Record* record = nullptr;
      size_t hash = 0;
    };

    // Returns the index of the slot of `key`, or of the free slot for it.
    size_t find_slot(std::string_view key, size_t hash) const;
    const Slot& get_first_slot(size_t hash) const { return slots_[hash & (slots_.size() - 1)]; }
    void reserve_slots(size_t new_record_count);
    // Keeps the records whose keys are outside [begin, end).
    void rebuild_slots(size_t slot_count, std::string_view begin, std::string_view end);

    std::vector<Slot> slots_ =
        std::vector<Slot>(1);  // A power of two, of which at most three quarters are used.
    size_t record_count_ = 0;
    mutable std::mutex mutex_;
    mutable std::vector<const Record*> unsorted_records_;  // Those that `items_` lacks.
    std::pmr::monotonic_buffer_resource arena_;
    mutable Items items_{&arena_};
  };

  using Partitions = std::map<uint16_t, Partition>;

  // Returns a copy of the writes in [begin, end), for cursors only.
  std::shared_ptr<const WriteBuffer> copy_range(std::string_view begin, std::string_view end) const;

  void write(std::span<const StoreWrite> batch);
  // Returns null if the buffer has no put or erasure of exactly this key.
  const Record* find_record(std::string_view key) const;
  // The ranges hide the older layer, but not this buffer's items.
  const Range* find_erased_range(std::string_view key) const;

  // In the order of their keys.
  const Partitions& get_partitions() const { return partitions_; }
  std::ranges::subrange<Partitions::const_iterator> find_partitions(std::string_view begin,
                                                                    std::string_view end) const;
  const std::vector<Range>& get_erased_ranges() const { return erased_ranges_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  // The same, as if every write had a new key.
  uint64_t get_written_bytes() const { return written_bytes_; }
  bool has_cursors() const { return cursor_count_ > 0; }

 private:
  friend class LayeredCursor;

  Record& add_record(Partition& partition, std::string_view key, std::optional<std::string_view> value);
  void assign_value(Record& record, std::optional<std::string_view> value);
  // Takes at most kPrefetchCount puts and erasures of keys in `partition`.
  void write_keys(Partition& partition, std::span<const StoreWrite> writes);
  void erase_range(std::string_view begin, std::string_view end);

  std::pmr::monotonic_buffer_resource arena_;
  Partitions partitions_;
  std::vector<Range> erased_ranges_;
  uint64_t size_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  mutable std::atomic<uint32_t> cursor_count_ = 0;
};

// Returns a cursor over `buffer` above `older`, for the keys in [begin, end). Call seek() first.
std::unique_ptr<SeekableCursor> make_layered_cursor(std::shared_ptr<const WriteBuffer> buffer,
                                                    std::unique_ptr<SeekableCursor> older,
                                                    std::string_view begin, std::string_view end);

}  // namespace ridge
