#include "meta/files/resync/resync_queue.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kMaxBufferSize = 2048;
constexpr size_t kMaxPrioritizedFileCount = 131072;  // For each fault tolerance.
constexpr size_t kMaxBarrierCount = 256;
constexpr size_t kMaxMergedBarrierCount = 65536;
constexpr Duration kBarrierIdleTimeout = 1min;

uint64_t get_wall_time_us() {
  const Duration time = get_runtime().get_wall_time().time_since_epoch();
  return std::max<int64_t>(time / 1us, 0);
}

}  // namespace

ResyncQueue::ResyncQueue(FileTotals& totals)
    : totals_(totals),
      last_timestamp_(totals.get().last_queue_timestamp),
      start_timestamp_(std::max(last_timestamp_, get_wall_time_us())) {}

uint64_t ResyncQueue::read_clock() const {
  return std::max<uint64_t>(last_timestamp_, start_timestamp_ + (get_time() - start_time_) / 1us);
}

uint64_t ResyncQueue::take_timestamp() {
  return last_timestamp_ = std::max(last_timestamp_ + 1, read_clock());
}

Duration ResyncQueue::get_age(uint64_t timestamp) const {
  return std::chrono::microseconds(std::max(read_clock(), timestamp) - timestamp);
}

std::string ResyncQueue::make_entry_key(const QueueEntry& entry) {
  return make_key(FileKey::kQueueEntry, entry.section, entry.position);
}

void ResyncQueue::set_entry(Transaction& transaction, InodeId inode_id, std::optional<QueueEntry>& entry,
                            std::optional<QueueEntry> new_entry) {
  if (entry == new_entry) return;
  const std::optional<QueueEntry> old_entry = std::exchange(entry, new_entry);
  if (old_entry) count_in_barriers(*old_entry, -1);
  if (new_entry) count_in_barriers(*new_entry, 1);
  totals_.modify().last_queue_timestamp = last_timestamp_;
  if (old_entry && new_entry && old_entry->position == new_entry->position) return;
  if (old_entry) transaction.erase(make_entry_key(*old_entry));
  if (!new_entry) return;
  transaction.put(make_entry_key(*new_entry), make_key(inode_id));
  if (is_parked(new_entry)) return;

  Reader& reader = readers_[to_integer(new_entry->section)];
  if (reader.next_position == reader.end_position) {
    reader.next_position = new_entry->position;
    if (reader.buffer.size() < kMaxBufferSize) {
      reader.buffer.emplace_back(inode_id, new_entry->position);
      ++reader.next_position;
    }
  }
  reader.end_position = new_entry->position + 1;
  work_added_.notify_all();
}

SectionCounts ResyncQueue::get_lengths() const {
  const FileCounts& counts = totals_.get().counts;
  return {counts.exposed_queue_length, counts.redundant_queue_length, counts.retrying_file_count,
          counts.unplaceable_file_count, counts.lost_queue_length};
}

void ResyncQueue::fill_buffer(Leadership& leadership, QueueSection section) {
  Reader& reader = readers_[to_integer(section)];
  const BackgroundTransaction transaction(leadership);
  const uint64_t first_position = std::exchange(reader.next_position, reader.end_position);
  transaction->scan(make_entry_key({section, first_position}), make_entry_key({section, reader.end_position}),
                    [&](std::string_view key, std::string_view value) {
                      key.remove_prefix(sizeof(FileKey) + sizeof(QueueSection));
                      const auto position = take_key_component<uint64_t>(key);
                      if (reader.buffer.size() < kMaxBufferSize / 4) {
                        reader.buffer.emplace_back(take_key_component<InodeId>(value), position);
                        return true;
                      }
                      reader.next_position = position;
                      return false;
                    });
}

std::optional<InodeId> ResyncQueue::find_next_file(Transaction& transaction, QueueSection section,
                                                   uint64_t& position) {
  std::optional<InodeId> inode_id;
  transaction.scan(make_entry_key({section, position}), make_entry_key({section, UINT64_MAX}),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(sizeof(FileKey) + sizeof(QueueSection));
                     position = take_key_component<uint64_t>(key) + 1;
                     inode_id = take_key_component<InodeId>(value);
                     return false;
                   });
  return inode_id;
}

