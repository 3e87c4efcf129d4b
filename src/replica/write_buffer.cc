#include "replica/write_buffer.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace ridge {
namespace {

// Few are allowed in one buffer, because every read searches them linearly.
constexpr uint64_t kRangeCostBytes = 512 * kKiB;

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
        end_(items_.lower_bound(WriteBuffer::Item(end, 0))) {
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
    item_ = key < end_key_ ? items_.lower_bound(WriteBuffer::Item(key, 0)) : end_;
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

WriteBuffer::Item::Item(std::string_view key, uint32_t value_size)
    : data_(key.data()), key_size_(static_cast<uint32_t>(key.size())), value_size_(value_size) {
  key.copy(reinterpret_cast<char*>(prefix_.data()), sizeof(prefix_));
  for (uint64_t& word : prefix_) boost::endian::big_to_native_inplace(word);
}

std::optional<std::string_view> WriteBuffer::Item::get_value() const {
  if (value_size_ == kErased) return std::nullopt;
  return std::string_view(data_ + key_size_, value_size_);
}

WriteBuffer::Items& WriteBuffer::Partition::sort_items() const {
  const std::lock_guard lock(mutex_);
  // A batch is mostly sorted, so each key is tried first just after the previous one.
  auto hint = items_.end();
  for (const Item& item : unsorted_items_) {
    hint = items_.insert(hint, item);
    hint->data_ = item.data_;
    hint->value_size_ = item.value_size_;
    ++hint;
  }
  unsorted_items_.clear();
  return items_;
}

std::ranges::subrange<WriteBuffer::Partitions::const_iterator> WriteBuffer::find_partitions(
    std::string_view begin, std::string_view end) const {
  return {partitions_.lower_bound(Item(begin, 0).get_partition_id()),
          partitions_.upper_bound(Item(std::max(begin, end), 0).get_partition_id())};
}

std::shared_ptr<const WriteBuffer> WriteBuffer::copy_range(std::shared_ptr<const WriteBuffer> source,
                                                           std::string_view begin, std::string_view end) {
  auto copy = std::make_shared<WriteBuffer>();
  for (const auto& [partition_id, partition] : source->find_partitions(begin, end)) {
    const Items& items = partition.sort_items();
    Partition& copied_partition = copy->partitions_[partition_id];
    for (const Item& item :
         std::ranges::subrange(items.lower_bound(Item(begin, 0)), items.lower_bound(Item(end, 0))))
      copied_partition.add_item(item);
  }
  copy->erased_ranges_ = source->erased_ranges_;
  copy->source_ = std::move(source);
  return copy;
}

void WriteBuffer::write(std::span<const StoreWrite> batch) {
  for (const auto& [kind, key, value] : batch) {
    if (kind == StoreWrite::Kind::kEraseRange) {
      for (const auto& [partition_id, partition] : find_partitions(key, value)) {
        Items& items = partition.sort_items();
        items.erase(items.lower_bound(Item(key, 0)), items.lower_bound(Item(value, 0)));
      }
      erased_ranges_.push_back({std::string(key), std::string(value)});
      size_bytes_ += kRangeCostBytes;
      continue;
    }
    char* const data = static_cast<char*>(arena_.allocate(key.size() + value.size(), 1));
    std::ranges::copy(value, std::ranges::copy(key, data).out);
    const Item item({data, key.size()},
                    kind == StoreWrite::Kind::kPut ? static_cast<uint32_t>(value.size()) : Item::kErased);
    partitions_[item.get_partition_id()].add_item(item);
    size_bytes_ += key.size() + value.size() + 3 * sizeof(Item) / 2;
  }
}

const WriteBuffer::Item* WriteBuffer::find_item(std::string_view key) const {
  const Item item(key, 0);
  const auto partition = partitions_.find(item.get_partition_id());
  if (partition == partitions_.end()) return nullptr;
  const Items& items = partition->second.sort_items();
  const auto iterator = items.find(item);
  return iterator == items.end() ? nullptr : &*iterator;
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
