#include "storage/garbage_collector.h"

#include <map>
#include <set>

#include "protocol/change_log.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct Collection : StoreFixture {
  Task<Status> start_target() {
    collector.reset();
    RIDGE_CO_TRY(co_await open_store());
    collector.emplace(*store, std::bind_front(&Collection::answer_query, this));
    co_return {};
  }

  Task<Result<GetGrantStatesReply>> answer_query(ShardId shard_id, GetGrantStatesRequest request) {
    ++query_count;
    queried_grant_count += request.grant_ids.size();
    EXPECT_LE(request.grant_ids.size(), 4096);
    co_await sleep_for(unavailable_shard_ids.contains(shard_id) ? 60s : 1ms);
    if (unavailable_shard_ids.contains(shard_id)) co_return Error{ErrorCode::kTimeout, "no leader"};
    GetGrantStatesReply reply;
    for (const GrantId grant_id : request.grant_ids) {
      EXPECT_EQ(get_shard_id(grant_id), shard_id);
      const auto grant = closed_grants.find(grant_id);
      reply.grants.push_back(grant == closed_grants.end() ? GrantState{grant_id}
                                                          : GrantState{grant_id, true, grant->second});
    }
    co_return reply;
  }

  Task<> put_and_record(std::vector<TestBlob> blobs) {
    EXPECT_OK(co_await put_blobs_concurrently(blobs));
    for (const TestBlob& blob : blobs) collector->record_put(blob.get_id());
  }

  Task<bool> wait_for_blob_count(uint64_t count, Duration timeout = 30s) const {
    return wait_until([this, count] { return store->get_status().blob_count == count; }, timeout);
  }

  const GrantId first_grant_id = get_grant_id(TestBlob().get_id());
  // With their bitmaps.
  std::map<GrantId, std::string> closed_grants;
  std::set<ShardId> unavailable_shard_ids;
  uint64_t query_count = 0;
  uint64_t queried_grant_count = 0;
  std::optional<GarbageCollector> collector;
};

SIMULATION_TEST_F(Collection, DeletesOnlyOutsideTheBitmapOfAClosedGrantThenIsIdle) {
  CO_ASSERT_OK(co_await start_target());
  const std::vector<TestBlob> blobs = make_test_blobs(20, 100);
  co_await put_and_record(blobs);
  co_await sleep_for(5min);
  EXPECT_EQ(store->get_status().blob_count, blobs.size());

  closed_grants[first_grant_id] = "\x81\x02";
  CO_ASSERT_TRUE(co_await wait_for_blob_count(3));
  EXPECT_OK(co_await verify_blobs(std::vector{blobs[0], blobs[7], blobs[9]}));
  query_count = 0;
  co_await sleep_for(1h);
  EXPECT_EQ(query_count, 0);

  // A write that arrives after its grant was closed.
  co_await put_and_record({{30, 100}});
  EXPECT_TRUE(co_await wait_for_blob_count(3));
}

SIMULATION_TEST_F(Collection, DeletedBlobThatReappearsAfterARestartIsDeletedAgain) {
  CO_ASSERT_OK(co_await start_target());
  closed_grants[first_grant_id] = "\xff\xff\xff\x7f";
  co_await put_and_record(make_test_blobs(32, 40000));
  CO_ASSERT_TRUE(co_await wait_for_blob_count(31));
  CO_ASSERT_OK(co_await start_target());
  EXPECT_EQ(store->get_status().blob_count, 32);
  EXPECT_TRUE(co_await wait_for_blob_count(31));
}

SIMULATION_TEST_F(Collection, FullPassFindsMissedDeletions) {
  CO_ASSERT_OK(co_await start_target());
  closed_grants[first_grant_id] = "\x07";
  co_await put_and_record(make_test_blobs(3, 100));
  co_await sleep_for(5min);
  closed_grants[first_grant_id] = "\x03";
  collector->request_full_pass();
  EXPECT_TRUE(co_await wait_for_blob_count(2));
}

SIMULATION_TEST_F(Collection, EachAuditIsBoundedAndTogetherTheyCoverAllGrants) {
  CO_ASSERT_OK(co_await start_target());
  constexpr Duration kAuditInterval = 8min;
  collector.emplace(*store, std::bind_front(&Collection::answer_query, this), kAuditInterval);
  std::vector<TestBlob> blobs;
  blobs.reserve(10'001);
  for (uint64_t index = 0; index < 10'000; ++index) blobs.push_back({index * kBlobsPerGrant, 10});
  blobs.push_back({to_integer(get_first_change_log_blob_id(ShardId{1})) - to_integer(first_grant_id), 10});
  for (const TestBlob& blob : blobs) closed_grants[get_grant_id(blob.get_id())] = "\x01";
  co_await put_and_record(blobs);
  co_await sleep_for(1min);
  queried_grant_count = 0;
  closed_grants[get_grant_id(blobs.back().get_id())] = "";
  co_await sleep_for(kAuditInterval);
  EXPECT_LE(queried_grant_count, 2 * GarbageCollector::kMaxAuditedGrantCount + 1);
  EXPECT_EQ(store->get_status().blob_count, blobs.size() - 1);
  for (auto& [grant_id, bitmap] : closed_grants) bitmap = "";
  co_await sleep_for(11 * kAuditInterval);
  EXPECT_EQ(store->get_status().blob_count, 0);
}

SIMULATION_TEST_F(Collection, UnavailableShardDelaysOnlyItsOwnGrants) {
  CO_ASSERT_OK(co_await start_target());
  std::vector<TestBlob> blobs = {{0, 10}};
  for (uint64_t index = 0; index < 5000; ++index) blobs.push_back({index * kBlobsPerGrant, 10, ShardId{2}});
  for (const TestBlob& blob : blobs) closed_grants[get_grant_id(blob.get_id())] = "";
  unavailable_shard_ids = {ShardId{1}};
  co_await put_and_record(blobs);
  CO_ASSERT_TRUE(co_await wait_for_blob_count(1));
  co_await sleep_for(5min);
  EXPECT_OK(co_await verify_blob(blobs[0]));
  unavailable_shard_ids.clear();
  EXPECT_TRUE(co_await wait_for_blob_count(0));
}

}  // namespace
}  // namespace ridge::storage
