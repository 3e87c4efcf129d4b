#include <fcntl.h>

#include "client/namespace/content_leases.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr Duration kWaitPeriod = 3s;

// A mount on the host "mount" has files open, and caches their sizes and pages as a kernel does. `client`
// changes them.
class ContentLeasing : public ClientFixture, private ExternalCache {
 public:
  ~ContentLeasing() override { get_mount_host().kill(); }

  Task<Status> start_with_files(size_t file_count = 1) {
    RIDGE_CO_TRY(co_await start());
    // New directories rotate over the shards.
    for (size_t index = 0; index < file_count; ++index) {
      RIDGE_CO_ASSIGN(const InodeReply directory, co_await client->get_namespace().make_directory(
                                                      root_user, kRootInode, std::to_string(index), 0755));
      links.push_back({directory.attributes.inode_id, "a"});
      RIDGE_CO_ASSIGN(const Attributes file, co_await client->put_file(root_user, links.back(), ByteChain()));
      inode_id = file.inode_id;
    }
    get_mount_host().start_process([this] { return run_mount(); });
    if (co_await wait_until([this] { return cached_page_ids.size() == links.size(); }, 1s)) co_return {};
    co_return Error{ErrorCode::kTimeout, "the mount has not opened its files"};
  }

  static SimulatedHost& get_mount_host() { return get_simulator().get_host("mount"); }
  Task<Result<Attributes>> put_bytes(size_t size) {
    return client->put_file(root_user, links.back(), to_chain(make_random_data(size)));
  }

  Task<> extend_file(uint64_t size) {
    CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.size = size}));
    EXPECT_GE(cached_size, size);
  }

  uint64_t get_renewal_count() const { return leases_->get_renewal_count(); }

  Task<> cache_pages() {
    should_cache_pages_ = true;
    EXPECT_TRUE(co_await wait_until([this] { return !should_cache_pages_; }, 60s));
  }

  std::vector<Link> links;
  bool uses_leases = true;
  int drop_count = 0;
  int refresh_count = 0;
  InodeId inode_id{};  // Of the last link.
  uint64_t cached_size = 0;
  uint32_t cached_mode = 0;
  std::set<InodeId> cached_page_ids;
  Duration refresh_delay = 200ms;
  bool should_close_files = false;

 private:
  Task<> run_mount() {
    CO_ASSERT_ASSIGN(const auto mount, co_await connect_client({.uses_leases = uses_leases}));
    mount_ = mount.get();
    ContentLeases leases(mount->get_shard_caller(), mount->get_namespace().get_leases(), *this);
    leases_ = &leases;
    std::vector<OpenFile> files;
    for (const Link& link : links) {
      const uint64_t recall_count = leases.get_recall_count();
      CO_ASSERT_ASSIGN(OpenFile file, co_await mount->open_file(root_user, link, O_RDONLY));
      CO_ASSERT_OK(co_await leases.add_file(file.get_cached_attributes(), recall_count));
      cached_page_ids.insert(files.emplace_back(std::move(file)).get_inode_id());
    }
    for (; !should_close_files; co_await sleep_for(100ms)) {
      if (!should_cache_pages_) continue;
      CO_ASSERT_OK(co_await leases.lease_pages(inode_id));
      cached_page_ids.insert(inode_id);
      should_cache_pages_ = false;
    }
    for (const OpenFile& file : std::exchange(files, {})) leases.remove_file(file.get_inode_id());
    co_await sleep_for(1h);
  }

  Task<> flush_leased_writes(InodeId /*inode_id*/) override { co_return; }
  Task<> drop_pages(InodeId changed_id) override {
    cached_page_ids.erase(changed_id);
    ++drop_count;
    co_return;
  }
  Task<> refresh_size(InodeId changed_id) override {
    ++refresh_count;
    co_await sleep_for(refresh_delay);
    CO_ASSERT_ASSIGN(const InodeReply reply, co_await mount_->get_namespace().get_inode({}, changed_id));
    cached_size = reply.attributes.size;
    cached_mode = reply.attributes.mode;
  }

  Client* mount_ = nullptr;
  ContentLeases* leases_ = nullptr;
  bool should_cache_pages_ = false;
};

