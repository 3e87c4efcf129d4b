#pragma once

#include "meta/files/resync/chunk_resyncer.h"
#include "runtime/task_group.h"

namespace ridge {

// Moves displaced blobs back to their pools and placement groups (layout/relocation.h). It has its own index
// instead of the resync queue, so that no repair waits behind it.
class BlobRelocator {
 public:
  BlobRelocator(FileState& state, ChunkResyncer& resyncer);

 private:
  struct Pass {
    bool has_moved_blob = false;
    bool has_postponed_chunk = false;  // It may be able to move without a change of the map.
  };

  Task<> run_passes();
  Task<> run_pass(Pass& pass);
  Task<> yield_to_resync();
  Task<> relocate_chunk(InodeId inode_id, ChunkIndex index, Pass& pass);

  FileState& state_;
  ChunkResyncer& resyncer_;
  TaskGroup task_;
};

}  // namespace ridge
