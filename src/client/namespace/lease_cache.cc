#include "client/namespace/lease_cache.h"

#include "base/simulation_hooks.h"
#include "protocol/partitioning.h"

namespace ridge {
namespace {

constexpr uint64_t kMaxCacheBytes = 16 * kMiB;
// Estimates of the memory of each item.
constexpr uint64_t kInodeBytes = 512;
constexpr uint64_t kLayerBytes = 256;
constexpr uint64_t kNameBytes = 128;
constexpr uint64_t kHashBytes = 16;
constexpr size_t kMaxUserCount = 64;

// Leasing a name set costs the shard a listing, so it takes this many failed lookups.
constexpr uint32_t kNameSetMissCount = RIDGE_STEP_SIZE(3);
constexpr Duration kNameSetRetryDelay = 1s;
// A directory without a lease on its times is tried again after this many periods.
constexpr int kDirectoryRetryPeriodCount = 3;
// This many confirmed reads of one shard in this time are worth a renewal.
constexpr uint32_t kMaxConfirmedReadCount = 4;
constexpr Duration kConfirmedReadWindow = 200ms;
// A shard stores a holder of content leases for less than this many periods after its last renewal. A new
// leader waits for a stored holder, which must therefore keep polling.
constexpr int kContentPollingPeriodCount = 150;

uint64_t estimate_memory(const InodeReply& reply) {
  uint64_t size_bytes = kInodeBytes + reply.symlink_target.size();
  for (const Chunk& chunk : reply.chunks) {
    for (const ChunkCopy& copy : chunk.copies) {
      for (const Layer& layer : copy.layers)
        size_bytes += kLayerBytes + layer.ranges.size() * sizeof(ByteRange);
    }
  }
  return size_bytes;
}

}  // namespace

void LeaseCache::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (is_enabled) return;
  background_requests_.cancel_all();
  for (const auto& [shard_id, shard] : shards_) {
    shard->renewal.cancel_all();
    shard->polling.cancel_all();
    set_holder(*shard, 0);
  }
}

// The shards do not wait for the kernel's use of earlier leases.
void LeaseCache::set_kernel_cache_handler(KernelCacheHandler* handler) {
  kernel_handler_ = handler;
  for (const auto& [shard_id, shard] : shards_) drop_entries(*shard);
}

LeaseCache::ShardLeases& LeaseCache::get_shard(ShardId shard_id) {
  std::unique_ptr<ShardLeases>& shard = shards_[shard_id];
  if (!shard) shard = std::make_unique<ShardLeases>(shard_id);
  return *shard;
}

// The monotonic clock stops while the host is suspended, and the wall clock does not.
bool LeaseCache::ShardLeases::is_valid_for(Duration duration) const {
  return get_time() + duration < valid_until &&
         get_runtime().get_wall_time() + duration < valid_until_wall_time;
}

// Returns true if a lease that ends at `end_time` may be used now. Keeps the holder valid while it is in use.
bool LeaseCache::use_lease(ShardLeases& shard, TimePoint end_time) {
  if (RIDGE_IS_BUG_PLANTED("lease-used-after-expiry")) return end_time != TimePoint::min();
  const TimePoint now = get_time();
  if (now >= end_time) return false;
  // A kernel asks again only after its timeout.
  const Duration renewal_margin = shard.validity_period * (has_kernel_cache() ? 3 : 2) / 8;
  if (now + renewal_margin >= shard.valid_until && shard.renewal_requested.has_waiters())
    request_renewal(shard);
  const bool is_valid = shard.is_valid_for({});
  if (is_valid) RIDGE_RECORD_BRANCH("read answered from a lease");
  return is_valid;
}

const InodeReply* LeaseCache::find_inode(const Credentials& credentials, InodeId inode_id) {
  ShardLeases& shard = get_shard(get_shard_id(inode_id));
  const auto inode = shard.inodes.find(inode_id);
  if (inode == shard.inodes.end() || inode->second.credentials != credentials) return nullptr;
  return use_lease(shard, inode->second.end_time) ? &inode->second.reply : nullptr;
}

