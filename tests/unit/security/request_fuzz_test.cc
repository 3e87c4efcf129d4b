// Sends the servers of a simulated cluster well-formed requests with arbitrary field values. Any reply is
// acceptable: the test fails if a server aborts, or if the metadata is inconsistent afterwards.

#include <set>
#include <typeindex>

#include "base/checksum.h"
#include "client/namespace/namespace_client.h"
#include "cluster/map_changes.h"
#include "protocol/audit_messages.h"
#include "protocol/change_log.h"
#include "protocol/collection_messages.h"
#include "protocol/command_messages.h"
#include "protocol/directory_time_messages.h"
#include "protocol/disk_messages.h"
#include "protocol/failed_save_messages.h"
#include "protocol/file_messages.h"
#include "protocol/key_messages.h"
#include "protocol/lifecycle_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/monitoring_messages.h"
#include "protocol/move_log_messages.h"
#include "protocol/owner_watch_messages.h"
#include "protocol/quota_messages.h"
#include "protocol/replacement_messages.h"
#include "protocol/root_messages.h"
#include "protocol/save_check_messages.h"
#include "protocol/shard_admin_messages.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/tree_job_messages.h"
#include "protocol/tree_wait_messages.h"
#include "protocol/upgrade_messages.h"
#include "protocol/write_set_messages.h"
#include "protocol/writer_resync_messages.h"
#include "replica/export_messages.h"
#include "simulation/cluster/random.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kShardCount = 2;
constexpr uint32_t kTargetCount = 6;
constexpr int kTaskCount = 4;
constexpr int kRequestsPerTask = 600;
constexpr MethodId kEndMethodId = 1000;
const SimulatedClusterOptions kClusterOptions{.meta_count = 1,
                                              .storage_count = kTargetCount,
                                              .thread_count = 1,
                                              .shard_count = kShardCount,
                                              .has_trash = true};

enum class Service : uint8_t { kShard, kRoot, kTarget, kMetaNode, kStorageNode, kReplicaHost, kSessions };

uint64_t draw_boundary_value() {
  if (draw_boolean(0.7)) return draw_integer(0, 4);
  return draw_value<uint64_t>({0, 8, 256, 4096, kChunkSize, 3 * kChunkSize, uint64_t{1} << 31,
                               uint64_t{1} << 32, kEndChunkIndex, kMaxFileSize, uint64_t{1} << 63}) +
         draw_integer(0, 2) - 1;
}

