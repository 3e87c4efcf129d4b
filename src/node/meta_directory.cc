#include "node/meta_directory.h"

#include <algorithm>

#include "base/checksum.h"
#include "cluster/map_changes.h"
#include "node/meta_disk_monitor.h"
#include "node/server_connection.h"
#include "node/version_follower.h"

namespace ridge {
namespace {

constexpr std::string_view kMagic = "RidgeFS metadata node";
constexpr Duration kDirectoryCheckInterval = 2s;

struct IdentityFile {
  std::string magic;
  uint32_t format_version = 0;
  std::string encoded_identity;
  uint32_t checksum = 0;  // Of `encoded_identity`.
};

std::string get_identity_path(const MetaNodeOptions& options) { return options.data_directory + "/node"; }

Task<Result<std::unique_ptr<DiskFile>>> lock_directory(const std::string& directory) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_TRY(co_await file_system.create_directories(directory));
  auto file = co_await retry_while_in_use([&] {
    return file_system.open(directory + "/lock",
                            {.should_create = true, .should_lock = true, .should_lock_directory = true});
  });
  if (file.has_error_code(ErrorCode::kWouldBlock))
    co_return make_error(ErrorCode::kWouldBlock, "the data directory {} is in use by another process",
                         directory);
  co_return file;
}

// Returns the name of an entry that an empty data directory does not have, or an empty string.
Task<Result<std::string>> find_existing_entry(std::string directory) {
  RIDGE_CO_ASSIGN(const auto names,
                  co_await get_runtime().get_file_system().list_directory(std::move(directory)));
  const auto name = std::ranges::find_if(names, [](const auto& entry) {
    return entry != "lock" && entry != "node.tmp" && entry != "lost+found";
  });
  co_return name == names.end() ? std::string() : *name;
}

Task<Status> write_identity(const MetaNodeOptions& options, const MetaIdentity& identity) {
  const std::string encoded_identity = encode(identity);
  return replace_file(get_identity_path(options),
                      encode(IdentityFile{std::string(kMagic), kMinFormatVersion, encoded_identity,
                                          compute_checksum(encoded_identity)}));
}

// Raises the version in the file, so that programs before kMinFormatVersion refuse the directory.
Task<Result<MetaIdentity>> load_identity(const MetaNodeOptions& options, std::string_view contents) {
  const Result<IdentityFile> file = decode<IdentityFile>(contents);
  if (file && file->magic == kMagic)
    RIDGE_CO_TRY(check_format_version(options.data_directory, file->format_version));
  if (!file || file->magic != kMagic || file->checksum != compute_checksum(file->encoded_identity)) {
    co_return make_error(ErrorCode::kCorrupt, "{} is damaged; empty the directory to rejoin as a new node",
                         get_identity_path(options));
  }
  RIDGE_CO_ASSIGN(MetaIdentity identity, decode<MetaIdentity>(file->encoded_identity));
  if (identity.cluster_id != options.node.cluster_secret.cluster_id) {
    co_return make_error(ErrorCode::kUnauthenticated,
                         "{} belongs to cluster {:016x}, but the secret is that of cluster {:016x}",
                         options.data_directory, identity.cluster_id, options.node.cluster_secret.cluster_id);
  }
  if (file->format_version >= kMinFormatVersion) co_return identity;
  // Without a reserve, the write shows whether the disk has space.
  std::ignore = co_await release_start_reserve(get_thread_directory(options, 0));
  RIDGE_CO_TRY(co_await write_identity(options, identity));
  co_return identity;
}

Task<Result<MetaIdentity>> join_cluster(const MetaNodeOptions& options, const MetaDirectory& directory) {
  RIDGE_CO_ASSIGN(const std::string existing_entry, co_await find_existing_entry(options.data_directory));
  if (!existing_entry.empty()) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "{} contains {:?} but is not the data directory of a metadata node; use an empty directory",
        options.data_directory, existing_entry);
  }
  // The root group takes a known address as proof that the node which had it is gone.
  RIDGE_CO_TRY(co_await listen_for_thread(options.node, 0));
  TaskGroup tasks;
  tasks.spawn(announce_lost_log(options, 0));
  spdlog::info("{} is empty, so the node joins the running cluster as a new node", options.data_directory);
  RIDGE_CO_ASSIGN(const auto connection, co_await connect_as_server(options.node));
  const RegisterMetaNodeRequest request{.name = select_node_name(options, *connection->get_map(), {}),
                                        .address = options.node.address,
                                        .join_nonce = get_runtime().get_random()() | 1,
                                        .max_format_version = options.node.transport.max_format_version,
                                        .data_directory = options.data_directory,
                                        .mount_point = directory.mount_point};
  RIDGE_CO_ASSIGN(const RegisterMetaNodeReply reply, co_await register_with_root(*connection, request));
  const ClusterMap& map = *connection->get_map();
  const MetaIdentity identity{map.cluster_id, reply.id, map.meta_thread_count};
  RIDGE_CO_TRY(co_await check_directory_identity(options, directory));
  RIDGE_CO_TRY(co_await write_identity(options, identity));
  co_return identity;
}

