#include "cluster/map_changes.h"
#include "protocol/quota_messages.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

constexpr ShardId kShard = get_shard_id(kRootInode);
constexpr OpenOptions kKeepOpen{.access = kReadAccess, .should_keep_open = true};
constexpr FileLock kExclusiveLock{.mode = LockMode::kExclusive, .owner_id = 1, .process_id = 42};
constexpr Duration kSessionTimeout = ShardOptions{}.session_timeout;

struct Sessions : NamespaceFixture {
  // A request of a session that sends no keep-alives.
  static CreateRequest make_request(uint64_t sequence, SessionId session_id = SessionId{77}) {
    return {.header = {.session_id = session_id, .sequence = sequence, .issue_time_s = get_wall_time_s()},
            .directory_id = kRootInode,
            .name = fmt::format("file-{}-{}", session_id, sequence)};
  }
  Task<Result<InodeReply>> send_request(const CreateRequest& request) {
    return client->connection->call_shard(kShard, request);
  }
  Task<bool> has_inode(InodeId inode_id) {
    co_return (co_await read_attributes(inode_id)).inode_id == inode_id;
  }
  static Task<> acquire_lock(NamespaceClient& locker, InodeId inode_id, bool& is_acquired) {
    EXPECT_OK(co_await locker.set_lock(kRoot, inode_id, kExclusiveLock, true));
    is_acquired = true;
  }
};

// More requests than the reply journal has slots, so results come from both the records and the journal.
SIMULATION_TEST_F(Sessions, RetryReturnsTheStoredResultAfterFailoverAndExpiry) {
  CO_ASSERT_OK(co_await start());
  std::vector<std::pair<CreateRequest, InodeId>> history;
  for (uint64_t sequence = 1; sequence <= 700; ++sequence) {
    const CreateRequest request = make_request(sequence);
    CO_ASSERT_ASSIGN(const InodeReply reply, co_await send_request(request));
    history.emplace_back(request, reply.attributes.inode_id);
    if (sequence % 300 == 0) co_await fail_over(kShard);
  }
  for (const Duration silence : {Duration{}, 2 * kSessionTimeout}) {
    co_await sleep_for(silence);
    co_await fail_over(kShard);
    for (const auto& [request, inode_id] : history) {
      CO_ASSERT_ASSIGN(const InodeReply reply, co_await send_request(request));
      CO_ASSERT_EQ(reply.attributes.inode_id, inode_id);
    }
  }
}

SIMULATION_TEST_F(Sessions, DuplicateOfAFailedOrAcknowledgedRequestDoesNotRun) {
  CO_ASSERT_OK(co_await start());
  const CreateRequest request = make_request(1);
  co_await create_file(kRootInode, request.name);
  EXPECT_ERROR(co_await send_request(request), ErrorCode::kAlreadyExists);
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, request.name));
  EXPECT_ERROR(co_await send_request(request), ErrorCode::kAlreadyExists);
  CreateRequest next_request = make_request(2);
  next_request.header.acknowledged_sequence = 1;
  CO_ASSERT_OK(co_await send_request(next_request));
  co_await fail_over(kShard);
  EXPECT_ERROR(co_await send_request(request), ErrorCode::kSessionExpired);
  EXPECT_ERROR(co_await send_request(make_request(kSequenceWindow)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(co_await find_inode_id(kRootInode, request.name), InodeId{});
}

SIMULATION_TEST_F(Sessions, AbandonedRequestDoesNotRunAfterALaterOne) {
  CO_ASSERT_OK(co_await start());
  CreateRequest later_request = make_request(3);
  later_request.header.abandoned_sequences = {2};
  CO_ASSERT_OK(co_await send_request(later_request));
  co_await fail_over(kShard);
  EXPECT_ERROR(co_await send_request(make_request(2)), ErrorCode::kSessionExpired);
  EXPECT_OK(co_await send_request(make_request(1)));
}

SIMULATION_TEST_F(Sessions, RetryIsRefusedOnceTheRecordIsPurged) {
  CO_ASSERT_OK(co_await start({.session_timeout = 10s, .session_retention = 20s}));
  const CreateRequest request = make_request(1);
  CO_ASSERT_OK(co_await send_request(request));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, request.name));
  co_await sleep_for(60s);
  co_await fail_over(kShard);
  EXPECT_OK(co_await send_request(make_request(2)));
  EXPECT_ERROR(co_await send_request(request), ErrorCode::kSessionExpired);
  EXPECT_EQ(co_await find_inode_id(kRootInode, request.name), InodeId{});
}