class RequestFuzzer {
 public:
  explicit RequestFuzzer(ClusterConnection& connection) : connection_(connection), caller_(connection) {
    known_ids_[typeid(InodeId)] = {to_integer(kRootInode)};
    add_senders<AbandonMutationsRequest, AcquireGrantRequest, AnnounceCloseRequest, ApplyMapRequest,
                BeginBackupCutRequest, ChangeMirrorsRequest, CheckNamespaceRequest, CheckSavedRangesRequest,
                CheckShardRequest, CheckUsageRequest, CloseSessionRequest, CommitRedundancyRequest,
                CommitWriteRequest, ConfirmFenceRequest, ConfirmLocksRequest, CountExposedFilesRequest,
                CreateRequest, CreateStagingFileRequest, DismissFailedSaveRequest, EndBackupCutRequest,
                EvacuateTargetRequest, FlagFailedSaveRequest, GetGrantStatesRequest, GetIncarnationRequest,
                GetInodeRequest, GetLayoutRequest, GetLifecycleRulesRequest, GetLinksRequest,
                GetMinimumIssueTimeRequest, GetOwnerQuotaRequest, GetPartitionTimesRequest, GetQuotaRequest,
                GetShardStatusRequest, GetSpaceLimitsRequest, GetTrashRetentionRequest, GetTreeTotalsRequest,
                GetXattrRequest, LeaseNameSetRequest, LeaseRangeRequest, LinkRequest, ListDamagedFilesRequest,
                ListFailedSavesRequest, ListLockHoldersRequest, ListMovedInodesRequest, ListOwnerUsageRequest,
                ListQuotasRequest, ListTrashRequest, ListUnprotectedFilesRequest, ListXattrsRequest,
                LookupRequest, PollMailboxRequest, PollRecallsRequest, PollTreeJobRequest, PunchHoleRequest,
                PurgeTrashRequest, ReadAuditLogRequest, ReadDirectoryRequest, RegisterLockHolderRequest,
                ReleaseRangesRequest, RelinkInodeRequest, RemoveRequest, RenameRequest, RenewGrantsRequest,
                RenewLeasesRequest, RenewOwnerWatchesRequest, ReplaceContentsRequest, ReportCloseRequest,
                RestoreFileRequest, RestoreTrashRequest, ResyncFileRequest, SealChangeLogRequest,
                SetAttributesRequest, SetLifecycleRuleRequest, SetLockRequest, SetQuotaRequest,
                SetTrashRetentionRequest, SetXattrRequest, StartRebalancingRequest, StartTreeJobRequest,
                TestLockRequest, TrimTrashRequest, WaitForFileRequest, WaitForInvalidationRequest,
                WaitForShardRequest>(Service::kShard);
    add_senders<AssignWriteSetRequest, ChangeServerRequest, FinalizeUpgradeRequest, GetClusterStatusRequest,
                GetLoadRequest, GetMapRequest, GetSpaceActivityRequest, ListKeysRequest,
                ListMaintenanceRequest, ReadAuditLogRequest, RemoveMetaNodeRequest, ReportLoadRequest,
                ReportUnreachableRequest, RevokeKeyRequest, SetMaintenanceRequest, SetRateLimitRequest,
                SetResyncPausedRequest, StartScrubRequest, TakeTokensRequest>(Service::kRoot);
    add_senders<CheckBlobsRequest, GetTargetLoadRequest, ListBlobsRequest, PutBlobRequest, ReadBlobRequest>(
        Service::kTarget);
    add_senders<ApplyRevocationsRequest, CallAsUserRequest, FindLeaderRequest, GetReplicaStatusRequest,
                ListPeersRequest, RelayRequest>(Service::kMetaNode);
    add_senders<ApplyRevocationsRequest, AttachDiskRequest, CallAsUserRequest, DetachDiskRequest,
                GetTargetStatusRequest>(Service::kStorageNode);
    add_senders<PauseGroupRequest, ReadExportRequest, StartExportRequest>(Service::kReplicaHost);
    add_senders<KeepAliveRequest>(Service::kSessions);
  }

  // Asks every service for every method. No request decodes, so none has an effect.
  Task<> expect_senders_for_all_methods() {
    for (uint8_t index = 0; index <= to_integer(Service::kSessions); ++index) {
      const Service service{index};
      for (MethodId method = 0; method < kEndMethodId; ++method) {
        const Result<ReceivedMessage> reply = co_await call_service(service, method, {.fields = "\xff"});
        const bool is_served = !reply.has_error_code(ErrorCode::kUnsupported) &&
                               !reply.has_error_code(ErrorCode::kPermissionDenied);
        EXPECT_EQ(methods_.contains({service, method}), is_served)
            << "the senders differ from service " << int{index} << " in method " << method;
      }
    }
  }

  Task<> send_requests() {
    // These build the states that the others need.
    const std::array frequent_senders = {&RequestFuzzer::create_inode, &RequestFuzzer::commit_write,
                                         &RequestFuzzer::change_mirrors};
    for (int index = 0; index < kRequestsPerTask; ++index) {
      const std::optional<bool> is_accepted = co_await with_timeout(
          200ms, draw_boolean(0.4) ? (this->*draw_element(frequent_senders))() : draw_element(senders_)());
      ++(is_accepted.value_or(false) ? accepted_count : refused_count);
    }
  }

  int accepted_count = 0;
  int refused_count = 0;