const Attributes* LeaseCache::find_attributes(InodeId inode_id, uint64_t layout_version) {
  ShardLeases& shard = get_shard(get_shard_id(inode_id));
  const auto inode = shard.inodes.find(inode_id);
  if (inode == shard.inodes.end() || inode->second.layout_version != layout_version) return nullptr;
  return use_lease(shard, inode->second.end_time) ? &inode->second.reply.attributes : nullptr;
}

const Attributes* LeaseCache::find_attributes(InodeId inode_id) {
  ShardLeases& shard = get_shard(get_shard_id(inode_id));
  const auto inode = shard.inodes.find(inode_id);
  // The shard grants the others without the time for a kernel cache.
  if (inode == shard.inodes.end() || !inode->second.credentials) return nullptr;
  return use_lease(shard, inode->second.end_time) ? &inode->second.reply.attributes : nullptr;
}

const DirectoryPage* LeaseCache::find_listing(InodeId directory_id) {
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  const auto inode = shard.inodes.find(directory_id);
  if (inode == shard.inodes.end() || !inode->second.listing || !use_lease(shard, inode->second.end_time))
    return nullptr;
  RIDGE_RECORD_BRANCH("listing answered from a lease");
  return inode->second.listing.get();
}

void LeaseCache::insert_listing(TimePoint send_time, InodeId directory_id, const DirectoryPage& page) {
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  if (!shard.inodes.contains(directory_id)) return;
  uint64_t size_bytes = 0;
  for (const DirectoryEntry& entry : page.entries) size_bytes += sizeof(entry) + entry.name.size();
  reserve_memory(shard, size_bytes);
  const auto inode = shard.inodes.find(directory_id);
  if (inode != shard.inodes.end() && inode->second.start_time < send_time)
    inode->second.listing = std::make_unique<DirectoryPage>(page);
}

const Attributes* LeaseCache::find_permissions(InodeId directory_id, const Link* link) {
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  const auto entry = shard.directories.find(directory_id);
  if (entry == shard.directories.end()) return nullptr;
  CachedDirectory& directory = entry->second;
  if ((link != nullptr && directory.link != *link) || !use_lease(shard, directory.end_time)) return nullptr;
  if (const TimePoint now = get_time(); now >= directory.refresh_time) {
    directory.refresh_time = now + kDirectoryRetryPeriodCount * shard.validity_period;
    background_requests_.spawn(refresh_directory(directory.credentials, directory_id));
  }
  return &directory.attributes;
}

Task<> LeaseCache::refresh_directory(Credentials credentials, InodeId directory_id) {
  GetInodeRequest request{
      {std::move(credentials)}, directory_id, {.should_lease = true, .has_kernel_cache = true}};
  RequestStamp stamp;
  const Result<InodeReply> reply = co_await call_read(get_shard_id(directory_id), request, stamp);
  if (reply) insert_reply(stamp, request.header.credentials, *reply);
}

void LeaseCache::insert_permissions(ShardLeases& shard, TimePoint end_time, const Credentials& credentials,
                                    const InodeReply& reply) {
  if (!shard.directories.contains(reply.attributes.inode_id)) reserve_memory(shard, kInodeBytes);
  CachedDirectory& directory = shard.directories[reply.attributes.inode_id];
  const TimePoint now = get_time();
  if (now >= directory.end_time) directory = {now};
  directory.end_time = std::max(directory.end_time, end_time);
  const int period_count =
      reply.lease->covers_inode ? kLeaseLifetimePeriodCount / 2 : kDirectoryRetryPeriodCount;
  directory.refresh_time = now + period_count * shard.validity_period;
  directory.link.reset();  // The next lookup may get a lease on the parent's names, which the kernel can use.
  directory.credentials = credentials;
  directory.attributes = reply.attributes;
}

// A move or removal of the directory after that lookup recalls the lease.
void LeaseCache::confirm_link(const RequestStamp& stamp, InodeId directory_id, const Link& link) {
  auto& directories = get_shard(get_shard_id(directory_id)).directories;
  const auto entry = directories.find(directory_id);
  if (entry != directories.end() && entry->second.start_time < stamp.send_time) entry->second.link = link;
}

