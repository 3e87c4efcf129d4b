#pragma once

// Which shard holds a name. A directory's entries are ordered by a hash of their names. They are on the shard
// of its inode until it is partitioned, once and for good, into equal hash ranges on consecutive shards.

#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "base/result.h"
#include "protocol/namespace_types.h"

namespace ridge {

// Returns the name's position in the directory, which is below kEndCursor. Part of the disk format.
DirectoryCursor hash_name(InodeId directory_id, std::string_view name);

// Returns the partition count of every partitioned directory in a cluster of `shard_count` shards.
uint32_t get_partition_count(uint32_t shard_count);
// Partition 0 is on the directory's own shard.
ShardId get_partition_shard(InodeId directory_id, uint32_t partition_index, uint32_t shard_count);
uint32_t get_partition_index(DirectoryCursor position, uint32_t partition_count);
// Returns the partition's first position. For `partition_index` == `partition_count` it is kEndCursor.
DirectoryCursor get_partition_begin(uint32_t partition_index, uint32_t partition_count);

// The kNotFound of a shard that has neither the directory nor a partition of it.
Error make_missing_directory_error(InodeId directory_id);

// Remembers which directories are partitioned. Forgetting one costs a redirect, never a wrong answer.
class DirectoryRouter {
 public:
  explicit DirectoryRouter(uint32_t shard_count) : shard_count_(shard_count) {}

  ShardId get_shard(InodeId directory_id, DirectoryCursor position) const;
  ShardId get_shard(InodeId directory_id, std::string_view name) const;
  // Call it after kWrongShard.
  void mark_partitioned(InodeId directory_id);
  // Returns true if the request that failed with `error` must be sent again, to another shard. If a partition
  // is missing, a restore or an override may have discarded the partitioning, so the directory's own shard is
  // asked once. `was_reset` records that, and is false for a new request.
  bool update_route(InodeId directory_id, const Error& error, bool& was_reset);

 private:
  uint32_t shard_count_;
  absl::flat_hash_set<InodeId> partitioned_directories_;
};

}  // namespace ridge
