#include "vfs/forced_size_tracker.h"

namespace ridge {
namespace {

constexpr uint64_t kMaxMarkerOffsetNs = 999'999;
// A lookup of the hidden directory can need the root's lock, which the waiting caller may hold.
constexpr Duration kMarkerTimeout = 10s;

}  // namespace

// An earlier scope still exists only if its caller was killed, and then its reply is dropped.
ForcedSizeTracker::Scope::Scope(ForcedSizeTracker& tracker, InodeId inode_id)
    : tracker_(tracker), inode_id_(inode_id) {
  tracker_.scopes_[inode_id_] = this;
  tracker_.record_locked_request(inode_id_);
}

ForcedSizeTracker::Scope::~Scope() {
  if (tracker_.find_scope(inode_id_) == this) tracker_.scopes_.erase(inode_id_);
  tracker_.scope_finished_.notify_all();
}

uint64_t ForcedSizeTracker::Scope::begin_refetch() {
  is_exclusive_ = true;
  return std::max(std::exchange(other_size_, std::nullopt).value_or(0), std::exchange(page_end_offset_, 0));
}

ForcedSizeTracker::Scope* ForcedSizeTracker::find_scope(InodeId inode_id) const {
  const auto entry = scopes_.find(inode_id);
  return entry == scopes_.end() ? nullptr : entry->second;
}

void ForcedSizeTracker::add_marker(Attributes& attributes) {
  attributes.access_time +=
      Duration(1 + reply_count_++ % kMaxMarkerOffsetNs) * (attributes.access_time > WallTime() ? -1 : 1);
}

void ForcedSizeTracker::record_forced_reply(InodeId inode_id, uint64_t size, pid_t thread_id,
                                            std::optional<WallTime> marker) {
  pending_replies_.insert(inode_id, {reply_count_++, size, thread_id, marker});
}

// All threads of other PID namespaces have the id 0.
void ForcedSizeTracker::record_thread_request(InodeId inode_id, pid_t thread_id) {
  const PendingReply* reply = pending_replies_.find(inode_id);
  if (reply != nullptr && thread_id != 0 && reply->thread_id == thread_id) pending_replies_.erase(inode_id);
}

// A reply with the same size would overwrite the marker.
bool ForcedSizeTracker::is_reply_blocked(InodeId inode_id, uint64_t size) const {
  if (const Scope* scope = find_scope(inode_id); scope != nullptr && scope->is_exclusive_) return true;
  const PendingReply* reply = pending_replies_.find(inode_id);
  return reply != nullptr && (reply->marker || reply->size != size);
}

Task<> ForcedSizeTracker::wait_until_unblocked(InodeId inode_id, uint64_t size) {
  while (is_reply_blocked(inode_id, size)) {
    if (const PendingReply* reply = pending_replies_.find(inode_id)) {
      co_await wait_until_applied(inode_id, *reply);
    } else {
      co_await scope_finished_.wait();
    }
  }
}

void ForcedSizeTracker::record_other_reply(InodeId inode_id, uint64_t size) {
  if (Scope* scope = find_scope(inode_id))
    scope->other_size_ = std::max(scope->other_size_.value_or(0), size);
  // Replies for a file that is not open do not wait.
  if (const PendingReply* reply = pending_replies_.find(inode_id); reply != nullptr && reply->marker)
    pending_replies_.insert(inode_id, {reply->id, reply->size, reply->thread_id, std::nullopt});
}

Task<> ForcedSizeTracker::prepare_page_reply(InodeId inode_id, uint64_t end_offset) {
  for (const PendingReply* reply = pending_replies_.find(inode_id);
       reply != nullptr && reply->size < end_offset; reply = pending_replies_.find(inode_id))
    co_await wait_until_applied(inode_id, *reply);
  if (Scope* scope = find_scope(inode_id))
    scope->page_end_offset_ = std::max(scope->page_end_offset_, end_offset);
}

bool ForcedSizeTracker::is_pending(InodeId inode_id, const PendingReply& reply) const {
  const PendingReply* current = pending_replies_.find(inode_id);
  return current != nullptr && current->id == reply.id;
}

Task<> ForcedSizeTracker::wait_until_applied(InodeId inode_id, PendingReply reply) {
  if (reply.marker) {
    co_await with_timeout(kMarkerTimeout, wait_for_marker(inode_id, reply));
  } else {
    co_await inspector_.wait_for_call_return(reply.thread_id);
  }
  if (is_pending(inode_id, reply)) pending_replies_.erase(inode_id);
}

Task<> ForcedSizeTracker::wait_for_marker(InodeId inode_id, PendingReply reply) {
  for (Backoff backoff(200us, 10ms); is_pending(inode_id, reply); co_await backoff.wait()) {
    const Result<CachedAttributes> cached =
        co_await refresher_.read_kernel_attributes(inode_id, HelperPool::kNotification);
    if (!cached || cached->access_time == reply.marker) break;
  }
}

}  // namespace ridge