std::optional<LeaseCache::Entry> LeaseCache::find_entry(const Credentials& credentials, ShardId shard_id,
                                                        InodeId directory_id, const std::string& name) {
  ShardLeases& shard = get_shard(shard_id);
  const auto names = shard.present_names.find(directory_id);
  if (names == shard.present_names.end() || std::ranges::count(names->second.users, credentials) == 0)
    return std::nullopt;
  const auto entry = names->second.entries.find(name);
  if (entry == names->second.entries.end() || !use_lease(shard, names->second.end_time)) return std::nullopt;
  return entry->second;
}

bool LeaseCache::is_name_absent(const Credentials& credentials, InodeId directory_id, std::string_view name) {
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  const auto entry = shard.name_sets.find(directory_id);
  // The lookup of an invalid name has another error than kNotFound.
  if (entry == shard.name_sets.end() || !validate_name(name)) return false;
  NameSet& name_set = entry->second;
  if (name_set.credentials != credentials || name_set.hashes.contains(hash_name(directory_id, name)) ||
      !use_lease(shard, name_set.end_time)) {
    return false;
  }
  RIDGE_RECORD_BRANCH("lookup answered from a name set");
  if (get_time() >= name_set.next_request_time)
    request_name_set(directory_id, name_set, /*is_extension=*/true);
  return true;
}

LeaseCache::RequestStamp LeaseCache::stamp_request(ShardId shard_id) {
  ShardLeases& shard = get_shard(shard_id);
  if (is_enabled_ && shard.renewal.size() == 0) {
    caller_.join_shard(shard_id);
    shard.renewal.spawn(renew_leases(shard));
  }
  // The request may renew the holder, and the shard then waits for its recalls, so polling must continue.
  if (is_enabled_) {
    shard.last_end_time =
        std::max(shard.last_end_time, get_time() + kLeaseLifetimePeriodCount * shard.validity_period);
    shard.polling_extended.notify_all();
  }
  // Late in the period a request is confirmed, so that it renews the holder.
  return {shard_id,
          shard.holder_change_count,
          get_time(),
          get_runtime().get_wall_time(),
          shard.is_valid_for(shard.validity_period / 3) ? shard.holder_id : 0,
          own_changes_.get_finished_count()};
}

LeaseCache::ChangeScope::ChangeScope(LeaseCache& cache, ShardId shard_id, RequestHeader& header)
    : cache_(cache), shard_id_(shard_id), header_(header) {
  header_.change_epoch = cache_.own_changes_.get_epoch();
  header_.released_leases.clear();
}

LeaseCache::ChangeScope::~ChangeScope() {
  for (const uint64_t key : keys_) cache_.own_changes_.finish_change(key, is_applied_);
}

void LeaseCache::ChangeScope::add_name(InodeId directory_id, const std::string& name) {
  cache_.own_changes_.begin_change(keys_.emplace_back(hash_name(directory_id, name)));
  if (cache_.has_kernel_cache()) cache_.kernel_handler_->handle_name_change({directory_id, name});
  add_inode(directory_id);
  ShardLeases& shard = cache_.get_shard(shard_id_);
  const auto names = shard.present_names.find(directory_id);
  if (names == shard.present_names.end()) return;
  if (const auto entry = names->second.entries.extract(name)) add_inode(entry.mapped().inode_id);
}

void LeaseCache::ChangeScope::add_inode(InodeId inode_id) {
  if (cache_.get_shard(shard_id_).inodes.erase(inode_id) == 0) return;
  if (cache_.has_kernel_cache()) cache_.kernel_handler_->handle_recall({inode_id});
  cache_.own_changes_.begin_change(keys_.emplace_back(to_integer(inode_id)));
  header_.released_leases.push_back({inode_id, cache_.caller_.is_open(inode_id)});
}

bool LeaseCache::may_cache(const RequestStamp& stamp, uint64_t key) const {
  return !own_changes_.has_overlapping_change(key, stamp.finished_change_count) ||
         RIDGE_IS_BUG_PLANTED("lease-overlaps-own-change");
}

