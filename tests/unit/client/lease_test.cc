#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr Duration kValidityPeriod = ShardOptions{}.lease_validity_period;
constexpr Duration kWaitPeriod = kValidityPeriod * ShardOptions{}.max_clock_rate_percent / 100;
const Credentials kUser{.user_id = 1000, .group_id = 1000};

// `client` holds leases. Simulated time passes only while a request is in flight.
class Leases : public ClientFixture {
 public:
  Task<Status> start_with_file() {
    RIDGE_CO_TRY(co_await start());
    get_names().get_leases().set_enabled(true);
    RIDGE_CO_ASSIGN(const Attributes file,
                    co_await other_client->put_file(root_user, in_root("a"), to_chain("old")));
    file_id = file.inode_id;
    co_return co_await wait_until_protected();
  }

  NamespaceClient& get_names() { return client->get_namespace(); }

  Task<bool> is_lookup_cached(Link link, Credentials credentials = {}) {
    const TimePoint start_time = get_time();
    std::ignore = co_await get_names().lookup_entry(credentials, link.directory_id, link.name);
    co_return get_time() == start_time;
  }

  Task<Status> lease_name(Link link, Credentials credentials = {}) {
    for (const TimePoint deadline = get_time() + 60s; get_time() < deadline; co_await sleep_for(20ms)) {
      if (co_await is_lookup_cached(link, credentials)) co_return {};
    }
    co_return make_error(ErrorCode::kTimeout, "the lookup of {} is never cached", link.name);
  }

  // Takes leases on the file for a holder that never acknowledges a recall.
  Task<Status> add_silent_holder() {
    const LookupRequest request{{.session_id = SessionId{77}}, kRootInode, "a", {.should_lease = true}};
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await cluster.get_connection().call_shard(get_shard_id(kRootInode), request));
    if (!reply.lease) co_return Error{ErrorCode::kRefused, "the lookup returned no lease"};
    co_return {};
  }

  Task<> overwrite_file() {
    EXPECT_OK(co_await other_client->put_file(root_user, in_root("a"), to_chain("newer")));
  }

  InodeId file_id{};
};

SIMULATION_TEST_F(Leases, AnswerLookupOpenAndEndOfFileWithoutRequests) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await get_names().lookup(root_user, kRootInode, "a"));
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await get_names().lookup(root_user, kRootInode, "a"));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, file_id, O_RDONLY));
  EXPECT_TRUE(has_bytes(co_await file.read(3, 10), ""));
  EXPECT_EQ(get_time(), start_time);
}

SIMULATION_TEST_F(Leases, AnswerAnEmptyListOfExtendedAttributes) {
  CO_ASSERT_OK(co_await start_with_file());
  for (Client* writer : {client.get(), other_client.get()}) {
    CO_ASSERT_OK(co_await lease_name(in_root("a")));
    const TimePoint start_time = get_time();
    CO_ASSERT_ASSIGN(auto names, co_await get_names().list_xattrs(root_user, file_id));
    EXPECT_TRUE(names.empty());
    EXPECT_EQ(get_time(), start_time);
    CO_ASSERT_OK(co_await writer->get_namespace().set_xattr(root_user, file_id, "user.a", "value"));
    CO_ASSERT_ASSIGN(names, co_await get_names().list_xattrs(root_user, file_id));
    EXPECT_EQ(names.size(), 1);
    CO_ASSERT_OK(co_await writer->get_namespace().set_xattr(root_user, file_id, "user.a", std::nullopt));
  }
}

SIMULATION_TEST_F(Leases, ShareNamesBetweenTheUsersThatMaySearchTheDirectory) {
  const Credentials denied_user{.user_id = 1001, .group_id = 1001};
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await other_client->get_namespace().make_directory(root_user, kRootInode, "d", 0755));
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, kRootInode,
                                                     {.mode = 0750, .group_id = kUser.group_id}));
  for (const Credentials& user : {kUser, root_user}) CO_ASSERT_OK(co_await lease_name(in_root("d"), user));
  EXPECT_TRUE(co_await is_lookup_cached(in_root("d"), kUser));
  EXPECT_ERROR(co_await get_names().lookup_entry(denied_user, kRootInode, "d"), ErrorCode::kPermissionDenied);
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, kRootInode, {.mode = 0700}));
  CO_ASSERT_OK(co_await lease_name(in_root("d")));
  EXPECT_ERROR(co_await get_names().lookup_entry(kUser, kRootInode, "d"), ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(Leases, StayValidWhileTheyAreUsed) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  for (int index = 0; index < 100; ++index, co_await sleep_for(kValidityPeriod / 10)) {
    EXPECT_TRUE(co_await is_lookup_cached(in_root("a")));
  }
  co_await sleep_for(2 * kValidityPeriod);
  EXPECT_FALSE(co_await is_lookup_cached(in_root("a")));
}