SIMULATION_TEST_F(Sessions, ClientWhoseClockIsBehindThePurgeRecovers) {
  CO_ASSERT_OK(co_await start({.session_timeout = 10s, .session_retention = 20s}));
  const auto jump_server_clocks = [&](Duration jump) {
    for (const std::string& name : cluster->get_meta_names())
      cluster->get_host(name).get_clock().jump_wall_time(jump);
  };
  jump_server_clocks(1h);
  CO_ASSERT_OK(co_await send_request(make_request(1)));
  co_await sleep_for(60s);
  jump_server_clocks(-1h);
  const std::unique_ptr<TestClient> new_client = co_await connect_client();
  const CreateRequest request{.directory_id = kRootInode, .name = "file"};
  EXPECT_ERROR(co_await new_client->names.create(request), ErrorCode::kSessionExpired);
  EXPECT_OK(co_await new_client->names.create(request));
}

SIMULATION_TEST_F(Sessions, ClientThatStartsWithItsClockBehindThePurgeGetsNoError) {
  CO_ASSERT_OK(co_await start({.session_timeout = 10s, .session_retention = 20s}));
  CO_ASSERT_OK(co_await send_request(make_request(1)));
  co_await sleep_for(60s);
  simulator.get_host("test").get_clock().jump_wall_time(-1h);
  const std::unique_ptr<TestClient> new_client = co_await connect_client();
  EXPECT_OK(co_await new_client->names.create({.directory_id = kRootInode, .name = "file"}));
}

SIMULATION_TEST_F(Sessions, ClientWhoseClockIsSetBackGetsNoError) {
  CO_ASSERT_OK(co_await start({.session_timeout = 10s, .session_retention = 20s}));
  CO_ASSERT_OK(co_await send_request(make_request(1)));
  co_await sleep_for(60s);
  simulator.get_host("test").get_clock().jump_wall_time(-1h);
  const Result<InodeReply> reply = co_await names->create({.directory_id = kRootInode, .name = "file"});
  EXPECT_FALSE(reply.has_error_code(ErrorCode::kSessionExpired)) << "the request was refused as expired";
  EXPECT_OK(reply);
}

SIMULATION_TEST_F(Sessions, UnlinkedFileLivesWhileAnotherClientHasItOpen) {
  CO_ASSERT_OK(co_await start());
  const std::unique_ptr<TestClient> reader = co_await connect_client();
  const InodeId open_id = co_await create_file(kRootInode, "open");
  const InodeId closed_id = co_await create_file(kRootInode, "closed");
  CO_ASSERT_OK(co_await reader->names.lookup(kRoot, kRootInode, "open", kKeepOpen));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "closed"));
  EXPECT_FALSE(co_await has_inode(closed_id));

  // The new leader has not heard of the open.
  co_await fail_over(kShard);
  co_await create_file(kRootInode, "replacement");
  CO_ASSERT_OK(co_await names->rename(kRoot, {kRootInode, "replacement"}, {kRootInode, "open"}));
  co_await sleep_for(2 * kSessionTimeout);
  co_await fail_over(kShard);
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(open_id));
  EXPECT_EQ((co_await read_attributes(open_id)).link_count, 0);
  EXPECT_ERROR(co_await names->link(kRoot, open_id, kRootInode, "again"), ErrorCode::kNotFound);
  co_await expect_consistent_namespace();

  reader->names.release_file(open_id);
  co_await sleep_for(3 * kKeepAliveInterval);
  EXPECT_FALSE(co_await has_inode(open_id));
}

