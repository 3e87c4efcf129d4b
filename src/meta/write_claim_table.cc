#include "meta/write_claim_table.h"

namespace ridge {
namespace {

constexpr size_t kMaxClaimCount = 262144;
// Each file gets this many claims, however many the other files have.
constexpr size_t kMinFileClaimCount = 256;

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
  if (writer != open_numbers.end() && writer->second <= open_number) open_numbers.erase(writer);
  erase_if_unused(file);
}

void WriteClaimTable::remove_closed_writers(const OpenTable& opens) {
  for (auto file = files_.begin(); file != files_.end(); file = erase_if_unused(file)) {
    absl::erase_if(file->second.open_numbers,
                   [&](const auto& writer) { return !opens.has_open(file->first, writer.first); });
  }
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

}  // namespace ridge
