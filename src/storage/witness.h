#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "layout/cluster_map.h"
#include "protocol/witness_messages.h"
#include "rpc/server.h"
#include "storage/list_file.h"

namespace ridge::storage {

// The file "witness": the highest disk sequence of each metadata thread, and the highest incarnation and
// progress of each group. See RecordDiskSequenceRequest.
class Witness {
 public:
  explicit Witness(const TargetDirectory& directory);

  Task<> load_file();
  // `server` must outlive the witness.
  void start_service(RpcServer& server, TargetId target_id);
  // Fails if `map` gives a group to a sole voter from which it has since moved on. That node has an old disk,
  // so it does not know which blobs are in use.
  Status check_map(const ClusterMap& map) const;

 private:
  struct ThreadSequence {
    MetaNodeId node_id{};
    uint32_t thread_index = 0;
    uint64_t sequence = 0;
  };
  struct Contents {
    std::vector<ThreadSequence> threads;         // Sorted by node id and thread index.
    std::vector<GroupIncarnation> incarnations;  // Sorted by shard id.
    std::vector<GroupProgress> groups;           // Sorted by shard id.
  };

  Task<Result<RecordDiskSequenceRequest::Reply>> record_sequence(const Identity& caller,
                                                                 RecordDiskSequenceRequest request);
  void record_progress(const GroupProgress& progress, bool should_replace);
  void raise_value(uint64_t& stored_value, uint64_t value);
  Task<> write_changes();

  const TargetDirectory& directory_;
  Contents contents_;
  absl::btree_set<ShardId> current_shard_ids_;
  bool has_changes_ = false;
  ListFile file_;
  TaskGroup write_task_;
  std::optional<RpcService> service_;
};

}  // namespace ridge::storage