SIMULATION_TEST_F(Sessions, UnlinkedFileOfASilentClientLivesForTheRetentionTime) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  const InodeId late_id = co_await create_file(kRootInode, "late");
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, late_id, kKeepOpen));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  co_await sleep_for(2 * kKeepAliveInterval);
  silent_client.reset();
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "late"));
  // One failover precedes the expiry, and one follows it.
  for (int count = 0; count < 2; ++count) {
    co_await fail_over(kShard);
    co_await sleep_for(2 * kSessionTimeout);
    EXPECT_TRUE(co_await has_inode(inode_id));
    EXPECT_TRUE(co_await has_inode(late_id));
  }
  co_await sleep_for(10min);
  EXPECT_FALSE(co_await has_inode(late_id));
  EXPECT_FALSE(co_await has_inode(inode_id));
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Sessions, RetentionLastsItsFullTimeByTheClockOfTheLeader) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  silent_client.reset();
  // The metadata nodes' clocks run 5 times as fast as the test's.
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_clock().set_drift(4'000'000);
  co_await sleep_for(2min);
  EXPECT_TRUE(co_await has_inode(inode_id));
  co_await sleep_for(30s);
  EXPECT_FALSE(co_await has_inode(inode_id));
}

SIMULATION_TEST_F(Sessions, GrowthOfARetainedFileCountsForTheRetentionTime) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, inode_id, {.size = 700}));
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  silent_client.reset();
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  const GetQuotaRequest request{.tree_id = kRootInode};
  // The whole file counts until the session expires.
  for (const uint64_t expected_byte_count : {700U, 0U}) {
    co_await sleep_for(expected_byte_count > 0 ? kSessionTimeout / 2 : 2 * kSessionTimeout);
    CO_ASSERT_ASSIGN(const auto reply, co_await client->connection->call_shard(kShard, request));
    EXPECT_EQ(reply.usage.byte_count, expected_byte_count);
  }
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, inode_id, {.size = 1000}));
  for (const uint64_t expected_byte_count : {300U, 0U}) {
    co_await sleep_for(6min);
    CO_ASSERT_ASSIGN(const auto reply, co_await client->connection->call_shard(kShard, request));
    EXPECT_EQ(reply.usage.byte_count, expected_byte_count);
  }
}

SIMULATION_TEST_F(Sessions, ExpiredSessionKeepsItsOpenFilesThatAreUnlinkedLater) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId open_id = co_await create_file(kRootInode, "open");
  const InodeId closed_id = co_await create_file(kRootInode, "closed");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, closed_id, kKeepOpen));
  co_await sleep_for(4 * kKeepAliveInterval);
  silent_client->names.release_file(closed_id);
  co_await sleep_for(4 * kKeepAliveInterval);
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, open_id, kKeepOpen));
  silent_client.reset();
  co_await sleep_for(2 * kSessionTimeout);
  co_await fail_over(kShard);
  for (const char* name : {"open", "closed"}) CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, name));
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(open_id));
  EXPECT_FALSE(co_await has_inode(closed_id));
  co_await sleep_for(10min);
  EXPECT_FALSE(co_await has_inode(open_id));
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Sessions, CloseReportDoesNotEndAnOpenWhoseReplyIsInFlight) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId open_id = co_await create_file(kRootInode, "open");
  const InodeId closed_id = co_await create_file(kRootInode, "closed");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  for (const InodeId inode_id : {closed_id, open_id}) {
    CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
    silent_client->names.release_file(inode_id);
    const auto pending_open = inode_id == open_id ? silent_client->caller.begin_open(kShard) : nullptr;
    CO_ASSERT_OK(co_await silent_client->caller.report_close(inode_id));
  }
  silent_client.reset();
  for (const char* name : {"open", "closed"}) CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, name));
  co_await sleep_for(4 * kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(open_id));
  EXPECT_FALSE(co_await has_inode(closed_id));
}

