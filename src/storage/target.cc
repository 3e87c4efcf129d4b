#include "storage/target.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "cluster/connection.h"
#include "layout/pools.h"
#include "protocol/change_log.h"
#include "protocol/deletion_fence.h"
#include "protocol/receipt_authority.h"
#include "protocol/space_messages.h"
#include "rpc/capability.h"
#include "rpc/server.h"
#include "storage/blob_store.h"
#include "storage/deferral_budget.h"
#include "storage/garbage_collector.h"
#include "storage/log_positions.h"
#include "storage/masked_reader.h"
#include "storage/witness.h"

namespace ridge {
namespace {

// Deletions in one iteration of the event loop.
constexpr size_t kDeletionStepSize = 4096;
constexpr Duration kMapFetchTimeout = 200ms;
constexpr Duration kSpaceCheckInterval = 50ms;
// The request memory that the puts to a stalled disk may keep, if other targets share the server.
constexpr uint64_t kRequestMemoryShare = 2 * kMiB;
// A disk is stalled once puts have waited this long, and none has succeeded. This is just below
// CallOptions::timeout, so a slow disk keeps its puts, and those to the other disks do not time out.
constexpr Duration kPutStallTimeout = 25s;
// What a put takes of the request memory beside its data.
constexpr uint64_t kPutOverheadBytes = 4 * kKiB;
// For the page that unseals a shard's change log on full targets, and one retry.
constexpr uint64_t kReserveBytesPerShard = 2 * kDiskBlockSize;
constexpr std::string_view kRevocationFileName = "revoked";

struct RevokedKeyList {
  std::vector<uint64_t> key_ids;
};

Status authorize_io_class(const Identity& caller, IoClass io_class) {
  if (io_class > IoClass::kScrub)
    return make_error(ErrorCode::kInvalidArgument, "unknown io_class {}", io_class);
  if (io_class == IoClass::kClient ||
      caller.role >= (io_class == IoClass::kScrub ? Role::kAdmin : Role::kServer))
    return {};
  return make_error(ErrorCode::kPermissionDenied, "the role of this key may not use io_class {}", io_class);
}

Task<Result<GetGrantStatesReply>> query_grants(ClusterConnection& connection, const storage::Witness& witness,
                                               ShardId shard_id, GetGrantStatesRequest request) {
  RIDGE_CO_TRY(witness.check_map(*connection.get_map()));
  request.map_epoch = connection.get_map()->epoch;
  co_return co_await connection.call_shard(shard_id, request);
}

Task<Result<std::vector<BlobId>>> record_damage_in_root(ClusterConnection& connection, TargetId target_id) {
  RIDGE_CO_ASSIGN(RecordDamageReply reply,
                  co_await connection.call_shard(kRootShard, RecordDamageRequest{target_id}));
  co_return std::move(reply.blob_ids);
}

uint64_t get_read_length(const ReceivedMessage& message) {
  const Result<ReadBlobRequest> request = decode<ReadBlobRequest>(message.fields.view());
  return request ? std::min<uint64_t>(request->length, storage::kMaxBlobSize) : 0;
}

// Connects a BlobStore to the cluster.
class TargetService {
 public:
  TargetService(storage::BlobStore& store, storage::LogPositions& log_positions,
                const storage::Witness& witness, TargetId target_id, RpcServer& server,
                ClusterConnection& connection, bool shares_server)
      : store_(store),
        log_positions_(log_positions),
        witness_(witness),
        target_id_(target_id),
        shares_server_(shares_server),
        connection_(connection),
        capabilities_(server.get_cluster_secret()),
        receipts_(server.get_cluster_secret()),
        collector_(store, std::bind_front(query_grants, std::ref(connection), std::cref(witness))),
        service_(server, get_route(target_id)) {
    store.get_damage_recorder().set_root_recorder(
        std::bind_front(record_damage_in_root, std::ref(connection), target_id));
    service_.add_handler(this, &TargetService::put_blob);
    service_.add_handler(this, &TargetService::read_blob);
    service_.set_reply_estimator(ReadBlobRequest::kMethod, get_read_length);
    service_.enable_progress_reports();
    service_.add_handler(this, &TargetService::delete_blobs);
    service_.add_handler(this, &TargetService::check_blobs);
    service_.add_handler(this, &TargetService::list_blobs);
    service_.add_handler(this, &TargetService::record_log_position);
    service_.add_handler(this, &TargetService::get_load);
    tasks_.spawn(follow_map(target_id));
  }

  Duration get_writer_idle_time() const {
    return last_client_put_time_ ? get_time() - *last_client_put_time_ : Duration::max();
  }

 private:
  struct DetachedPut {
    Identity caller;
    std::optional<Result<PutBlobReply>> reply;
    Event finished;
  };

