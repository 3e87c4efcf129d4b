#pragma once

#include <absl/container/btree_map.h>

#include "meta/change_log/page_store.h"
#include "replica/transaction.h"

namespace ridge {

// The pages of the change log that only one failure domain has. The shard's own keys hold their second copy.
class RetainedPages {
 public:
  // Reads the keys in a transaction of its own.
  RetainedPages(Leadership& leadership, ClusterConnection& connection, uint64_t max_bytes);

  // Does nothing if `page` has two copies, the cluster has one failure domain, or the size limit is reached.
  void retain_page(const StoredPage& page, const ByteChain& data);
  // Does nothing unless `page` has two copies.
  void release_page(const StoredPage& page);
  // Stores the pages on the writable targets, and releases them. Those below `first_blob_id` have expired.
  Task<Status> store_pages(BlobId first_blob_id);

 private:
  void erase_page(BlobId blob_id);

  Leadership& leadership_;
  ClusterConnection& connection_;
  uint64_t max_bytes_;
  absl::btree_map<BlobId, size_t> sizes_by_blob_id_;
  uint64_t total_bytes_ = 0;
};

}  // namespace ridge