SIMULATION_TEST_F(Sessions, RetentionIgnoresTheWallClock) {
  CO_ASSERT_OK(co_await start({.orphan_retention = 10min}));
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  CO_ASSERT_OK(co_await silent_client->names.unlink(kRoot, kRootInode, "file"));
  silent_client.reset();
  co_await sleep_for(2 * kSessionTimeout);
  for (const Duration jump : {Duration(48h), Duration(-96h)}) {
    for (const std::string& name : cluster->get_meta_names())
      cluster->get_host(name).get_clock().jump_wall_time(jump);
    co_await sleep_for(6min);
    EXPECT_EQ(co_await has_inode(inode_id), jump > Duration{});
  }
}

SIMULATION_TEST_F(Sessions, NewOpenOfASilentClientSurvivesAFailover) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  silent_client.reset();
  co_await fail_over(kShard);
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(inode_id)) << "an open file was deleted";
}

SIMULATION_TEST_F(Sessions, LateCloseReportDoesNotEndALaterOpen) {
  CO_ASSERT_OK(co_await start());
  for (const bool should_fail_over : {false, true}) {
    const InodeId inode_id = co_await create_file(kRootInode, "file");
    std::unique_ptr<TestClient> silent_client = co_await connect_client();
    CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
    silent_client->names.release_file(inode_id);
    CO_ASSERT_OK(co_await silent_client->caller.report_close(inode_id));
    CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
    // An earlier attempt of that report, which a broken connection has delayed.
    const ReportCloseRequest late_report{{.session_id = silent_client->caller.get_session_id()}, inode_id, 1};
    silent_client.reset();
    if (should_fail_over) co_await fail_over(kShard);
    CO_ASSERT_OK(co_await client->connection->call_shard(kShard, late_report));
    CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
    co_await sleep_for(2 * kSessionTimeout);
    EXPECT_TRUE(co_await has_inode(inode_id)) << should_fail_over;
  }
}

SIMULATION_TEST_F(Sessions, LeasedFileOfASilentClientSurvivesAFailover) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  const GetInodeRequest request{.inode_id = inode_id, .open = {.should_lease = true}};
  CO_ASSERT_ASSIGN(const InodeReply reply, co_await silent_client->caller.call_read(kShard, request));
  EXPECT_TRUE(reply.lease.has_value());
  silent_client.reset();
  co_await fail_over(kShard);
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(inode_id));
}

SIMULATION_TEST_F(Sessions, ClosedFileIsNotRetainedAfterAFailover) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> silent_client = co_await connect_client();
  CO_ASSERT_OK(co_await silent_client->names.get_inode(kRoot, inode_id, kKeepOpen));
  silent_client->names.release_file(inode_id);
  co_await sleep_for(5 * kKeepAliveInterval);
  silent_client.reset();
  co_await fail_over(kShard);
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_FALSE(co_await has_inode(inode_id));
}

SIMULATION_TEST_F(Sessions, NameReservationSurvivesAFailover) {
  CO_ASSERT_OK(co_await start());
  EXPECT_ERROR(co_await names->lookup(kRoot, kRootInode, "file", {.should_reserve_name = true}),
               ErrorCode::kNotFound);
  const std::unique_ptr<TestClient> other_client = co_await connect_client();
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kShard));
  cluster->get_host(leader_name).pause();
  CO_ASSERT_OK(co_await other_client->names.get_inode(kRoot, kRootInode));
  const CreateRequest request{.directory_id = kRootInode, .name = "file"};
  std::optional<Result<InodeReply>> other_reply;
  TaskGroup creation;
  creation.spawn(store_result(other_client->names.create(request), other_reply));
  co_await sleep_for(kNameReservationTime / 2);
  // The connection that has found the new leader sends the create of the reserving session.
  CreateRequest reserved_request = make_request(1, client->caller.get_session_id());
  reserved_request.name = request.name;
  EXPECT_OK(co_await other_client->connection->call_shard(kShard, reserved_request));
  co_await creation.join();
  EXPECT_ERROR(*other_reply, ErrorCode::kAlreadyExists);
}

