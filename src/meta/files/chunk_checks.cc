#include "meta/files/chunk_checks.h"

#include "base/assertion.h"
#include "layout/accounting.h"
#include "meta/quarantine.h"

namespace ridge {

void assert_valid_chunk(InodeId inode_id, const Status& validation_status) {
  if (!validation_status) quarantine_inode(inode_id, validation_status.error().message);
  RIDGE_ASSERT(validation_status, "inode {} has a damaged chunk", inode_id);
}

void normalize_stored_chunk(const Inode& inode, Chunk& chunk) {
  normalize_chunk(inode.contents.layout, chunk);
  assert_valid_chunk(inode.id, check_current_copy(chunk));
}

}  // namespace ridge