  Task<Result<PutBlobReply>> put_blob(const Identity& caller, PutBlobRequest request) {
    if (pending_put_bytes_ == 0) put_stall_time_ = get_time() + kPutStallTimeout;
    if (shares_server_ && pending_put_bytes_ + request.data.size() > kRequestMemoryShare)
      return put_blob_unless_stalled(caller, std::move(request));
    return store_blob(caller, std::move(request));
  }

  // A stall ends the request, which frees its request memory. The put continues, because a write cannot be
  // cancelled, and it must count in the disk's queue until it ends.
  Task<Result<PutBlobReply>> put_blob_unless_stalled(const Identity& caller, PutBlobRequest request) {
    const auto put = std::make_shared<DetachedPut>();
    put->caller = caller;
    if (get_time() < put_stall_time_) tasks_.spawn(run_detached_put(put, std::move(request)));
    while (!put->reply && get_time() < put_stall_time_) co_await put->finished.wait_until(put_stall_time_);
    if (put->reply) co_return std::move(*put->reply);
    co_return make_error(ErrorCode::kBusy, "target {} has stored no blob for {} s, while {} bytes wait",
                         target_id_, to_seconds(kPutStallTimeout), pending_put_bytes_);
  }

  Task<> run_detached_put(std::shared_ptr<DetachedPut> put, PutBlobRequest request) {
    co_await store_result(store_blob(put->caller, std::move(request)), put->reply, &put->finished);
  }

  Task<Result<PutBlobReply>> store_blob(const Identity& caller, PutBlobRequest request) {
    const uint64_t request_bytes = request.data.size() + kPutOverheadBytes;
    pending_put_bytes_ += request_bytes;
    const absl::Cleanup finish_put = [&] { pending_put_bytes_ -= request_bytes; };
    RIDGE_CO_TRY(authorize_io_class(caller, request.io_class));
    if (caller.role == Role::kUser) request.flow_id.user_id = caller.user_id;
    const BlobId blob_id = request.blob_id;
    RIDGE_CO_TRY(capabilities_.verify_write_capability(caller, blob_id, request.capability));
    // No shard would ever answer for the grant of such a blob.
    const ShardId shard_id = get_shard_id(blob_id);
    if (shard_id == kRootShard || to_integer(shard_id) > connection_.get_map()->get_shard_count()) {
      co_return make_error(ErrorCode::kInvalidArgument, "blob {} names shard {}, which holds no files",
                           blob_id, shard_id);
    }
    if (blob_id >= get_first_change_log_blob_id(shard_id) && !request.may_use_reserve) {
      // After a failure the put reports the state of the disk, and the next page tries again.
      std::ignore = co_await store_.get_directory().allocate_reserve(
          connection_.get_map()->get_shard_count() * kReserveBytesPerShard);
    }
    if (request.io_class == IoClass::kClient) last_client_put_time_ = get_time();
    const uint64_t redundancy_bytes = request.redundancy_bytes;
    const uint32_t domain_count = std::max(request.domain_count, 1U);
    const std::vector<PoolId> pool_ids = std::move(request.redundancy_pool_ids);
    const uint64_t map_epoch = request.map_epoch;
    const bool needs_receipt = request.io_class == IoClass::kClient;
    const BlobDescription blob{blob_id, target_id_, request.data.size(), request.checksum,
                               request.unit_set_id};
    std::optional<Fingerprint> fingerprint;
    // Equal checksums do not show that the copies of an untrusted writer are equal.
    if (request.needs_fingerprint || caller.role == Role::kUser) {
      co_await run_bulk_work(blob.size, [&] {
        fingerprint = receipts_.get_fingerprinter(caller).compute_fingerprint(request.data.flatten().view());
      });
    }
    const TimePoint start_time = get_time();
    const Status status = co_await store_.put_blob(std::move(request));
    check_published_space();
    // Writes that failed on a full cluster have left blobs that no file references.
    if (status.has_error_code(ErrorCode::kNoSpace)) {
      collector_.request_round();
      if (collector_.is_full_pass_pending())
        co_return make_error(ErrorCode::kBusy, "target {} is full until its garbage is collected",
                             target_id_);
    }
    RIDGE_CO_TRY(status);
    put_stall_time_ = get_time() + kPutStallTimeout;
    collector_.record_put(blob_id);
    PutBlobReply reply{.disk_time = get_time() - start_time};
    if (needs_receipt) reply.receipt = receipts_.issue_receipt(caller, blob, fingerprint);
    if (redundancy_bytes == 0 || try_defer_redundancy(redundancy_bytes, domain_count, pool_ids))
      co_return reply;
    // The writer's map may have more targets with free space.
    if (connection_.get_map()->epoch < map_epoch)
      co_await with_timeout(kMapFetchTimeout, connection_.require_map_epoch(map_epoch));
    reply.is_deferral_refused = !try_defer_redundancy(redundancy_bytes, domain_count, pool_ids);
    co_return reply;
  }