// The cluster may be waiting for the node's disk, so a mount of that disk must end the wait for the cluster.
Task<Result<MetaIdentity>> join_unless_mounted(const MetaNodeOptions& options,
                                               const MetaDirectory& directory) {
  std::optional<Result<MetaIdentity>> identity;
  Event finished;
  TaskGroup tasks;
  tasks.spawn(store_result(join_cluster(options, directory), identity, &finished));
  while (!co_await finished.wait_until(get_time() + kDirectoryCheckInterval))
    RIDGE_CO_TRY(co_await check_directory_identity(options, directory));
  co_return *identity;
}

Task<Result<MetaDirectory>> try_open_directory(const MetaNodeOptions& options) {
  FileSystem& file_system = get_runtime().get_file_system();
  MetaDirectory directory;
  RIDGE_CO_ASSIGN(directory.lock_file, co_await lock_directory(options.data_directory));
  RIDGE_CO_ASSIGN(directory.inode_identity, co_await file_system.get_identity(options.data_directory, "."));
  RIDGE_CO_ASSIGN(directory.mount_point, co_await file_system.find_mount_point(options.data_directory));
  RIDGE_CO_TRY(
      co_await check_directory_version(options.data_directory, options.node.transport.max_format_version));
  const Result<std::string> contents = co_await read_whole_file(get_identity_path(options));
  if (contents.has_error_code(ErrorCode::kNotFound)) {
    RIDGE_CO_ASSIGN(directory.identity, co_await join_unless_mounted(options, directory));
  } else {
    RIDGE_CO_TRY(contents);
    RIDGE_CO_ASSIGN(directory.identity, co_await load_identity(options, *contents));
  }
  RIDGE_CO_TRY(validate_meta_address(options.node.address, directory.identity.thread_count));
  co_return directory;
}

}  // namespace

Task<Status> format_meta_directory(const MetaNodeOptions& options, ClusterFormat format,
                                   StoreOpener open_store, GroupFormatter create_groups) {
  RIDGE_CO_ASSIGN(format, complete_format(std::move(format)));
  const ClusterMap map = make_initial_map(format, options.node.cluster_secret.cluster_id);
  const auto node = std::ranges::find(map.meta_nodes, options.node.name, &MetaNodeInfo::name);
  if (node == map.meta_nodes.end())
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not an initial metadata node",
                         options.node.name);
  RIDGE_CO_ASSIGN(const auto lock_file, co_await lock_directory(options.data_directory));
  RIDGE_CO_ASSIGN(const std::string existing_entry, co_await find_existing_entry(options.data_directory));
  if (!existing_entry.empty()) {
    co_return make_error(ErrorCode::kAlreadyExists, "cannot format {}: it contains {:?}",
                         options.data_directory, existing_entry);
  }
  for (uint32_t thread_index = 0; thread_index < format.thread_count; ++thread_index) {
    std::vector<GroupDefinition> groups;
    for (uint32_t id = thread_index; id < map.shards.size(); id += format.thread_count) {
      if (std::ranges::count(map.shards[id].replicas, node->id) > 0)
        groups.push_back({ShardId{id}, get_group_members(map, ShardId{id})});
    }
    RIDGE_CO_ASSIGN(const auto store, co_await open_thread_store(options, thread_index, open_store));
    RIDGE_CO_TRY(co_await create_groups(*store, std::move(groups)));
  }
  co_return co_await write_identity(options, {map.cluster_id, node->id, format.thread_count, format});
}

