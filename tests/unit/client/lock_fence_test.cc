#include "client/namespace/lock_inheritance.h"
#include "client/namespace/tree_jobs.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kLocationId = 7;
constexpr FileLock kFirstByteLock{.mode = LockMode::kExclusive, .end_offset = 1};
constexpr FileLock kFirstByteRelease{.end_offset = 1};
constexpr FileLock kSecondByteLock{.mode = LockMode::kExclusive, .begin_offset = 1, .end_offset = 2};
constexpr FileLock kSecondByteRelease{.begin_offset = 1, .end_offset = 2};

class LockFencing : public ClientFixture {
 public:
  // Opens a file with the contents "initial" on `client`, and takes kFirstByteLock.
  Task<Result<OpenFile>> open_locked_file(std::optional<Credentials> lock_user = std::nullopt) {
    RIDGE_CO_TRY(co_await start());
    client->get_namespace().set_mount_identity({.location_id = kLocationId});
    RIDGE_CO_TRY(co_await client->put_file(root_user, in_root("a"), to_chain("initial")));
    // The put's last request, which commits its second copy, would resume a session that the test has ended.
    RIDGE_CO_TRY(co_await wait_until_protected());
    RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
    RIDGE_CO_TRY(co_await set_lock(file, kFirstByteLock, lock_user));
    co_return file;
  }

  Task<Status> set_lock(const OpenFile& file, FileLock lock,
                        const std::optional<Credentials>& lock_user = std::nullopt) {
    return client->get_namespace().set_lock(lock_user.value_or(root_user), file.get_inode_id(), lock);
  }

  Task<bool> lose_locks_and_continue(const OpenFile& file) {
    EXPECT_OK(co_await lose_locks(file));
    co_return true;
  }

  // Makes `other_client` the next mount at the path of `client`.
  LockInheritance inherit_locks(const bool& is_earlier_mount_in_use) {
    return {other_client->get_shard_caller(), kLocationId,
            [&](const MountIdentity&) { return is_earlier_mount_in_use; },
            std::bind_front(&Client::flush_all_files, other_client.get())};
  }

  Task<std::string> get_leader_name(InodeId inode_id) {
    const Result<std::string> name = co_await cluster.find_leader_name(get_shard_id(inode_id));
    EXPECT_OK(name);
    co_return name ? *name : "";
  }

  // Sets `directory_id` to a new directory whose shard has another leader than that of `file`.
  Task<Status> make_remote_directory(const OpenFile& file) {
    const std::string lock_leader_name = co_await get_leader_name(file.get_inode_id());
    for (int index = 0; index < 100; ++index) {
      RIDGE_CO_ASSIGN(const InodeReply reply, co_await other_client->get_namespace().make_directory(
                                                  root_user, kRootInode, std::to_string(index), 0755));
      directory_id = reply.attributes.inode_id;
      if (co_await get_leader_name(directory_id) != lock_leader_name) co_return {};
    }
    co_return make_error(ErrorCode::kNotFound, "{} leads the shards of all directories", lock_leader_name);
  }

  Task<Result<InodeReply>> change_directory(Client& changer, uint32_t mode = 0777) {
    return changer.get_namespace().set_attributes(root_user, directory_id, {.mode = mode});
  }

  // Returns a client that acts for the processes of `client`.
  Task<Result<std::unique_ptr<Client>>> connect_command() {
    RIDGE_CO_ASSIGN(std::unique_ptr<Client> command, co_await connect_client());
    command->get_shard_caller().get_lock_fences().set_mount_fences(
        client->get_shard_caller().get_lock_fences().list_fences(root_user.user_id));
    co_return command;
  }

  InodeId directory_id{};
};

