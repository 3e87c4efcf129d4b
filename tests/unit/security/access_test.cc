#include "base/checksum.h"
#include "cluster/map_changes.h"
#include "meta/namespace/peer_messages.h"
#include "protocol/command_messages.h"
#include "protocol/directory_time_messages.h"
#include "protocol/failed_save_messages.h"
#include "protocol/key_messages.h"
#include "protocol/lifecycle_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/move_log_messages.h"
#include "protocol/owner_watch_messages.h"
#include "protocol/quota_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/replacement_messages.h"
#include "protocol/resync_messages.h"
#include "protocol/save_check_messages.h"
#include "protocol/shard_admin_messages.h"
#include "protocol/space_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/tree_job_messages.h"
#include "protocol/tree_wait_messages.h"
#include "protocol/write_set_messages.h"
#include "protocol/writer_resync_messages.h"
#include "replica/export_messages.h"
#include "replica/messages.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

constexpr ShardId kShard = get_shard_id(kRootInode);
constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;

class UserKey : public SecurityFixture {};

PutBlobRequest make_put_request(BlobId blob_id, uint64_t capability) {
  return {.blob_id = blob_id,
          .checksum = compute_checksum(kPrivateText),
          .data = Bytes::copy_from(kPrivateText),
          .capability = capability};
}

FileWrite make_write(const BlobRef& blob, const BlobReceipt& receipt) {
  Layer layer = make_layer_shape(0, {{0, kPrivateText.size()}}, {});
  layer.units = {blob};
  return {.chunks = {{.layer = layer, .receipts = {receipt}}}, .minimum_size = kPrivateText.size()};
}

SIMULATION_TEST_F(UserKey, CannotReadAnotherUsersFileWhateverItAsserts) {
  CO_ASSERT_OK(co_await start());
  for (const Credentials& credentials : {Credentials{}, {.user_id = 1001}, {.is_prechecked = true}}) {
    EXPECT_ERROR(co_await other_user->get_file(credentials, private_link), kDenied);
    EXPECT_ERROR(co_await other_user->open_file(credentials, private_id, O_RDONLY), kDenied);
    EXPECT_ERROR(co_await other_user->put_file(credentials, private_link, Bytes::copy_from("x")), kDenied);
  }
  EXPECT_ERROR(co_await get_private_layout(*other_user), kDenied);
  CO_ASSERT_ASSIGN(const GetLayoutReply summary, co_await get_private_layout(*other_user, 0));
  EXPECT_TRUE(summary.chunks.empty());
  CO_ASSERT_ASSIGN(const FileContents contents, co_await owner->get_file({}, private_link));
  EXPECT_EQ(contents.data.to_string(), kPrivateText);
}

SIMULATION_TEST_F(UserKey, IsWhatAMountBecomesInACallAsAUser) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const auto mount, co_await connect_client({.key_id = 1U << 20, .role = Role::kMount}));
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*owner));
  const BlobRef& blob = get_first_blob(layout);
  const Address address = admin->get_connection().get_map()->find_target(blob.target_id)->address;
  const auto call_as_user = [&](Client& client, Route route, const auto& request) {
    return client.get_connection().get_rpc_client().call(
        address, kNodeRoute,
        CallAsUserRequest{
            1001, {1001}, route, request.kMethod, RelayedMessage::wrap_message(encode_message(request))});
  };
  const Route route = get_route(blob.target_id);
  EXPECT_OK(co_await call_as_user(*mount, route, GetTargetLoadRequest{}));
  EXPECT_ERROR(co_await call_as_user(*other_user, route, GetTargetLoadRequest{}), kDenied);
  EXPECT_ERROR(co_await call_as_user(*mount, kNodeRoute, CallAsUserRequest{}), kDenied);
  for (const uint64_t capability :
       {uint64_t{0}, find_capability(layout.chunks[0].capabilities, blob.blob_id)})
    EXPECT_ERROR(co_await call_as_user(*mount, route, make_read_request(blob, capability)), kDenied);
}