SIMULATION_TEST_F(Sessions, DISABLED_NameReservationSurvivesAStall) {
  CO_ASSERT_OK(co_await start());
  const std::unique_ptr<TestClient> other_client = co_await connect_client();
  EXPECT_ERROR(co_await names->lookup(kRoot, kRootInode, "file", {.should_reserve_name = true}),
               ErrorCode::kNotFound);
  const CreateRequest request{.directory_id = kRootInode, .name = "file"};
  std::optional<Result<InodeReply>> other_reply;
  TaskGroup creation;
  creation.spawn(store_result(other_client->names.create(request), other_reply));
  co_await sleep_for(2s);
  // A mount reports kAlreadyExists as ESTALE, and the kernel has used its only retry.
  const Result<InodeReply> reply = co_await names->create(request);
  EXPECT_FALSE(reply.has_error_code(ErrorCode::kAlreadyExists)) << "another client created the reserved name";
  EXPECT_OK(reply);
  co_await creation.join();
}

SIMULATION_TEST_F(Sessions, OpenOutlastsASlowCommit) {
  CO_ASSERT_OK(co_await start());
  const CreateRequest request{
      .directory_id = kRootInode, .name = "file", .create_mode = CreateMode::kUnnamed, .open = kKeepOpen};
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_disk().set_conditions(
        {.latency = {4 * kKeepAliveInterval, 4 * kKeepAliveInterval}});
  std::optional<Result<InodeReply>> reply;
  TaskGroup creation;
  creation.spawn(store_result(names->create(request), reply));
  co_await sleep_for(3 * kKeepAliveInterval);
  CO_ASSERT_FALSE(reply);
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_disk().set_conditions({});
  co_await creation.join();
  CO_ASSERT_OK(*reply);
  co_await sleep_for(kSessionTimeout);
  EXPECT_TRUE(co_await has_inode((*reply)->attributes.inode_id));
}

SIMULATION_TEST_F(Sessions, OpenOutlastsKeepAlivesThatArriveLate) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  KeepAliveRequest keep_alive{client->caller.get_session_id(), {{kShard}}};
  const std::vector<Address> addresses = get_replica_addresses(*client->connection->get_map(), kShard);
  for (const Address& address : addresses) {
    CO_ASSERT_ASSIGN(const KeepAliveReply reply,
                     co_await client->connection->call_node(address, kSessionRoute, keep_alive));
    if (reply.timestamps[0].term != 0) keep_alive.reports[0].complete_until = reply.timestamps[0];
  }
  CO_ASSERT_OK(co_await names->get_inode(kRoot, inode_id, kKeepOpen));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  for (int index = 0; index < 3; ++index) {
    for (const Address& address : addresses)
      CO_ASSERT_OK(co_await client->connection->call_node(address, kSessionRoute, keep_alive));
  }
  co_await sleep_for(1s);
  EXPECT_TRUE(co_await has_inode(inode_id));
}

SIMULATION_TEST_F(Sessions, PauseOfAllMetadataNodesExpiresNoSession) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await create_file(kRootInode, "file");
  CO_ASSERT_OK(co_await names->get_inode(kRoot, inode_id, kKeepOpen));
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).pause();
  simulator.get_network().reset_connections("test");
  co_await sleep_for(2 * kSessionTimeout);
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).resume();
  co_await sleep_for(kSessionTimeout);
  EXPECT_TRUE(co_await has_inode(inode_id));
}

