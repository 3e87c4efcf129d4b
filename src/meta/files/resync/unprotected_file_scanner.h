#pragma once

#include "meta/files/file_state.h"
#include "protocol/tree_wait_messages.h"
#include "rpc/server.h"

namespace ridge {

// Serves ListUnprotectedFilesRequest from the indexes of unprotected files, so it reads no protected file
// whose targets are all up and checked.
class UnprotectedFileScanner {
 public:
  explicit UnprotectedFileScanner(FileState& state) : state_(state) {}

  void add_handlers(RpcService& service);

 private:
  // Each scan_ function appends a page to `inode_ids`, and returns true at the end of its phase.
  bool scan_targets(Transaction& transaction, const TargetSet& target_ids, const ClusterMap* outage_map,
                    bool is_outage_only, UnprotectedScanCursor& cursor, std::vector<InodeId>& inode_ids);
  bool scan_ledger(Transaction& transaction, UnprotectedScanCursor& cursor, std::vector<InodeId>& inode_ids);
  bool scan_queue(Transaction& transaction, UnprotectedScanCursor& cursor, std::vector<InodeId>& inode_ids);
  // `outage_map` is null if no target is down.
  std::vector<InodeId> scan_page(const ClusterMap* outage_map, bool is_outage_only,
                                 UnprotectedScanCursor& cursor);
  uint64_t estimate_file_count(const ClusterMap* outage_map) const;

  Task<Result<ListUnprotectedFilesRequest::Reply>> list_files(const Identity& identity,
                                                              ListUnprotectedFilesRequest request);

  FileState& state_;
};

}  // namespace ridge
