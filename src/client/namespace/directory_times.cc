#include "client/namespace/directory_times.h"

#include "protocol/directory_time_messages.h"
#include "protocol/partitioning.h"

namespace ridge {

Task<Status> merge_partition_times(ShardCaller& caller, Credentials credentials, Attributes& attributes) {
  if (attributes.partition_count == 0) co_return {};
  const InodeId directory_id = attributes.inode_id;
  const GetPartitionTimesRequest request{{std::move(credentials)}, directory_id};
  const uint32_t shard_count = caller.get_connection().get_map()->get_shard_count();
  std::vector<Task<Result<PartitionTimes>>> calls;
  calls.reserve(attributes.partition_count);
  for (uint32_t index = 0; index < attributes.partition_count; ++index)
    calls.push_back(caller.call_read(get_partition_shard(directory_id, index, shard_count), request));
  std::vector<Result<PartitionTimes>> partitions = co_await when_all(std::move(calls));

  // A concurrent assignment or removal is decided on the directory's own shard before any other shows it.
  Result<PartitionTimes>& original = partitions.front();
  const auto is_newer = [&](const Result<PartitionTimes>& partition) {
    return partition ? partition->time_assignment_count > original->time_assignment_count
                     : partition.has_error_code(ErrorCode::kStaleHandle);
  };
  if (original && std::ranges::any_of(partitions, is_newer))
    original = co_await caller.call_read(get_shard_id(directory_id), request);
  if (original.has_error_code(ErrorCode::kStaleHandle)) co_return make_missing_directory_error(directory_id);
  RIDGE_CO_ASSIGN(PartitionTimes merged, Result<PartitionTimes>(original));

  for (const Result<PartitionTimes>& partition : partitions) {
    // An override has discarded the partition, with its entries.
    if (partition.has_error_code(ErrorCode::kStaleHandle)) continue;
    RIDGE_CO_TRY(partition);
    merged.change_time = std::max(merged.change_time, partition->change_time);
    if (!partition->has_entry_time || partition->time_assignment_count != merged.time_assignment_count)
      continue;
    if (!std::exchange(merged.has_entry_time, true) ||
        partition->modification_time > merged.modification_time)
      merged.modification_time = partition->modification_time;
  }
  attributes.modification_time = merged.modification_time;
  attributes.change_time = merged.change_time;
  co_return {};
}

}  // namespace ridge
