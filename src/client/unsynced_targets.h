#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "client/stored_chunk.h"

namespace ridge {

// The targets that a writer's commits have used since its last sync. One may go down before the next sync.
class UnsyncedTargets {
 public:
  // `base_generation` is a generation of the file that precedes the commit of `chunks`.
  void add_chunks(const StoredChunks& chunks, Generation base_generation);
  // Returns a generation up to `max_generation` that precedes all commits.
  Generation get_base_generation(Generation max_generation) const;
  // Returns a generation that precedes all commits with a target that is not up, or nullopt if none has one.
  std::optional<Generation> find_degraded_base_generation(const ClusterMap& map) const;
  // Forgets the commits up to `generation`.
  void record_sync(Generation generation);

 private:
  struct BaseGenerations {
    Generation first = 0;
    Generation last = 0;
  };

  absl::btree_map<TargetId, BaseGenerations> base_generations_;
};

}  // namespace ridge
