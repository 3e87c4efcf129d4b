#include "meta/records.h"
#include "meta/trash/trash_table.h"
#include "replica/consistency_monitor.h"
#include "support/memory_leadership.h"
#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

class TrashExpiry : public TrashFixture {
 protected:
  Task<> purge_entry(TrashListing entry) const {
    const Result<EmptyReply> reply = co_await client->get_shard_caller().call_mutation(
        get_shard_id(entry.id.inode_id), PurgeTrashRequest{{}, entry.id, entry.purge_token});
    if (!reply) EXPECT_ERROR(reply, ErrorCode::kNotFound);
  }

  static TrashRecord make_record(std::string name) {
    return {{{kRootInode, std::move(name)}, WallTime(1s), InodeId{1000}}, {.retention = 1s}};
  }

  void put_record(const TrashRecord& record) {
    store.put(
        make_key(KeyPrefix::kExtended, ExtendedKey::kTrashEntry, kRootInode, make_trash_position(record.id)),
        encode(record));
    put_expiry_key(record, get_expiry_time(record));
  }

  void put_expiry_key(const TrashRecord& record, WallTime time) {
    store.put(make_key(KeyPrefix::kExtended, ExtendedKey::kTrashExpiry,
                       static_cast<uint64_t>(time.time_since_epoch().count()), kRootInode,
                       make_trash_position(record.id)),
              {});
  }

  MemoryLeadership store;
};

// The purgers wait for the shards of the crashed node, between their read of an entry and their commit.
SIMULATION_TEST_F(TrashExpiry, PurgeDuringTheExpiryOfADirectoryLeavesNoKey) {
  constexpr Duration kRetention = 10s;
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(
      get_shard_id(kRootInode), SetTrashRetentionRequest{{}, kRootInode, kRetention}));
  NamespaceClient& names = client->get_namespace();
  for (int index = 0; index < 60; ++index)
    CO_ASSERT_OK(co_await names.make_directory({}, kRootInode, std::to_string(index), 0755));
  const TimePoint expiry_time = get_time() + kRetention;
  for (int index = 0; index < 60; ++index)
    CO_ASSERT_OK(co_await names.remove_directory({}, kRootInode, std::to_string(index)));
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  EXPECT_EQ(entries.size(), 60);
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(ShardId{1}));
  co_await sleep_until(expiry_time);
  cluster.get_host(leader_name).crash();
  TaskGroup purges;
  for (const TrashListing& entry : entries) {
    purges.spawn(purge_entry(entry));
    co_await sleep_for(50ms);
  }
  co_await purges.join();
  co_await sleep_for(60s);
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> remaining_entries, co_await list_entries(kRootInode));
  EXPECT_TRUE(remaining_entries.empty());
}

SIMULATION_TEST_F(TrashExpiry, ScansSkipAnEntryThatDoesNotDecode) {
  ConsistencyMonitor::should_abort = false;
  const ConsistencyMonitor monitor(get_current_domain(), nullptr);
  for (const char* name : {"a", "b"}) put_record(make_record(name));
  store.put(make_key(KeyPrefix::kExtended, ExtendedKey::kTrashEntry, kRootInode,
                     make_trash_position(make_record("a").id)),
            "\xff");
  EXPECT_THAT(TrashTable::list_entries(store, kRootInode, {}, {}, 2), testing::SizeIs(1));
  EXPECT_THAT(TrashTable::list_expiring_entries(store, WallTime::max(), 2), testing::SizeIs(1));
  EXPECT_THAT(list_inconsistencies(), testing::Contains(testing::HasSubstr("does not decode")));
  co_return;
}

SIMULATION_TEST_F(TrashExpiry, ScanErasesTheKeysThatBelongToNoEntry) {
  ConsistencyMonitor::should_abort = false;
  const ConsistencyMonitor monitor(get_current_domain(), nullptr);
  for (const char* name : {"b", "d", "e"}) put_record(make_record(name));
  const auto intact_values = store.values;
  for (const char* name : {"a", "b", "c"}) put_expiry_key(make_record(name), WallTime(1s));
  put_expiry_key(make_record("c"), WallTime(2s));
  put_expiry_key(make_record("f"), WallTime(3s));

  const std::vector<TrashRecord> page = TrashTable::list_expiring_entries(store, WallTime::max(), 2);
  CO_ASSERT_TRUE(page.size() == 2);
  EXPECT_EQ(page[0].id.link.name, "b");
  EXPECT_EQ(page[1].id.link.name, "d");
  EXPECT_EQ(TrashTable::list_expiring_entries(store, WallTime::max(), 2, page.back()).size(), 1);
  EXPECT_EQ(store.values, intact_values);
  EXPECT_THAT(list_inconsistencies(), testing::ElementsAre(testing::HasSubstr("expiry key")));
}

SIMULATION_TEST_F(TrashExpiry, RetentionClockStartsNoEarlierThanTheFirstEntry) {
  TrashRecord record = make_record("first");
  const WallTime first_time = record.id.deletion_time = WallTime(2000h);
  put_record(record);
  record.id.deletion_time += 1000h;
  put_record(record);
  EXPECT_EQ(TrashTable::find_clock_start(store, first_time - 1000h), first_time);
  EXPECT_EQ(TrashTable::find_clock_start(store, first_time + 1s), first_time + 1s);
  co_return;
}

}  // namespace
}  // namespace ridge