std::optional<TimePoint> LeaseCache::accept_grant(const RequestStamp& stamp, const LeaseGrant& grant) {
  ShardLeases& shard = get_shard(stamp.shard_id);
  if (grant.holder_id != shard.holder_id) {
    // The client may have had this holder since the request was sent, and acknowledged a recall of the grant.
    if (stamp.holder_change_count != shard.holder_change_count) {
      request_renewal(shard);
      return std::nullopt;
    }
    shard.polling.cancel_all();
    set_holder(shard, grant.holder_id);
    shard.recall_sequence = grant.recall_sequence;
    shard.validity_period = grant.validity_period;
  }
  if (stamp.valid_holder_id == 0 && grant.recall_sequence <= shard.recall_sequence &&
      stamp.send_time + grant.validity_period > shard.valid_until) {
    shard.valid_until = stamp.send_time + grant.validity_period;
    shard.valid_until_wall_time = stamp.send_wall_time + grant.validity_period;
  }
  const int grace_period_count = has_kernel_cache() ? kLeaseGracePeriodCount : 0;
  const TimePoint end_time =
      stamp.send_time + (kLeaseLifetimePeriodCount - grace_period_count) * grant.validity_period;
  // The shard counts from its last grant, which can be much later than the request.
  shard.last_end_time =
      std::max(shard.last_end_time, get_time() + kLeaseLifetimePeriodCount * grant.validity_period);
  shard.polling_extended.notify_all();
  if (shard.polling.size() == 0) shard.polling.spawn(poll_recalls(shard));
  if (grant.recall_sequence < shard.recall_sequence) return std::nullopt;
  return end_time;
}

void LeaseCache::insert_reply(const RequestStamp& stamp, const Credentials& credentials,
                              const InodeReply& reply, const Link* link) {
  const std::optional<TimePoint> end_time = reply.lease ? accept_grant(stamp, *reply.lease) : std::nullopt;
  if (!end_time) return;
  ShardLeases& shard = get_shard(stamp.shard_id);
  if (reply.lease->covers_permissions) insert_permissions(shard, *end_time, credentials, reply);
  if (reply.lease->covers_inode && may_cache(stamp, to_integer(reply.attributes.inode_id))) {
    reserve_memory(shard, estimate_memory(reply));
    shard.inodes[reply.attributes.inode_id] = {*end_time, reply.layout ? reply.layout->layout_version : 0,
                                               credentials, reply, get_time()};
  }
  if (link == nullptr || !reply.lease->covers_name ||
      !may_cache(stamp, hash_name(link->directory_id, link->name)))
    return;
  reserve_memory(shard, kNameBytes + link->name.size());
  PresentNames& names = shard.present_names[link->directory_id];
  // The grant extends the lease of the other names only if that has not ended in between.
  if (names.users.size() == kMaxUserCount || get_time() >= names.end_time) names = {*end_time};
  if (std::ranges::count(names.users, credentials) == 0) names.users.push_back(credentials);
  names.end_time = std::max(names.end_time, *end_time);
  names.entries[link->name] = {reply.attributes.inode_id, reply.attributes.type};
}

void LeaseCache::insert_attributes(const RequestStamp& stamp, const LeaseGrant& grant,
                                   const Attributes& attributes, uint64_t layout_version) {
  const std::optional<TimePoint> end_time = accept_grant(stamp, grant);
  if (!end_time || !may_cache(stamp, to_integer(attributes.inode_id))) return;
  ShardLeases& shard = get_shard(stamp.shard_id);
  reserve_memory(shard, kInodeBytes);
  CachedInode& inode = shard.inodes[attributes.inode_id];
  if (get_time() >= inode.end_time) inode = {*end_time, layout_version, std::nullopt, {attributes}};
}

void LeaseCache::record_missing_name(const Credentials& credentials, InodeId directory_id) {
  if (!is_enabled_) return;
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  if (!shard.name_sets.contains(directory_id)) reserve_memory(shard, kNameBytes);
  NameSet& name_set = shard.name_sets[directory_id];
  if (++name_set.miss_count < kNameSetMissCount || get_time() < name_set.next_request_time) return;
  name_set = {.credentials = credentials, .id = ++last_name_set_id_};
  request_name_set(directory_id, name_set, /*is_extension=*/false);
}

