#include "vfs/cached_inode.h"

namespace ridge {
namespace {

using enum CachedInode::SizeState;
using enum CachedInode::ForcedState;

// The next states, indexed by the present ones.
struct TransitionRow {
  std::array<CachedInode::SizeState, 3> size_states{kUnreported, kKnown, kUncertain};
  std::array<CachedInode::ForcedState, 3> forced_states{kApplied, kMarked, kUnmarked};
};

// An omitted member keeps its state.
constexpr std::array<TransitionRow, 8> kTransitionTable = {{
    // kSameSizeReported: a lookup or getattr reply has the known size.
    {.size_states = {kKnown, kKnown, kUncertain}},
    // kOtherSizeReported: of two concurrent replies the kernel keeps the first, which may be the older.
    {.size_states = {kKnown, kUncertain, kUncertain}},
    // kWriteReplied: the kernel raises its size to the end of the write.
    {.size_states = {kUncertain, kKnown, kUncertain}},
    // kSizeConfirmed: a refresh has seen its reply applied, or an open truncates the file.
    {.size_states = {kKnown, kKnown, kKnown}},
    // kSizeUnobserved: a resize, a notification or another thread's write may change the size.
    {.size_states = {kUncertain, kUncertain, kUncertain}},
    // kForcedReplySent: to a setattr, a link or a create.
    {.forced_states = {kMarked, kMarked, kMarked}},
    // kUnforcedReplySent: those for a file that is not open do not wait for the forced reply.
    {.forced_states = {kApplied, kUnmarked, kUnmarked}},
    // kForcedReplyApplied: the marker was seen, or the caller has returned or released the inode's lock.
    {.forced_states = {kApplied, kApplied, kApplied}},
}};

}  // namespace

void CachedInode::apply_transition(Transition transition, std::optional<uint64_t> size) {
  const TransitionRow& row = kTransitionTable[static_cast<size_t>(transition)];
  size_state_ = row.size_states[static_cast<size_t>(size_state_)];
  forced_state_ = row.forced_states[static_cast<size_t>(forced_state_)];
  size_ = size.value_or(size_);
}

const CachedInode& CachedInodeTable::get_state(InodeId inode_id) const {
  const auto entry = entries_.find(inode_id);
  return entry == entries_.end() ? initial_state_ : entry->second;
}

CachedInode* CachedInodeTable::find(InodeId inode_id) {
  const auto entry = entries_.find(inode_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

CachedInode& CachedInodeTable::find_or_add(InodeId inode_id) {
  if (entries_.size() >= eviction_threshold_) evict_idle_entries();
  return entries_[inode_id];
}

void CachedInodeTable::evict_idle_entries() {
  size_t changed_count = 0;
  absl::erase_if(entries_, [&](const auto& entry) {
    const CachedInode& inode = entry.second;
    if (inode.is_in_use()) return false;
    return (!inode.is_forced_reply_pending() && !inode.resize_time) || ++changed_count > kMaxIdleCount;
  });
  eviction_threshold_ = entries_.size() + kMaxIdleCount;
}

}  // namespace ridge