SIMULATION_TEST_F(ContentLeasing, EveryKindOfSaveWaitsForTheRefresh) {
  CO_ASSERT_OK(co_await start_with_files());
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_EQ(cached_size, 1U);
  CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.size = 2}));
  EXPECT_EQ(cached_size, 2U);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, inode_id, O_WRONLY | O_TRUNC));
  EXPECT_EQ(cached_size, 0U);
  CO_ASSERT_OK(co_await file.write(0, to_chain("abc")));
  CO_ASSERT_OK(co_await file.sync());
  EXPECT_EQ(cached_size, 3U);
  CO_ASSERT_OK(co_await file.append(to_chain("d")));
  CO_ASSERT_OK(co_await file.sync());
  EXPECT_EQ(cached_size, 4U);
  CO_ASSERT_OK(co_await file.truncate(5));
  EXPECT_EQ(std::exchange(cached_size, 0), 5U);
  co_await cache_pages();
  CO_ASSERT_OK(co_await file.punch_hole({0, 2}));
  EXPECT_FALSE(cached_page_ids.contains(inode_id));
  EXPECT_EQ(cached_size, 5U);
}

SIMULATION_TEST_F(ContentLeasing, DISABLED_SuccessiveExtensionsRecallAnIdleMountOnce) {
  CO_ASSERT_OK(co_await start_with_files());
  refresh_count = 0;
  for (size_t size = 1; size <= 10; ++size) CO_ASSERT_OK(co_await put_bytes(size));
  EXPECT_LE(refresh_count, 1) << "each extension recalls the mount";
}

SIMULATION_TEST_F(ContentLeasing, OverwriteRecallsOnlyAMountThatHasCachedPagesSinceItsLastRecall) {
  // A lease on the inode would count as an open.
  uses_leases = false;
  CO_ASSERT_OK(co_await start_with_files());
  CO_ASSERT_OK(co_await put_bytes(8));
  for (int round = 1; round <= 3; ++round) {
    for (int index = 0; index < 5; ++index) CO_ASSERT_OK(co_await put_bytes(8));
    EXPECT_EQ(drop_count, round);
    co_await sleep_for(2 * kKeepAliveInterval);
    CO_ASSERT_OK(co_await put_bytes(8));
    EXPECT_EQ(drop_count, round);
    co_await cache_pages();
    CO_ASSERT_OK(co_await put_bytes(8));
    EXPECT_FALSE(cached_page_ids.contains(inode_id));
  }
}

SIMULATION_TEST_F(ContentLeasing, ConcurrentSavesShareTheirRecalls) {
  CO_ASSERT_OK(co_await start_with_files());
  TaskGroup saves;
  for (uint64_t size = 1; size <= 50; ++size, co_await sleep_for(2ms)) saves.spawn(extend_file(size));
  co_await saves.join();
  EXPECT_EQ(drop_count, 2);
}

SIMULATION_TEST_F(ContentLeasing, OverwriteThatClearsASetIdBitWaitsForTheRefresh) {
  CO_ASSERT_OK(co_await start_with_files());
  CO_ASSERT_OK(co_await put_bytes(8));
  CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.mode = 04777}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({.user_id = 1000}, inode_id, O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, to_chain("a")));
  CO_ASSERT_OK(co_await file.sync());
  EXPECT_EQ(cached_mode, 0777U);
}

SIMULATION_TEST_F(ContentLeasing, PutThroughANameOnAnotherShardWaitsForTheRefresh) {
  CO_ASSERT_OK(co_await start_with_files(2));
  const Link link{links.front().directory_id, "b"};
  CO_ASSERT_NE(get_shard_id(link.directory_id), get_shard_id(inode_id));
  CO_ASSERT_OK(co_await client->get_namespace().rename(root_user, std::exchange(links.back(), link), link));
  CO_ASSERT_OK(co_await put_bytes(7));
  EXPECT_EQ(cached_size, 7U);
}

SIMULATION_TEST_F(ContentLeasing, BackgroundCommitRefreshesTheCache) {
  CO_ASSERT_OK(co_await start_with_files());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, inode_id, O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, to_chain("abc")));
  EXPECT_TRUE(co_await wait_until([&] { return cached_size == 3; }, 10s));
}

SIMULATION_TEST_F(ContentLeasing, PagesOutlastChangesOfTimesAndMirrors) {
  CO_ASSERT_OK(co_await start_with_files());
  CO_ASSERT_OK(co_await put_bytes(1));
  cached_page_ids.insert(inode_id);
  CO_ASSERT_OK(co_await wait_until_protected());
  CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.modification_time = TimeChange{}}));
  CO_ASSERT_OK(co_await client->open_file(root_user, inode_id, O_RDWR));
  co_await sleep_for(90s);
  EXPECT_EQ(cached_page_ids.size(), 1U);
  CO_ASSERT_OK(co_await put_bytes(2));
  EXPECT_EQ(cached_page_ids.size(), 0U);
}

