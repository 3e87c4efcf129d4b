#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "fuse/bounded_cache.h"
#include "fuse/directory_nodes.h"
#include "protocol/namespace_types.h"
#include "runtime/task_group.h"

namespace ridge {

// The names that threads outside the mount's PID namespace have looked up in the last 2 s of the mount's run
// time. All of them have the id 0, so any of these names may be the source of a rename in progress.
class AnonymousLookups {
 public:
  // No record that exists now expires until the result is destroyed.
  [[nodiscard]] auto track_request(pid_t thread_id) {
    if (thread_id == 0) request_ticks_.insert(tick_);
    return absl::Cleanup([this, thread_id, tick = tick_] {
      if (thread_id == 0) request_ticks_.erase(request_ticks_.find(tick));
    });
  }
  // `is_atomic` is true if one transaction has read the name and the attributes.
  void record_lookup(NodeId parent_id, const Link& link, const Attributes& attributes, bool is_atomic);
  // Call it for a request that holds the kernel's exclusive lock of the directory. Its earlier renames have
  // ended.
  void record_exclusive_request(NodeId directory_id);
  // Returns the recorded names other than `link` that the inode may have lost.
  std::vector<Link> list_earlier_links(const Link& link, const Attributes& attributes) const;
  void erase_lookups(InodeId inode_id) { records_.erase(inode_id); }
  // After ESTALE for a cached name, the kernel repeats only that lookup, which must fail too. With
  // `default_permissions`, a repeated call first sends a getattr of the directory. These two erase the
  // inode's records at that request.
  void record_refusal(InodeId directory_id, InodeId inode_id) {
    refused_inode_ids_[directory_id].insert(inode_id);
  }
  void record_getattr(InodeId directory_id);
  // Returns when the present records of the inode have expired or were renewed.
  Task<> wait_for_expiry(InodeId inode_id);

  // The kernel repeats a call only once after ESTALE, so that retry must get no alias, even if its name has
  // been replaced again. A retry lasts from the refusal of an alias of `inode_id` until end_retry() for the
  // inode that its name then has, until a lookup of that name fails, or for 1 s.
  void record_alias(InodeId inode_id, const Link& link) { alias_links_.insert(inode_id, link); }
  void begin_retry(InodeId inode_id);
  // If `link` has a retry, erases the records of `inode_id`, which is absent if the lookup failed.
  void match_retries(const Link& link, std::optional<InodeId> inode_id);
  void end_retry(InodeId inode_id);

 private:
  struct Stamp {
    uint64_t sequence = 0;
    uint64_t tick = 0;
  };
  struct Record {
    NodeId parent_id = 0;
    Link link;
    std::optional<WallTime> change_time;
    Stamp stamp;
  };
  struct Retry {
    Link link;
    TimePoint deadline;
    std::optional<InodeId> inode_id;
  };

  Task<> expire_records();

  BoundedCache<InodeId, Link> alias_links_;
  std::vector<Retry> retries_;
  absl::flat_hash_map<InodeId, absl::btree_set<InodeId>> refused_inode_ids_;  // By directory.
  absl::flat_hash_map<InodeId, std::vector<Record>> records_;
  absl::flat_hash_map<NodeId, Stamp> exclusive_requests_;
  absl::btree_multiset<uint64_t> request_ticks_;
  uint64_t sequence_ = 0;
  uint64_t tick_ = 0;
  Condition records_expired_;
  TaskGroup tasks_;
};

}  // namespace ridge
