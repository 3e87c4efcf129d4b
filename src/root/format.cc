#include "root/format.h"

#include <algorithm>
#include <limits>

namespace ridge {
namespace {

constexpr uint32_t kMinDefaultShardCount = 16;
// The shard count is fixed, so the default leaves room for more nodes (journal/523-default-shard-count.md).
constexpr uint32_t kGrowthFactor = 6;
constexpr uint32_t kMaxGrowthShardCount = 256;
constexpr size_t kMaxNameLength = 255;

Status validate_initial_nodes(const ClusterFormat& format) {
  if (format.meta_nodes.empty())
    return make_error(ErrorCode::kInvalidArgument, "a cluster needs at least one metadata node");
  for (auto node = format.meta_nodes.begin(); node != format.meta_nodes.end(); ++node) {
    RIDGE_TRY(validate_node_name(node->name));
    RIDGE_TRY(validate_meta_address(node->address, format.thread_count));
    for (auto other = format.meta_nodes.begin(); other != node; ++other) {
      if (other->name == node->name)
        return make_error(ErrorCode::kInvalidArgument, "two metadata nodes have the name {}", node->name);
      if (other->address.host == node->address.host &&
          std::abs(other->address.port - node->address.port) < static_cast<int>(format.thread_count)) {
        return make_error(ErrorCode::kInvalidArgument, "the ports of {} and {} overlap: each node uses {}",
                          other->name, node->name, format.thread_count);
      }
    }
  }
  return {};
}

}  // namespace

uint32_t get_balanced_shard_count(uint32_t node_count, uint32_t thread_count) {
  return std::clamp(2 * node_count * thread_count, kMinDefaultShardCount, kMaxShardCount);
}

Result<ClusterFormat> complete_format(ClusterFormat format) {
  if (format.thread_count == 0 || format.thread_count > kMaxMetaThreadCount) {
    return make_error(ErrorCode::kInvalidArgument, "thread_count {} is not between 1 and {}",
                      format.thread_count, kMaxMetaThreadCount);
  }
  RIDGE_TRY(validate_initial_nodes(format));
  const auto node_count = static_cast<uint32_t>(format.meta_nodes.size());
  if (format.shard_count == 0) {
    format.shard_count =
        std::max(get_balanced_shard_count(node_count, format.thread_count),
                 std::min(get_balanced_shard_count(kGrowthFactor * node_count, format.thread_count),
                          kMaxGrowthShardCount));
  }
  if (format.shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count {} is above the limit of {}",
                      format.shard_count, kMaxShardCount);
  }
  format.is_replica_count_fixed = format.replica_count != 0;
  if (format.replica_count == 0) format.replica_count = get_default_replica_count(node_count);
  if (format.replica_count > kMaxReplicaCount) {
    return make_error(ErrorCode::kInvalidArgument, "replica_count {} is above the limit of {}",
                      format.replica_count, kMaxReplicaCount);
  }
  if (format.domain_count == 0) return make_error(ErrorCode::kInvalidArgument, "domain_count must not be 0");
  return format;
}

ClusterMap make_initial_map(const ClusterFormat& format, uint64_t cluster_id) {
  ClusterMap map{.epoch = 1, .cluster_id = cluster_id, .meta_thread_count = format.thread_count};
  const auto node_count = static_cast<uint32_t>(format.meta_nodes.size());
  for (uint32_t index = 0; index < node_count; ++index) {
    const InitialMetaNode& node = format.meta_nodes[index];
    map.meta_nodes.push_back(
        {.id = MetaNodeId{index + 1}, .epoch = 1, .name = node.name, .address = node.address, .is_up = true});
  }
  // Round robin in thread-major order is even over the nodes both within each thread and in total.
  map.shards.resize(format.shard_count + 1);
  uint32_t leader_index = 0;
  for (uint32_t thread_index = 0; thread_index < format.thread_count; ++thread_index) {
    for (uint32_t id = thread_index; id <= format.shard_count; id += format.thread_count, ++leader_index) {
      map.shards[id] = {.id = ShardId{id}, .epoch = 1};
      for (uint32_t offset = 0; offset < std::min(format.replica_count, node_count); ++offset)
        map.shards[id].replicas.push_back(MetaNodeId{(leader_index + offset) % node_count + 1});
    }
  }
  return map;
}

Status validate_node_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameLength &&
      std::ranges::all_of(name, [](char character) { return character > ' ' && character <= '~'; })) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the name {:?} does not have 1 to {} printable ASCII characters other than space",
                    name.substr(0, kMaxNameLength + 1), kMaxNameLength);
}

Status validate_meta_address(const Address& address, uint32_t thread_count) {
  if (!address.host.empty() && address.port > 0 &&
      address.port + thread_count - 1 <= std::numeric_limits<uint16_t>::max()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the metadata address {} needs a host and the first of {} consecutive ports",
                    format_address(address), thread_count);
}

}  // namespace ridge