uint64_t LeaseCache::add_to_name_set(InodeId directory_id, std::string_view name) {
  if (has_kernel_cache()) kernel_handler_->handle_name_change({directory_id, std::string(name)});
  ShardLeases& shard = get_shard(get_shard_id(directory_id));
  if (shard.name_sets.contains(directory_id)) reserve_memory(shard, kHashBytes);
  const auto entry = shard.name_sets.find(directory_id);
  if (entry == shard.name_sets.end() || entry->second.id == 0) return 0;
  entry->second.hashes.insert(hash_name(directory_id, name));
  return entry->second.id;
}

void LeaseCache::request_name_set(InodeId directory_id, NameSet& name_set, bool is_extension) {
  name_set.next_request_time = TimePoint::max();
  background_requests_.spawn(
      lease_name_set({.header = {.credentials = name_set.credentials, .name_set_id = name_set.id},
                      .directory_id = directory_id,
                      .is_extension = is_extension,
                      .has_kernel_cache = has_kernel_cache()}));
}

Task<> LeaseCache::lease_name_set(LeaseNameSetRequest request) {
  ShardLeases& shard = get_shard(get_shard_id(request.directory_id));
  RequestStamp stamp;
  const Result<LeaseNameSetReply> reply = co_await call_read(shard.shard_id, request, stamp);
  std::optional<TimePoint> end_time;
  if (reply && reply->lease) {
    end_time = accept_grant(stamp, *reply->lease);
    reserve_memory(shard, reply->name_hashes.size() * kHashBytes);
  }
  const auto entry = shard.name_sets.find(request.directory_id);
  if (entry == shard.name_sets.end() || entry->second.id != request.header.name_set_id) co_return;
  NameSet& name_set = entry->second;
  if (!end_time) {
    name_set = {.next_request_time = get_time() + kNameSetRetryDelay};
    co_return;
  }
  name_set.hashes.insert(reply->name_hashes.begin(), reply->name_hashes.end());
  name_set.end_time = *end_time;
  name_set.next_request_time = stamp.send_time + (*end_time - stamp.send_time) / 2;
}

// Entries end within seconds anyway, so the cache does not track which are used most.
void LeaseCache::reserve_memory(ShardLeases& shard, uint64_t size_bytes) {
  while (inserted_bytes_ > kMaxCacheBytes) {
    const auto get_size = [](const auto& entry) { return entry.second->inserted_bytes; };
    drop_entries(*std::ranges::max_element(shards_, {}, get_size)->second);
  }
  shard.inserted_bytes += size_bytes;
  inserted_bytes_ += size_bytes;
}

void LeaseCache::drop_entries(ShardLeases& shard) {
  shard.inodes.clear();
  shard.directories.clear();
  shard.present_names.clear();
  shard.name_sets.clear();
  inserted_bytes_ -= std::exchange(shard.inserted_bytes, 0);
}

void LeaseCache::set_holder(ShardLeases& shard, uint64_t holder_id) {
  // Without a holder the maps have only name sets that wait for their first grant.
  if (shard.holder_id != 0 || holder_id == 0) drop_entries(shard);
  shard.holder_id = holder_id;
  shard.has_content_leases = false;
  ++shard.holder_change_count;
  shard.valid_until = shard.last_end_time = shard.content_polling_end_time = TimePoint::min();
  shard.is_content_polling_suspended = false;
  shard.recalls_received.notify_all();
  if (content_handler_ == nullptr) return;
  if (holder_id == 0) {
    content_handler_->handle_lost_holder(shard.shard_id);
  } else {
    content_handler_->handle_recall(shard.shard_id, {kAllFiles});
  }
}

Task<Result<PollRecallsReply>> LeaseCache::acknowledge_recalls(ShardLeases& shard, bool should_wait) {
  PollRecallsRequest request{.holder_id = shard.holder_id,
                             .acknowledged_sequence = shard.recall_sequence,
                             .request_number = ++last_request_number_,
                             .should_wait = should_wait};
  if (content_handler_ != nullptr) {
    request.unfinished_recalls =
        content_handler_->list_unfinished_recalls(shard.shard_id, LeaseKind::kContents);
    request.unfinished_range_recalls =
        content_handler_->list_unfinished_recalls(shard.shard_id, LeaseKind::kRanges);
  } else {
    // A mount that is stopping may still have leased writes, so its range leases end only with its session.
    request.unfinished_range_recalls = {{kAllFiles}};
  }
  std::ranges::sort(request.unfinished_recalls);
  shard.has_finished_recalls = false;
  return caller_.get_connection().call_shard(shard.shard_id, request);
}