Task<Result<MetaDirectory>> open_meta_directory(const MetaNodeOptions& options) {
  RIDGE_CO_TRY(validate_node_name(options.node.name));
  for (;;) {
    Result<MetaDirectory> directory = co_await try_open_directory(options);
    if (!directory.has_error_code(ErrorCode::kConflict)) co_return directory;
    spdlog::warn("{}", directory.error().message);
  }
}

std::string select_node_name(const MetaNodeOptions& options, const ClusterMap& map, MetaNodeId node_id) {
  if (!options.has_default_name) return options.node.name;
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (!node.is_removed && node.address == options.node.address) return node.name;
  }
  // A disk that has moved to this node's former address has taken over its name.
  const MetaNodeInfo* self = find_meta_node(map, node_id);
  const auto has_taken_name = [&](const MetaNodeInfo& node) {
    return node.id != node_id && !node.is_removed && node.name == self->name;
  };
  if (self != nullptr && std::ranges::none_of(map.meta_nodes, has_taken_name)) return self->name;
  // A new host takes over the name of a node that is no longer listed, and thereby replaces it.
  const auto is_name_reserved = [&](const std::string& name) {
    return std::ranges::any_of(map.meta_nodes, [&](const MetaNodeInfo& node) {
      return node.name == name && !node.is_removed &&
             (name != options.node.name || std::ranges::count(options.node.meta_addresses, node.address) > 0);
    });
  };
  std::string name = options.node.name;
  for (size_t index = options.node.meta_addresses.size(); is_name_reserved(name); ++index)
    name = fmt::format("meta-{}", index);
  return name;
}

Task<> announce_lost_log(const MetaNodeOptions& options, uint32_t thread_index) {
  auto listener = co_await listen_for_thread(options.node, thread_index);
  if (!listener) co_return spdlog::warn("{}", listener.error().message);
  RpcServer server(std::move(*listener), options.node.cluster_secret, options.node.transport);
  co_await serve_without_log(server);
}

Task<Result<std::unique_ptr<KeyValueStore>>> open_thread_store(const MetaNodeOptions& options,
                                                               uint32_t thread_index,
                                                               const StoreOpener& open_store) {
  const std::string directory = get_thread_directory(options, thread_index);
  RIDGE_CO_TRY(co_await get_runtime().get_file_system().create_directories(directory));
  co_return co_await open_store(get_store_directory(options, thread_index));
}

Task<Status> check_directory_identity(const MetaNodeOptions& options, const MetaDirectory& directory) {
  const auto identity = co_await get_runtime().get_file_system().get_identity(options.data_directory, ".");
  if (!identity || *identity == directory.inode_identity) co_return {};
  co_return make_error(
      ErrorCode::kConflict,
      "{} was mounted over, unmounted or replaced while the node ran, so the node must start again",
      options.data_directory);
}

Task<Status> watch_directory(const MetaNodeOptions& options, const MetaDirectory& directory,
                             uint32_t thread_index) {
  FileSystem& file_system = get_runtime().get_file_system();
  for (;;) {
    co_await sleep_for(kDirectoryCheckInterval);
    RIDGE_CO_TRY(co_await check_directory_identity(options, directory));
    if ((co_await file_system.open(get_identity_path(options), {})).has_error_code(ErrorCode::kNotFound))
      break;
    const auto names = co_await file_system.list_directory(get_log_directory(options, thread_index));
    if (names ? names->empty() : names.has_error_code(ErrorCode::kNotFound)) break;
  }
  co_return make_error(
      ErrorCode::kNotFound,
      "files of {} were deleted while the node ran; empty the directory to rejoin as a new node",
      options.data_directory);
}

std::string get_thread_directory(const MetaNodeOptions& options, uint32_t thread_index) {
  return fmt::format("{}/thread-{}", options.data_directory, thread_index);
}

std::string get_store_directory(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/store";
}

std::string get_log_directory(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/log";
}

std::vector<GroupMember> get_group_members(const ClusterMap& map, ShardId shard_id) {
  std::vector<GroupMember> members;
  for (const MetaNodeId id : map.shards[to_integer(shard_id)].replicas)
    members.push_back({id, get_replica_address(map, *find_meta_node(map, id), shard_id)});
  return members;
}

}  // namespace ridge