SIMULATION_TEST_F(Leases, EndWhenTheWallClockShowsASuspension) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  get_simulator().get_host("test").get_clock().jump_wall_time(1s);
  EXPECT_FALSE(co_await is_lookup_cached(in_root("a")));
}

// A known issue of `uses_leases`, which is off by default. CMakeLists.txt runs it, and expects its failure.
SIMULATION_TEST_F(Leases, DISABLED_EndWhenTheHostWasFrozen) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  // The shard's clock passes ten wait periods, while both clocks of the client nearly stop.
  SimulatedClock& clock = get_simulator().get_host("test").get_clock();
  const WallTime start_wall_time = clock.get_wall_time();
  clock.set_drift(-999'000);
  co_await sleep_for(kWaitPeriod / 100);
  clock.set_drift(0);
  clock.jump_wall_time(start_wall_time - clock.get_wall_time());  // set_drift() does not affect it.
  EXPECT_FALSE(co_await is_lookup_cached(in_root("a"))) << "an expired lease answered a lookup";
}

SIMULATION_TEST_F(Leases, AreRecalledByAWriteWithoutWaitingForTheirExpiry) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDONLY));
  const TimePoint start_time = get_time();
  co_await overwrite_file();
  EXPECT_LT(get_time() - start_time, kValidityPeriod / 2);
  EXPECT_TRUE(has_bytes(co_await file.read(0, 10), "newer"));
}

SIMULATION_TEST_F(Leases, OutlastAPollThatTimesOut) {
  CO_ASSERT_OK(co_await start_with_file());
  ClientOptions options{.connection = cluster.get_connection_options(), .uses_leases = true};
  options.connection.shard_timeout = 1s;
  CO_ASSERT_ASSIGN(client, co_await Client::connect(options));
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  for (const TimePoint deadline = get_time() + 3s; get_time() < deadline;
       co_await sleep_for(kValidityPeriod / 10))
    EXPECT_TRUE(co_await is_lookup_cached(in_root("a")));
}

SIMULATION_TEST_F(Leases, AGrantThatFollowsTheLastPollIsRecalledWithoutWaiting) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await get_names().lookup(root_user, kRootInode, "a"));
  co_await sleep_for(kLeaseLifetimePeriodCount * kValidityPeriod - 100ms);
  // The reply to the poll arrives just before the grant.
  get_simulator().get_network().block("*", "test");
  co_await sleep_for(200ms);
  TaskGroup lookup;
  std::optional<bool> is_cached;
  lookup.spawn(store_result(is_lookup_cached(in_root("a")), is_cached));
  co_await sleep_for(20ms);
  get_simulator().get_network().unblock("*", "test");
  co_await lookup.join();
  const TimePoint start_time = get_time();
  co_await overwrite_file();
  EXPECT_LT(get_time() - start_time, kValidityPeriod / 2);
}

SIMULATION_TEST_F(Leases, TheGrantOfADelayedRequestIsRecalledWithoutWaiting) {
  CO_ASSERT_OK(co_await start_with_file());
  get_simulator().get_network().block("test", "*");
  TaskGroup lookup;
  std::optional<bool> is_cached;
  lookup.spawn(store_result(is_lookup_cached(in_root("a")), is_cached));
  co_await sleep_for((kLeaseLifetimePeriodCount + 1) * kValidityPeriod);
  get_simulator().get_network().unblock("test", "*");
  co_await lookup.join();
  const TimePoint start_time = get_time();
  co_await overwrite_file();
  EXPECT_LT(get_time() - start_time, kValidityPeriod / 2);
}

SIMULATION_TEST_F(Leases, SilentHolderHidesAWriteForOneWaitPeriod) {
  CO_ASSERT_OK(co_await start_with_file());
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await add_silent_holder());
  TaskGroup write;
  write.spawn(overwrite_file());
  co_await sleep_for(kValidityPeriod / 4);
  EXPECT_OK(co_await other_client->put_file(root_user, in_root("unrelated"), to_chain("x")));
  EXPECT_EQ(write.size(), 1);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("a")), "newer"));
  EXPECT_GE(get_time() - start_time, kWaitPeriod);
  co_await write.join();
  EXPECT_LT(get_time() - start_time, kWaitPeriod + 100ms);
}

SIMULATION_TEST_F(Leases, ClosedClientDelaysNoWrite) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await client->close());
  co_await overwrite_file();
  EXPECT_LT(get_time() - start_time, kValidityPeriod / 2);
}