SIMULATION_TEST_F(UserKey, ReadsABlobOnlyWithItsOwnCapabilityForThatBlob) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*owner));
  const BlobRef& blob = get_first_blob(layout);
  const std::vector<ReadCapability>& capabilities = layout.chunks[0].capabilities;
  CO_ASSERT_EQ(capabilities.size(), 2U);
  const uint64_t capability = find_capability(capabilities, blob.blob_id);
  const auto read_blob = [&](Client& client, uint64_t value) {
    return client.get_connection().call_target(blob.target_id, make_read_request(blob, value));
  };
  EXPECT_OK(co_await read_blob(*owner, capability));
  EXPECT_ERROR(co_await read_blob(*owner, capabilities[0].value ^ capabilities[1].value ^ capability),
               kDenied);
  EXPECT_ERROR(co_await read_blob(*other_user, 0), kDenied);
  EXPECT_ERROR(co_await read_blob(*other_user, capability), kDenied);

  CO_ASSERT_ASSIGN(const GetLayoutReply admin_layout, co_await get_private_layout(*admin));
  EXPECT_TRUE(admin_layout.chunks.at(0).capabilities.empty());
  EXPECT_OK(co_await read_blob(*admin, 0));
}

SIMULATION_TEST_F(UserKey, CannotKeepAFileThatItNeverOpened) {
  CO_ASSERT_OK(co_await start());
  const KeepAliveRequest request{SessionId{77}, {{.shard_id = kShard, .open_inode_ids = {private_id}}}};
  ClusterConnection& connection = other_user->get_connection();
  for (const Address& address : get_replica_addresses(*connection.get_map(), kShard))
    CO_ASSERT_OK(co_await connection.call_node(address, kSessionRoute, request));
  CO_ASSERT_OK(co_await owner->get_namespace().unlink({}, kRootInode, private_link.name));
  co_await sleep_for(20s);
  EXPECT_ERROR(co_await get_private_layout(*admin), ErrorCode::kStaleHandle);
}

SIMULATION_TEST_F(UserKey, KeepsItsOpenFileAcrossAFailover) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await owner->open_file({}, private_link, O_RDONLY));
  for (const std::string& name : std::vector(cluster.get_meta_names())) {
    get_simulator().get_host(name).kill();
    cluster.start_node(name);
  }
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, private_link.name));
  co_await sleep_for(40s);
  CO_ASSERT_ASSIGN(const ByteChain data, co_await file.read(0, 100));
  EXPECT_EQ(data.to_string(), kPrivateText);
}