SIMULATION_TEST_F(ContentLeasing, SavesWaitForTheRefreshAcrossFailovers) {
  CO_ASSERT_OK(co_await start_with_files());
  for (uint64_t size = 1; size <= 12; size += 3) {
    CO_ASSERT_ASSIGN(const std::string leader_name,
                     co_await cluster.find_leader_name(get_shard_id(inode_id)));
    cluster.get_host(leader_name).crash();
    for (const uint64_t new_size : {size, size + 1, size + 2}) {
      CO_ASSERT_OK(co_await put_bytes(new_size));
      EXPECT_EQ(cached_size, new_size);
    }
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
}

SIMULATION_TEST_F(ContentLeasing, ChangesOfTheModeWaitForTheRefreshAcrossFailovers) {
  CO_ASSERT_OK(co_await start_with_files());
  for (const uint32_t mode : {0600, 0644, 0600, 0644}) {
    CO_ASSERT_ASSIGN(const std::string leader_name,
                     co_await cluster.find_leader_name(get_shard_id(inode_id)));
    cluster.get_host(leader_name).crash();
    for (const uint32_t new_mode : {mode, 0400U}) {
      CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.mode = new_mode}));
      EXPECT_EQ(cached_mode, new_mode);
    }
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
}

SIMULATION_TEST_F(ContentLeasing, IsolatedMountCostsOneWaitAndDropsItsPagesInTime) {
  CO_ASSERT_OK(co_await start_with_files(8));
  simulator.get_network().isolate("mount");
  const TimePoint start_time = get_time();
  for (const Link& link : links) {
    CO_ASSERT_ASSIGN(const Attributes file, co_await client->put_file(root_user, link, to_chain("x")));
    EXPECT_FALSE(cached_page_ids.contains(file.inode_id));
  }
  EXPECT_LT(get_time() - start_time, kWaitPeriod + 200ms);
  EXPECT_EQ(cached_size, 0U);

  // Long enough for the session to expire.
  co_await sleep_for(45s);
  simulator.get_network().heal();
  EXPECT_TRUE(co_await wait_until([&] { return cached_size == 1; }, 10s));
  co_await sleep_for(kWaitPeriod);
  CO_ASSERT_OK(co_await put_bytes(3));
  EXPECT_EQ(cached_size, 3U);
}

SIMULATION_TEST_F(ContentLeasing, IdleMountRenewsOnOneShard) {
  uses_leases = false;
  CO_ASSERT_OK(co_await start_with_files(4));
  co_await sleep_for(30s);
  const uint64_t renewal_count = get_renewal_count();
  co_await sleep_for(80s);
  EXPECT_THAT(get_renewal_count() - renewal_count, testing::AllOf(testing::Ge(99), testing::Le(101)));
  EXPECT_EQ(drop_count, 0);
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_EQ(cached_size, 1U);
}

SIMULATION_TEST_F(ContentLeasing, FirstRenewalDelegatesAShard) {
  uses_leases = false;
  CO_ASSERT_OK(co_await start_with_files(4));
  // The renewal shard has two more renewals in this time.
  co_await sleep_for(2s);
  EXPECT_EQ(get_renewal_count(), links.size() + 2);
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_EQ(cached_size, 1U);
}

SIMULATION_TEST_F(ContentLeasing, DelegatedShardWaitsOutAnIsolatedMountAlsoAfterAFailover) {
  CO_ASSERT_OK(co_await start_with_files(4));
  for (const bool should_fail_over : {false, true}) {
    co_await sleep_for(30s);
    co_await cache_pages();
    CO_ASSERT_ASSIGN(const std::string leader_name,
                     co_await cluster.find_leader_name(get_shard_id(inode_id)));
    simulator.get_network().isolate("mount");
    if (should_fail_over) cluster.get_host(leader_name).kill();
    const TimePoint start_time = get_time();
    CO_ASSERT_OK(co_await put_bytes(1));
    EXPECT_FALSE(cached_page_ids.contains(inode_id));
    EXPECT_LT(get_time() - start_time, (should_fail_over ? 2 : 1) * kWaitPeriod + 200ms);
    simulator.get_network().heal();
  }
}

SIMULATION_TEST_F(ContentLeasing, SavesWaitForTheRefreshAcrossFailoversOfDelegatedAndRenewalShards) {
  CO_ASSERT_OK(co_await start_with_files(4));
  for (uint32_t size = 1; size <= 8; ++size) {
    co_await sleep_for(30s);
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(ShardId{size % 4 + 1}));
    cluster.get_host(leader_name).crash();
    CO_ASSERT_OK(co_await put_bytes(size));
    EXPECT_EQ(cached_size, size);
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
}

