#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <memory>

#include "client/namespace/own_changes.h"
#include "client/namespace/shard_caller.h"
#include "protocol/namespace_messages.h"

namespace ridge {

// Receives the recalls of LeaseKind::kContents. Its functions must not call the LeaseCache.
class ContentRecallHandler {
 public:
  virtual ~ContentRecallHandler() = default;
  // Call LeaseCache::report_finished_recalls() once a recall leaves list_unfinished_recalls().
  virtual void handle_recall(ShardId shard_id, ContentRecall recall) = 0;
  virtual void handle_range_recall(ShardId shard_id, ContentRecall recall) = 0;
  virtual std::vector<ContentRecall> list_unfinished_recalls(ShardId shard_id, LeaseKind kind) = 0;
  // The shard no longer knows the holder, and may have a new leader that waits for a renewal.
  virtual void handle_lost_holder(ShardId shard_id) = 0;
  virtual void handle_delegation_recall(ShardId delegated_shard_id) = 0;
};

// A kernel that caches under the client's leases, for up to kLeaseGracePeriodCount periods after a find
// function has returned. Its functions must not call the LeaseCache.
class KernelCacheHandler {
 public:
  virtual ~KernelCacheHandler() = default;
  // The kernel must start no use of the lease once it returns. A change of the client itself can end it too.
  virtual void handle_recall(LeaseKey key) = 0;
  // The same for a name that the client is about to add, replace or remove.
  virtual void handle_name_change(const Link& link) = 0;
};

// The names and inodes that a client holds leases on (protocol/lease_messages.h). What a find function
// returns is current at the time of the call. A returned pointer is valid until the caller suspends or
// inserts.
class LeaseCache {
 public:
  // Taken before a request that may return a LeaseGrant is sent.
  struct RequestStamp {
    ShardId shard_id{};
    uint64_t holder_change_count = 0;
    TimePoint send_time;
    WallTime send_wall_time;
    uint64_t valid_holder_id = 0;  // For the RequestHeader.
    uint64_t finished_change_count = 0;
  };
  struct Entry {
    InodeId inode_id{};
    FileType type = FileType::kRegular;
  };

  // Spans one mutation of this client, which then needs no recall of the names and inodes that are added.
  class ChangeScope {
   public:
    // `header` is that of the mutation, which goes to `shard_id`. All names that it changes must be added.
    ChangeScope(LeaseCache& cache, ShardId shard_id, RequestHeader& header);
    ChangeScope(const ChangeScope&) = delete;
    ~ChangeScope();

    void add_name(InodeId directory_id, const std::string& name);
    void add_inode(InodeId inode_id);
    void mark_as_applied() { is_applied_ = true; }

   private:
    LeaseCache& cache_;
    const ShardId shard_id_;
    RequestHeader& header_;
    absl::InlinedVector<uint64_t, 6> keys_;
    bool is_applied_ = false;
  };

  explicit LeaseCache(ShardCaller& caller) : caller_(caller) {}

  // While the cache is disabled, it is empty and requests must not ask for leases. Content leases do not
  // depend on it, but disabling the cache ends them.
  void set_enabled(bool is_enabled);
  bool is_enabled() const { return is_enabled_; }
  // `handler` may be null. No read may be in progress.
  void set_kernel_cache_handler(KernelCacheHandler* handler);
  bool has_kernel_cache() const { return kernel_handler_ != nullptr; }

  // The reply has a layout if the inode is a regular file that `credentials` may open for reading.
  const InodeReply* find_inode(const Credentials& credentials, InodeId inode_id);
  // Returns null unless the file is known to have `layout_version`.
  const Attributes* find_attributes(InodeId inode_id, uint64_t layout_version);
  const Attributes* find_attributes(InodeId inode_id);
  // Only with a kernel cache. Of the result, the times and counts may be outdated. With a `link`, it returns
  // null unless that is known to be the directory's name.
  const Attributes* find_permissions(InodeId directory_id, const Link* link = nullptr);
  // Returns all entries of the directory, without attributes. The caller checks the permission.
  const DirectoryPage* find_listing(InodeId directory_id);
  // `shard_id` is the shard of the name. `credentials` may search the directory.
  std::optional<Entry> find_entry(const Credentials& credentials, ShardId shard_id, InodeId directory_id,
                                  const std::string& name);
  bool is_name_absent(const Credentials& credentials, InodeId directory_id, std::string_view name);