SIMULATION_TEST_F(UserKey, CannotFillTheTableOfLeaseHolders) {
  CO_ASSERT_OK(co_await start());
  uint64_t session_count = 0;
  for (bool is_refused = false; !is_refused;) {
    CO_ASSERT_TRUE(session_count < 200'000);
    std::vector<Task<Result<LeaseGrant>>> calls;
    while (calls.size() < 2048)
      calls.push_back(
          other_user->get_connection().call_shard(kShard, RenewLeasesRequest{SessionId{++session_count}}));
    for (const Result<LeaseGrant>& grant : co_await when_all(std::move(calls)))
      is_refused |= grant.has_error_code(ErrorCode::kRefused);
  }
  EXPECT_OK(
      co_await owner->get_connection().call_shard(kShard, RenewLeasesRequest{SessionId{++session_count}}));
}

SIMULATION_TEST_F(UserKey, SeveralKeysCannotFillTheTableOfLeaseHolders) {
  CO_ASSERT_OK(co_await start());
  uint64_t session_count = 0;
  for (uint32_t user_id = 2000; user_id < 2008; ++user_id) {
    CO_ASSERT_ASSIGN(const auto client, co_await connect_client(make_user_identity(user_id)));
    for (int batch_index = 0; batch_index < 8; ++batch_index) {
      std::vector<Task<Result<LeaseGrant>>> calls;
      while (calls.size() < 2048)
        calls.push_back(
            client->get_connection().call_shard(kShard, RenewLeasesRequest{SessionId{++session_count}}));
      std::ignore = co_await when_all(std::move(calls));
    }
  }
  const Result<LeaseGrant> grant = co_await other_user->get_connection().call_shard(
      kShard, RenewLeasesRequest{SessionId{++session_count}});
  EXPECT_FALSE(grant.has_error_code(ErrorCode::kRefused)) << "a key without leases was refused";
  EXPECT_OK(grant);
  // Many hosts can share a mount key.
  for (int index = 0; index < 100; ++index)
    CO_ASSERT_OK(
        co_await admin->get_connection().call_shard(kShard, RenewLeasesRequest{SessionId{++session_count}}));
}

SIMULATION_TEST_F(UserKey, StoresBlobsOnlyUnderItsOwnGrants) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const auto own_grant,
                   co_await other_user->get_shard_caller().call_read(kShard, AcquireGrantRequest{}));
  CO_ASSERT_ASSIGN(const auto foreign_grant,
                   co_await owner->get_shard_caller().call_read(kShard, AcquireGrantRequest{}));
  const auto put_blob = [&](GrantId grant_id, uint64_t capability) {
    return other_user->get_connection().call_target(TargetId{1},
                                                    make_put_request(make_blob_id(grant_id, 7), capability));
  };
  EXPECT_OK(co_await put_blob(own_grant.grant_id, own_grant.capability));
  const GrantId future_grant_id{to_integer(foreign_grant.grant_id) + kBlobsPerGrant};
  for (const uint64_t capability : {uint64_t{0}, own_grant.capability, foreign_grant.capability}) {
    EXPECT_ERROR(co_await put_blob(foreign_grant.grant_id, capability), kDenied);
    EXPECT_ERROR(co_await put_blob(future_grant_id, capability), kDenied);
  }
}

SIMULATION_TEST_F(UserKey, AReadCapabilityIsNoWriteCapability) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*owner));
  const BlobRef& blob = get_first_blob(layout);
  // The first blob of a grant has the grant's id, so both MACs have the same message.
  CO_ASSERT_EQ(get_index_in_grant(blob.blob_id), 0U);
  const PutBlobRequest request =
      make_put_request(blob.blob_id, find_capability(layout.chunks[0].capabilities, blob.blob_id));
  EXPECT_ERROR(co_await owner->get_connection().call_target(blob.target_id, request), kDenied);
}

SIMULATION_TEST_F(UserKey, CannotAttachAnotherUsersBlobs) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*owner));
  CO_ASSERT_ASSIGN(const auto grant,
                   co_await owner->get_shard_caller().call_read(kShard, AcquireGrantRequest{}));
  const BlobRef uncommitted_blob{TargetId{1}, make_blob_id(grant.grant_id, 0),
                                 compute_checksum(kPrivateText)};
  CO_ASSERT_ASSIGN(const PutBlobReply put,
                   co_await owner->get_connection().call_target(
                       TargetId{1}, make_put_request(uncommitted_blob.blob_id, grant.capability)));
  CreateRequest request{.directory_id = kRootInode, .name = "copy"};
  for (const BlobRef& blob : {get_first_blob(layout), uncommitted_blob}) {
    request.contents = make_write(blob, put.receipt);
    EXPECT_ERROR(co_await other_user->get_shard_caller().call_mutation(kShard, request),
                 ErrorCode::kGrantClosed);
  }
  request.header = {.session_id = owner->get_shard_caller().get_session_id(), .sequence = 100};
  EXPECT_ERROR(co_await other_user->get_connection().call_shard(kShard, request), kDenied);
  EXPECT_ERROR(co_await other_user->get_connection().call_shard(kShard, CloseSessionRequest{request.header}),
               kDenied);
  EXPECT_ERROR(co_await other_user->get_connection().call_shard(
                   kShard, RenewGrantsRequest{request.header, {}, {grant.grant_id}}),
               kDenied);
  EXPECT_OK(co_await owner->get_shard_caller().call_mutation(kShard, request));
}