SIMULATION_TEST_F(ContentLeasing, SavesWaitForTheRefreshWhileTheSessionKeepsExpiring) {
  for (const std::string& name : cluster.get_meta_names())
    cluster.get_meta_options(name).shard.session_timeout = kKeepAliveInterval / 3;
  CO_ASSERT_OK(co_await start_with_files());
  for (uint64_t size = 1; size <= 10; ++size) {
    co_await sleep_for(get_random_duration(0s, kKeepAliveInterval));
    CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.size = size}));
    EXPECT_EQ(cached_size, size);
  }
}

SIMULATION_TEST_F(ContentLeasing, SaveWaitsForTheSlowRefreshOfARunningMount) {
  CO_ASSERT_OK(co_await start_with_files());
  refresh_delay = 45s;
  for (const size_t size : {1, 2}) {
    CO_ASSERT_OK(co_await put_bytes(size));
    EXPECT_EQ(cached_size, size);
  }
}

SIMULATION_TEST_F(ContentLeasing, StuckRefreshDelaysOnlyItsOwnFile) {
  CO_ASSERT_OK(co_await start_with_files());
  const InodeId stuck_id = inode_id;
  refresh_delay = 300s;
  TimePoint start_time = get_time();
  EXPECT_ERROR(co_await put_bytes(1), ErrorCode::kTimeout);
  EXPECT_LT(get_time() - start_time, 60s + 200ms);
  EXPECT_FALSE(cached_page_ids.contains(stuck_id));
  links.back().name = "other";
  start_time = get_time();
  for (const size_t size : {1, 2}) CO_ASSERT_OK(co_await put_bytes(size));
  EXPECT_LT(get_time() - start_time, 200ms);
}

SIMULATION_TEST_F(ContentLeasing, MountCatchesUpAfterAStuckRefresh) {
  CO_ASSERT_OK(co_await start_with_files());
  refresh_delay = 180s;
  for (const size_t size : {1, 2}) EXPECT_ERROR(co_await put_bytes(size), ErrorCode::kTimeout);
  EXPECT_EQ(cached_size, 0U);
  co_await sleep_for(std::exchange(refresh_delay, 200ms));
  EXPECT_EQ(cached_size, 2U);
  CO_ASSERT_OK(co_await put_bytes(3));
  EXPECT_EQ(cached_size, 3U);
}

SIMULATION_TEST_F(ContentLeasing, MountThatHasClosedItsFilesAnswersANewLeader) {
  CO_ASSERT_OK(co_await start_with_files());
  should_close_files = true;
  co_await sleep_for(40s);
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(get_shard_id(inode_id)));
  cluster.get_host(leader_name).kill();
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_LT(get_time() - start_time, kWaitPeriod);
}

SIMULATION_TEST_F(ContentLeasing, MountWithoutOpenFilesDelaysNoFailover) {
  CO_ASSERT_OK(co_await start_with_files());
  should_close_files = true;
  co_await sleep_for(60s);
  get_mount_host().pause();
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(get_shard_id(inode_id)));
  cluster.get_host(leader_name).kill();
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_LT(get_time() - start_time, kWaitPeriod);
}

struct NoCache final : ExternalCache {
  Task<> flush_leased_writes(InodeId /*inode_id*/) override { co_return; }
  Task<> drop_pages(InodeId /*inode_id*/) override { co_return; }
  Task<> refresh_size(InodeId /*inode_id*/) override { co_return; }
};

SIMULATION_TEST_F(ContentLeasing, ReportsAChangeBetweenTheOpenAndTheLease) {
  CO_ASSERT_OK(co_await start_with_files());
  NoCache cache;
  ContentLeases leases(other_client->get_shard_caller(), other_client->get_namespace().get_leases(), cache);
  for (const bool should_change : {true, false, true}) {
    const uint64_t recall_count = leases.get_recall_count();
    CO_ASSERT_ASSIGN(const OpenFile file, co_await other_client->open_file(root_user, inode_id, O_RDONLY));
    if (should_change) CO_ASSERT_OK(co_await put_bytes(1));
    CO_ASSERT_ASSIGN(const bool has_changed,
                     co_await leases.add_file(file.get_cached_attributes(), recall_count));
    EXPECT_EQ(has_changed, should_change);
    leases.remove_file(inode_id);
  }
}

}  // namespace
}  // namespace ridge