SIMULATION_TEST_F(LockFencing, RefusesChangesUntilTheLostLockIsReleased) {
  {
    CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
    CO_ASSERT_OK(co_await file.write(0, to_chain("buffered")));
    CO_ASSERT_OK(co_await lose_locks(file));
    EXPECT_ERROR(co_await set_lock(file, kSecondByteLock), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.sync(), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.write(0, to_chain("later")), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.truncate(0), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.punch_hole({0, 3}), ErrorCode::kIo);
    EXPECT_ERROR(co_await client->open_file(root_user, file.get_inode_id(), O_RDWR | O_TRUNC),
                 ErrorCode::kIo);
    EXPECT_ERROR(co_await client->put_file(root_user, in_root("b"), to_chain("late")), ErrorCode::kIo);
    EXPECT_ERROR(co_await set_lock(file, {}), ErrorCode::kIo);
    EXPECT_OK(co_await client->put_file(root_user, in_root("b"), to_chain("recovered")));
    EXPECT_ERROR(co_await file.close(), ErrorCode::kIo);
  }
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "initial"));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
  EXPECT_OK(co_await set_lock(file, kFirstByteLock));
  EXPECT_OK(co_await file.truncate(1));
}

SIMULATION_TEST_F(LockFencing, ExpiredSessionKeepsAnUncontendedLock) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await end_session(file));
  NamespaceClient& other_names = other_client->get_namespace();
  CO_ASSERT_OK(co_await other_names.set_lock(root_user, file.get_inode_id(), kSecondByteLock));
  EXPECT_OK(co_await file.truncate(1));
  EXPECT_ERROR(co_await other_names.set_lock(root_user, file.get_inode_id(), kFirstByteLock),
               ErrorCode::kWouldBlock);
}

SIMULATION_TEST_F(LockFencing, IdleHolderDoesNotProlongTheFenceOfALostLock) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await set_lock(file, {.mode = LockMode::kShared, .owner_id = 1, .begin_offset = 1}));
  CO_ASSERT_OK(co_await end_session(file));
  CO_ASSERT_OK(
      co_await other_client->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock));
  CO_ASSERT_ASSIGN(const std::string leader_name,
                   co_await cluster.find_leader_name(get_shard_id(file.get_inode_id())));
  cluster.get_host(leader_name).kill();
  cluster.start_node(leader_name);
  EXPECT_ERROR(co_await file.truncate(1), ErrorCode::kIo);
  const std::vector<SessionFence> old_fences =
      client->get_shard_caller().get_lock_fences().list_fences(root_user.user_id);
  EXPECT_ERROR(co_await set_lock(file, kFirstByteRelease), ErrorCode::kIo);
  EXPECT_OK(co_await file.truncate(1));
  EXPECT_ERROR(co_await client->get_connection().call_shard(old_fences.at(0).shard_id,
                                                            ConfirmFenceRequest{.fence = old_fences.at(0)}),
               ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, FencesOnlyTheReadsOfTheLocksUser) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await client->get_shard_caller().check_fences(root_user.user_id), ErrorCode::kIo);
  EXPECT_OK(co_await client->get_shard_caller().check_fences(root_user.user_id + 1));
}

const Credentials kLockUser{.user_id = 1000, .is_prechecked = true};
const Credentials kOtherUser{.user_id = 1001, .is_prechecked = true};

