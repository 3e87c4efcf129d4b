#pragma once

#include <functional>
#include <string>
#include <vector>

#include "meta/files/file_options.h"
#include "meta/shard_options.h"
#include "replica/host.h"
#include "root/options.h"
#include "rpc/client.h"
#include "storage/target.h"

namespace ridge {

struct NodeOptions {
  std::string name;  // Unique in the cluster, such as "meta-0" or "storage-4".
  // Where peers reach thread 0. Thread i uses port + i. On a storage server, port 0 selects free ports.
  Address address;
  std::string listen_host;              // Empty means address.host.
  std::vector<Address> meta_addresses;  // Of thread 0 of some metadata nodes.
  ClusterSecret cluster_secret;
  TransportOptions transport;
  // Optional. A real process calls it every few seconds on its main thread.
  std::function<void()> release_unused_memory;
};

struct MetaNodeOptions {
  NodeOptions node;
  std::string data_directory;
  RootOptions root;
  // The block cache of all threads together.
  uint64_t cache_bytes = kGiB;
  ReplicaHostOptions replica;  // The node sets `log_directory` and `self`.
  ShardOptions shard;
  FileOptions files;
  // No name is configured, so `node.name` is that of the node's index in `node.meta_addresses`.
  bool has_default_name = false;
};

struct StorageServerOptions {
  NodeOptions node;
  // The host or rack. Empty means the server's name.
  std::string failure_domain;
  std::vector<TargetOptions> targets;
  // The most event loops over which the targets are spread. Each has its own port.
  uint32_t thread_count = 1;
  std::string pool_name;  // Of all targets. Empty means the cluster's default pool.
};

}  // namespace ridge