std::vector<InodeId> ResyncQueue::scan_all_sections(Transaction& transaction, uint64_t& position,
                                                    size_t limit) const {
  // The longest section limits the range first, so that the scans of the others cross few erased keys.
  std::vector<std::pair<uint64_t, QueueSection>> sections;
  for (uint8_t index = 0; const uint64_t length : get_lengths())
    sections.emplace_back(length, QueueSection{index++});
  std::ranges::sort(sections, std::greater());
  const uint64_t first_position = std::exchange(position, UINT64_MAX);
  std::vector<std::pair<uint64_t, InodeId>> entries;
  for (const auto& [length, section] : sections) {
    if (length == 0) break;
    const size_t end_size = entries.size() + limit;
    transaction.scan(make_entry_key({section, first_position}), make_entry_key({section, position}),
                     [&](std::string_view key, std::string_view value) {
                       key.remove_prefix(sizeof(FileKey) + sizeof(QueueSection));
                       const auto entry_position = take_key_component<uint64_t>(key);
                       if (entries.size() == end_size) {
                         position = entry_position;
                         return false;
                       }
                       entries.emplace_back(entry_position, take_key_component<InodeId>(value));
                       return true;
                     });
  }
  std::vector<InodeId> inode_ids;
  for (const auto& [entry_position, inode_id] : entries) {
    if (entry_position < position) inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

std::optional<QueuedFile> ResyncQueue::pop(Leadership& leadership, QueueSection section) {
  const bool is_exposed = section == QueueSection::kExposed;
  if (const auto entry = is_exposed ? prioritized_files_.find(0) : prioritized_files_.upper_bound(0);
      !is_parked(section) && entry != prioritized_files_.end()) {
    std::deque<InodeId>& inode_ids = entry->second;
    const InodeId inode_id = inode_ids.front();
    inode_ids.pop_front();
    if (inode_ids.empty()) prioritized_files_.erase(entry);
    return QueuedFile{inode_id};
  }
  auto& buffer = readers_[to_integer(section)].buffer;
  if (buffer.empty() && has_unread(section)) fill_buffer(leadership, section);
  if (buffer.empty()) return std::nullopt;
  const auto [inode_id, position] = buffer.front();
  buffer.pop_front();
  return QueuedFile{inode_id, QueueEntry{section, position}};
}

void ResyncQueue::prioritize_file(InodeId inode_id, uint32_t fault_tolerance) {
  std::deque<InodeId>& inode_ids = prioritized_files_[fault_tolerance];
  if (inode_ids.size() < kMaxPrioritizedFileCount) inode_ids.push_back(inode_id);
  work_added_.notify_all();
}

bool ResyncQueue::has_unread(QueueSection section) const {
  const Reader& reader = readers_[to_integer(section)];
  return !reader.buffer.empty() || reader.next_position != reader.end_position;
}

void ResyncQueue::rewind(QueueSection section) {
  const bool is_empty = get_lengths()[to_integer(section)] == 0;
  readers_[to_integer(section)] = {.end_position = is_empty ? 0 : last_timestamp_ + 1};
  work_added_.notify_all();
}

uint64_t ResyncQueue::add_barrier() {
  const TimePoint now = get_time();
  absl::erase_if(barriers_,
                 [&](const auto& entry) { return now - entry.second.last_use_time > kBarrierIdleTimeout; });
  if (barriers_.size() == kMaxBarrierCount) {
    const auto barrier =
        std::ranges::min_element(barriers_, {}, [](const auto& entry) { return entry.second.last_use_time; });
    merged_timestamps_.insert(barrier->first);
    barriers_.erase(barrier);
    if (merged_timestamps_.size() > kMaxMergedBarrierCount)
      merged_timestamps_.erase(merged_timestamps_.begin());
  }
  return barriers_.emplace(take_timestamp(), Barrier{get_lengths(), now}).first->first;
}

const SectionCounts* ResyncQueue::find_barrier(uint64_t timestamp) {
  const auto entry =
      merged_timestamps_.contains(timestamp) ? barriers_.lower_bound(timestamp) : barriers_.find(timestamp);
  if (entry == barriers_.end()) return nullptr;
  entry->second.last_use_time = get_time();
  return &entry->second.counts;
}

void ResyncQueue::count_in_barriers(const QueueEntry& entry, int sign) {
  for (auto barrier = barriers_.upper_bound(entry.pending_since); barrier != barriers_.end(); ++barrier) {
    barrier->second.counts[to_integer(entry.section)] += static_cast<uint64_t>(sign);
  }
}

}  // namespace ridge