SIMULATION_TEST_F(Leases, CancelledFirstRequestDelaysNoWrite) {
  CO_ASSERT_OK(co_await start_with_file());
  for (const bool should_close : {false, true}) {
    CO_ASSERT_ASSIGN(client, co_await connect_client({.uses_leases = true}));
    // This connects to the leader, and takes no lease.
    CO_ASSERT_OK(co_await get_names().get_inode(root_user, kRootInode));
    EXPECT_FALSE(co_await with_timeout(1us, get_names().get_inode(root_user, file_id)));
    co_await sleep_for(10ms);
    if (should_close) CO_ASSERT_OK(co_await client->close());
    const TimePoint start_time = get_time();
    co_await overwrite_file();
    EXPECT_LT(get_time() - start_time, kValidityPeriod / 2);
    co_await sleep_for(kLeaseLifetimePeriodCount * kValidityPeriod);
  }
}

SIMULATION_TEST_F(Leases, AreWaitedOutByANewLeader) {
  // Longer than an election.
  constexpr Duration kLongPeriod = 15s;
  for (const std::string& name : cluster.get_meta_names()) {
    cluster.get_meta_options(name).shard.lease_validity_period = kLongPeriod;
  }
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await add_silent_holder());
  const TimePoint start_time = get_time();
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(get_shard_id(file_id)));
  cluster.get_host(leader_name).kill();
  co_await overwrite_file();
  EXPECT_GE(get_time() - start_time, kLongPeriod);
}

SIMULATION_TEST_F(Leases, LetALeaderWithoutAQuorumAnswerOnlyWhileTheHolderIsValid) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(get_shard_id(file_id)));
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await get_names().get_inode(root_user, file_id));
  for (const std::string& name : cluster.get_meta_names()) {
    if (name != leader_name) cluster.get_host(name).pause();
  }
  // Each user misses the cache, and gets a new grant.
  uint32_t reply_count = 0;
  while (co_await with_timeout(50ms, get_names().get_inode({.user_id = reply_count + 1}, file_id)))
    ++reply_count;
  EXPECT_GT(reply_count, 10);
  EXPECT_LT(get_time() - start_time, kValidityPeriod);
}

SIMULATION_TEST_F(Leases, FrequentReadsWithoutALeaseNeedNoFollower) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_ASSIGN(const std::string leader_name,
                   co_await cluster.find_leader_name(get_shard_id(kRootInode)));
  for (int index = 0; index < 10; ++index)
    CO_ASSERT_OK(co_await get_names().get_inode(root_user, kRootInode));
  co_await sleep_for(20ms);
  for (const std::string& name : cluster.get_meta_names()) {
    if (name != leader_name) cluster.get_host(name).pause();
  }
  EXPECT_TRUE(co_await with_timeout(50ms, get_names().get_inode(root_user, kRootInode)));
}

SIMULATION_TEST_F(Leases, KeepAnUnlinkedFileThatWasOpenedWithoutARequest) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  {
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, file_id, O_RDONLY));
    CO_ASSERT_OK(co_await other_client->get_namespace().unlink(root_user, kRootInode, "a"));
    EXPECT_ERROR(co_await get_names().lookup(root_user, kRootInode, "a"), ErrorCode::kNotFound);
    co_await sleep_for(60s);
    EXPECT_TRUE(has_bytes(co_await file.read(0, 10), "old"));
  }
  co_await sleep_for(60s);
  EXPECT_ERROR(co_await get_names().get_inode(root_user, file_id), ErrorCode::kStaleHandle);
}

SIMULATION_TEST_F(Leases, NameSetSurvivesOnlyTheHoldersOwnCreates) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("own")));
  EXPECT_OK(co_await get_names().lookup(root_user, kRootInode, "a"));
  CO_ASSERT_OK(co_await get_names().create({.directory_id = kRootInode, .name = "own"}));
  EXPECT_TRUE(co_await is_lookup_cached(in_root("foreign")));
  EXPECT_OK(co_await get_names().lookup(root_user, kRootInode, "own"));
  CO_ASSERT_OK(co_await other_client->put_file(root_user, in_root("foreign"), to_chain("x")));
  EXPECT_OK(co_await get_names().lookup(root_user, kRootInode, "foreign"));

  CO_ASSERT_OK(co_await lease_name(in_root("linked")));
  CO_ASSERT_OK(co_await get_names().link(root_user, file_id, kRootInode, "linked"));
  EXPECT_OK(co_await get_names().lookup(root_user, kRootInode, "linked"));
}

SIMULATION_TEST_F(Leases, SurviveTheHoldersOwnRenameAndUnlink) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await get_names().create({.directory_id = kRootInode, .name = "kept"}));
  for (const char* name : {"a", "kept", "absent"}) CO_ASSERT_OK(co_await lease_name(in_root(name)));
  CO_ASSERT_OK(co_await get_names().rename(root_user, in_root("a"), in_root("b")));
  EXPECT_ERROR(co_await get_names().lookup(root_user, kRootInode, "a"), ErrorCode::kNotFound);
  EXPECT_OK(co_await get_names().lookup(root_user, kRootInode, "b"));
  CO_ASSERT_OK(co_await get_names().unlink(root_user, kRootInode, "b"));
  EXPECT_ERROR(co_await get_names().lookup(root_user, kRootInode, "b"), ErrorCode::kNotFound);
  EXPECT_ERROR(co_await get_names().get_inode(root_user, file_id), ErrorCode::kStaleHandle);
  for (const char* name : {"kept", "absent"}) EXPECT_TRUE(co_await is_lookup_cached(in_root(name)));
}

