#pragma once

// The latest changes of a shard's shared files, in its store. See docs/formats/file-metadata.md.

#include <optional>

#include "layout/editor.h"
#include "replica/transaction.h"

namespace ridge {

struct LoggedSave {
  Generation previous_generation = 0;
  Generation generation = 0;
  RangeList ranges;  // Written or zeroed.
};

// Erases the shard's oldest records to stay within its bound. It omits a save of too many ranges.
void log_save(Transaction& transaction, InodeId inode_id, const LoggedSave& save);

bool is_save_logged(Transaction& transaction, InodeId inode_id, Generation generation);

// Returns nullopt unless consecutive records lead from `base_generation` to `present_generation`.
std::optional<RangeList> find_logged_ranges(Transaction& transaction, InodeId inode_id,
                                            Generation base_generation, Generation present_generation);

}  // namespace ridge
