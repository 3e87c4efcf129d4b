// Cross-shard transactions. Most tests act as the coordinator, and send its requests themselves.

#include "meta/namespace/peer_messages.h"
#include "support/restored_cluster.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

struct Transactions : NamespaceFixture {
  Task<Status> start_with_peer() {
    RIDGE_CO_TRY(co_await start());
    peer = co_await connect_client({.role = Role::kServer});
    co_return {};
  }
  // The id is of a term that never existed, so its coordinator reports it as aborted.
  PrepareRequest make_request(ShardChanges changes) {
    return {.transaction_id = {ShardId{3}, 0, ++transaction_count}, .changes = std::move(changes)};
  }
  // Commits one half of an operation.
  Task<> apply_on_one_shard(ShardId shard_id, ShardChanges changes) {
    const PrepareRequest request = make_request(std::move(changes));
    CO_ASSERT_ASSIGN(const PrepareReply reply, co_await peer->connection->call_shard(shard_id, request));
    CO_ASSERT_OK(
        co_await peer->connection->call_shard(shard_id, FinishRequest{request.transaction_id, reply.token}));
  }
  Task<> expect_empty_root() { EXPECT_THAT(co_await list_directory(kRootInode), testing::IsEmpty()); }

  std::unique_ptr<TestClient> peer;
  uint64_t transaction_count = 0;
};

SIMULATION_TEST_F(Transactions, AbandonedPreparationIsAbortedAfterFailover) {
  CO_ASSERT_OK(co_await start_with_peer());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  const ShardChanges removal{.entry_changes = {{{kRootInode, "file"}, file_id}}};
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, make_request(removal)));
  EXPECT_ERROR(co_await peer->connection->call_shard(ShardId{1}, make_request(removal)),
               ErrorCode::kConflict);
  EXPECT_FALSE(co_await with_timeout(100ms, names->lookup(kRoot, kRootInode, "file")));
  EXPECT_FALSE(co_await with_timeout(100ms, names->read_directory(kRoot, kRootInode, 0, false)));
  co_await fail_over(ShardId{1});
  EXPECT_EQ(co_await find_inode_id(kRootInode, "file"), file_id);
}

SIMULATION_TEST_F(Transactions, DelayedDuplicatesAreNotAppliedTwice) {
  CO_ASSERT_OK(co_await start_with_peer());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  const PrepareRequest prepare =
      make_request({.link_changes = {{.inode_id = file_id, .added_link = Link{kRootInode, "second"}}}});
  CO_ASSERT_ASSIGN(const PrepareReply reply, co_await peer->connection->call_shard(ShardId{1}, prepare));
  const FinishRequest commit{prepare.transaction_id, reply.token};
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, commit));
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, prepare));
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, commit));
  EXPECT_EQ((co_await read_attributes(file_id)).link_count, 2);
}

struct CrossingMoves : Transactions {
  Task<> move_into_each_other(int round) {
    // Two levels, so that the two renames lock no name or inode in common.
    const std::array top_names{fmt::format("left-{}", round), fmt::format("right-{}", round)};
    std::vector<InodeId> inner_ids;
    inner_ids.reserve(top_names.size());
    for (const std::string& name : top_names) {
      inner_ids.push_back(co_await create_directory(co_await create_directory(kRootInode, name), "inner"));
    }
    std::vector<Task<Status>> renames;
    renames.reserve(top_names.size());
    for (size_t index = 0; index < 2; ++index) {
      renames.push_back(
          names->rename(kRoot, {kRootInode, top_names[index]}, {inner_ids[1 - index], "moved"}));
    }
    const std::vector<Status> results = co_await when_all(std::move(renames));
    CO_ASSERT_NE(results[0].has_value(), results[1].has_value());
    EXPECT_ERROR(results[results[0] ? 1 : 0], ErrorCode::kInvalidArgument);
  }
};

SIMULATION_TEST_F(CrossingMoves, NeverFormACycle) {
  CO_ASSERT_OK(co_await start());
  for (int round = 0; round < 20; ++round) co_await move_into_each_other(round);
  co_await expect_consistent_namespace();
}

// An attempt outlasts the backoff, so random delays alone would not separate the two moves.
SIMULATION_TEST_F(CrossingMoves, EndWithinFewRoundTripsOnASlowNetwork) {
  CO_ASSERT_OK(co_await start());
  constexpr Duration kRoundTripTime = 100ms;
  simulator.get_network().set_latency({kRoundTripTime / 2, kRoundTripTime / 2});
  for (int round = 0; round < 40; ++round) {
    const TimePoint start_time = get_time();
    co_await move_into_each_other(round);
    EXPECT_LT((get_time() - start_time) / kRoundTripTime, 100);
  }
}

