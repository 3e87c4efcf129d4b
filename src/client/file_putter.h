#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "client/client_context.h"

namespace ridge {

// Stores whole files with one commit each. It remembers the policies of directories, as hints for the shape
// of the blobs: a wrong hint costs resync work, and is replaced after the first put that shows it to be
// wrong.
class FilePutter {
 public:
  explicit FilePutter(ClientContext& context) : context_(context) {}

  // Returns nullopt, without reading `source`, if it is too large for one commit and needs a new inode.
  Task<Result<std::optional<Attributes>>> put_file(const Credentials& credentials, const Link& link,
                                                   const FileSource& source, const PutOptions& options);
  void add_policy_hint(const Attributes& directory);

 private:
  using LayoutHint = SharedResult<Result<FileLayout>>;

  void store_hint(InodeId directory_id, std::shared_ptr<LayoutHint> hint);
  std::shared_ptr<LayoutHint> get_hint(const Credentials& credentials, InodeId directory_id,
                                       const PutOptions& options);
  Task<Result<StoredChunks>> store_source(ShardId shard_id, const FileLayout& layout,
                                          const FileSource& source);
  Task<Result<InodeReply>> commit_by_name(const Credentials& credentials, const Link& link, uint64_t size,
                                          StoredChunks chunks, const PutOptions& options);
  Task<Result<InodeReply>> commit_by_inode(const Credentials& credentials, const Link& link, InodeId inode_id,
                                           uint64_t size, StoredChunks chunks, const PutOptions& options);
  Task<Result<InodeReply>> store_and_commit(const Credentials& credentials, const Link& link,
                                            const FileSource& source, const PutOptions& options,
                                            const FileLayout& layout);

  ClientContext& context_;
  absl::flat_hash_map<InodeId, std::shared_ptr<LayoutHint>> hints_;
  TaskGroup tasks_;
};

}  // namespace ridge
