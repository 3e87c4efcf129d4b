#include "vfs/forced_size_tracker.h"

namespace ridge {
namespace {

using enum CachedInode::Transition;

constexpr uint64_t kMaxMarkerOffsetNs = 999'999;
// A lookup of the hidden directory can need the root's lock, which the waiting caller may hold.
constexpr Duration kMarkerTimeout = 10s;

}  // namespace

// An earlier scope still exists only if its caller was killed, and then its reply is dropped.
ForcedSizeScope::ForcedSizeScope(ForcedSizeTracker& tracker, InodeId inode_id)
    : tracker_(tracker), inode_id_(inode_id) {
  CachedInode& inode = tracker_.inodes_.find_or_add(inode_id_);
  inode.forced_scope = this;
  inode.apply_transition(kForcedReplyApplied);
}

ForcedSizeScope::~ForcedSizeScope() {
  CachedInode* inode = tracker_.inodes_.find(inode_id_);
  if (inode != nullptr && inode->forced_scope == this) inode->forced_scope = nullptr;
  tracker_.scope_finished_.notify_all();
}

uint64_t ForcedSizeScope::begin_refetch() {
  is_exclusive_ = true;
  return std::max(std::exchange(other_size_, std::nullopt).value_or(0), std::exchange(page_end_offset_, 0));
}

void ForcedSizeTracker::add_marker(Attributes& attributes) {
  attributes.access_time +=
      Duration(1 + reply_count_++ % kMaxMarkerOffsetNs) * (attributes.access_time > WallTime() ? -1 : 1);
}

void ForcedSizeTracker::record_forced_reply(InodeId inode_id, uint64_t size, pid_t thread_id,
                                            WallTime marker) {
  CachedInode& inode = inodes_.find_or_add(inode_id);
  inode.forced_reply = {reply_count_++, size, thread_id, marker};
  inode.apply_transition(kForcedReplySent);
}

void ForcedSizeTracker::record_locked_request(InodeId inode_id) {
  if (CachedInode* inode = inodes_.find(inode_id)) inode->apply_transition(kForcedReplyApplied);
}

// All threads of other PID namespaces have the id 0.
void ForcedSizeTracker::record_thread_request(InodeId inode_id, pid_t thread_id) {
  CachedInode* inode = inodes_.find(inode_id);
  if (inode != nullptr && thread_id != 0 && inode->forced_reply.thread_id == thread_id)
    inode->apply_transition(kForcedReplyApplied);
}

// A reply with the same size would overwrite the marker.
bool ForcedSizeTracker::is_reply_blocked(InodeId inode_id, uint64_t size) const {
  const CachedInode& inode = inodes_.get_state(inode_id);
  return (inode.forced_scope != nullptr && inode.forced_scope->is_exclusive_) ||
         inode.get_forced_state() == CachedInode::ForcedState::kMarked ||
         (inode.is_forced_reply_pending() && inode.forced_reply.size != size);
}

Task<> ForcedSizeTracker::wait_until_unblocked(InodeId inode_id, uint64_t size) {
  while (is_reply_blocked(inode_id, size)) {
    if (inodes_.get_state(inode_id).is_forced_reply_pending()) {
      co_await wait_until_applied(inode_id);
    } else {
      co_await scope_finished_.wait();
    }
  }
}

void ForcedSizeTracker::record_other_reply(InodeId inode_id, uint64_t size) {
  CachedInode* inode = inodes_.find(inode_id);
  if (inode == nullptr) return;
  if (Scope* scope = inode->forced_scope) scope->other_size_ = std::max(scope->other_size_.value_or(0), size);
  inode->apply_transition(kUnforcedReplySent);
}

Task<> ForcedSizeTracker::prepare_page_reply(InodeId inode_id, uint64_t end_offset) {
  const CachedInode* inode = &inodes_.get_state(inode_id);
  for (; inode->is_forced_reply_pending() && inode->forced_reply.size < end_offset;
       inode = &inodes_.get_state(inode_id))
    co_await wait_until_applied(inode_id);
  if (Scope* scope = inode->forced_scope)
    scope->page_end_offset_ = std::max(scope->page_end_offset_, end_offset);
}

bool ForcedSizeTracker::is_pending(InodeId inode_id, uint64_t reply_id) const {
  const CachedInode& inode = inodes_.get_state(inode_id);
  return inode.is_forced_reply_pending() && inode.forced_reply.id == reply_id;
}

Task<> ForcedSizeTracker::wait_until_applied(InodeId inode_id) {
  const CachedInode& inode = inodes_.get_state(inode_id);
  const CachedInode::ForcedReply reply = inode.forced_reply;
  if (inode.get_forced_state() == CachedInode::ForcedState::kMarked) {
    co_await with_timeout(kMarkerTimeout, wait_for_marker(inode_id, reply));
  } else {
    co_await inspector_.wait_for_call_return(reply.thread_id);
  }
  if (is_pending(inode_id, reply.id)) inodes_.find(inode_id)->apply_transition(kForcedReplyApplied);
}

Task<> ForcedSizeTracker::wait_for_marker(InodeId inode_id, CachedInode::ForcedReply reply) {
  for (Backoff backoff(200us, 10ms); is_pending(inode_id, reply.id); co_await backoff.wait()) {
    const Result<CachedAttributes> cached =
        co_await refresher_.read_kernel_attributes(inode_id, HelperPool::kNotification);
    if (!cached || cached->access_time == reply.marker) break;
  }
}

}  // namespace ridge
