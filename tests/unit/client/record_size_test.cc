// Requests that make one stored value as large as a client can. The store aborts at 16 MiB.

#include <fcntl.h>

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr ShardId kShard = get_shard_id(kRootInode);
constexpr uint64_t kRequestCount = 4500;

struct RecordSizes : ClientFixture {
  // The request with sequence number 1 of this session never arrives, so no result is acknowledged.
  static CreateRequest make_request(uint64_t sequence, std::string name,
                                    SessionId session_id = SessionId{77}) {
    return {.header = {.session_id = session_id, .sequence = sequence, .issue_time_s = get_wall_time_s()},
            .directory_id = kRootInode,
            .name = std::move(name)};
  }
  // Its reply has the target of the symbolic link, and it writes nothing else.
  static CreateRequest make_large_reply_request(uint64_t sequence, SessionId session_id = SessionId{77}) {
    CreateRequest request = make_request(sequence, "link", session_id);
    request.create_mode = CreateMode::kOpenExisting;
    return request;
  }
  Task<Status> start_with_symlink() {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await client->get_namespace().make_symlink(root_user, kRootInode, "link", target));
    co_return {};
  }
  Task<Status> fail_over() {
    RIDGE_CO_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(kShard));
    cluster.get_host(leader_name).kill();
    RIDGE_CO_TRY(co_await other_client->put_file(root_user, in_root("after"), to_chain("x")));
    co_return {};
  }

  const std::string target = std::string(kMaxPathLength, 't');
};

SIMULATION_TEST_F(RecordSizes, SymlinksAreCreatedBehindAStalledRequest) {
  CO_ASSERT_OK(co_await start());
  for (uint64_t sequence = 2; sequence < kRequestCount; ++sequence) {
    CreateRequest request = make_request(sequence, std::to_string(sequence));
    request.type = FileType::kSymlink;
    request.symlink_target = target;
    CO_ASSERT_OK(co_await cluster.get_connection().call_shard(kShard, request));
  }
  EXPECT_OK(co_await fail_over());
}

SIMULATION_TEST_F(RecordSizes, LargeResultsWaitForAStalledRequest) {
  CO_ASSERT_OK(co_await start_with_symlink());
  ClusterConnection& connection = cluster.get_connection();
  uint64_t sequence = 2;
  while (co_await with_timeout(1s, connection.call_shard(kShard, make_large_reply_request(sequence))))
    CO_ASSERT_LT(++sequence, kRequestCount);
  CO_ASSERT_OK(co_await fail_over());
  CO_ASSERT_ASSIGN(const InodeReply retry,
                   co_await connection.call_shard(kShard, make_large_reply_request(sequence - 1)));
  EXPECT_EQ(retry.symlink_target, target);
  EXPECT_OK(co_await connection.call_shard(kShard, make_large_reply_request(1)));
  CreateRequest request = make_large_reply_request(sequence);
  request.header.acknowledged_sequence = sequence - 1;
  EXPECT_OK(co_await connection.call_shard(kShard, request));
}

SIMULATION_TEST_F(RecordSizes, ConcurrentLargeResultsOfOneOrManySessionsAllArrive) {
  CO_ASSERT_OK(co_await start_with_symlink());
  // The requests of many sessions then share one log entry.
  for (const std::string& name : cluster.get_meta_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {20ms, 20ms}});
  std::vector<Task<Result<InodeReply>>> calls;
  for (uint64_t index = 0; index < kRequestCount; ++index) {
    calls.push_back(cluster.get_connection().call_shard(
        kShard, make_large_reply_request(1 + index / 16, SessionId{100 + index % 16})));
    if (index % 2 == 0) calls.push_back(client->get_namespace().create(make_large_reply_request(0)));
  }
  for (const Result<InodeReply>& reply : co_await when_all(std::move(calls))) CO_ASSERT_OK(reply);
}

SIMULATION_TEST_F(RecordSizes, HolesDoNotGrowAChunkWithoutBound) {
  constexpr uint32_t kMaxRangeCount = 32;
  for (const std::string& name : cluster.get_meta_names())
    cluster.get_meta_options(name).files.max_range_count = kMaxRangeCount;
  CO_ASSERT_OK(co_await start());
  std::string expected(size_t{20} * kMaxRangeCount, 'x');
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain(expected)));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
  for (uint64_t offset = 0; offset < expected.size(); offset += 2) {
    CO_ASSERT_OK(co_await file.punch_hole({offset, offset + 1}));
    expected[offset] = 0;
    CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_layout(file.get_inode_id()));
    CO_ASSERT_LE(get_current_copy(layout.chunks.front()).data_ranges.size(), kMaxRangeCount + 2);
  }
  EXPECT_TRUE(has_bytes(co_await file.read(0, kChunkSize), expected));
}

}  // namespace
}  // namespace ridge
