#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/namespace/namespace_client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// One session on a connection of its own.
struct TestClient {
  explicit TestClient(std::unique_ptr<ClusterConnection> cluster_connection)
      : connection(std::move(cluster_connection)), caller(*connection), names(caller) {}

  std::unique_ptr<ClusterConnection> connection;
  ShardCaller caller;
  NamespaceClient names;
};

inline constexpr uint32_t kTestShardCount = 4;
inline const Credentials kRoot;

// A simulated cluster, and helpers that record a test failure if their operation fails.
class NamespaceFixture {
 public:
  Task<Status> start(ShardOptions options = {});
  Task<std::unique_ptr<TestClient>> connect_client(Identity identity = {.role = Role::kAdmin});

  Task<InodeId> create_file(InodeId directory_id, std::string name, uint32_t mode = 0644,
                            Credentials credentials = {});
  Task<InodeId> create_directory(InodeId directory_id, std::string name, uint32_t mode = 0755,
                                 Credentials credentials = {});
  // Creates directories in the root until one is on `shard_id`.
  Task<InodeId> create_directory_on(ShardId shard_id);
  // These return InodeId{} and empty attributes if it does not exist.
  Task<InodeId> find_inode_id(InodeId directory_id, std::string name);
  Task<Attributes> read_attributes(InodeId inode_id);
  // Fails the test if a name is listed twice.
  Task<std::map<std::string, InodeId>> list_directory(InodeId directory_id, uint32_t page_size = 1024);
  Task<> expect_consistent_namespace();

  // Cuts the power of the shard's leader, and restarts that node after the others have elected a new one.
  Task<> fail_over(ShardId shard_id);

  std::unique_ptr<SimulatedCluster> cluster;
  std::unique_ptr<TestClient> client;
  NamespaceClient* names = nullptr;

 private:
  uint32_t directory_count_ = 0;
};

}  // namespace ridge