 private:
  // Gives each field a random value with `probability`.
  template <typename T>
  void mutate_value(T& value, double probability) {
    if constexpr (codec_internal::Optional<T>) {
      if (draw_boolean(probability / 3)) value.emplace();
      if (value) mutate_value(*value, probability);
    } else if constexpr (codec_internal::Repeated<T>) {
      while (draw_boolean(probability / 2))
        value.push_back(value.empty() ? typename T::value_type{} : value.back());
      for (auto& element : value) mutate_value(element, probability);
    } else if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field) { mutate_value(field, probability); });
    } else if (draw_boolean(probability)) {
      value = draw_field<T>();
    }
  }

  template <typename T>
  T draw_field() {
    if constexpr (std::same_as<T, bool>) {
      return draw_boolean(0.3);
    } else if constexpr (std::same_as<T, std::string>) {
      return draw_value<std::string>({"",
                                      "",
                                      "a",
                                      "b",
                                      "c",
                                      "d",
                                      "..",
                                      "e",
                                      "i",
                                      "user.a",
                                      {'\0', '/'},
                                      std::string(kMaxNameLength, '\xff'),
                                      std::string(kMaxPathLength + 1, 'x')});
    } else if constexpr (std::same_as<T, ByteChain>) {
      return Bytes::take_string(draw_field<std::string>());
    } else {
      const std::vector<uint64_t>& ids = known_ids_[typeid(T)];
      return codec_internal::from_varint<T>(!ids.empty() && draw_boolean(0.95) ? draw_element(ids)
                                                                               : draw_boundary_value());
    }
  }

  template <typename Id>
  void remember_id(Id id) {
    // A few ids get many requests each. The first is kept, because it may be the root directory's.
    std::vector<uint64_t>& ids = known_ids_[typeid(Id)];
    if (ids.size() < 8)
      ids.push_back(to_integer(id));
    else if (draw_boolean(0.2))
      ids[draw_integer(1, ids.size() - 1)] = to_integer(id);
  }

  template <typename Request>
  Request draw_request() {
    Request request;
    mutate_value(request, 0.9);
    return request;
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_shard(Request request) {
    auto shard_id = ShardId{draw_integer(1, kShardCount)};
    if constexpr (requires { request.inode_id; }) shard_id = get_shard_id(request.inode_id);
    if constexpr (requires { request.directory_id; }) shard_id = get_shard_id(request.directory_id);
    if constexpr (requires { request.header; }) {
      if (draw_boolean(0.8)) request.header.credentials = {};
      if (draw_boolean(0.95)) return caller_.call_mutation(shard_id, std::move(request));
    }
    return connection_.call_shard(shard_id, request);
  }

  Task<Result<ReceivedMessage>> call_service(Service service, MethodId method, EncodedMessage request) {
    const ClusterMap& map = *connection_.get_map();
    const TargetInfo& target = draw_element(map.targets);
    const Address& meta_address = map.meta_nodes.front().address;
    const std::map<Service, std::pair<Address, Route>> destinations = {
        {Service::kShard, {meta_address, get_route(ShardId{1})}},
        {Service::kRoot, {meta_address, get_route(kRootShard)}},
        {Service::kTarget, {target.address, get_route(target.id)}},
        {Service::kMetaNode, {meta_address, kNodeRoute}},
        {Service::kStorageNode, {target.address, kNodeRoute}},
        {Service::kReplicaHost, {meta_address, kReplicaRoute}},
        {Service::kSessions, {meta_address, kSessionRoute}}};
    const auto& [address, route] = destinations.at(service);
    return connection_.get_rpc_client().call_encoded(address, route, method, std::move(request), {});
  }

  template <typename Request>
  Task<bool> send_request(Service service) {
    auto request = draw_request<Request>();
    if (service == Service::kShard) co_return (co_await call_shard(std::move(request))).has_value();
    co_return (co_await call_service(service, Request::kMethod, encode_message(request))).has_value();
  }

  template <typename... Requests>
  void add_senders(Service service) {
    (senders_.emplace_back(std::bind_front(&RequestFuzzer::send_request<Requests>, this, service)), ...);
    (methods_.emplace(service, Requests::kMethod), ...);
  }

  Task<bool> change_mirrors() { return send_request<ChangeMirrorsRequest>(Service::kShard); }

  Task<bool> create_inode() {
    CreateRequest request{.directory_id = draw_field<InodeId>(),
                          .name = draw_field<std::string>(),
                          .type = draw_boolean(0.3) ? FileType::kDirectory : FileType::kRegular,
                          .mode = 0777};
    mutate_value(request, 0.05);
    const Result<InodeReply> reply = co_await call_shard(std::move(request));
    if (reply) remember_id(reply->attributes.inode_id);
    co_return reply.has_value();
  }

  // Stores the blobs of a small layer, so that resync can work on it. `chunk` gets their receipts.
  Task<Layer> store_layer(RangeList ranges, const AcquireGrantReply& grant, uint64_t& blob_count,
                          ChunkWrite& chunk) {
    Layer layer = make_layer_shape(0, std::move(ranges), draw_boolean(0.5) ? Geometry{} : Geometry{2, 1});
    for (size_t index = 0; index < layer.units.size(); ++index) {
      const ByteChain data = Bytes::take_string(std::string(get_unit_size(layer, index), 'x'));
      const BlobRef blob{TargetId{draw_integer(1, kTargetCount)}, make_blob_id(grant.grant_id, blob_count++),
                         compute_checksum(data)};
      const auto reply =
          co_await connection_.call_target(blob.target_id, PutBlobRequest{.blob_id = blob.blob_id,
                                                                          .checksum = blob.checksum,
                                                                          .data = data,
                                                                          .capability = grant.capability,
                                                                          .needs_fingerprint = true});
      if (reply) chunk.receipts.push_back(reply->receipt);
      remember_id(blob.blob_id);
      layer.units[index] = blob;
    }
    co_return layer;
  }

  Task<bool> commit_write() {
    CommitWriteRequest request{.inode_id = draw_field<InodeId>(),
                               .write = {.should_truncate = draw_boolean(0.1)}};
    const auto grant = co_await caller_.call_read(get_shard_id(request.inode_id), AcquireGrantRequest{});
    if (!grant) co_return false;
    remember_id(grant->grant_id);
    uint64_t blob_count = 0;
    // With 70 chunks a sweep takes several steps.
    for (ChunkIndex index = draw_integer(0, 1), end = draw_value({1, 2, 2, 2, 3, 3, 3, 70}); index < end;
         ++index) {
      const uint64_t size = draw_value({1, 100, 20'000});
      const auto begin = draw_value<uint64_t>({0, 50, kChunkSize - size});
      ChunkWrite chunk{index};
      chunk.layer = co_await store_layer({{begin, begin + size}}, *grant, blob_count, chunk);
      while (draw_boolean(0.2))
        chunk.extra_layers.push_back(co_await store_layer(chunk.layer.ranges, *grant, blob_count, chunk));
      request.write.chunks.push_back(std::move(chunk));
    }
    if (draw_boolean(0.3))
      request.write.assumed_append_offset = draw_value<uint64_t>({0, kChunkSize - 20'000});
    if (draw_boolean(0.4)) mutate_value(request, 0.03);
    co_return (co_await call_shard(std::move(request))).has_value();
  }

  ClusterConnection& connection_;
  ShardCaller caller_;
  std::vector<std::function<Task<bool>()>> senders_;
  std::set<std::pair<Service, MethodId>> methods_;  // Of `senders_`.
  std::map<std::type_index, std::vector<uint64_t>> known_ids_;
};

Task<> fuzz_cluster(Simulator& simulator) {
  SimulatedCluster cluster(simulator, kClusterOptions);
  CO_ASSERT_OK(co_await cluster.start());
  RequestFuzzer fuzzer(cluster.get_connection());
  TaskGroup tasks;
  for (int index = 0; index < kTaskCount; ++index) tasks.spawn(fuzzer.send_requests());
  co_await tasks.join();
  EXPECT_GT(std::min(fuzzer.accepted_count, fuzzer.refused_count), kTaskCount * kRequestsPerTask / 10);

  // A new leader must be able to load what the requests have stored.
  co_await sleep_for(10s);
  cluster.get_host("meta-0").kill();
  cluster.start_node("meta-0");
  ShardCaller caller(cluster.get_connection());
  CO_ASSERT_ASSIGN(const CheckNamespaceReply check, co_await NamespaceClient(caller).check_namespace());
  EXPECT_EQ(check.violations, std::vector<std::string>());
  co_await sleep_for(10s);
}

SIMULATION_TEST(RequestFuzzing, SendsEveryRequestOfUserAndAdminKeys) {
  SimulatedCluster cluster(simulator, kClusterOptions);
  CO_ASSERT_OK(co_await cluster.start());
  co_await RequestFuzzer(cluster.get_connection()).expect_senders_for_all_methods();
}

TEST(RequestFuzzing, NoRequestAbortsAServer) {
  for (const uint64_t seed : list_test_seeds(10)) run_simulation(fuzz_cluster, seed);
}

}  // namespace
}  // namespace ridge