SIMULATION_TEST_F(UserKey, CannotChangeAnotherUsersMirrors) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await owner->set_attributes({}, private_id, {.mode = 0666}));
  CO_ASSERT_ASSIGN(const GetLayoutReply before, co_await get_private_layout(*owner));
  FileAdmin file_admin(other_user->get_shard_caller(), {.is_prechecked = true});
  for (uint8_t action = 0; action <= to_integer(MirrorAction::kSetSyncMode); ++action) {
    const MirrorChange change{.action = MirrorAction{action},
                              .mirror_id = MirrorId{2},
                              .count = 1,
                              .new_link = {kRootInode, "split"}};
    EXPECT_ERROR(co_await file_admin.change_mirrors(private_id, change), ErrorCode::kNotPermitted);
  }
  EXPECT_ERROR(co_await file_admin.restore_file(private_id), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await other_user->set_attributes({}, kRootInode, {.policy = Policy{1}}),
               ErrorCode::kNotPermitted);
  CO_ASSERT_ASSIGN(const GetLayoutReply after, co_await get_private_layout(*owner));
  EXPECT_EQ(encode(after), encode(before));
}

SIMULATION_TEST_F(UserKey, CannotSplitIntoADirectoryThatItMayNotWrite) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await admin->set_attributes({}, kRootInode, {.mode = 0755}));
  const MirrorChange split{
      .action = MirrorAction::kSplit, .mirror_id = MirrorId{2}, .new_link = {kRootInode, "split"}};
  EXPECT_ERROR(co_await FileAdmin(owner->get_shard_caller(), {}).change_mirrors(private_id, split), kDenied);
}

SIMULATION_TEST_F(UserKey, DoesNotLearnAnotherSessionsId) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await owner->set_attributes({}, private_id, {.mode = 0666}));
  CO_ASSERT_ASSIGN(const OpenFile file, co_await owner->open_file({}, private_id, O_WRONLY | O_TRUNC));
  CO_ASSERT_ASSIGN(const GetLayoutReply full, co_await get_private_layout(*admin));
  CO_ASSERT_EQ(full.layout->truncating_session_id, owner->get_shard_caller().get_session_id());

  ShardCaller& caller = other_user->get_shard_caller();
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*other_user));
  EXPECT_EQ(layout.layout->truncating_session_id, SessionId{});
  CO_ASSERT_ASSIGN(
      const InodeReply inode,
      co_await caller.call_read(kShard, GetInodeRequest{.inode_id = private_id, .open = {kReadAccess}}));
  EXPECT_EQ(inode.layout->truncating_session_id, SessionId{});
  CO_ASSERT_ASSIGN(const auto commit,
                   co_await caller.call_mutation(kShard, CommitWriteRequest{.inode_id = private_id}));
  EXPECT_EQ(commit.layout.truncating_session_id, SessionId{});
}

SIMULATION_TEST_F(UserKey, SetsAnExplicitTimeOnlyOnItsOwnFiles) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await owner->set_attributes({}, private_id, {.mode = 0666}));
  const PutOptions options{.modification_time = WallTime(1s)};
  CO_ASSERT_ASSIGN(Attributes file,
                   co_await other_user->put_file({}, private_link, Bytes::copy_from("x"), options));
  EXPECT_EQ(file.modification_time, file.change_time);
  CO_ASSERT_ASSIGN(file, co_await owner->put_file({}, private_link, Bytes::copy_from("x"), options));
  EXPECT_EQ(file.modification_time, options.modification_time);
}

