#include "vfs/kernel_leases.h"

#include "base/simulation_hooks.h"
#include "vfs/kernel_channel.h"

namespace ridge {
namespace {

constexpr size_t kMaxReplyCount = 32768;
constexpr size_t kMaxDirectoryCount = 8192;
// Longer than the kernel takes to repeat a call.
constexpr Duration kSuspensionTime = 2s;
constexpr Duration kExpiryInterval = 10ms;

}  // namespace

KernelLeases::KernelLeases(NamespaceClient& names, KernelCache& kernel_cache, CallerInspector& inspector,
                           const DirectoryNodes& nodes, WalkTracker& walks)
    : names_(names), kernel_cache_(kernel_cache), nodes_(nodes), walks_(walks), kernel_names_(inspector) {
  if (leases_.is_enabled()) leases_.set_kernel_cache_handler(this);
}

// The end of the session releases its leases at once.
KernelLeases::~KernelLeases() {
  leases_.set_kernel_cache_handler(nullptr);
  revoke_attributes(list_inodes(/*are_directories_only=*/false));
}

// Aliases need the requests of each path walk.
bool KernelLeases::may_lease(ShardId shard_id) {
  return leases_.is_enabled() && uses_timeouts_ && !nodes_.uses_aliases() &&
         kLeaseGracePeriodCount * leases_.get_validity_period(shard_id) >= kMinLeaseGraceTime;
}

const Attributes* KernelLeases::find_attributes(InodeId inode_id, FileType type) {
  return type == FileType::kDirectory ? leases_.find_permissions(inode_id)
                                      : leases_.find_attributes(inode_id);
}

std::optional<Result<InodeReply>> KernelLeases::find_entry(const Credentials& credentials, const Link& link) {
  if (!leases_.is_enabled()) return std::nullopt;
  const Attributes* attributes = nullptr;
  if (const auto entry = leases_.find_entry(credentials, names_.get_name_shard(link.directory_id, link.name),
                                            link.directory_id, link.name)) {
    attributes = find_attributes(entry->inode_id, entry->type);
  } else if (leases_.is_name_absent(credentials, link.directory_id, link.name)) {
    return Error{ErrorCode::kNotFound, {}};
  } else if (const auto directory_id =
                 names_.get_directories().find_directory(link.directory_id, link.name)) {
    attributes = leases_.find_permissions(*directory_id, &link);
  }
  if (attributes == nullptr) return std::nullopt;
  return InodeReply{.attributes = *attributes};
}

bool KernelLeases::lease_name(pid_t thread_id, NodeId node_id, const Credentials& credentials,
                              const Link& link, const Attributes* attributes) {
  const ShardId shard_id = names_.get_name_shard(link.directory_id, link.name);
  const TimePoint check_time = get_time();
  if (!may_lease(shard_id) || check_time < suspension_end_time_) return false;
  if (attributes == nullptr) {
    if (!leases_.is_name_absent(credentials, link.directory_id, link.name)) return false;
  } else {
    const auto entry = leases_.find_entry(credentials, shard_id, link.directory_id, link.name);
    const Attributes* leased = find_attributes(attributes->inode_id, attributes->type);
    if (!entry || entry->inode_id != attributes->inode_id || leased == nullptr ||
        get_permissions(*leased) != get_permissions(*attributes) ||
        !may_lease(get_shard_id(attributes->inode_id)))
      return false;
  }
  return walks_.try_stop_following() &&
         kernel_names_.add_name({thread_id, check_time}, {node_id, link.name}, link.directory_id, attributes);
}

std::optional<TimePoint> KernelLeases::lease_attributes(NodeId node_id, const Attributes& attributes) {
  const InodeId inode_id = attributes.inode_id;
  const bool is_directory = attributes.type == FileType::kDirectory;
  // The mount can be paused at any point, so this precedes the check of the lease.
  const TimePoint now = get_time();
  if (!may_lease(get_shard_id(inode_id)) || replies_.size() == kMaxReplyCount) return std::nullopt;
  const Attributes* leased = leases_.find_attributes(inode_id);
  if (leased == nullptr || *leased != attributes ||
      (is_directory && (now < suspension_end_time_ || kernel_names_.has_outdated_names(inode_id))) ||
      !walks_.try_stop_following())
    return std::nullopt;
  LeasedInode& inode = inodes_.try_emplace(inode_id, LeasedInode{node_id, now, is_directory}).first->second;
  if (inode.node_id != node_id) return std::nullopt;
  inode.reply_time = now;
  replies_.emplace_back(now, inode_id);
  if (expiry_.size() == 0) expiry_.spawn(expire_attributes());
  return RIDGE_IS_BUG_PLANTED("late-reply-keeps-timeout") ? TimePoint::max() : now + kLeasedReplyDelay;
}

// The kernel's timeout ends later if the caller was preempted after the reply.
Task<> KernelLeases::expire_attributes() {
  for (; !replies_.empty(); replies_.pop_front()) {
    const auto [reply_time, inode_id] = replies_.front();
    if (const Duration delay = reply_time + kLeasedAttributeTimeout - get_time(); delay > 0s)
      co_await sleep_for(delay + kExpiryInterval);
    const auto inode = inodes_.find(inode_id);
    if (inode != inodes_.end() && inode->second.reply_time == reply_time) revoke_attributes({&inode_id, 1});
  }
}

// A notification also discards the replies to the pending requests, whose callers then check the kernel's
// earlier permissions. Those are current only while the shard waits for this mount.
void KernelLeases::revoke_attributes(std::span<const InodeId> inode_ids) {
  for (const InodeId inode_id : inode_ids) {
    const auto entry = inodes_.extract(inode_id);
    if (!entry) continue;
    kernel_cache_.revoke_attributes(entry.mapped().node_id, entry.mapped().reply_time + kMinLeaseGraceTime);
    if (!entry.mapped().is_directory) {
      file_end_times_[to_integer(inode_id) % file_end_times_.size()] = get_time();
      continue;
    }
    if (directory_end_times_.size() == kMaxDirectoryCount) {
      directory_end_times_.clear();
      other_directory_end_time_ = get_time();
    }
    directory_end_times_[inode_id] = get_time();
  }
}

bool KernelLeases::may_have_cached_directory(InodeId directory_id, TimePoint time) const {
  const auto entry = directory_end_times_.find(directory_id);
  return inodes_.contains(directory_id) ||
         time <= (entry == directory_end_times_.end() ? other_directory_end_time_ : entry->second);
}

bool KernelLeases::may_have_cached_file(InodeId inode_id, TimePoint time) const {
  return inodes_.contains(inode_id) || time <= file_end_times_[to_integer(inode_id) % file_end_times_.size()];
}

void KernelLeases::handle_recall(LeaseKey key) {
  if (key.kind == LeaseKind::kInode && !RIDGE_IS_BUG_PLANTED("kernel-keeps-recalled-attributes"))
    revoke_attributes({&key.inode_id, 1});
  revoke_attributes(kernel_names_.handle_recall(key));
}

std::vector<InodeId> KernelLeases::list_inodes(bool are_directories_only) const {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, inode] : inodes_) {
    if (inode.is_directory || !are_directories_only) inode_ids.push_back(inode_id);
  }
  std::ranges::sort(inode_ids);
  return inode_ids;
}

TimePoint KernelLeases::suspend_directory_caching() {
  revoke_attributes(list_inodes(/*are_directories_only=*/true));
  suspension_end_time_ = get_time() + kSuspensionTime;
  return suspension_end_time_;
}

}  // namespace ridge