void LeaseCache::process_recall(ShardLeases& shard, LeaseKey key) {
  ++shard.recall_sequence;
  if (has_kernel_cache()) kernel_handler_->handle_recall(key);
  switch (key.kind) {
    case LeaseKind::kInode:
      shard.inodes.erase(key.inode_id);
      if (const auto entry = shard.directories.find(key.inode_id); entry != shard.directories.end())
        entry->second.refresh_time = get_time() + kDirectoryRetryPeriodCount * shard.validity_period;
      break;
    case LeaseKind::kPermissions:
      shard.directories.erase(key.inode_id);
      break;
    case LeaseKind::kPresentNames:
      shard.present_names.erase(key.inode_id);
      break;
    case LeaseKind::kAbsentNames:
      shard.name_sets.erase(key.inode_id);
      break;
    case LeaseKind::kExclusive:
      break;
    case LeaseKind::kRanges:
      if (content_handler_ != nullptr)
        content_handler_->handle_range_recall(shard.shard_id, {key.inode_id, shard.recall_sequence});
      break;
    case LeaseKind::kDelegation:
      if (content_handler_ != nullptr) content_handler_->handle_delegation_recall(get_shard_id(key.inode_id));
      break;
    case LeaseKind::kContents:
      if (key.inode_id == kAllFiles) shard.inodes.clear();
      if (content_handler_ != nullptr)
        content_handler_->handle_recall(shard.shard_id, {key.inode_id, shard.recall_sequence});
  }
}

void LeaseCache::report_finished_recalls(ShardId shard_id) {
  ShardLeases& shard = get_shard(shard_id);
  shard.has_finished_recalls = true;
  if (shard.reporting.size() == 0) shard.reporting.spawn(send_finished_recalls(shard));
}

// After a failure the next poll reports them.
Task<> LeaseCache::send_finished_recalls(ShardLeases& shard) {
  co_await yield_now();
  while (shard.has_finished_recalls && shard.holder_id != 0)
    std::ignore = co_await acknowledge_recalls(shard, /*should_wait=*/false);
}

void LeaseCache::set_content_recall_handler(ContentRecallHandler* handler) {
  content_handler_ = handler;
  for (const auto& [shard_id, shard] : shards_) {
    if (shard->is_content_polling_suspended) resume_content_polling(*shard);
  }
}

void LeaseCache::suspend_content_polling(ShardId shard_id) {
  ShardLeases& shard = get_shard(shard_id);
  shard.is_content_polling_suspended = true;
  stop_content_polling(shard);
}

void LeaseCache::stop_content_polling(ShardLeases& shard) {
  shard.content_polling_end_time = TimePoint::min();
  if (get_time() < shard.last_end_time) return;
  // A poll in flight costs pings.
  shard.polling.cancel_all();
  shard.polling.spawn(poll_recalls(shard));
}

void LeaseCache::resume_content_polling(ShardLeases& shard) {
  shard.is_content_polling_suspended = false;
  shard.content_polling_end_time = get_time() + kContentPollingPeriodCount * shard.validity_period;
  shard.polling_extended.notify_all();
}

