#pragma once

#include <absl/container/flat_hash_set.h>

#include "meta/files/repair/blob_checker.h"
#include "meta/files/resync/chunk_resyncer.h"
#include "protocol/save_check_messages.h"
#include "rpc/server.h"

namespace ridge {

// Serves CheckSavedRangesRequest. Only the shard knows where committed bytes are now.
class SaveCheckService {
 public:
  SaveCheckService(FileState& state, ChunkResyncer& resyncer) : state_(state), resyncer_(resyncer) {}

  void add_handlers(RpcService& service);
  // See FileStore::check_upload().
  Status check_upload(Transaction& transaction, const Inode& inode);

 private:
  struct Assessment;

  Task<Result<CheckSavedRangesReply>> check_saved_ranges(const Identity& identity,
                                                         CheckSavedRangesRequest request);
  // Assesses the first page of `request.ranges`, with the answers of the targets in `check`.
  Task<Result<Assessment>> assess_ranges(const Identity& identity, const CheckSavedRangesRequest& request,
                                         const BlobCheck& check);
  Status assess_page(RequestContext& context, const CheckSavedRangesRequest& request, const BlobCheck& check,
                     Assessment& assessment);
  // Returns the first failure.
  Task<Status> repair_chunks(InodeId inode_id, const Assessment& assessment);

  FileState& state_;
  ChunkResyncer& resyncer_;
  // The uploads whose check began with the map of `upload_map_epoch_`, during a pass. Their links need not
  // wait for it.
  absl::flat_hash_set<InodeId> checked_upload_ids_;
  uint64_t upload_map_epoch_ = 0;
};

}  // namespace ridge
