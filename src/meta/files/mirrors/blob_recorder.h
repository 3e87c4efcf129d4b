#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "layout/chunk.h"
#include "meta/files/repair/map_tracker.h"

namespace ridge {

// Records the targets of each mirror of one file. While it exists, FileEdit adds every chunk that it stores
// for that file.
class BlobRecorder {
 public:
  using Registry = std::multimap<InodeId, BlobRecorder*>;

  struct MirrorBlobs {
    TargetSet target_ids;
    bool has_missing_blob = false;
  };

  BlobRecorder(Registry& registry, InodeId inode_id)
      : registry_(registry), entry_(registry.emplace(inode_id, this)) {}
  ~BlobRecorder() { registry_.erase(entry_); }
  BlobRecorder(const BlobRecorder&) = delete;
  BlobRecorder& operator=(const BlobRecorder&) = delete;

  // Calls `visitor(mirror_id, blob)` for the data and parity blobs of `chunk.copies`.
  static void visit_mirror_blobs(const Chunk& chunk, auto visitor) {
    for (const ChunkCopy& copy : chunk.copies) {
      for (const Layer& layer : copy.layers) {
        for (const BlobRef& blob : layer.units) visitor(copy.mirror_id, blob);
        if (!layer.parity) continue;
        for (const BlobRef& blob : layer.parity->units) visitor(layer.parity->mirror_id, blob);
      }
    }
  }

  void add_chunk(const Chunk& chunk) {
    visit_mirror_blobs(chunk, [&](MirrorId mirror_id, const BlobRef& blob) {
      mirrors_[mirror_id].target_ids.insert(blob.target_id);
      mirrors_[mirror_id].has_missing_blob |= blob.is_missing;
    });
  }
  void record_missing_blob(MirrorId mirror_id) { mirrors_[mirror_id].has_missing_blob = true; }
  const absl::btree_map<MirrorId, MirrorBlobs>& get_mirrors() const { return mirrors_; }

 private:
  Registry& registry_;
  const Registry::iterator entry_;
  absl::btree_map<MirrorId, MirrorBlobs> mirrors_;
};

}  // namespace ridge
