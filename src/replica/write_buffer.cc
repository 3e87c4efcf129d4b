#include "replica/write_buffer.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>

namespace ridge {
namespace {

// Few are allowed in one buffer, because every read searches them linearly.
constexpr uint64_t kRangeCostBytes = 512 * kKiB;
// The least memory of a record and its slot, apart from the key and the value.
constexpr uint64_t kRecordCostBytes = 48;
// A larger value always takes new memory, so that a few writes cannot add much to the replay after a restart.
constexpr uint32_t kMaxInPlaceValueBytes = 16 * kKiB;
// This many writes wait for their cache misses together.
constexpr size_t kPrefetchCount = 32;

uint16_t get_partition_id(std::string_view key) {
  const auto get_byte = [key](size_t index) {
    return index < key.size() ? static_cast<uint8_t>(key[index]) : 0;
  };
  return static_cast<uint16_t>(get_byte(0) << 8 | get_byte(1));
}

}  // namespace

// The items of one partition above `older`.
class LayeredCursor final : public SeekableCursor {
 public:
  LayeredCursor(std::shared_ptr<const WriteBuffer> buffer, const WriteBuffer::Items& items,
                bool applies_erased_ranges, std::unique_ptr<SeekableCursor> older, std::string_view end)
      : buffer_(std::move(buffer)),
        items_(items),
        applies_erased_ranges_(applies_erased_ranges),
        older_(std::move(older)),
        end_key_(end),
        end_(items_.lower_bound(WriteBuffer::Item(end))) {
    ++buffer_->cursor_count_;
  }
  LayeredCursor(const LayeredCursor&) = delete;
  ~LayeredCursor() override { --buffer_->cursor_count_; }

  bool is_valid() const override { return is_at_item_ || older_->is_valid(); }
  std::string_view get_key() const override { return is_at_item_ ? item_->get_key() : older_->get_key(); }
  std::string_view get_value() const override {
    return is_at_item_ ? *item_->get_value() : older_->get_value();
  }

  void advance() override {
    if (is_at_item_)
      ++item_;
    else
      older_->advance();
    skip_hidden_keys();
  }

  void seek(std::string_view key) override {
    item_ = key < end_key_ ? items_.lower_bound(WriteBuffer::Item(key)) : end_;
    older_->seek(key);
    skip_hidden_keys();
  }

 private:
  void skip_hidden_keys() {
    while (true) {
      const WriteBuffer::Range* range = applies_erased_ranges_ && older_->is_valid()
                                            ? buffer_->find_erased_range(older_->get_key())
                                            : nullptr;
      if (range != nullptr) {
        older_->seek(range->end);
        continue;
      }
      const int order = item_ == end_        ? 1
                        : older_->is_valid() ? item_->get_key().compare(older_->get_key())
                                             : -1;
      is_at_item_ = order <= 0;
      if (order == 0)
        older_->advance();
      else if (is_at_item_ && !item_->get_value())
        ++item_;
      else
        return;
    }
  }

  std::shared_ptr<const WriteBuffer> buffer_;
  const WriteBuffer::Items& items_;
  bool applies_erased_ranges_;
  std::unique_ptr<SeekableCursor> older_;
  std::string end_key_;
  WriteBuffer::Items::const_iterator end_;
  WriteBuffer::Items::const_iterator item_;
  bool is_at_item_ = false;
};

std::optional<std::string_view> WriteBuffer::Record::get_value() const {
  if (is_erased_) return std::nullopt;
  return std::string_view(value_data_, value_size_);
}

WriteBuffer::Item::Item(std::string_view key) : key_(key) {
  key.copy(reinterpret_cast<char*>(prefix_.data()), sizeof(prefix_));
  for (uint64_t& word : prefix_) boost::endian::big_to_native_inplace(word);
}

size_t WriteBuffer::Partition::find_slot(std::string_view key, size_t hash) const {
  for (size_t index = hash;; ++index) {
    index &= slots_.size() - 1;
    const Slot& slot = slots_[index];
    if (slot.record == nullptr || (slot.hash == hash && slot.record->get_key() == key)) return index;
  }
}

void WriteBuffer::Partition::reserve_slots(size_t new_record_count) {
  const size_t slot_count = (record_count_ + new_record_count) * 4 / 3 + 1;
  if (slot_count > slots_.size()) rebuild_slots(std::bit_ceil(slot_count), {}, {});
}

void WriteBuffer::Partition::rebuild_slots(size_t slot_count, std::string_view begin, std::string_view end) {
  record_count_ = 0;
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(slot_count))) {
    if (slot.record == nullptr) continue;
    if (!end.empty() && begin <= slot.record->get_key() && slot.record->get_key() < end) continue;
    size_t index = slot.hash & (slot_count - 1);
    while (slots_[index].record != nullptr) index = (index + 1) & (slot_count - 1);
    slots_[index] = slot;
    ++record_count_;
  }
}

WriteBuffer::Items& WriteBuffer::Partition::sort_items() const {
  const std::lock_guard lock(mutex_);
  std::vector<Item> new_items;
  new_items.reserve(unsorted_records_.size());
  for (const Record* record : std::exchange(unsorted_records_, {})) new_items.emplace_back(*record);
  std::sort(new_items.begin(), new_items.end());
  auto hint = items_.end();
  for (const Item& item : new_items) hint = std::next(items_.insert(hint, item));
  return items_;
}

std::ranges::subrange<WriteBuffer::Partitions::const_iterator> WriteBuffer::find_partitions(
    std::string_view begin, std::string_view end) const {
  return {partitions_.lower_bound(get_partition_id(begin)),
          partitions_.upper_bound(get_partition_id(std::max(begin, end)))};
}

