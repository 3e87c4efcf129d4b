#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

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
  static constexpr uint64_t kSliceCount = 32;  // Equal parts of the group.

  InodeId first_inode_id{};
  ChunkIndex first_chunk_index = 0;

  auto operator<=>(const ChunkGroup&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ChunkGroup& group) {
    return Hash::combine(std::move(hash), group.first_inode_id, group.first_chunk_index);
  }
};

ChunkGroup get_chunk_group(InodeId inode_id, ChunkIndex index);

// One bit for each slice of a group.
using SliceMask = uint32_t;

SliceMask get_slice_mask(InodeId inode_id, ChunkIndex index);

// The number of referenced blobs of one group on each target, sorted by target. No count is zero.
struct TargetCounts {
  std::vector<TargetId> target_ids;
  std::vector<uint32_t> blob_counts;
  // At least the slices with those blobs. It is empty in a record of format version 1, which means all.
  std::vector<SliceMask> slice_masks;

  // Counts one blob up or down.
  void add_blob(const BlobRef& blob, SliceMask slice_mask, int sign);
  SliceMask find_slices(const TargetSet& selected_target_ids) const;
  // True if `recount` has the same counts, and no slice that this lacks.
  bool covers(const TargetCounts& recount) const;
};

// Finds the chunks that have blobs on given targets, at a cost in proportion to those blobs. Each group has a
// key with its TargetCounts, which a log entry writes once however many of its blobs changed. Each target has
// a key for each of its groups, which is written only for the first and the last blob.
class TargetIndex {
 public:
  struct Match {
    ChunkGroup group;
    SliceMask slice_mask = 0;
  };

  explicit TargetIndex(Transaction& transaction);

  // The result is valid until the next call, and is stored with the log entry.
  TargetCounts& modify_group(Transaction& transaction, ChunkGroup group);

  // Returns the next few groups with a blob on `target_ids`, in order. `cursor` is empty at the start and at
  // the end. The number of keys that it read is added to `read_count`.
  std::vector<Match> find_groups(Transaction& transaction, const TargetSet& target_ids, std::string& cursor,
                                 uint64_t& read_count);

  // False while some groups from format version 1 lack the keys of their targets. Each search then reads all
  // groups.
  bool is_complete() const { return !build_cursor_; }
  // Adds the keys of a few such groups.
  void continue_build(Transaction& transaction);
  static std::string make_target_key(TargetId target_id, ChunkGroup group);

  void flush(Transaction& transaction);

 private:
  struct CachedGroup {
    TargetCounts counts;
    std::vector<TargetId> stored_target_ids;
    bool is_dirty = false;
  };

  absl::flat_hash_map<ChunkGroup, CachedGroup> cache_;
  std::vector<ChunkGroup> dirty_groups_;
  std::optional<std::string> build_cursor_;
};

}  // namespace ridge