SIMULATION_TEST_F(Leases, KeepAFileThatTheHolderOpenedAndUnlinked) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await lease_name(in_root("a")));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, file_id, O_RDONLY));
  CO_ASSERT_OK(co_await get_names().unlink(root_user, kRootInode, "a"));
  co_await sleep_for(60s);
  EXPECT_TRUE(has_bytes(co_await file.read(0, 10), "old"));
}

SIMULATION_TEST_F(Leases, AreRecalledByAnOwnChangeThatArrivesAfterItsCancellation) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await get_names().make_directory(root_user, kRootInode, "d", 0755));
  RemoveRequest request{.directory_id = kRootInode, .name = "d", .is_directory = true};
  LeaseCache::ChangeScope(get_names().get_leases(), get_shard_id(kRootInode), request.header)
      .add_name(kRootInode, "d");
  CO_ASSERT_OK(co_await lease_name(in_root("d")));
  CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(get_shard_id(kRootInode), request));
  EXPECT_ERROR(co_await get_names().lookup_entry(root_user, kRootInode, "d"), ErrorCode::kNotFound);
}

SIMULATION_TEST_F(Leases, CoverADirectoryUntilOneOfItsNamesChanges) {
  CO_ASSERT_OK(co_await start_with_file());
  for (Client* writer : {client.get(), other_client.get()}) {
    CO_ASSERT_OK(co_await writer->get_namespace().make_directory(root_user, kRootInode, "d", 0755));
    CO_ASSERT_ASSIGN(const InodeReply before,
                     co_await get_names().get_inode(root_user, kRootInode, {.should_lease_directory = true}));
    const TimePoint start_time = get_time();
    CO_ASSERT_OK(co_await get_names().get_inode(root_user, kRootInode, {.access = kReadAccess}));
    EXPECT_EQ(get_time(), start_time);
    CO_ASSERT_OK(co_await writer->get_namespace().remove_directory(root_user, kRootInode, "d"));
    CO_ASSERT_ASSIGN(const InodeReply after, co_await get_names().get_inode(root_user, kRootInode));
    EXPECT_EQ(after.attributes.link_count, before.attributes.link_count - 1);
  }
}

SIMULATION_TEST_F(Leases, AreRecalledOnEachShardOfARename) {
  CO_ASSERT_OK(co_await start_with_file());
  Link source = in_root("a");
  // New directories rotate over the shards.
  for (const char* directory_name : {"d1", "d2", "d3", "d4"}) {
    CO_ASSERT_ASSIGN(const InodeReply directory,
                     co_await get_names().make_directory(root_user, kRootInode, directory_name, 0755));
    const Link destination{directory.attributes.inode_id, "b"};
    CO_ASSERT_OK(co_await lease_name(destination));
    CO_ASSERT_OK(co_await lease_name(source));
    CO_ASSERT_OK(co_await other_client->get_namespace().rename(root_user, source, destination));
    EXPECT_ERROR(co_await get_names().lookup(root_user, source.directory_id, source.name),
                 ErrorCode::kNotFound);
    EXPECT_OK(co_await get_names().lookup(root_user, destination.directory_id, destination.name));
    source = destination;
  }
}

SIMULATION_TEST_F(Leases, DoNotBypassPermissions) {
  CO_ASSERT_OK(co_await start_with_file());
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, file_id, {.mode = 0600}));
  for (const Credentials& credentials : {root_user, kUser}) {
    CO_ASSERT_OK(co_await lease_name(in_root("a"), credentials));
    EXPECT_ERROR(co_await client->open_file(kUser, file_id, O_RDONLY), ErrorCode::kPermissionDenied);
  }
  CO_ASSERT_OK(co_await lease_name(in_root("absent"), kUser));
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, kRootInode, {.mode = 0700}));
  for (const char* name : {"a", "absent"}) {
    EXPECT_ERROR(co_await get_names().lookup(kUser, kRootInode, name), ErrorCode::kPermissionDenied);
  }
  for (const char* name : {"a", "absent"}) {
    CO_ASSERT_OK(co_await lease_name(in_root(name)));
    EXPECT_ERROR(co_await get_names().lookup(kUser, kRootInode, name), ErrorCode::kPermissionDenied);
  }
}

}  // namespace
}  // namespace ridge