// Only the client that took the token returns it, so the second rename must succeed.
Task<Status> pass_token(NamespaceClient& names, Link free_link, Link taken_link) {
  for (int take_count = 0; take_count < 200;) {
    co_await sleep_for(get_random_duration(0ms, 2ms));
    if (!co_await names.rename(kRoot, free_link, taken_link)) continue;
    ++take_count;
    RIDGE_CO_TRY(co_await names.rename(kRoot, taken_link, free_link));
  }
  co_return {};
}

SIMULATION_TEST_F(Transactions, SuccessfulRenameHasMovedItsSource) {
  CO_ASSERT_OK(co_await start());
  const Link free_link{co_await create_directory_on(ShardId{2}), "token"};
  const Link taken_link{co_await create_directory_on(ShardId{3}), "token"};
  co_await create_file(free_link.directory_id, "token");
  get_simulator().get_network().set_latency({10us, 20ms});
  std::vector<Task<Status>> clients;
  clients.reserve(4);
  for (int index = 0; index < 4; ++index) clients.push_back(pass_token(*names, free_link, taken_link));
  for (const Status& status : co_await when_all(std::move(clients))) EXPECT_OK(status);
}

SIMULATION_TEST_F(Transactions, DirectoryAttributesWaitForAPreparedEntry) {
  CO_ASSERT_OK(co_await start_with_peer());
  const ShardChanges removal{
      .entry_changes = {{{kRootInode, "file"}, co_await create_file(kRootInode, "file")}}};
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, make_request(removal)));
  const AttributeChange change{.modification_time = TimeChange{}};
  EXPECT_FALSE(co_await with_timeout(100ms, names->set_attributes(kRoot, kRootInode, change)));
  EXPECT_FALSE(co_await with_timeout(100ms, names->get_inode(kRoot, kRootInode)));
  EXPECT_OK(co_await names->set_attributes(kRoot, kRootInode, change));
}

SIMULATION_TEST_F(Transactions, WaitingListingPrecedesLaterPreparations) {
  CO_ASSERT_OK(co_await start_with_peer());
  const auto make_insertion = [&](std::string name) {
    return make_request(
        {.entry_changes = {{{kRootInode, std::move(name)}, {}, {make_inode_id(ShardId{2}, 5)}}}});
  };
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, make_insertion("first")));
  TaskGroup listing;
  listing.spawn(expect_empty_root());
  co_await sleep_for(100ms);
  EXPECT_ERROR(co_await peer->connection->call_shard(ShardId{1}, make_insertion("second")),
               ErrorCode::kConflict);
  co_await listing.join();
  EXPECT_OK(co_await peer->connection->call_shard(ShardId{1}, make_insertion("third")));
}

SIMULATION_TEST_F(Transactions, DirectoryMoveLockPassesToTheWaitingTransaction) {
  CO_ASSERT_OK(co_await start_with_peer());
  for (int index = 0; index < 3; ++index)
    EXPECT_OK(
        co_await peer->connection->call_shard(ShardId{1}, make_request({.locks_directory_moves = true})));
}

SIMULATION_TEST_F(Transactions, DirectoryMovesDoNotWaitForEachOther) {
  CO_ASSERT_OK(co_await start_with_peer());
  const InodeId source_id = co_await create_directory_on(ShardId{2});
  const InodeId destination_id = co_await create_directory_on(ShardId{3});
  const InodeId other_id = co_await create_directory(source_id, "other");
  co_await create_directory(source_id, "free");
  // A move whose coordinator never decides.
  const PrepareRequest lock{.transaction_id = {ShardId{kTestShardCount + 1}, 1, 1},
                            .changes = {.shares_directory_moves = true}};
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, lock));
  EXPECT_OK(co_await names->rename(kRoot, {source_id, "free"}, {destination_id, "free"}));
  EXPECT_ERROR(
      co_await peer->connection->call_shard(ShardId{1}, make_request({.locks_directory_moves = true})),
      ErrorCode::kConflict);
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{1}, FinishRequest{lock.transaction_id}));
  EXPECT_ERROR(co_await names->rename(kRoot, {source_id, "other"}, {other_id, "self"}),
               ErrorCode::kInvalidArgument);
}