  // Placement and merges go by the map's free space, and a small target can fill between two probes.
  void check_published_space() {
    if (get_time() < next_space_check_time_) return;
    next_space_check_time_ = get_time() + kSpaceCheckInterval;
    const TargetInfo* target = connection_.get_map()->find_target(target_id_);
    if (target == nullptr || target->state != TargetState::kUp) return;
    const TargetStatus status = store_.get_status();
    const auto [low_bytes, high_bytes] = std::minmax(status.available_bytes, target->available_bytes);
    if (high_bytes - low_bytes > high_bytes / 8 + status.capacity_bytes / 64) tasks_.spawn(request_probe());
  }

  Task<> request_probe() {
    next_space_check_time_ = TimePoint::max();
    std::ignore = co_await connection_.call_shard(kRootShard, RefreshTargetRequest{target_id_});
    next_space_check_time_ = get_time() + kSpaceCheckInterval;
  }

  bool try_defer_redundancy(uint64_t byte_count, uint32_t domain_count, std::span<const PoolId> pool_ids) {
    // Without a leader, the root group reserves no space for the earlier puts.
    if (connection_.has_root_leader()) deferral_budget_.expire_charges(get_time());
    return !store_.is_backlog_full() &&
           deferral_budget_.try_charge(*connection_.get_map(), byte_count, domain_count, pool_ids);
  }

  Task<Result<ReadBlobReply>> read_blob(const Identity& caller, ReadBlobRequest request) {
    RIDGE_CO_TRY(authorize_io_class(caller, request.io_class));
    if (caller.role == Role::kUser) request.flow_id.user_id = caller.user_id;
    if (!request.mask_token.empty()) co_return co_await masked_reader_.read_blob(caller, std::move(request));
    RIDGE_CO_TRY(capabilities_.verify_read_capability(caller, request.blob_id, request.capability));
    co_return co_await store_.read_blob(request);
  }

  Task<Result<EmptyReply>> delete_blobs(const Identity& /*caller*/, DeleteBlobsRequest request) {
    RIDGE_CO_TRY(co_await connection_.require_map_epoch(request.map_epoch));
    if (const uint64_t epoch = connection_.get_map()->epoch;
        request.map_epoch < get_minimum_deletion_epoch(epoch)) {
      co_return make_error(ErrorCode::kRefused,
                           "target {} has map epoch {}, and refuses a deletion with the epoch {}, which may "
                           "be from before a restore",
                           target_id_, epoch, request.map_epoch);
    }
    RIDGE_CO_TRY(witness_.check_map(*connection_.get_map()));
    size_t deleted_count = 0;
    for (const BlobId blob_id : request.blob_ids) {
      store_.delete_blob(blob_id);
      if (++deleted_count % kDeletionStepSize == 0) co_await yield_now();
    }
    check_published_space();
    co_return EmptyReply{};
  }

  Task<Result<CheckBlobsReply>> check_blobs(const Identity& /*caller*/, CheckBlobsRequest request) {
    return store_.check_blobs(std::move(request));
  }

  Task<Result<ListBlobsReply>> list_blobs(const Identity& /*caller*/, ListBlobsRequest request) {
    ListBlobsReply reply = store_.list_blobs(request);
    reply.last_page_blob_id = log_positions_.get_last_page(get_shard_id(request.first_blob_id));
    if (std::ranges::any_of(reply.blobs, [](const auto& blob) { return blob.is_damaged; }))
      RIDGE_CO_TRY(co_await store_.get_damage_recorder().wait_for_record());
    co_return reply;
  }

  Task<Result<EmptyReply>> record_log_position(const Identity& /*caller*/, RecordLogPositionRequest request) {
    log_positions_.record_page(request.page_blob_id);
    co_return EmptyReply{};
  }

  Task<Result<GetTargetLoadReply>> get_load(const Identity& /*caller*/, GetTargetLoadRequest /*request*/) {
    co_return store_.get_load();
  }

  Task<> follow_map(TargetId target_id) {
    uint64_t known_sequence = 0;
    while (true) {
      const TargetInfo* target = connection_.get_map()->find_target(target_id);
      const PoolInfo* pool = target != nullptr ? find_pool(*connection_.get_map(), target->pool_id) : nullptr;
      store_.set_reserved_bytes(pool != nullptr ? pool->reserved_bytes : 0);
      // The sequence rises when the target returns from an outage, during which shards may have dropped
      // deletions.
      if (target != nullptr && target->reconcile_sequence != known_sequence) {
        known_sequence = target->reconcile_sequence;
        collector_.request_full_pass();
      }
      co_await connection_.wait_for_map_change(connection_.get_map()->epoch);
    }
  }