SIMULATION_TEST_F(Sessions, UnnamedFileIsLinkedOrDiesWithItsSession) {
  CO_ASSERT_OK(co_await start());
  const InodeId directory_id = co_await create_directory_on(ShardId{2});
  const InodeId old_id = co_await create_file(directory_id, "file");
  const CreateRequest request{
      .directory_id = kRootInode, .name = "file", .create_mode = CreateMode::kUnnamed, .open = kKeepOpen};
  std::unique_ptr<TestClient> crashing = co_await connect_client();
  const std::unique_ptr<TestClient> closing = co_await connect_client();
  CO_ASSERT_ASSIGN(const InodeReply linked, co_await crashing->names.create(request));
  CO_ASSERT_ASSIGN(const InodeReply abandoned, co_await crashing->names.create(request));
  CO_ASSERT_ASSIGN(const InodeReply closed, co_await closing->names.create(request));
  EXPECT_EQ(co_await find_inode_id(kRootInode, "file"), InodeId{});
  CO_ASSERT_OK(co_await crashing->names.link(kRoot, linked.attributes.inode_id, directory_id, "file", true));
  crashing.reset();
  co_await closing->caller.close();
  co_await sleep_for(1s);
  EXPECT_FALSE(co_await has_inode(closed.attributes.inode_id));
  EXPECT_TRUE(co_await has_inode(abandoned.attributes.inode_id));
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_FALSE(co_await has_inode(abandoned.attributes.inode_id));
  EXPECT_FALSE(co_await has_inode(old_id));
  EXPECT_EQ(co_await find_inode_id(directory_id, "file"), linked.attributes.inode_id);
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Sessions, LockSurvivesFailoverAndEndsWithItsSession) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> holder = co_await connect_client();
  CO_ASSERT_OK(co_await holder->names.set_lock(kRoot, file_id, kExclusiveLock));
  EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, kExclusiveLock), ErrorCode::kWouldBlock);
  bool is_acquired = false;
  TaskGroup waiters;
  waiters.spawn(acquire_lock(*names, file_id, is_acquired));
  co_await fail_over(kShard);
  co_await sleep_for(3 * kSessionTimeout);
  EXPECT_FALSE(is_acquired);
  CO_ASSERT_ASSIGN(const auto conflict, co_await names->test_lock(kRoot, file_id, kExclusiveLock));
  EXPECT_EQ(conflict, kExclusiveLock);
  holder.reset();
  EXPECT_TRUE(co_await wait_until([&] { return is_acquired; }, 2 * kSessionTimeout));
}

SIMULATION_TEST_F(Sessions, SilentSessionExpiresAcrossRepeatedFailovers) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> holder = co_await connect_client();
  CO_ASSERT_OK(co_await holder->names.lookup(kRoot, kRootInode, "file", kKeepOpen));
  CO_ASSERT_OK(co_await holder->names.set_lock(kRoot, file_id, kExclusiveLock));
  holder.reset();
  bool is_acquired = false;
  TaskGroup waiters;
  waiters.spawn(acquire_lock(*names, file_id, is_acquired));
  const TimePoint start_time = get_time();
  while (!is_acquired && get_time() < start_time + 3 * kSessionTimeout) {
    co_await fail_over(kShard);
    co_await wait_until([&] { return is_acquired; }, kSessionTimeout / 2);
  }
  EXPECT_TRUE(is_acquired);
  EXPECT_GE(get_time() - start_time, kSessionTimeout);
}

SIMULATION_TEST_F(Sessions, ContactDiscardsTheStoredSilence) {
  CO_ASSERT_OK(co_await start());
  const auto read_incarnation = [&](uint64_t sequence) {
    return client->connection->call_shard(kShard, GetIncarnationRequest{make_request(sequence).header});
  };
  CreateRequest request = make_request(1);
  request.open = kKeepOpen;
  CO_ASSERT_OK(co_await send_request(request));
  CO_ASSERT_ASSIGN(const GetIncarnationReply first, co_await read_incarnation(2));
  for (uint64_t sequence = 3; sequence < 9; ++sequence) {
    co_await fail_over(kShard);
    co_await sleep_for(2 * kSessionTimeout / 3);
    CO_ASSERT_ASSIGN(const GetIncarnationReply reply, co_await read_incarnation(sequence));
    EXPECT_EQ(reply.incarnation, first.incarnation);
  }
}