  // Sends a read that may return a LeaseGrant. It sets `stamp`, which the insert functions need.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_read(ShardId shard_id, Request& request, RequestStamp& stamp) {
    stamp = stamp_request(shard_id);
    if (is_enabled_ && stamp.valid_holder_id == 0) record_confirmed_read(get_shard(shard_id));
    request.header.valid_holder_id = stamp.valid_holder_id;
    request.header.change_epoch = own_changes_.get_epoch();
    // The request may make this client a holder, which must answer recalls even if it never gets the reply.
    absl::Cleanup learn_holder = [&] { request_renewal(get_shard(shard_id)); };
    auto reply = co_await caller_.call_read(shard_id, request);
    if (!reply.has_error_code(ErrorCode::kTimeout)) std::move(learn_holder).Cancel();
    co_return reply;
  }
  // `link` is the name of a lookup, or null.
  void insert_reply(const RequestStamp& stamp, const Credentials& credentials, const InodeReply& reply,
                    const Link* link = nullptr);
  // Call it after the insertion of a lookup's reply that names a directory.
  void confirm_link(const RequestStamp& stamp, InodeId directory_id, const Link& link);
  // `page` has all entries, and was requested at `send_time`. An earlier lease on the directory covers it.
  void insert_listing(TimePoint send_time, InodeId directory_id, const DirectoryPage& page);
  void insert_attributes(const RequestStamp& stamp, const LeaseGrant& grant, const Attributes& attributes,
                         uint64_t layout_version);
  // A lookup in the directory was kNotFound. After a few of these its name set is leased.
  void record_missing_name(const Credentials& credentials, InodeId directory_id);
  // Call it before creating the name. Returns the value for RequestHeader::name_set_id.
  uint64_t add_to_name_set(InodeId directory_id, std::string_view name);
  Duration get_validity_period(ShardId shard_id) { return get_shard(shard_id).validity_period; }

  // The client's content leases on a shard are valid for kContentValidityPeriodCount periods from
  // `start_time`.
  struct ContentValidity {
    TimePoint start_time;
    Duration period{};
    TimePoint stored_until;  // Until then a new leader may wait for this client.
    bool is_delegated = false;
  };
  // `handler` may be null.
  void set_content_recall_handler(ContentRecallHandler* handler);
  // Returns once the handler has received the recalls that the shard had sent before the renewal.
  Task<Result<ContentValidity>> renew_content_leases(ShardId shard_id, ShardId renewal_shard_id);
  // Returns false if the shard may still count on the client, which must then renew.
  Task<bool> release_content_leases(ShardId shard_id);
  // Until the next renew_content_leases(), the shard is polled only for the other kinds of leases.
  void suspend_content_polling(ShardId shard_id);
  void report_finished_recalls(ShardId shard_id);

 private:
  struct CachedInode {
    TimePoint end_time = TimePoint::min();
    uint64_t layout_version = 0;
    std::optional<Credentials> credentials;  // Absent if only find_attributes() may use it.
    InodeReply reply;
    TimePoint start_time = TimePoint::max();
    std::unique_ptr<DirectoryPage> listing;
  };
  struct CachedDirectory {
    TimePoint start_time;
    TimePoint end_time = TimePoint::min();
    TimePoint refresh_time;  // The next use then asks for new leases in the background.
    Credentials credentials;
    Attributes attributes;
    std::optional<Link> link;  // A lookup has found it during the lease.
  };
  struct PresentNames {
    TimePoint end_time = TimePoint::min();
    absl::InlinedVector<Credentials, 1> users;  // Each has searched the directory during this lease.
    absl::flat_hash_map<std::string, Entry> entries;
  };
  struct NameSet {
    TimePoint end_time = TimePoint::min();
    Credentials credentials;
    uint64_t id = 0;  // Zero while no lease is held or requested.
    absl::flat_hash_set<DirectoryCursor> hashes;
    uint32_t miss_count = 0;
    TimePoint next_request_time = TimePoint::min();
  };
  struct ShardLeases {
    bool is_valid_for(Duration duration) const;