// Sends every method id to every kind of route, so that a new handler cannot open up to user keys unnoticed.
SIMULATION_TEST_F(UserKey, ReachesOnlyTheReviewedMethods) {
  const std::set<MethodId> expected_methods = {GetMapRequest::kMethod,
                                               GetClusterStatusRequest::kMethod,
                                               FindLeaderRequest::kMethod,
                                               PutBlobRequest::kMethod,
                                               ReadBlobRequest::kMethod,
                                               KeepAliveRequest::kMethod,
                                               CloseSessionRequest::kMethod,
                                               ReportCloseRequest::kMethod,
                                               GetMinimumIssueTimeRequest::kMethod,
                                               AbandonMutationsRequest::kMethod,
                                               LookupRequest::kMethod,
                                               GetInodeRequest::kMethod,
                                               GetPartitionTimesRequest::kMethod,
                                               SetAttributesRequest::kMethod,
                                               CreateRequest::kMethod,
                                               RemoveRequest::kMethod,
                                               LinkRequest::kMethod,
                                               RenameRequest::kMethod,
                                               ReadDirectoryRequest::kMethod,
                                               GetXattrRequest::kMethod,
                                               ListXattrsRequest::kMethod,
                                               SetXattrRequest::kMethod,
                                               SetLockRequest::kMethod,
                                               TestLockRequest::kMethod,
                                               AnnounceCloseRequest::kMethod,
                                               ConfirmLocksRequest::kMethod,
                                               GetIncarnationRequest::kMethod,
                                               ConfirmFenceRequest::kMethod,
                                               ListLockHoldersRequest::kMethod,
                                               RegisterLockHolderRequest::kMethod,
                                               AcquireGrantRequest::kMethod,
                                               RenewGrantsRequest::kMethod,
                                               CommitWriteRequest::kMethod,
                                               PunchHoleRequest::kMethod,
                                               CreateStagingFileRequest::kMethod,
                                               ReplaceContentsRequest::kMethod,
                                               FlagFailedSaveRequest::kMethod,
                                               DismissFailedSaveRequest::kMethod,
                                               GetLayoutRequest::kMethod,
                                               ResyncFileRequest::kMethod,
                                               CheckSavedRangesRequest::kMethod,
                                               ChangeMirrorsRequest::kMethod,
                                               PollRecallsRequest::kMethod,
                                               PollMailboxRequest::kMethod,
                                               RenewOwnerWatchesRequest::kMethod,
                                               RenewLeasesRequest::kMethod,
                                               LeaseNameSetRequest::kMethod,
                                               RestoreFileRequest::kMethod,
                                               WaitForFileRequest::kMethod,
                                               ListMovedInodesRequest::kMethod,
                                               StartTreeJobRequest::kMethod,
                                               PollTreeJobRequest::kMethod,
                                               GetTreeTotalsRequest::kMethod,
                                               ListTrashRequest::kMethod,
                                               RestoreTrashRequest::kMethod,
                                               PurgeTrashRequest::kMethod,
                                               SetTrashRetentionRequest::kMethod,
                                               GetTrashRetentionRequest::kMethod,
                                               SetLifecycleRuleRequest::kMethod,
                                               GetLifecycleRulesRequest::kMethod,
                                               TrimTrashRequest::kMethod,
                                               ListUnprotectedFilesRequest::kMethod,
                                               GetShardStatusRequest::kMethod,
                                               ListDamagedFilesRequest::kMethod,
                                               ListFailedSavesRequest::kMethod,
                                               WaitForShardRequest::kMethod,
                                               CountExposedFilesRequest::kMethod,
                                               WaitForInvalidationRequest::kMethod,
                                               LeaseRangeRequest::kMethod,
                                               ReleaseRangesRequest::kMethod,
                                               GetQuotaRequest::kMethod,
                                               GetOwnerQuotaRequest::kMethod,
                                               GetSpaceLimitsRequest::kMethod,
                                               ReportLoadRequest::kMethod,
                                               GetLoadRequest::kMethod,
                                               RelayRequest::kMethod,
                                               GetTargetLoadRequest::kMethod,
                                               AssignWriteSetRequest::kMethod,
                                               GetSpaceActivityRequest::kMethod,
                                               CommitRedundancyRequest::kMethod,
                                               ListMaintenanceRequest::kMethod,
                                               TakeTokensRequest::kMethod,
                                               StartRebalancingRequest::kMethod};
  CO_ASSERT_OK(co_await start());
  const ClusterMap map = *admin->get_connection().get_map();
  std::vector<std::pair<Address, Route>> services = {{map.targets[0].address, kNodeRoute},
                                                     {map.targets[0].address, get_route(TargetId{1})}};
  for (const ShardId shard_id : {kRootShard, kShard}) {
    for (const Address& address : get_replica_addresses(map, shard_id)) {
      for (const Route route : {get_route(shard_id), kNodeRoute, kSessionRoute, kReplicaRoute})
        services.emplace_back(address, route);
    }
  }
  std::set<MethodId> reached_methods;
  std::set<MethodId> refused_methods;
  for (const auto& [address, route] : services) {
    for (MethodId method = 0; method < 1000; ++method) {
      const auto reply =
          co_await other_user->get_connection().get_rpc_client().call_encoded(address, route, method, {}, {});
      if (reply.has_error_code(ErrorCode::kNotLeader)) break;
      const std::string message = reply ? "" : reply.error().message;
      if (message.find("has no method") != std::string::npos) continue;
      (message.find("needs a key of role") == std::string::npos ? reached_methods : refused_methods)
          .insert(method);
    }
  }
  EXPECT_THAT(reached_methods, testing::ContainerEq(expected_methods));
  EXPECT_THAT(refused_methods,
              testing::IsSupersetOf({DeleteBlobsRequest::kMethod, ListBlobsRequest::kMethod,
                                     ResyncChunkRequest::kMethod, RegisterTargetsRequest::kMethod,
                                     PrepareRequest::kMethod, ReadExportRequest::kMethod,
                                     RevokeKeyRequest::kMethod, ReadAuditLogRequest::kMethod}));
}