SIMULATION_TEST_F(Sessions, SharedLockIsReportedOnlyIfItsHolderAnswers) {
  constexpr FileLock kSharedLock{.mode = LockMode::kShared};
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> crashing = co_await connect_client();
  std::unique_ptr<TestClient> holder = co_await connect_client();
  CO_ASSERT_OK(co_await crashing->names.set_lock(kRoot, file_id, {.mode = LockMode::kShared, .owner_id = 7}));
  CO_ASSERT_OK(co_await holder->names.set_lock(kRoot, file_id, kSharedLock));
  co_await sleep_for(kSessionTimeout);
  crashing.reset();
  const TimePoint start_time = get_time();
  for (int round = 0; round < 3; ++round) {
    CO_ASSERT_ASSIGN(const auto conflict, co_await names->test_lock(kRoot, file_id, kExclusiveLock));
    EXPECT_EQ(conflict, kSharedLock);
  }
  EXPECT_LT(get_time() - start_time, kKeepAliveInterval);
  co_await fail_over(kShard);
  CO_ASSERT_ASSIGN(auto conflict, co_await names->test_lock(kRoot, file_id, kExclusiveLock));
  EXPECT_EQ(conflict, kSharedLock);
  holder.reset();
  CO_ASSERT_ASSIGN(conflict, co_await names->test_lock(kRoot, file_id, kExclusiveLock));
  EXPECT_EQ(conflict, std::nullopt);
}

SIMULATION_TEST_F(Sessions, FailoverDoesNotFenceALockHolder) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock));
  co_await fail_over(kShard);
  co_await sleep_for(2 * kSessionTimeout);
  EXPECT_OK(co_await names->set_attributes(kRoot, file_id, {.size = 1}));
  EXPECT_OK(co_await names->set_lock(kRoot, file_id, {.owner_id = kExclusiveLock.owner_id}));
}

SIMULATION_TEST_F(Sessions, DelayedChangeIsRefusedAfterTheLockOnAnotherShardIsLost) {
  constexpr ShardId kLockShard{2};
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(co_await create_directory_on(kLockShard), "lock");
  const SetLockRequest lock_request{make_request(1).header, file_id, kExclusiveLock};
  CO_ASSERT_ASSIGN(const SetLockReply lock,
                   co_await client->connection->call_shard(kLockShard, lock_request));
  const auto make_fenced_request = [&](uint64_t sequence) {
    CreateRequest request = make_request(sequence);
    request.header.lock_fences = {lock.fence};
    return request;
  };
  const CreateRequest early_request = make_fenced_request(1);
  const CreateRequest delayed_request = make_fenced_request(2);
  CO_ASSERT_OK(co_await send_request(early_request));
  CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock, /*should_wait=*/true));
  EXPECT_ERROR(co_await send_request(delayed_request), ErrorCode::kIo);
  EXPECT_EQ(co_await find_inode_id(kRootInode, delayed_request.name), InodeId{});
  EXPECT_OK(co_await send_request(early_request));
}

SIMULATION_TEST_F(Sessions, ReleaseWakesAWaiterButNotACancelledOne) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  const std::unique_ptr<TestClient> cancelled = co_await connect_client();
  const std::unique_ptr<TestClient> waiting = co_await connect_client();
  CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock));
  EXPECT_FALSE(co_await with_timeout(1s, cancelled->names.set_lock(kRoot, file_id, kExclusiveLock, true)));
  bool is_acquired = false;
  TaskGroup waiters;
  waiters.spawn(acquire_lock(waiting->names, file_id, is_acquired));
  co_await sleep_for(1s);
  CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, {.owner_id = 1}));
  EXPECT_TRUE(co_await wait_until([&] { return is_acquired; }, 1s));
}

struct LockWaiters : Sessions {
  Task<> start_with_holder() {
    CO_ASSERT_OK(co_await start());
    file_id = co_await create_file(kRootInode, "file");
    CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock));
  }
  Task<> acquire_and_record(NamespaceClient& locker, FileLock lock) {
    CO_ASSERT_OK(co_await locker.set_lock(kRoot, file_id, lock, /*should_wait=*/true));
    owner_ids.push_back(lock.owner_id);
  }
  Task<> add_waiter(TaskGroup& waiters, FileLock lock) {
    waiters.spawn(acquire_and_record(*names, lock));
    co_await sleep_for(700ms);
  }
  Task<> release_lock(uint64_t owner_id) {
    EXPECT_OK(co_await names->set_lock(kRoot, file_id, {.owner_id = owner_id}));
    co_await sleep_for(300ms);
  }

  InodeId file_id{};
  std::vector<uint64_t> owner_ids;
};