    ShardId shard_id{};
    uint64_t holder_id = 0;
    uint64_t holder_change_count = 0;
    uint64_t recall_sequence = 0;  // Of the last processed recall.
    Duration validity_period{};
    TimePoint valid_until = TimePoint::min();
    WallTime valid_until_wall_time;
    TimePoint last_end_time = TimePoint::min();
    TimePoint content_polling_end_time = TimePoint::min();
    bool has_content_leases = false;            // Under `holder_id`, as far as the client knows.
    bool is_content_polling_suspended = false;  // The holder is kept, even while it is not polled.
    Condition polling_extended;
    absl::node_hash_map<InodeId, CachedInode> inodes;
    absl::node_hash_map<InodeId, CachedDirectory> directories;
    absl::flat_hash_map<InodeId, PresentNames> present_names;
    absl::flat_hash_map<InodeId, NameSet> name_sets;
    uint64_t inserted_bytes = 0;  // An estimate, since the maps were last empty.
    // Of the reads that the leader had to confirm with its followers.
    TimePoint first_confirmed_read_time = TimePoint::min();
    uint32_t confirmed_read_count = 0;
    bool is_renewal_requested = false;
    Condition renewal_requested;
    TaskGroup renewal;
    TaskGroup polling;
    Condition recalls_received;         // Also when the holder changes.
    bool has_finished_recalls = false;  // They are not reported yet.
    TaskGroup reporting;
  };

  ShardLeases& get_shard(ShardId shard_id);
  RequestStamp stamp_request(ShardId shard_id);
  static void record_confirmed_read(ShardLeases& shard);
  static void request_renewal(ShardLeases& shard);
  bool use_lease(ShardLeases& shard, TimePoint end_time);
  // Returns when the granted leases end, or nullopt if they may have been recalled already.
  std::optional<TimePoint> accept_grant(const RequestStamp& stamp, const LeaseGrant& grant);
  bool may_cache(const RequestStamp& stamp, uint64_t key) const;
  void reserve_memory(ShardLeases& shard, uint64_t size_bytes);
  void drop_entries(ShardLeases& shard);
  void set_holder(ShardLeases& shard, uint64_t holder_id);
  Task<Result<PollRecallsReply>> acknowledge_recalls(ShardLeases& shard, bool should_wait);
  void process_recall(ShardLeases& shard, LeaseKey key);
  void stop_content_polling(ShardLeases& shard);
  static void resume_content_polling(ShardLeases& shard);
  Task<> poll_recalls(ShardLeases& shard);
  Task<> send_finished_recalls(ShardLeases& shard);
  Task<> renew_leases(ShardLeases& shard);
  void request_name_set(InodeId directory_id, NameSet& name_set, bool is_extension);
  Task<> lease_name_set(LeaseNameSetRequest request);
  void insert_permissions(ShardLeases& shard, TimePoint end_time, const Credentials& credentials,
                          const InodeReply& reply);
  Task<> refresh_directory(Credentials credentials, InodeId directory_id);

  ShardCaller& caller_;
  bool is_enabled_ = false;
  ContentRecallHandler* content_handler_ = nullptr;
  KernelCacheHandler* kernel_handler_ = nullptr;
  OwnChanges own_changes_;
  uint64_t last_request_number_ = 0;
  uint64_t last_name_set_id_ = 0;
  uint64_t inserted_bytes_ = 0;
  absl::btree_map<ShardId, std::unique_ptr<ShardLeases>> shards_;
  TaskGroup background_requests_;
};

}  // namespace ridge
