#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "layout/chunk.h"
#include "meta/files/file_keys.h"

namespace ridge {

using TargetSet = absl::btree_set<TargetId>;

// Blobs with BlobRef::is_missing are counted under this id too.
inline constexpr TargetId kMissingBlobTarget{};

// Neighbouring chunks: chunk 0 of kInodeCount consecutive inodes, or kChunkCount later chunks of one file.
struct ChunkGroup {
  static constexpr uint64_t kInodeCount = 128;
  static constexpr uint64_t kChunkCount = 64;

  InodeId first_inode_id{};
  ChunkIndex first_chunk_index = 0;

  auto operator<=>(const ChunkGroup&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ChunkGroup& group) {
    return Hash::combine(std::move(hash), group.first_inode_id, group.first_chunk_index);
  }
};

ChunkGroup get_chunk_group(InodeId inode_id, ChunkIndex index);

// The number of referenced blobs of one group on each target, sorted by target. No count is zero.
struct TargetCounts {
  std::vector<TargetId> target_ids;
  std::vector<uint32_t> blob_counts;

  void add_blobs(TargetId target_id, int count);
  // Counts one blob up or down.
  void add_blob(const BlobRef& blob, int sign);
  bool operator==(const TargetCounts&) const = default;
};

// Finds the chunks that have blobs on given targets, with one key for each group. A log entry writes a
// group's key once, however many of its blobs changed.
class TargetIndex {
 public:
  using Visitor = absl::FunctionRef<bool(ChunkGroup, const TargetCounts&)>;

  // The result is valid until the next call, and is stored with the log entry.
  TargetCounts& modify_group(Transaction& transaction, ChunkGroup group);

  // Visits a bounded number of groups from `cursor` on, and stops after `visitor` returned false. An empty
  // cursor is the start. Returns the cursor of the rest, or an empty one at the end.
  std::string scan_groups(Transaction& transaction, std::string_view cursor, Visitor visitor);

  void flush(Transaction& transaction);

 private:
  struct CachedGroup {
    TargetCounts counts;
    bool is_dirty = false;
  };

  absl::flat_hash_map<ChunkGroup, CachedGroup> cache_;
  std::vector<ChunkGroup> dirty_groups_;
};

}  // namespace ridge