// The waits span several long polls.
SIMULATION_TEST_F(LockWaiters, GetTheLockInArrivalOrder) {
  co_await start_with_holder();
  TaskGroup waiters;
  for (uint64_t owner_id = 2; owner_id <= 30; ++owner_id)
    co_await add_waiter(waiters, {.mode = LockMode::kExclusive, .owner_id = owner_id});
  for (uint64_t owner_id = 1; owner_id < 30; ++owner_id) {
    CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, {.owner_id = owner_id}));
    EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, kExclusiveLock), ErrorCode::kWouldBlock);
    co_await sleep_for(300ms);
    CO_ASSERT_EQ(std::exchange(owner_ids, {}), std::vector{owner_id + 1});
  }
}

SIMULATION_TEST_F(LockWaiters, BlockedWaiterDelaysNoOther) {
  co_await start_with_holder();
  TaskGroup waiters;
  co_await add_waiter(waiters, {.mode = LockMode::kShared, .owner_id = 2, .end_offset = 10});
  co_await add_waiter(waiters, {.mode = LockMode::kExclusive, .owner_id = 3});
  co_await add_waiter(waiters, {.mode = LockMode::kShared, .owner_id = 4, .end_offset = 10});
  co_await add_waiter(waiters, {.mode = LockMode::kExclusive, .owner_id = 5, .begin_offset = 10});
  co_await release_lock(1);
  std::ranges::sort(owner_ids);
  EXPECT_EQ(owner_ids, (std::vector<uint64_t>{2, 4, 5}));
  co_await fail_over(kShard);
  for (const uint64_t owner_id : {2, 4, 5}) co_await release_lock(owner_id);
  EXPECT_TRUE(co_await wait_until([&] { return owner_ids.back() == 3; }, kSessionTimeout));
}

SIMULATION_TEST_F(LockWaiters, DeadWaitersCauseNoRefusalAndABoundedDelay) {
  co_await start_with_holder();
  TaskGroup dead_waiters;
  for (uint64_t owner_id = 3; owner_id < 100; ++owner_id)
    dead_waiters.spawn(acquire_and_record(*names, {.mode = LockMode::kExclusive, .owner_id = owner_id}));
  co_await sleep_for(1s);
  dead_waiters.cancel_all();
  TaskGroup waiters;
  co_await add_waiter(waiters, {.mode = LockMode::kExclusive, .owner_id = 2});
  co_await release_lock(1);
  EXPECT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock));
  co_await release_lock(1);
  EXPECT_TRUE(co_await wait_until([&] { return !owner_ids.empty(); }, 3s));
}

SIMULATION_TEST_F(LockWaiters, CancellationRemovesTheWaiterAtOnce) {
  co_await start_with_holder();
  const FileLock lock{.mode = LockMode::kExclusive, .owner_id = 3};
  EXPECT_FALSE(co_await with_timeout(1s, acquire_and_record(*names, lock)));
  TaskGroup waiters;
  co_await add_waiter(waiters, {.mode = LockMode::kExclusive, .owner_id = 2});
  CO_ASSERT_OK(co_await names->wait_for_lock(kRoot, file_id, {.owner_id = lock.owner_id}));
  co_await release_lock(1);
  EXPECT_EQ(owner_ids, std::vector<uint64_t>{2});
}

SIMULATION_TEST_F(Sessions, FailedFlockUpgradeDropsTheSharedLock) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  for (const uint64_t owner_id : {1, 2}) {
    CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, {LockKind::kFlock, LockMode::kShared, owner_id}));
  }
  EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, {LockKind::kFlock, LockMode::kExclusive, 1}),
               ErrorCode::kWouldBlock);
  EXPECT_OK(co_await names->set_lock(kRoot, file_id, {LockKind::kFlock, LockMode::kExclusive, 2}));
  EXPECT_OK(co_await names->set_lock(kRoot, file_id, kExclusiveLock));
}

}  // namespace
}  // namespace ridge
