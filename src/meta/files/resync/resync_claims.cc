#include "meta/files/resync/resync_claims.h"

#include "base/simulation_hooks.h"
#include "protocol/writer_resync_messages.h"

namespace ridge {
namespace {

constexpr size_t kMaxFileCount = 262144;
constexpr size_t kMaxClaimsPerFile = 256;
// Expiry is late by up to this time, so that one wake-up covers many claims.
constexpr Duration kExpirySlack = 50ms;

}  // namespace

void ResyncClaims::add_claim(InodeId inode_id, ChunkIndex index, SessionId session_id) {
  if (expiries_.size() + released_inode_ids_.size() >= kMaxFileCount) return;
  const auto [entry, is_new] = files_.try_emplace(inode_id);
  FileClaims& claims = entry->second;
  if (claims.chunks.size() < kMaxClaimsPerFile) claims.chunks.push_back({index, session_id});
  if (!is_new) return;
  claims.start_time = get_time();
  claims.expiry_time = claims.start_time + timeout_;
  if (expiries_.empty()) file_released_.notify_all();
  expiries_.emplace_back(claims.expiry_time, inode_id);
}

void ResyncClaims::renew_claims(InodeId inode_id, SessionId session_id) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end() || expiries_.size() >= kMaxFileCount) return;
  if (get_time() - entry->second.start_time > kMaxClaimAge) return;
  if (std::ranges::count(entry->second.chunks, session_id, &Claim::session_id) == 0 &&
      !RIDGE_IS_BUG_PLANTED("any-session-renews-claims"))
    return;
  // Otherwise the renewals of one file could fill `expiries_`.
  if (get_time() + timeout_ < entry->second.expiry_time + kExpirySlack) return;
  RIDGE_RECORD_BRANCH("resync claim renewed");
  entry->second.expiry_time = get_time() + timeout_;
  expiries_.emplace_back(entry->second.expiry_time, inode_id);
}

void ResyncClaims::release_claim(InodeId inode_id, ChunkIndex index, SessionId session_id,
                                 bool is_file_queued) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end()) return;
  FileClaims& claims = entry->second;
  if (const auto* claim = std::ranges::find(claims.chunks, Claim{index, session_id});
      claim != claims.chunks.end())
    claims.chunks.erase(claim);
  if (!claims.chunks.empty() && is_file_queued) return;
  if (claims.is_postponed && is_file_queued) {
    released_inode_ids_.push_back(inode_id);
    file_released_.notify_all();
  }
  files_.erase(entry);
}

bool ResyncClaims::is_claimed(InodeId inode_id, ChunkIndex index) const {
  const auto entry = files_.find(inode_id);
  return entry != files_.end() && std::ranges::count(entry->second.chunks, index, &Claim::index) > 0;
}

bool ResyncClaims::postpone_file(InodeId inode_id) {
  const auto entry = files_.find(inode_id);
  if (entry != files_.end()) entry->second.is_postponed = true;
  return entry != files_.end();
}

std::optional<InodeId> ResyncClaims::pop_file() {
  if (released_inode_ids_.empty()) return std::nullopt;
  const InodeId inode_id = released_inode_ids_.front();
  released_inode_ids_.pop_front();
  return inode_id;
}

TimePoint ResyncClaims::get_next_expiry_time() const {
  return expiries_.empty() ? TimePoint::max() : expiries_.front().first + kExpirySlack;
}

void ResyncClaims::expire_claims() {
  for (; !expiries_.empty() && expiries_.front().first <= get_time(); expiries_.pop_front()) {
    const auto entry = files_.find(expiries_.front().second);
    if (entry == files_.end() || entry->second.expiry_time > get_time()) continue;
    RIDGE_RECORD_BRANCH("resync claim expired");
    if (entry->second.is_postponed && !RIDGE_IS_BUG_PLANTED("no-takeover-from-writer"))
      released_inode_ids_.push_back(entry->first);
    files_.erase(entry);
  }
}

}  // namespace ridge