SIMULATION_TEST_F(UserKey, DoesNotAuthenticateWithAnAlteredIdentity) {
  CO_ASSERT_OK(co_await start());
  const std::vector<std::function<void(Identity&)>> changes = {
      [](Identity& identity) { identity.role = Role::kServer; },
      [](Identity& identity) { identity.user_id = 1001; }, [](Identity& identity) { identity.key_id = 1001; },
      [](Identity& identity) { identity.secret_generation = 1; },
      [](Identity& identity) { identity.group_ids.push_back(0); }};
  for (const auto& change : changes) {
    ConnectionOptions options = cluster.get_connection_options(make_user_identity(1002));
    change(options.key.identity);
    EXPECT_ERROR(co_await ClusterConnection::connect(options), ErrorCode::kUnauthenticated);
  }
}

SIMULATION_TEST_F(SecurityFixture, CredentialsHaveTheSizeLimitsOfLinux) {
  CO_ASSERT_OK(co_await start());
  Credentials credentials{.supplementary_group_ids = std::vector<uint32_t>(kMaxSupplementaryGroupCount, 1)};
  EXPECT_OK(co_await admin->get_namespace().set_attributes(credentials, private_id, {.mode = 0640}));
  credentials.supplementary_group_ids.push_back(1);
  EXPECT_ERROR(co_await admin->get_namespace().set_attributes(credentials, private_id, {.mode = 0600}),
               ErrorCode::kInvalidArgument);
  credentials = {.linux_capabilities = {.user_ids = std::vector<MappedIdRange>(kMaxMappedIdRangeCount + 1)}};
  EXPECT_ERROR(co_await admin->get_namespace().set_attributes(credentials, private_id, {.mode = 0600}),
               ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ridge
