#pragma once

#include "client/client_context.h"

namespace ridge {

// Resyncs files of one chunk from the writer's memory, after their puts have returned. The shard resyncs a
// file itself if this fails, or if the client is destroyed first.
class WriterResync {
 public:
  struct Job {
    Semaphore::Permit permit;
    Layer primary_layer;
    ByteChain data;
  };

  explicit WriterResync(ClientContext& context) : context_(context) {}

  // Returns nullopt if the file needs no resync, has several chunks, or does not fit the memory budget.
  Task<std::optional<Job>> try_reserve_job(const FileLayout& layout, uint64_t file_size);
  void start_job(Job job, Credentials credentials, InodeId inode_id, FileLayout layout);

 private:
  Task<> run_job(Job job, Credentials credentials, InodeId inode_id, FileLayout layout);

  ClientContext& context_;
  const uint64_t capacity_bytes_ = context_.options.connection.write_shape.writer_resync_bytes;
  Semaphore budget_{capacity_bytes_};
  TaskGroup tasks_;
};

}  // namespace ridge
