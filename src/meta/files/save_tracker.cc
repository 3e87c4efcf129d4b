#include "meta/files/save_tracker.h"

#include <algorithm>

namespace ridge {
namespace {

// Of all files. An extent takes about 30 bytes.
constexpr size_t kMaxExtentCount = 1 << 18;

}  // namespace

void SaveTracker::record_save(Transaction& transaction, InodeId inode_id, SessionId session_id,
                              const LoggedSave& save) {
  const auto is_other_session = [session_id](SessionId id) { return id != session_id; };
  if (!files_.contains(inode_id) && std::ranges::none_of(opens_.list_sessions(inode_id), is_other_session) &&
      !is_save_logged(transaction, inode_id, save.previous_generation))
    return;
  log_save(transaction, inode_id, save);
  auto& extents =
      files_.try_emplace(inode_id, TrackedFile{save.generation}).first->second.generations_by_offset;
  extent_count_ -= extents.size();
  extents.try_emplace(0, 0);
  for (const ByteRange range : save.ranges) {
    const Generation next_generation = std::prev(extents.upper_bound(range.end))->second;
    extents.erase(extents.lower_bound(range.begin), extents.lower_bound(range.end));
    extents[range.begin] = save.generation;
    extents[range.end] = next_generation;
  }
  extent_count_ += extents.size();
  if (extent_count_ > kMaxExtentCount) evict_files();
}

// Closed files go first, and then those with the most extents.
void SaveTracker::evict_files() {
  std::vector<std::tuple<bool, size_t, InodeId>> candidates;
  candidates.reserve(files_.size());
  for (const auto& [inode_id, file] : files_)
    candidates.emplace_back(!opens_.is_open(inode_id), file.generations_by_offset.size(), inode_id);
  std::ranges::sort(candidates, std::greater());
  for (const auto& [is_closed, extent_count, inode_id] : candidates) {
    if (!is_closed && extent_count_ <= kMaxExtentCount / 2) return;
    extent_count_ -= extent_count;
    files_.erase(inode_id);
  }
}

std::optional<RangeList> SaveTracker::find_ranges_saved_since(Transaction& transaction, InodeId inode_id,
                                                              Generation base_generation,
                                                              Generation present_generation) const {
  const auto file = files_.find(inode_id);
  if (file == files_.end() || base_generation < file->second.first_generation - 1)
    return find_logged_ranges(transaction, inode_id, base_generation, present_generation);
  RangeList ranges;
  std::optional<uint64_t> begin_offset;
  for (const auto& [offset, generation] : file->second.generations_by_offset) {
    if (begin_offset) append_range(ranges, {*begin_offset, offset});
    begin_offset = generation > base_generation ? std::optional(offset) : std::nullopt;
  }
  return ranges;
}

}  // namespace ridge