std::shared_ptr<const WriteBuffer> WriteBuffer::copy_range(std::string_view begin,
                                                           std::string_view end) const {
  auto copy = std::make_shared<WriteBuffer>();
  for (const auto& [partition_id, partition] : find_partitions(begin, end)) {
    const Items& items = partition.sort_items();
    Partition& copied_partition = copy->partitions_[partition_id];
    for (const Item& item :
         std::ranges::subrange(items.lower_bound(Item(begin)), items.lower_bound(Item(end))))
      copy->add_record(copied_partition, item.get_key(), item.get_value());
  }
  copy->erased_ranges_ = erased_ranges_;
  return copy;
}

WriteBuffer::Record& WriteBuffer::add_record(Partition& partition, std::string_view key,
                                             std::optional<std::string_view> value) {
  Record& record = *new (arena_.allocate(sizeof(Record) + key.size(), alignof(Record))) Record();
  record.key_size_ = static_cast<uint32_t>(key.copy(reinterpret_cast<char*>(&record + 1), key.size()));
  assign_value(record, value);
  partition.unsorted_records_.push_back(&record);
  size_bytes_ += kRecordCostBytes + key.size();
  return record;
}

void WriteBuffer::assign_value(Record& record, std::optional<std::string_view> value) {
  record.is_erased_ = !value;
  if (!value) return;
  record.value_size_ = static_cast<uint32_t>(value->size());
  if (record.value_size_ > std::min(record.value_capacity_, kMaxInPlaceValueBytes)) {
    record.value_capacity_ = record.value_size_;
    record.value_data_ = static_cast<char*>(arena_.allocate(value->size(), 1));
    size_bytes_ += value->size();
  }
  std::ranges::copy(*value, record.value_data_);
}

void WriteBuffer::erase_range(std::string_view begin, std::string_view end) {
  for (auto& [partition_id, partition] : partitions_) {
    if (partition_id < get_partition_id(begin) || partition_id > get_partition_id(end)) continue;
    Items& items = partition.sort_items();
    const size_t old_size = items.size();
    items.erase(items.lower_bound(Item(begin)), items.lower_bound(Item(end)));
    if (items.size() < old_size) partition.rebuild_slots(partition.slots_.size(), begin, end);
  }
  erased_ranges_.push_back({std::string(begin), std::string(end)});
  size_bytes_ += kRangeCostBytes;
  written_bytes_ += kRangeCostBytes;
}

void WriteBuffer::write_keys(Partition& partition, std::span<const StoreWrite> writes) {
  partition.reserve_slots(writes.size());
  std::array<size_t, kPrefetchCount> hashes{};
  for (size_t index = 0; index < writes.size(); ++index) {
    hashes[index] = absl::HashOf(writes[index].key);
    __builtin_prefetch(&partition.get_first_slot(hashes[index]));
  }
  for (const size_t hash : std::span(hashes).first(writes.size())) {
    if (const Partition::Slot& slot = partition.get_first_slot(hash); slot.hash == hash)
      __builtin_prefetch(slot.record);
  }
  for (size_t index = 0; index < writes.size(); ++index) {
    const auto& [kind, key, value] = writes[index];
    const auto new_value = kind == StoreWrite::Kind::kPut ? std::optional(value) : std::nullopt;
    Partition::Slot& slot = partition.slots_[partition.find_slot(key, hashes[index])];
    if (slot.record != nullptr) {
      assign_value(*slot.record, new_value);
    } else {
      slot = {&add_record(partition, key, new_value), hashes[index]};
      ++partition.record_count_;
    }
    written_bytes_ += kRecordCostBytes + key.size() + value.size();
  }
}

void WriteBuffer::write(std::span<const StoreWrite> batch) {
  for (size_t count = 0; !batch.empty(); batch = batch.subspan(count)) {
    count = 1;
    if (batch.front().kind == StoreWrite::Kind::kEraseRange) {
      erase_range(batch.front().key, batch.front().value);
      continue;
    }
    const uint16_t partition_id = get_partition_id(batch.front().key);
    while (count < std::min(batch.size(), kPrefetchCount) &&
           batch[count].kind != StoreWrite::Kind::kEraseRange &&
           get_partition_id(batch[count].key) == partition_id)
      ++count;
    write_keys(partitions_[partition_id], batch.first(count));
  }
}

const WriteBuffer::Record* WriteBuffer::find_record(std::string_view key) const {
  const auto entry = partitions_.find(get_partition_id(key));
  if (entry == partitions_.end()) return nullptr;
  const Partition& partition = entry->second;
  return partition.slots_[partition.find_slot(key, absl::HashOf(key))].record;
}

const WriteBuffer::Range* WriteBuffer::find_erased_range(std::string_view key) const {
  const auto iterator = std::ranges::find_if(
      erased_ranges_, [key](const Range& range) { return range.begin <= key && key < range.end; });
  return iterator == erased_ranges_.end() ? nullptr : &*iterator;
}

std::unique_ptr<SeekableCursor> make_layered_cursor(std::shared_ptr<const WriteBuffer> buffer,
                                                    std::unique_ptr<SeekableCursor> older,
                                                    std::string_view begin, std::string_view end) {
  // The erased ranges hide only `older`, so their layer is below the partitions.
  static const WriteBuffer::Items no_items;
  if (!buffer->get_erased_ranges().empty())
    older = std::make_unique<LayeredCursor>(buffer, no_items, true, std::move(older), end);
  for (const auto& [partition_id, partition] : buffer->find_partitions(begin, end))
    older = std::make_unique<LayeredCursor>(buffer, partition.sort_items(), false, std::move(older), end);
  return older;
}

}  // namespace ridge
