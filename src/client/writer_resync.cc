#include "client/writer_resync.h"

#include "protocol/file_messages.h"

namespace ridge {

Task<std::optional<WriterResync::Job>> WriterResync::try_reserve_job(const FileLayout& layout,
                                                                     uint64_t file_size) {
  if (budget_.get_used_count() + file_size > capacity_bytes_ || file_size == 0 || file_size > kChunkSize ||
      layout.sync_mode == SyncMode::kImmediate || !has_redundancy(layout)) {
    co_return std::nullopt;
  }
  co_return Job{.permit = co_await budget_.acquire(file_size)};
}

void WriterResync::start_job(Job job, Credentials credentials, InodeId inode_id, FileLayout layout) {
  tasks_.spawn(run_job(std::move(job), std::move(credentials), inode_id, std::move(layout)));
}

Task<> WriterResync::run_job(Job job, Credentials credentials, InodeId inode_id, FileLayout layout) {
  job.primary_layer.generation = layout.data_generation;
  GrantLease lease(context_.get_grant_pool(get_shard_id(inode_id)));
  Result<std::vector<CopyResult>> copies =
      co_await context_.chunk_writer.write_redundancy(layout, job.primary_layer, job.data, lease);
  if (!copies) co_return;
  job = {};
  CommitWriterResyncRequest request{.header = {std::move(credentials)},
                                    .inode_id = inode_id,
                                    .generation = layout.data_generation,
                                    .copies = std::move(*copies)};
  std::ignore = co_await context_.caller.call_mutation(get_shard_id(inode_id), std::move(request));
}

}  // namespace ridge
