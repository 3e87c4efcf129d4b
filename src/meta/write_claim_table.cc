#include "meta/write_claim_table.h"

namespace ridge {
namespace {

constexpr size_t kMaxClaimCount = 262144;
// Each file gets this many claims, however many the other files have.
constexpr size_t kMinFileClaimCount = 256;
// Past these two limits, a late save replaces newer bytes.
constexpr size_t kMaxRevocationCount = 1024;
constexpr size_t kMaxRevokedRangeCount = 4096;

RangeList limit_ranges(RangeList ranges) {
  ranges.resize(std::min(ranges.size(), kMaxRevokedRangeCount));
  return ranges;
}

}  // namespace

bool WriteClaimTable::add_writer(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  auto& open_numbers = files_[inode_id].open_numbers;
  uint64_t& last_open_number = open_numbers[session_id];
  last_open_number = std::max(last_open_number, open_number);
  return open_numbers.size() == 1;
}

void WriteClaimTable::remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return;
  auto& open_numbers = file->second.open_numbers;
  const auto writer = open_numbers.find(session_id);
  if (writer != open_numbers.end() && writer->second <= open_number) {
    open_numbers.erase(writer);
    revocations_.erase({inode_id, session_id});
  }
  erase_if_unused(file);
}

void WriteClaimTable::remove_closed_writers(const OpenTable& opens) {
  for (auto file = files_.begin(); file != files_.end(); file = erase_if_unused(file)) {
    absl::erase_if(file->second.open_numbers,
                   [&](const auto& writer) { return !opens.has_open(file->first, writer.first); });
  }
  absl::erase_if(revocations_,
                 [&](const auto& entry) { return !opens.has_open(entry.first.first, entry.first.second); });
}

// Returns the next file.
WriteClaimTable::FileMap::iterator WriteClaimTable::erase_if_unused(FileMap::iterator file) {
  if (!file->second.open_numbers.empty()) return std::next(file);
  claim_count_ -= file->second.claims.size();
  return files_.erase(file);
}

absl::btree_set<SessionId> WriteClaimTable::claim_range(InodeId inode_id, SessionId session_id,
                                                        ByteRange range, bool is_write) {
  absl::btree_set<SessionId> recalled_ids;
  if (range.empty() || !files_.contains(inode_id)) return recalled_ids;
  auto& [open_numbers, claims] = files_.at(inode_id);
  const bool is_full = claim_count_ >= kMaxClaimCount && claims.size() >= kMinFileClaimCount;
  claim_count_ -= claims.size();
  if (is_full) {
    for (const auto& [end_offset, claim] : std::exchange(claims, {})) recalled_ids.insert(claim.session_id);
  }
  ByteRange own_range = range;
  for (auto entry = claims.upper_bound(range.begin);
       entry != claims.end() && entry->second.begin_offset < range.end;) {
    const auto [end_offset, claim] = *entry;
    const bool is_own = claim.session_id == session_id;
    if (is_own)
      own_range = {std::min(own_range.begin, claim.begin_offset), std::max(own_range.end, end_offset)};
    else
      recalled_ids.insert(claim.session_id);
    entry = is_own && !is_write ? std::next(entry) : claims.erase(entry);
  }
  if (is_write) claims[own_range.end] = {own_range.begin, session_id};
  claim_count_ += claims.size();
  absl::erase_if(recalled_ids, [&](SessionId recalled_id) { return !open_numbers.contains(recalled_id); });
  return recalled_ids;
}

void WriteClaimTable::record_reply(InodeId inode_id, SessionId session_id, ByteRange range, bool is_write,
                                   absl::FunctionRef<bool(SessionId)> is_silent) {
  if (range.empty() || !files_.contains(inode_id)) return;
  for (const auto& [writer_id, open_number] : files_.at(inode_id).open_numbers) {
    const bool is_revoked = writer_id != session_id && is_silent(writer_id);
    if (!has_revocation(inode_id, writer_id) && (!is_revoked || revocations_.size() >= kMaxRevocationCount))
      continue;
    auto& [read_ranges, claimed_ranges, superseded_ranges] = revocations_[{inode_id, writer_id}];
    if (writer_id == session_id && is_write) {
      read_ranges = subtract_ranges(read_ranges, {range});
      superseded_ranges = limit_ranges(subtract_ranges(superseded_ranges, {range}));
      for (auto& [claimant_id, ranges] : claimed_ranges)
        ranges = limit_ranges(subtract_ranges(ranges, {range}));
    } else if (writer_id != session_id && !is_write) {
      read_ranges = unite_ranges(read_ranges, {range});
    } else if (is_revoked) {
      RangeList& ranges = claimed_ranges[session_id];
      ranges = limit_ranges(unite_ranges(ranges, subtract_ranges({range}, read_ranges)));
    }
    if (read_ranges.size() > kMaxRevokedRangeCount) read_ranges = {{0, UINT64_MAX}};
  }
}

void WriteClaimTable::record_save(InodeId inode_id, SessionId session_id, const RangeList& ranges) {
  for (auto entry = revocations_.lower_bound({inode_id, {}});
       entry != revocations_.end() && entry->first.first == inode_id; ++entry) {
    auto& [read_ranges, claimed_ranges, superseded_ranges] = entry->second;
    const auto claim = claimed_ranges.find(session_id);
    if (claim == claimed_ranges.end()) continue;
    superseded_ranges =
        limit_ranges(unite_ranges(superseded_ranges, intersect_ranges(claim->second, ranges)));
    claim->second = limit_ranges(subtract_ranges(claim->second, ranges));
    if (claim->second.empty()) claimed_ranges.erase(claim);
  }
}

RangeList WriteClaimTable::list_superseded_ranges(InodeId inode_id, SessionId session_id) const {
  const auto entry = revocations_.find({inode_id, session_id});
  return entry == revocations_.end() ? RangeList() : entry->second.superseded_ranges;
}

}  // namespace ridge
