// The time is virtual, so these bounds are properties of the protocols.

#include "runtime/task_group.h"
#include "support/seeds.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

// Changes the namespace on all shards, open loop, before, during and after a fault of 12 s.
class LoadRun {
 public:
  Task<> run(uint32_t meta_count, std::function<void()> inject_fault) {
    SimulatedCluster cluster(get_simulator(), {.meta_count = meta_count, .shard_count = 6});
    CO_ASSERT_OK(co_await cluster.start());
    CO_ASSERT_ASSIGN(const auto client,
                     co_await Client::connect({.connection = cluster.get_connection_options()}));
    TaskGroup tasks;
    for (int index = 0; index < 100; ++index) {
      if (index == 10) inject_fault();
      if (index == 70) get_simulator().get_network().heal();
      tasks.spawn(run_operations(*client, std::to_string(index)));
      co_await sleep_for(200ms);
    }
    co_await tasks.join();
    EXPECT_LE(max_latency_ / 1ms, 3000) << slowest_operation_;
  }

 private:
  template <typename T>
  Task<T> measure_latency(std::string operation, Task<T> task) {
    const TimePoint start_time = get_time();
    T result = co_await task;
    if (get_time() - start_time > max_latency_) slowest_operation_ = operation;
    max_latency_ = std::max(max_latency_, get_time() - start_time);
    co_return result;
  }

  Task<> run_operations(Client& client, std::string name) {
    CO_ASSERT_ASSIGN(const InodeReply directory,
                     co_await measure_latency(
                         "mkdir " + name, client.get_namespace().make_directory({}, kRootInode, name, 0755)));
    const Link link{directory.attributes.inode_id, "file"};
    CO_ASSERT_OK(co_await measure_latency("put " + name, client.put_file({}, link, to_chain("contents"))));
    EXPECT_TRUE(has_bytes(co_await measure_latency("get " + name, client.get_file({}, link)), "contents"));
  }

  Duration max_latency_{};
  std::string slowest_operation_;
};

Task<> run_load(uint32_t meta_count, std::function<void()> inject_fault) {
  co_await LoadRun().run(meta_count, std::move(inject_fault));
}

void expect_short_waits(uint32_t meta_count, const std::function<void()>& inject_fault) {
  for (const uint64_t seed : list_test_seeds(1))
    run_simulation([&](Simulator& /*simulator*/) { return run_load(meta_count, inject_fault); }, seed);
}

void block_links(const std::vector<std::string>& sources, const std::vector<std::string>& destinations) {
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations)
      get_simulator().get_network().block(source, destination);
  }
}

TEST(MetadataFaultTime, NodeCannotSendToItsPeers) {
  expect_short_waits(3, [] { block_links({"meta-0"}, {"meta-1", "meta-2"}); });
}

TEST(MetadataFaultTime, NodeCannotHearItsPeers) {
  expect_short_waits(3, [] { block_links({"meta-1", "meta-2"}, {"meta-0"}); });
}

TEST(MetadataFaultTime, NodeCannotSendToAnybody) {
  expect_short_waits(3, [] { block_links({"meta-0"}, {"*"}); });
}

TEST(MetadataFaultTime, NodeCannotHearAnybody) {
  expect_short_waits(3, [] { block_links({"*"}, {"meta-0"}); });
}

TEST(MetadataFaultTime, NodeCannotSendToOnePeer) {
  expect_short_waits(3, [] { block_links({"meta-0"}, {"meta-1"}); });
}

TEST(MetadataFaultTime, TwoOfFiveNodesCannotSendToTheOthers) {
  expect_short_waits(5, [] { block_links({"meta-0", "meta-4"}, {"meta-1", "meta-2", "meta-3"}); });
}

TEST(MetadataFaultTime, TwoOfFiveNodesCannotHearTheOthers) {
  expect_short_waits(5, [] { block_links({"meta-1", "meta-2", "meta-3"}, {"meta-0", "meta-4"}); });
}

TEST(MetadataFaultTime, TwoOfFiveNodesCannotSendToAnybody) {
  expect_short_waits(5, [] { block_links({"meta-0", "meta-4"}, {"*"}); });
}

TEST(MetadataFaultTime, SlowDisk) {
  expect_short_waits(
      3, [] { get_simulator().get_host("meta-0").get_disk().set_conditions({.latency = {5s, 5s}}); });
}

}  // namespace
}  // namespace ridge
