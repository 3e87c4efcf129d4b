// Real processes, sockets and disks.

#include "node/process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "cluster/health.h"
#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

constexpr uint32_t kTargetCount = 5;

class ChildProcess {
 public:
  explicit ChildProcess(const std::function<Status()>& body) : process_id_(fork()) {
    if (process_id_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(body() ? 0 : 1);
  }

  // Returns the status of waitpid().
  int stop(int signal_number) {
    int status = -1;
    kill(process_id_, signal_number);
    waitpid(process_id_, &status, 0);
    return status;
  }

 private:
  pid_t process_id_;
};

class ServerProcess : public testing::Test {
 protected:
  ServerProcess() {
    meta.node = make_node_options("meta-0", 7000);
    meta.data_directory = directory + "/meta";
    storage.node = make_node_options("storage-0", 7100);
    storage.thread_count = 4;
    for (uint32_t index = 0; index < kTargetCount; ++index)
      storage.targets.push_back({fmt::format("{}/target-{}", directory, index), 16 * kMiB});
  }
  ~ServerProcess() override { std::filesystem::remove_all(directory); }

  static NodeOptions make_node_options(std::string name, uint16_t port) {
    // A loopback address of its own keeps concurrent runs apart.
    const std::string host =
        fmt::format("127.{}.{}.{}", 1 + (getpid() >> 16), (getpid() >> 8) % 256, getpid() % 256);
    return {.name = std::move(name),
            .address = {host, port},
            .meta_addresses = {{host, 7000}},
            .cluster_secret = {1}};
  }

  Task<Status> wait_until_ready() {
    RIDGE_CO_ASSIGN(const auto connection,
                    co_await ClusterConnection::connect(
                        {.meta_addresses = meta.node.meta_addresses,
                         .key = derive_key(meta.node.cluster_secret, {.role = Role::kAdmin}),
                         .connect_timeout = 120s}));
    for (const TimePoint deadline = get_time() + 120s;; co_await sleep_for(20ms)) {
      Status status = co_await check_metadata_health(*connection);
      if (status) status = co_await check_storage_health(*connection, {"storage-0"}, kTargetCount);
      if (status || get_time() > deadline) co_return status;
    }
  }

  std::string directory = fmt::format("{}ridge-node-test-{}", testing::TempDir(), getpid());
  MetaNodeOptions meta;
  StorageServerOptions storage;
};

// Formatting starts RocksDB's threads, which a later fork() would not copy, so it runs in a child too.
TEST_F(ServerProcess, RestartsAfterSigkillAndExitsCleanlyOnSigterm) {
  ASSERT_EQ(
      ChildProcess([&] { return format_meta_node(meta, {{{meta.node.name, meta.node.address}}}); }).stop(0),
      0);
  for (const int signal_number : {SIGKILL, SIGTERM, SIGINT}) {
    ChildProcess meta_process([&] { return run_meta_node(meta); });
    ChildProcess storage_process([&] { return run_storage_server(storage); });
    EXPECT_OK(RealRuntime().run(wait_until_ready()));
    const int expected_status = signal_number == SIGKILL ? SIGKILL : 0;
    EXPECT_EQ(meta_process.stop(signal_number), expected_status);
    EXPECT_EQ(storage_process.stop(signal_number), expected_status);
  }
}

TEST_F(ServerProcess, ErrorOfOneThreadStopsTheOthers) {
  RealRuntime runtime;
  const Runtime::Scope scope(runtime);
  const auto listener = runtime.get_network().listen({storage.node.address.host, 7102});
  ASSERT_OK(listener);
  const Status status = run_storage_server(storage);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr(":7102"));
}

}  // namespace
}  // namespace ridge
