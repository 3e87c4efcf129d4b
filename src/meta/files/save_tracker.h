#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "layout/editor.h"
#include "meta/files/save_log.h"
#include "meta/open_table.h"

namespace ridge {

// The generation that last changed each byte of the files that are saved while another session has them open.
// Only such a session can send a late mark. Unlike a SaveHistory it is exact. The saves of earlier terms come
// from the save log.
class SaveTracker {
 public:
  explicit SaveTracker(const OpenTable& opens) : opens_(opens) {}

  void record_save(Transaction& transaction, InodeId inode_id, SessionId session_id, const LoggedSave& save);
  // Returns nullopt unless it has every save of the file after `base_generation`.
  std::optional<RangeList> find_ranges_saved_since(Transaction& transaction, InodeId inode_id,
                                                   Generation base_generation,
                                                   Generation present_generation) const;

 private:
  struct TrackedFile {
    Generation first_generation = 0;
    // Each extent ends where the next one begins. Zero stands for bytes without a tracked save.
    absl::btree_map<uint64_t, Generation> generations_by_offset;
  };

  void evict_files();

  const OpenTable& opens_;
  absl::btree_map<InodeId, TrackedFile> files_;
  size_t extent_count_ = 0;
};

}  // namespace ridge
