#include "vfs/rename_races.h"

#include "base/simulation_hooks.h"

namespace ridge {

Task<Status> RenameRaceDetector::check_lookup(pid_t thread_id, const Link& link,
                                              const Result<InodeReply>& reply) {
  if (lookups_.size() >= max_thread_count_) erase_ended_threads();
  ThreadLookups& lookups = lookups_[thread_id];
  // The kernel repeats a lookup that has invalidated a cached name.
  if (lookups.last.link != link) lookups.previous = std::move(lookups.last);
  lookups.last = {link, reply ? std::optional(reply->attributes.inode_id) : std::nullopt};
  if (!reply || lookups.previous.inode_id != lookups.last.inode_id ||
      RIDGE_IS_BUG_PLANTED("rename-race-not-detected"))
    co_return {};

  const Attributes& attributes = reply->attributes;
  if (attributes.type != FileType::kDirectory && attributes.link_count > 1) {
    // A rename between two names of one file does nothing.
    const Link source = lookups.previous.link;
    const Result<InodeReply> entry =
        co_await names_.lookup_entry({.is_prechecked = true}, source.directory_id, source.name);
    if (entry && entry->attributes.inode_id == attributes.inode_id) co_return {};
  }
  co_return Error{ErrorCode::kNotFound, "another client has moved the source of the rename"};
}

// Any running thread may be between the two lookups of a rename, so its entry is never evicted.
void RenameRaceDetector::erase_ended_threads() {
  constexpr size_t kMinSweepInterval = 1024;
  absl::erase_if(lookups_, [this](const auto& entry) { return inspector_.has_thread_ended(entry.first); });
  max_thread_count_ = 2 * lookups_.size() + kMinSweepInterval;
}

}  // namespace ridge