SIMULATION_TEST_F(LockFencing, SparesAUserWithAnIntactLockOnTheSameShard) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file(kLockUser));
  CO_ASSERT_ASSIGN(OpenFile other_file,
                   co_await client->open_file(kOtherUser, in_root("b"), O_RDWR | O_CREAT));
  const InodeId other_id = other_file.get_inode_id();
  CO_ASSERT_EQ(get_shard_id(other_id), get_shard_id(file.get_inode_id()));
  CO_ASSERT_OK(co_await client->get_namespace().set_lock(kOtherUser, other_id, kFirstByteLock));
  const SessionFence other_fence =
      client->get_shard_caller().get_lock_fences().list_fences(kOtherUser.user_id).at(0);
  CO_ASSERT_OK(co_await lose_locks(file));

  EXPECT_OK(co_await other_file.write(0, to_chain("saved")));
  EXPECT_OK(co_await other_file.sync());
  EXPECT_OK(co_await client->put_file(kOtherUser, in_root("c"), to_chain("saved")));
  EXPECT_ERROR(co_await client->put_file(kLockUser, in_root("d"), to_chain("late")), ErrorCode::kIo);
  EXPECT_ERROR(co_await client->set_attributes(kOtherUser, file.get_inode_id(), {.size = 0}), ErrorCode::kIo);
  // The recovery of one user fails no request of another that is in flight.
  EXPECT_ERROR(co_await set_lock(file, kFirstByteRelease, kLockUser), ErrorCode::kIo);
  const ConfirmFenceRequest confirmation{other_fence.session_id, other_fence};
  EXPECT_OK(co_await client->get_connection().call_shard(other_fence.shard_id, confirmation));
  CO_ASSERT_OK(co_await lose_locks(other_file));
  EXPECT_ERROR(co_await client->put_file(kOtherUser, in_root("c"), to_chain("late")), ErrorCode::kIo);
  EXPECT_OK(co_await client->put_file(kLockUser, in_root("d"), to_chain("saved")));
}

SIMULATION_TEST_F(LockFencing, RefusesTheHoldersBytesInABufferOfAnotherUser) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file(kLockUser));
  CO_ASSERT_ASSIGN(OpenFile other_log,
                   co_await client->open_file(kOtherUser, in_root("b"), O_RDWR | O_CREAT));
  CO_ASSERT_ASSIGN(OpenFile log, co_await client->open_file(kLockUser, in_root("b"), O_WRONLY));
  CO_ASSERT_OK(co_await other_log.write(0, to_chain("other")));
  CO_ASSERT_OK(co_await log.write(5, to_chain("late")));
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await other_log.sync(), ErrorCode::kIo);
  EXPECT_ERROR(co_await log.sync(), ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("b")), ""));
}

SIMULATION_TEST_F(LockFencing, LockOfRootFencesTheChangesOfAllUsers) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await client->put_file(kOtherUser, in_root("b"), to_chain("late")), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, LockOfAnyUserFencesTheChangesOfRoot) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file(kLockUser));
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await client->put_file(root_user, in_root("b"), to_chain("late")), ErrorCode::kIo);
  EXPECT_OK(co_await client->get_shard_caller().check_fences(root_user.user_id));
}

SIMULATION_TEST_F(LockFencing, FencesADelegateUntilItsLockUserHasNoLock) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file(kLockUser));
  client->get_shard_caller().get_lock_fences().add_delegate(kOtherUser.user_id, kLockUser.user_id);
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await client->put_file(kOtherUser, in_root("b"), to_chain("late")), ErrorCode::kIo);
  EXPECT_ERROR(co_await set_lock(file, kFirstByteRelease, kLockUser), ErrorCode::kIo);
  CO_ASSERT_OK(co_await set_lock(file, kFirstByteLock, kLockUser));
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_OK(co_await client->put_file(kOtherUser, in_root("b"), to_chain("independent")));
}

SIMULATION_TEST_F(LockFencing, FencesARunningTreeJob) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(const InodeReply tree, co_await other_client->get_namespace().make_directory(
                                              root_user, kRootInode, "tree", 0755));
  const Link link{tree.attributes.inode_id, "file"};
  CO_ASSERT_OK(co_await other_client->put_file(root_user, link, to_chain("next")));
  Status job_status;
  // The job changes nothing before its first poll.
  const TreeJobObserver observer{
      .report_result = [&](const std::string&, const Status& status) { job_status = status; },
      .report_progress = [&](uint64_t) { return lose_locks_and_continue(file); }};
  EXPECT_OK(co_await remove_tree(client->get_shard_caller(), root_user, in_root("tree"), link.directory_id,
                                 observer));
  EXPECT_ERROR(job_status, ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, link), "next"));
}

