#pragma once

#include "layout/editor.h"
#include "protocol/receipt_authority.h"

namespace ridge {

// Checks what writers commit against the receipts of the targets.
class WriteVerifier {
 public:
  explicit WriteVerifier(const ReceiptAuthority& authority) : authority_(authority) {}

  // Returns kInvalidArgument unless each blob was stored as `write` describes it. Returns kConflict if they
  // were, but a further copy or parity does not match the first copy. It logs failures at a bounded rate.
  Status verify_write(InodeId inode_id, const ChunkWrite& write);

 private:
  const ReceiptAuthority& authority_;
  TimePoint next_warning_time_ = TimePoint::min();
};

}  // namespace ridge