  storage::BlobStore& store_;
  storage::LogPositions& log_positions_;
  const storage::Witness& witness_;
  TargetId target_id_;
  bool shares_server_;
  uint64_t pending_put_bytes_ = 0;
  TimePoint put_stall_time_;  // Valid while `pending_put_bytes_` is not 0.
  TimePoint next_space_check_time_ = TimePoint::min();
  ClusterConnection& connection_;
  CapabilityAuthority capabilities_;
  storage::MaskedReader masked_reader_{store_, connection_, capabilities_};
  ReceiptAuthority receipts_;
  storage::GarbageCollector collector_;
  storage::DeferralBudget deferral_budget_;
  std::optional<TimePoint> last_client_put_time_;
  RpcService service_;
  TaskGroup tasks_;
};

}  // namespace

class Target::Implementation {
 public:
  std::unique_ptr<storage::BlobStore> store;
  bool shares_server = false;
  RevokedKeyList revoked_keys;
  std::optional<storage::ListFile> revocation_file;
  std::optional<storage::LogPositions> log_positions;
  std::optional<storage::Witness> witness;
  std::optional<TargetService> service;
};

Task<Result<std::unique_ptr<Target>>> Target::open(TargetOptions options, uint64_t cluster_id) {
  auto implementation = std::make_unique<Implementation>();
  implementation->shares_server = options.shares_server;
  RIDGE_CO_ASSIGN(implementation->store, co_await storage::BlobStore::open(std::move(options), cluster_id));
  const storage::TargetDirectory& directory = implementation->store->get_directory();
  RevokedKeyList& revoked_keys = implementation->revoked_keys;
  revoked_keys = co_await storage::ListFile::read_contents<RevokedKeyList>(directory, kRevocationFileName);
  implementation->revocation_file.emplace(directory, kRevocationFileName,
                                          [&revoked_keys] { return encode(revoked_keys); });
  co_await implementation->log_positions.emplace(directory).load_file();
  co_await implementation->witness.emplace(directory).load_file();
  co_return std::unique_ptr<Target>(new Target(std::move(implementation)));
}

Target::Target(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}

Target::~Target() = default;

uint64_t Target::get_disk_id() const {
  return implementation_->store->get_directory().get_superblock().disk_id;
}

const std::string& Target::get_mount_point() const {
  return implementation_->store->get_directory().get_mount_point();
}

TargetId Target::get_id() const { return implementation_->store->get_directory().get_superblock().target_id; }

Task<Status> Target::assign_id(TargetId target_id) {
  return implementation_->store->get_directory().assign_target_id(target_id);
}

Task<> Target::restore_damage(std::vector<BlobId> blob_ids) {
  return implementation_->store->restore_damage(std::move(blob_ids));
}

void Target::start_witness(RpcServer& server) {
  if (get_id() != TargetId{}) implementation_->witness->start_service(server, get_id());
}

void Target::start(RpcServer& server, ClusterConnection& connection) {
  RIDGE_ASSERT(get_id() != TargetId{});
  start_witness(server);
  implementation_->service.emplace(*implementation_->store, *implementation_->log_positions,
                                   *implementation_->witness, get_id(), server, connection,
                                   implementation_->shares_server);
}

Task<Status> Target::test_disk() { return implementation_->store->rewrite_superblock(); }

Task<bool> Target::is_disk_dead() {
  if (!(co_await implementation_->store->probe_disk()).has_error_code(ErrorCode::kIo)) co_return false;
  // The write moves the superblock off a bad sector.
  const Status status = co_await test_disk();
  if (status.has_error_code(ErrorCode::kNoSpace) || status.has_error_code(ErrorCode::kBusy)) co_return false;
  co_return (co_await implementation_->store->probe_disk()).has_error_code(ErrorCode::kIo);
}

Task<bool> Target::can_recover_more_blobs() { return implementation_->store->can_recover_more_blobs(); }

Task<Status> Target::check_segments() { return implementation_->store->check_segments(); }

const std::vector<uint64_t>& Target::get_revoked_key_ids() const {
  return implementation_->revoked_keys.key_ids;
}

void Target::set_revoked_key_ids(std::vector<uint64_t> key_ids) {
  if (key_ids == get_revoked_key_ids()) return;
  implementation_->revoked_keys.key_ids = std::move(key_ids);
  implementation_->revocation_file->request_write();
}

bool Target::is_storing_revocations() const { return implementation_->revocation_file->is_write_pending(); }

TargetStatus Target::get_status() { return implementation_->store->get_status(); }

Duration Target::get_writer_idle_time() const { return implementation_->service->get_writer_idle_time(); }

void Target::request_scrub(uint64_t sequence) { implementation_->store->request_scrub(sequence); }

}  // namespace ridge