SIMULATION_TEST_F(LockFencing, NextMountCarriesTheFenceWhileTheEarlierOneIsInUse) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await end_session(file));
  bool is_in_use = true;
  const LockInheritance inheritance = inherit_locks(is_in_use);
  CO_ASSERT_ASSIGN(OpenFile journal,
                   co_await other_client->open_file(root_user, in_root("b"), O_RDWR | O_CREAT));
  CO_ASSERT_OK(co_await other_client->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock,
                                                               /*should_wait=*/true));
  EXPECT_ERROR(co_await other_client->put_file(root_user, in_root("c"), to_chain("late")), ErrorCode::kIo);
  CO_ASSERT_OK(co_await journal.write(0, to_chain("late")));
  is_in_use = false;
  co_await sleep_for(5s);
  EXPECT_ERROR(co_await journal.close(), ErrorCode::kIo);
  EXPECT_OK(co_await other_client->put_file(root_user, in_root("c"), to_chain("recovered")));
}

SIMULATION_TEST_F(LockFencing, FencesOtherShardsAlthoughTheClockOfTheLocksShardIsFast) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> next_holder, co_await connect_client());
  const std::string lock_leader_name = co_await get_leader_name(file.get_inode_id());
  const std::string directory_leader_name = co_await get_leader_name(directory_id);
  const bool is_in_use = true;
  const LockInheritance inheritance = inherit_locks(is_in_use);
  CO_ASSERT_OK(co_await change_directory(*other_client));
  // The lock's shard now counts a session timeout in 6 s. The other shard caches its confirmation for 10 s.
  cluster.get_host(lock_leader_name).get_clock().set_drift(4'000'000);
  co_await sleep_for(ShardOptions().session_timeout / 5 + 1s);
  CO_ASSERT_OK(co_await end_session(file));
  CO_ASSERT_OK(
      co_await next_holder->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock));
  EXPECT_ERROR(co_await change_directory(*other_client), ErrorCode::kIo);
  EXPECT_EQ(co_await get_leader_name(directory_id), directory_leader_name);
}

SIMULATION_TEST_F(LockFencing, RecallsTheConfirmationsOfAnEarlierLeader) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_OK(co_await change_directory(*client));
  const std::string leader_name = co_await get_leader_name(file.get_inode_id());
  cluster.get_host(leader_name).kill();
  cluster.start_node(leader_name);
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await change_directory(*client), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, CommandDoesNotKeepTheLockOfAnEndedMount) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> command, co_await connect_command());
  CO_ASSERT_OK(co_await end_session(file));
  CO_ASSERT_OK(co_await change_directory(*command));
  EXPECT_OK(co_await other_client->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock));
  EXPECT_ERROR(co_await change_directory(*command), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, NextHolderWaitsForTheLeasesThatHideAChangeOfACommand) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> command, co_await connect_command());
  CO_ASSERT_OK(co_await change_directory(*command));
  CO_ASSERT_OK(co_await end_session(file));
  // This lease holder never acknowledges a recall.
  const GetInodeRequest request{
      {.session_id = SessionId{77}}, directory_id, {.should_lease = true, .should_lease_directory = true}};
  const TimePoint lease_end_time = get_time() + ShardOptions().lease_validity_period;
  CO_ASSERT_ASSIGN(const InodeReply leased,
                   co_await cluster.get_connection().call_shard(get_shard_id(directory_id), request));
  CO_ASSERT_TRUE(leased.lease.has_value());
  std::optional<Result<InodeReply>> change_result;
  TaskGroup change;
  change.spawn(store_result(change_directory(*command, 0700), change_result));
  co_await sleep_for(50ms);
  EXPECT_OK(co_await other_client->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock));
  EXPECT_GE(get_time(), lease_end_time);
  co_await change.join();
  EXPECT_OK(*change_result);
}

