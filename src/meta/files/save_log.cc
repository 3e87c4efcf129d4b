#include "meta/files/save_log.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/files/file_keys.h"

namespace ridge {
namespace {

// A record takes one position, and one more for each range.
constexpr uint64_t kMaxPositionCount = 1 << 17;
// It bounds the records that one transaction erases.
constexpr size_t kMaxRangeCount = 4096;

struct LogBounds {
  uint64_t first_position = 0;
  uint64_t end_position = 0;
};

void erase_oldest_records(Transaction& transaction, LogBounds& bounds) {
  if (bounds.end_position - bounds.first_position <= kMaxPositionCount) return;
  const std::string first_key = make_key(FileKey::kSavePosition, bounds.first_position);
  bounds.first_position = bounds.end_position - kMaxPositionCount;
  std::vector<std::string> keys;
  transaction.scan(first_key, make_key(FileKey::kSavePosition, bounds.first_position),
                   [&](std::string_view position_key, std::string_view record_key) {
                     keys.emplace_back(position_key);
                     keys.emplace_back(record_key);
                     return true;
                   });
  for (std::string& key : keys) transaction.erase(std::move(key));
}

}  // namespace

void log_save(Transaction& transaction, InodeId inode_id, const LoggedSave& save) {
  if (save.ranges.size() > kMaxRangeCount) return;
  const std::string bounds_key = make_key(FileKey::kSaveLogBounds);
  const std::string record_key = make_key(FileKey::kLoggedSave, inode_id, save.generation);
  LogBounds bounds = load_record<LogBounds>(transaction, bounds_key).value_or(LogBounds{});
  transaction.put(record_key, encode(save));
  transaction.put(make_key(FileKey::kSavePosition, bounds.end_position), record_key);
  bounds.end_position += 1 + save.ranges.size();
  erase_oldest_records(transaction, bounds);
  transaction.put(bounds_key, encode(bounds));
}

bool is_save_logged(Transaction& transaction, InodeId inode_id, Generation generation) {
  return generation > 0 && transaction.get(make_key(FileKey::kLoggedSave, inode_id, generation));
}

std::optional<RangeList> find_logged_ranges(Transaction& transaction, InodeId inode_id,
                                            Generation base_generation, Generation present_generation) {
  if (base_generation >= present_generation) return std::nullopt;
  Generation generation = base_generation;
  std::vector<ByteRange> saved_ranges;
  scan_key_suffixes(transaction, make_key(FileKey::kLoggedSave, inode_id), make_key(base_generation + 1),
                    [&](std::string_view /*suffix*/, std::string_view value) {
                      const auto save = decode_record<LoggedSave>(value);
                      if (save.previous_generation != generation) return false;
                      generation = save.generation;
                      saved_ranges.insert(saved_ranges.end(), save.ranges.begin(), save.ranges.end());
                      return generation < present_generation;
                    });
  if (generation != present_generation) return std::nullopt;
  if (RIDGE_IS_BUG_PLANTED("save-log-omits-ranges")) saved_ranges.clear();
  std::ranges::sort(saved_ranges, {}, &ByteRange::begin);
  RangeList ranges;
  for (const ByteRange range : saved_ranges) {
    if (ranges.empty() || ranges.back().end < range.begin) ranges.push_back(range);
    ranges.back().end = std::max(ranges.back().end, range.end);
  }
  return ranges;
}

}  // namespace ridge
