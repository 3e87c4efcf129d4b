#include "meta/leases/range_lease_index.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kMaxEntryCount = 262144;
// Each file gets this many entries, however many the other files have.
constexpr size_t kMinFileEntryCount = 256;

template <typename Writers>
std::vector<InodeId> list_files(const Writers& writers, SessionId session_id) {
  std::vector<InodeId> inode_ids;
  for (auto entry = writers.lower_bound({session_id, {}});
       entry != writers.end() && entry->first == session_id; ++entry)
    inode_ids.push_back(entry->second);
  return inode_ids;
}

}  // namespace

void RangeLeaseIndex::add_writer(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  uint64_t& last_open_number = files_[inode_id].open_numbers[session_id];
  last_open_number = std::max(last_open_number, open_number);
  writers_.insert({session_id, inode_id});
}

void RangeLeaseIndex::remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  if (!writers_.contains({session_id, inode_id})) return;
  File& file = files_.at(inode_id);
  if (file.open_numbers.at(session_id) > open_number) return;
  erase_recalls({session_id, inode_id}, [](InodeId, uint64_t) { return true; });
  writers_.erase({session_id, inode_id});
  file.open_numbers.erase(session_id);
  if (!file.open_numbers.empty()) return;
  entry_count_ -= file.get_entry_count();
  files_.erase(inode_id);
}

void RangeLeaseIndex::remove_closed_writers(const OpenTable& opens) {
  std::vector<Writer> closed_writers;
  std::ranges::copy_if(writers_, std::back_inserter(closed_writers),
                       [&](const Writer& writer) { return !opens.has_open(writer.second, writer.first); });
  for (const auto& [session_id, inode_id] : closed_writers) remove_writer(inode_id, session_id);
}

void RangeLeaseIndex::remove_session(SessionId session_id) {
  for (const InodeId inode_id : list_files(writers_, session_id)) remove_writer(inode_id, session_id);
}

bool RangeLeaseIndex::has_session(SessionId session_id) const {
  const auto writer = writers_.lower_bound({session_id, {}});
  return writer != writers_.end() && writer->first == session_id;
}

bool RangeLeaseIndex::has_exclusive_writer(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && file->second.open_numbers.size() == 1 && file->second.recalls.empty();
}

bool RangeLeaseIndex::has_recalls(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file != files_.end() && !file->second.recalls.empty();
}

SessionId RangeLeaseIndex::recall_leases(InodeId inode_id, SessionId session_id, ByteRange range,
                                         bool is_for_lease) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end() || range.empty()) return {};
  File& file = entry->second;
  const bool is_full =
      is_for_lease && entry_count_ >= kMaxEntryCount && file.get_entry_count() >= kMinFileEntryCount;
  if (is_full) range = {0, UINT64_MAX};
  entry_count_ -= file.get_entry_count();
  absl::btree_map<SessionId, ByteRange> recalled_ranges;
  for (auto lease = file.leases.upper_bound(range.begin);
       lease != file.leases.end() && lease->second.begin_offset < range.end;) {
    const auto [begin_offset, holder_id] = lease->second;
    if (holder_id == session_id && !is_full) {
      ++lease;
      continue;
    }
    if (file.open_numbers.contains(holder_id)) {
      ByteRange& recalled = recalled_ranges.try_emplace(holder_id, range).first->second;
      recalled = {std::min(recalled.begin, begin_offset), std::max(recalled.end, lease->first)};
    }
    lease = file.leases.erase(lease);
  }
  for (const auto& [holder_id, recalled_range] : recalled_ranges) {
    RIDGE_RECORD_BRANCH("range lease recalled");
    file.recalls.insert({{holder_id, send_recall_(holder_id, inode_id)}, recalled_range});
    recalled_writers_.insert({holder_id, inode_id});
  }
  entry_count_ += file.get_entry_count();
  const auto recall = std::ranges::find_if(file.recalls, [&](const auto& other) {
    return (is_for_lease || other.first.first != session_id) && !intersect_range(other.second, range).empty();
  });
  return recall == file.recalls.end() ? SessionId{} : recall->first.first;
}

void RangeLeaseIndex::add_lease(InodeId inode_id, SessionId session_id, ByteRange range) {
  if (range.empty()) return;
  auto& leases = files_.at(inode_id).leases;
  entry_count_ -= leases.size();
  for (auto lease = leases.upper_bound(range.begin);
       lease != leases.end() && lease->second.begin_offset < range.end; lease = leases.erase(lease))
    range = {std::min(range.begin, lease->second.begin_offset), std::max(range.end, lease->first)};
  leases[range.end] = {range.begin, session_id};
  entry_count_ += leases.size();
}

bool RangeLeaseIndex::erase_recalls(Writer writer, absl::FunctionRef<bool(InodeId, uint64_t)> should_erase) {
  if (!recalled_writers_.contains(writer)) return false;
  auto& recalls = files_.at(writer.second).recalls;
  const size_t old_count = recalls.size();
  bool has_unfinished_recall = false;
  for (auto recall = recalls.lower_bound({writer.first, 0});
       recall != recalls.end() && recall->first.first == writer.first;) {
    const bool is_finished = should_erase(writer.second, recall->first.second);
    has_unfinished_recall |= !is_finished;
    recall = is_finished ? recalls.erase(recall) : std::next(recall);
  }
  const size_t erased_count = old_count - recalls.size();
  entry_count_ -= erased_count;
  if (!has_unfinished_recall) recalled_writers_.erase(writer);
  return erased_count > 0;
}

bool RangeLeaseIndex::finish_recalls(SessionId session_id,
                                     absl::FunctionRef<bool(InodeId, uint64_t)> is_answered) {
  bool has_finished_any = false;
  for (const InodeId inode_id : list_files(recalled_writers_, session_id))
    has_finished_any |= erase_recalls({session_id, inode_id}, is_answered);
  return has_finished_any;
}

}  // namespace ridge
