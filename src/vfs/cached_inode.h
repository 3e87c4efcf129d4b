#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "base/ids.h"
#include "protocol/acl.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace ridge {

struct CachedPages;
class ForcedSizeScope;

// What the mount knows about the kernel's copy of one regular file. PageCache, InodeRefresher and
// ForcedSizeTracker act on it, and keep no other state for a file.
class CachedInode {
 public:
  enum class SizeState : uint8_t {
    kUnreported,  // No reply has had a size.
    kKnown,       // The kernel has `size_`.
    kUncertain,
  };
  // Of the last reply with a forced size (forced_size_tracker.h).
  enum class ForcedState : uint8_t {
    kApplied,
    kMarked,    // It may be pending, and the kernel's access time shows when it is applied.
    kUnmarked,  // It may be pending, and another reply may have overwritten that time.
  };
  // The rows of the transition table in cached_inode.cc.
  enum class Transition : uint8_t {
    kSameSizeReported,
    kOtherSizeReported,
    kWriteReplied,
    kSizeConfirmed,
    kSizeUnobserved,
    kForcedReplySent,
    kUnforcedReplySent,
    kForcedReplyApplied,
  };
  struct ForcedReply {
    uint64_t id = 0;
    uint64_t size = 0;
    pid_t thread_id = 0;
    WallTime marker;
  };

  // `size` is the kernel's size if the transition leads to SizeState::kKnown. Without one it stays.
  void apply_transition(Transition transition, std::optional<uint64_t> size = std::nullopt);
  std::optional<uint64_t> find_size() const {
    return size_state_ == SizeState::kKnown ? std::optional(size_) : std::nullopt;
  }
  ForcedState get_forced_state() const { return forced_state_; }
  bool is_forced_reply_pending() const { return forced_state_ != ForcedState::kApplied; }
  bool is_in_use() const {
    return pages || forced_scope != nullptr || resize_count > 0 || truncation_time || write_back_release;
  }

  std::shared_ptr<CachedPages> pages;  // While the file is open.
  std::optional<Permissions> reported_permissions;
  std::optional<pid_t> extending_thread_id;  // Of the last write that raised a known size.
  ForcedReply forced_reply;                  // While is_forced_reply_pending().
  ForcedSizeScope* forced_scope = nullptr;
  uint32_t resize_count = 0;                  // Of the InodeRefresher::ResizeScopes.
  bool has_deferred_refresh = false;          // It runs when the last of those ends.
  std::optional<TimePoint> resize_time;       // When the last resize started.
  std::optional<TimePoint> truncation_time;   // When the running truncation started.
  std::shared_ptr<Event> write_back_release;  // During InodeRefresher::write_back_pages().

 private:
  uint64_t size_ = 0;
  SizeState size_state_ = SizeState::kUnreported;
  ForcedState forced_state_ = ForcedState::kApplied;
};

// A reference to an entry is valid until the next call of find_or_add(), so not across a suspension.
class CachedInodeTable {
 public:
  // The table keeps about this many entries of each of two kinds that are not in use: files whose size this
  // mount has changed, and others. So a scan of many files does not displace the former.
  static constexpr size_t kMaxIdleCount = 8192;

  // Returns the initial state for a file without an entry.
  const CachedInode& get_state(InodeId inode_id) const;
  CachedInode* find(InodeId inode_id);
  CachedInode& find_or_add(InodeId inode_id);
  const absl::flat_hash_map<InodeId, CachedInode>& get_entries() const { return entries_; }

 private:
  void evict_idle_entries();

  absl::flat_hash_map<InodeId, CachedInode> entries_;
  size_t eviction_threshold_ = kMaxIdleCount;
  const CachedInode initial_state_;
};

}  // namespace ridge
