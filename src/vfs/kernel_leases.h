#pragma once

#include <array>
#include <deque>

#include "client/namespace/namespace_client.h"
#include "vfs/kernel_cache.h"
#include "vfs/kernel_names.h"
#include "vfs/walk_tracker.h"

namespace ridge {

// Passes the client's leases on to the kernel, as the timeouts of names and attributes
// (journal/500-leases-in-the-kernel.md). It does nothing while the client's leases are disabled.
//
// Only a getattr gives attributes a timeout. Its inode exists in the kernel, so a notification revokes even a
// reply that the caller has not applied yet. A paused mount sends none, so the shards wait for
// kLeaseGracePeriodCount further periods, within which all timeouts end.
class KernelLeases final : private KernelCacheHandler {
 public:
  KernelLeases(NamespaceClient& names, KernelCache& kernel_cache, CallerInspector& inspector,
               const DirectoryNodes& nodes, WalkTracker& walks);
  ~KernelLeases() override;

  KernelNames& get_names() { return kernel_names_; }
  // The client's leases still answer requests. Call it before the first one.
  void disable_timeouts() { uses_timeouts_ = false; }
  // False if the kernel sends each request of a path walk.
  bool has_timeouts() const { return !inodes_.empty() || !kernel_names_.is_empty(); }

  // Returns the reply to a lookup if leases cover it. A directory's times and counts may be outdated.
  std::optional<Result<InodeReply>> find_entry(const Credentials& credentials, const Link& link);
  // Returns a directory's attributes, of which only the permissions are current, or null.
  const Attributes* find_permissions(InodeId directory_id) { return leases_.find_permissions(directory_id); }

  // Call these two right before the reply. Returns true if the name may get kLeasedNameTimeout. `attributes`
  // is null for an absent name.
  bool lease_name(pid_t thread_id, NodeId node_id, const Credentials& credentials, const Link& link,
                  const Attributes* attributes);
  // Returns the deadline for KernelChannel::send_leased_attributes(), or nullopt if no lease covers them.
  std::optional<TimePoint> lease_attributes(NodeId node_id, const Attributes& attributes);
  // Call it before the reply to a rename that has succeeded.
  void record_rename(pid_t thread_id, const Link& source, InodeId new_directory_id) {
    revoke_attributes(kernel_names_.handle_rename(thread_id, source, new_directory_id));
  }

  // False if each permission check of the directory has sent a getattr since `time`.
  bool may_have_cached_directory(InodeId directory_id, TimePoint time) const;
  // The same for an inode of another type.
  bool may_have_cached_file(InodeId inode_id, TimePoint time) const;
  // Makes each permission check of a directory send a getattr for the next seconds, and leases no name
  // meanwhile. Returns the end of that time.
  TimePoint suspend_directory_caching();

 private:
  struct LeasedInode {
    NodeId node_id = 0;
    TimePoint reply_time;
    bool is_directory = false;
  };

  void handle_recall(LeaseKey key) override;
  void handle_name_change(const Link& link) override {
    revoke_attributes(kernel_names_.handle_own_change(link));
  }

  bool may_lease(ShardId shard_id);
  const Attributes* find_attributes(InodeId inode_id, FileType type);
  void revoke_attributes(std::span<const InodeId> inode_ids);
  // Returns the inodes in a reproducible order.
  std::vector<InodeId> list_inodes(bool are_directories_only) const;
  Task<> expire_attributes();

  NamespaceClient& names_;
  LeaseCache& leases_ = names_.get_leases();
  KernelCache& kernel_cache_;
  const DirectoryNodes& nodes_;
  WalkTracker& walks_;
  bool uses_timeouts_ = true;
  KernelNames kernel_names_;
  absl::flat_hash_map<InodeId, LeasedInode> inodes_;
  std::deque<std::pair<TimePoint, InodeId>> replies_;  // In the order of their times.
  // Until when the kernel may have used the attributes of these directories, and those of any other.
  absl::flat_hash_map<InodeId, TimePoint> directory_end_times_;
  TimePoint other_directory_end_time_ = TimePoint::min();
  std::array<TimePoint, 1024> file_end_times_{};  // The same for files, by their id modulo the size.
  TimePoint suspension_end_time_ = TimePoint::min();
  TaskGroup expiry_;
};

}  // namespace ridge