Task<Result<LeaseCache::ContentValidity>> LeaseCache::renew_content_leases(ShardId shard_id,
                                                                           ShardId renewal_shard_id) {
  ShardLeases& shard = get_shard(shard_id);
  while (true) {
    caller_.join_shard(shard_id);
    RequestStamp stamp = stamp_request(shard_id);
    resume_content_polling(shard);
    const RenewLeasesRequest request{.session_id = caller_.get_session_id(),
                                     .is_for_contents = true,
                                     .holder_id = shard.holder_id,
                                     .request_number = ++last_request_number_,
                                     .renewal_shard_id = renewal_shard_id};
    RIDGE_CO_ASSIGN(const LeaseGrant grant, co_await caller_.get_connection().call_shard(shard_id, request));
    stamp.valid_holder_id = grant.holder_id;  // The grant does not extend the other leases.
    const TimePoint last_end_time = shard.last_end_time;
    const bool is_known_holder = shard.holder_id == grant.holder_id;  // Otherwise set_holder() recalls.
    accept_grant(stamp, grant);
    shard.last_end_time = last_end_time;
    resume_content_polling(shard);
    if (shard.holder_id == grant.holder_id && !std::exchange(shard.has_content_leases, true) &&
        is_known_holder && content_handler_ != nullptr && !RIDGE_IS_BUG_PLANTED("first-renewal-trusts-open"))
      content_handler_->handle_recall(shard_id, {kAllFiles});
    const TimePoint stored_until = shard.content_polling_end_time;
    while (shard.holder_id == grant.holder_id && shard.recall_sequence < grant.recall_sequence)
      co_await shard.recalls_received.wait();
    if (shard.holder_id == grant.holder_id)
      co_return ContentValidity{stamp.send_time, grant.validity_period, stored_until, grant.is_delegated};
  }
}

Task<bool> LeaseCache::release_content_leases(ShardId shard_id) {
  ShardLeases& shard = get_shard(shard_id);
  shard.has_content_leases = false;
  const RenewLeasesRequest request{.session_id = caller_.get_session_id(),
                                   .is_for_contents = true,
                                   .holder_id = shard.holder_id,
                                   .request_number = ++last_request_number_,
                                   .should_release = true};
  const Result<LeaseGrant> grant = co_await caller_.get_connection().call_shard(shard_id, request);
  if (!grant || !grant->is_released) co_return false;
  shard.is_content_polling_suspended = false;
  if (shard.holder_id != 0) stop_content_polling(shard);
  co_return true;
}

Task<> LeaseCache::poll_recalls(ShardLeases& shard) {
  // The caller is inserting, so the entries must not be dropped yet.
  co_await yield_now();
  while (true) {
    if (get_time() >= std::max(shard.last_end_time, shard.content_polling_end_time)) {
      if (!shard.is_content_polling_suspended) break;
      co_await shard.polling_extended.wait();
      continue;
    }
    const Result<PollRecallsReply> reply = co_await acknowledge_recalls(shard, /*should_wait=*/true);
    // A poll can outlast `shard_timeout`. The shard still counts the holder as valid, and would wait for it.
    if (reply.has_error_code(ErrorCode::kTimeout)) continue;
    if (!reply) break;
    for (const LeaseKey key : reply->keys) process_recall(shard, key);
    shard.recalls_received.notify_all();
  }
  set_holder(shard, 0);
}

// Lookups in a directory that many clients change get no lease. A valid holder still spares the leader a
// round trip to its followers for each of them.
void LeaseCache::record_confirmed_read(ShardLeases& shard) {
  if (get_time() >= shard.first_confirmed_read_time + kConfirmedReadWindow) {
    shard.first_confirmed_read_time = get_time();
    shard.confirmed_read_count = 0;
  }
  if (++shard.confirmed_read_count == kMaxConfirmedReadCount && shard.renewal_requested.has_waiters())
    request_renewal(shard);
}

void LeaseCache::request_renewal(ShardLeases& shard) {
  shard.is_renewal_requested = true;
  shard.renewal_requested.notify_all();
}

// After a failure the next request that misses the cache gets a grant.
Task<> LeaseCache::renew_leases(ShardLeases& shard) {
  while (true) {
    while (!std::exchange(shard.is_renewal_requested, false)) co_await shard.renewal_requested.wait();
    if (shard.holder_id == 0 && RIDGE_IS_BUG_PLANTED("lost-grant-never-polled")) continue;
    RequestStamp stamp = stamp_request(shard.shard_id);
    stamp.valid_holder_id = 0;
    const Result<LeaseGrant> grant = co_await caller_.get_connection().call_shard(
        shard.shard_id, RenewLeasesRequest{caller_.get_session_id()});
    if (grant) accept_grant(stamp, *grant);
  }
}

}  // namespace ridge
