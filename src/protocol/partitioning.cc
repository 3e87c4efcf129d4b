#include "protocol/partitioning.h"

#include <xxhash.h>

#include <algorithm>

namespace ridge {
namespace {

// Every partition takes part in chmod and rmdir of the directory.
constexpr uint32_t kMaxPartitionCount = 64;
constexpr size_t kMaxRememberedDirectoryCount = 65536;

uint64_t get_partition_width(uint32_t partition_count) {
  return divide_rounding_up(kEndCursor, partition_count);
}

}  // namespace

DirectoryCursor hash_name(InodeId directory_id, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), to_integer(directory_id)) % kEndCursor;
}

uint32_t get_partition_count(uint32_t shard_count) { return std::min(shard_count, kMaxPartitionCount); }

ShardId get_partition_shard(InodeId directory_id, uint32_t partition_index, uint32_t shard_count) {
  return ShardId{(to_integer(get_shard_id(directory_id)) - 1 + partition_index) % shard_count + 1};
}

uint32_t get_partition_index(DirectoryCursor position, uint32_t partition_count) {
  return static_cast<uint32_t>(position / get_partition_width(partition_count));
}

DirectoryCursor get_partition_begin(uint32_t partition_index, uint32_t partition_count) {
  return std::min(kEndCursor, partition_index * get_partition_width(partition_count));
}

ShardId DirectoryRouter::get_shard(InodeId directory_id, DirectoryCursor position) const {
  if (!partitioned_directories_.contains(directory_id)) return get_shard_id(directory_id);
  return get_partition_shard(directory_id, get_partition_index(position, get_partition_count(shard_count_)),
                             shard_count_);
}

ShardId DirectoryRouter::get_shard(InodeId directory_id, std::string_view name) const {
  return get_shard(directory_id, hash_name(directory_id, name));
}

void DirectoryRouter::mark_partitioned(InodeId directory_id) {
  if (partitioned_directories_.size() >= kMaxRememberedDirectoryCount) partitioned_directories_.clear();
  partitioned_directories_.insert(directory_id);
}

bool DirectoryRouter::update_route(InodeId directory_id, const Error& error, bool& was_reset) {
  if (error.code == ErrorCode::kWrongShard) {
    mark_partitioned(directory_id);
    return true;
  }
  if (was_reset || !partitioned_directories_.contains(directory_id) ||
      error.message != make_missing_directory_error(directory_id).message)
    return false;
  partitioned_directories_.erase(directory_id);
  was_reset = true;
  return true;
}

Error make_missing_directory_error(InodeId directory_id) {
  return make_error(ErrorCode::kNotFound, "no such directory: inode {} has been removed", directory_id);
}

}  // namespace ridge