SIMULATION_TEST_F(LockFencing, WaiterGetsTheLockAfterAFailoverOfTheCachingShard) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> command, co_await connect_command());
  CO_ASSERT_OK(co_await change_directory(*command));
  CO_ASSERT_OK(co_await end_session(file));
  cluster.get_host(co_await get_leader_name(directory_id)).kill();
  EXPECT_OK(co_await other_client->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock,
                                                            /*should_wait=*/true));
  EXPECT_ERROR(co_await change_directory(*command), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, NextMountRenewsTheInheritedLock) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> next_holder, co_await connect_client());
  CO_ASSERT_OK(co_await end_session(file));
  const bool is_in_use = true;
  const LockInheritance inheritance = inherit_locks(is_in_use);
  CO_ASSERT_OK(co_await change_directory(*other_client));
  EXPECT_ERROR(co_await next_holder->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock),
               ErrorCode::kWouldBlock);
}

SIMULATION_TEST_F(LockFencing, NextMountRenewsTheInheritedLockAfterAChangeOfACommand) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> next_holder, co_await connect_client());
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> command, co_await connect_command());
  CO_ASSERT_OK(co_await end_session(file));
  const bool is_in_use = true;
  const LockInheritance inheritance = inherit_locks(is_in_use);
  CO_ASSERT_OK(co_await change_directory(*command));
  CO_ASSERT_OK(co_await change_directory(*other_client));
  EXPECT_ERROR(co_await next_holder->get_namespace().set_lock(root_user, file.get_inode_id(), kFirstByteLock),
               ErrorCode::kWouldBlock);
}

SIMULATION_TEST_F(LockFencing, NextMountCarriesTheFenceAfterTheShardsHaveForgottenHolders) {
  constexpr uint64_t kOtherMountCount = 16500;
  std::set<ShardId> shard_ids;
  {
    CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
    CO_ASSERT_OK(co_await lose_locks(file));
    shard_ids.insert(get_shard_id(file.get_inode_id()));
  }
  client.reset();
  ClusterConnection& connection = other_client->get_connection();
  const uint32_t shard_count = connection.get_map()->get_shard_count();
  shard_ids.insert(get_location_shard(kLocationId, shard_count));
  for (const ShardId shard_id : shard_ids) {
    for (uint64_t index = 1; index <= kOtherMountCount; ++index) {
      // Only expired holders are forgotten.
      if (index == kOtherMountCount / 2) co_await sleep_for(2 * ShardOptions().session_timeout);
      ShardCaller caller(connection);
      RegisterLockHolderRequest request{
          .mount = {(kLocationId + index) * shard_count + to_integer(shard_id) - 1}};
      CO_ASSERT_OK(co_await caller.send_mutation(shard_id, request));
    }
  }
  const LockInheritance inheritance(
      other_client->get_shard_caller(), kLocationId,
      [](const MountIdentity& mount) { return mount.location_id == kLocationId; },
      std::bind_front(&Client::flush_all_files, other_client.get()));
  EXPECT_ERROR(co_await other_client->put_file(root_user, in_root("c"), to_chain("late")), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, NextMountIsFencedAfterManyOtherMountsHaveEndedWithLocks) {
  constexpr uint64_t kOtherMountCount = 16500;
  InodeId inode_id{};
  {
    CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
    CO_ASSERT_OK(co_await lose_locks(file));
    inode_id = file.get_inode_id();
  }
  client.reset();
  ClusterConnection& connection = other_client->get_connection();
  for (uint64_t index = 1; index <= kOtherMountCount; ++index) {
    // Only expired holders are forgotten, the oldest first.
    if (index == 1 || index == kOtherMountCount / 2) co_await sleep_for(2 * ShardOptions().session_timeout);
    ShardCaller caller(connection);
    SetLockRequest request{
        .inode_id = inode_id, .lock = {.mode = LockMode::kShared}, .mount = {kLocationId + index}};
    CO_ASSERT_OK(co_await caller.send_mutation(get_shard_id(inode_id), request));
  }
  bool is_in_use = true;
  const LockInheritance inheritance = inherit_locks(is_in_use);
  EXPECT_ERROR(co_await other_client->put_file(root_user, in_root("c"), to_chain("late")), ErrorCode::kIo);
  is_in_use = false;
  co_await sleep_for(5s);
  EXPECT_OK(co_await other_client->put_file(root_user, in_root("c"), to_chain("recovered")));
}

SIMULATION_TEST_F(LockFencing, RecallsTheConfirmationsOfAHolderBeforeForgettingIt) {
  constexpr uint64_t kOtherMountCount = 16500;
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await make_remote_directory(file));
  CO_ASSERT_ASSIGN(const std::unique_ptr<Client> command, co_await connect_command());
  CO_ASSERT_ASSIGN(const Attributes shared,
                   co_await other_client->put_file(root_user, in_root("b"), ByteChain()));
  CO_ASSERT_EQ(get_shard_id(shared.inode_id), get_shard_id(file.get_inode_id()));
  ClusterConnection& connection = other_client->get_connection();
  for (uint64_t index = 1; index <= kOtherMountCount; ++index) {
    if (index == 1 || index == kOtherMountCount / 2) co_await sleep_for(2 * ShardOptions().session_timeout);
    // The shard forgets its oldest holders within the next 200 requests.
    if (index == kOtherMountCount - 200) CO_ASSERT_OK(co_await change_directory(*command));
    if (index >= kOtherMountCount - 200) CO_ASSERT_OK(co_await end_session(file));
    ShardCaller caller(connection);
    SetLockRequest request{.inode_id = shared.inode_id, .lock = {.mode = LockMode::kShared}};
    CO_ASSERT_OK(co_await caller.send_mutation(get_shard_id(shared.inode_id), request));
  }
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await change_directory(*command), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, RefusedStoresLeaveALaterSaveOfTheNextHolderReadable) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await lose_locks(file));
  CO_ASSERT_OK(co_await file.write(0, to_chain("refused"), WriteSource::kMapping));
  co_await file.flush();
  CO_ASSERT_ASSIGN(OpenFile next_file, co_await other_client->open_file(root_user, in_root("a"), O_RDWR));
  CO_ASSERT_OK(co_await next_file.write(0, to_chain("written")));
  CO_ASSERT_OK(co_await next_file.close());
  file.stop_reporting();
  co_await file.flush();
  CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_layout(file.get_inode_id()));
  EXPECT_EQ(reply.layout->failed_save, FailedSave::kWrites);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "written"));
}