SIMULATION_TEST_F(Transactions, RefusedRenameWaitsForTheRecallOfItsDestination) {
  CO_ASSERT_OK(co_await start());
  const InodeId source_id = co_await create_directory_on(ShardId{2});
  const InodeId destination_id = co_await create_directory_on(ShardId{2});
  co_await create_file(source_id, "file");
  // This holder never acknowledges a recall.
  const LeaseNameSetRequest request{.header = {.session_id = SessionId{77}, .name_set_id = 1},
                                    .directory_id = destination_id};
  const TimePoint request_time = get_time();
  CO_ASSERT_ASSIGN(const LeaseNameSetReply reply,
                   co_await cluster->get_connection().call_shard(ShardId{2}, request));
  CO_ASSERT_TRUE(reply.lease.has_value());
  EXPECT_FALSE(co_await with_timeout(reply.lease->validity_period / 10, create_file(destination_id, "new")));
  EXPECT_ERROR(
      co_await names->rename(kRoot, {source_id, "file"}, {destination_id, "new"}, RenameMode::kNoReplace),
      ErrorCode::kAlreadyExists);
  EXPECT_GE(get_time(), request_time + reply.lease->validity_period);
}

SIMULATION_TEST_F(Transactions, PreparationThatAnOverrideHasDiscardedIsNotCommitted) {
  CO_ASSERT_OK(co_await start_with_peer());
  const InodeId file_id = co_await create_file(co_await create_directory_on(ShardId{4}), "file", 0666);
  const InodeId parent_id = co_await create_directory_on(ShardId{3});
  InodeId directory_id{};
  for (int index = 0; directory_id == InodeId{} || get_shard_id(directory_id) != ShardId{2}; ++index)
    directory_id = co_await create_directory(parent_id, std::to_string(index), 0777);
  const auto user =
      co_await connect_client({.key_id = 7, .role = Role::kUser, .user_id = 7, .group_ids = {7}});
  co_await sleep_for(2s);
  get_simulator().get_network().isolate("meta-2");
  co_await sleep_for(5s);

  // The coordinator checks the ancestors between the preparation and the decision, and waits for this lock.
  const PrepareRequest lock{.transaction_id = {ShardId{kTestShardCount + 1}, 1, 1},
                            .changes = {.directory_updates = {{parent_id}}}};
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{3}, lock));
  std::optional<Result<InodeReply>> link_result;
  TaskGroup link;
  link.spawn(store_result(user->names.link({}, file_id, directory_id, "link"), link_result));
  co_await sleep_for(1s);
  get_simulator().get_network().heal();
  for (const char* name : {"meta-0", "meta-1"}) get_simulator().get_network().block(name, "meta-2");
  CO_ASSERT_OK(co_await force_sole_voter(*cluster, "meta-2", ShardId{4}));
  get_simulator().get_network().heal();
  co_await sleep_for(20s);
  CO_ASSERT_FALSE(link_result.has_value());
  CO_ASSERT_OK(co_await peer->connection->call_shard(ShardId{3}, FinishRequest{lock.transaction_id}));
  co_await link.join();
  EXPECT_OK(*link_result);
  co_await sleep_for(20s);
  EXPECT_EQ((co_await read_attributes(file_id)).link_count, 2);
}

SIMULATION_TEST_F(Transactions, CheckerReportsHalfAppliedOperations) {
  CO_ASSERT_OK(co_await start_with_peer());
  const InodeId file_id = co_await create_file(kRootInode, "nameless");
  co_await apply_on_one_shard(ShardId{1}, {.entry_changes = {{{kRootInode, "nameless"}, file_id}}});
  const EntryRecord missing{make_inode_id(ShardId{2}, 5)};
  co_await apply_on_one_shard(ShardId{1}, {.entry_changes = {{{kRootInode, "dangling"}, {}, missing}}});
  const InodeId cyclic_id = co_await create_directory(kRootInode, "cyclic");
  co_await apply_on_one_shard(
      get_shard_id(cyclic_id),
      {.link_changes = {{cyclic_id, Link{kRootInode, "cyclic"}, Link{cyclic_id, "self"}}}});
  CO_ASSERT_ASSIGN(const CheckNamespaceReply report, co_await names->check_namespace());
  for (const char* text : {"'nameless'", "'dangling'", "'self'", "is not below the root"}) {
    EXPECT_THAT(report.violations, testing::Contains(testing::HasSubstr(text)));
  }
  EXPECT_ERROR(co_await names->lookup(kRoot, kRootInode, "dangling"), ErrorCode::kStaleHandle);
  EXPECT_OK(co_await names->unlink(kRoot, kRootInode, "dangling"));
}

}  // namespace
}  // namespace ridge