SIMULATION_TEST_F(LockFencing, OutlastsTheReleaseOfOneOfTwoRanges) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await set_lock(file, kSecondByteLock));
  CO_ASSERT_OK(co_await set_lock(file, kSecondByteRelease));
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_ERROR(co_await file.truncate(0), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, IdleClientKeepsItsLockThroughARelay) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(const std::string leader_name,
                   co_await cluster.find_leader_name(get_shard_id(file.get_inode_id())));
  simulator.get_network().block(simulator.get_executing_host()->get_name(), leader_name);
  co_await sleep_for(2min);
  EXPECT_OK(co_await file.write(0, to_chain("new")));
  EXPECT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "newtial"));
}

SIMULATION_TEST_F(LockFencing, RefusesTheBufferedWritesOfTheHolderToAnotherFile) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(OpenFile journal, co_await client->open_file(root_user, in_root("b"), O_RDWR | O_CREAT));
  CO_ASSERT_OK(co_await journal.write(0, to_chain("late")));
  CO_ASSERT_OK(co_await lose_locks(file));
  CO_ASSERT_OK(co_await other_client->put_file(root_user, in_root("b"), to_chain("next")));
  journal.stop_reporting();
  EXPECT_ERROR(co_await journal.close(), ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("b")), "next"));
}

SIMULATION_TEST_F(LockFencing, EndsWithTheLastLock) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await set_lock(file, kFirstByteRelease));
  CO_ASSERT_OK(co_await lose_locks(file));
  EXPECT_OK(co_await file.write(0, to_chain("new")));
  EXPECT_OK(co_await file.close());
}

}  // namespace
}  // namespace ridge
