#pragma once

#include <optional>

#include "protocol/witness_messages.h"
#include "rpc/server.h"
#include "storage/list_file.h"

namespace ridge::storage {

// The file "witness": the highest disk sequence of each metadata thread, and the highest incarnation of each
// group. See RecordDiskSequenceRequest.
class Witness {
 public:
  explicit Witness(const TargetDirectory& directory);

  Task<> load_file();
  // `server` must outlive the witness.
  void start_service(RpcServer& server, TargetId target_id);

 private:
  struct ThreadSequence {
    MetaNodeId node_id{};
    uint32_t thread_index = 0;
    uint64_t sequence = 0;
  };
  struct Contents {
    std::vector<ThreadSequence> threads;         // Sorted by node id and thread index.
    std::vector<GroupIncarnation> incarnations;  // Sorted by shard id.
  };

  Task<Result<RecordDiskSequenceRequest::Reply>> record_sequence(const Identity& caller,
                                                                 RecordDiskSequenceRequest request);
  void raise_value(uint64_t& stored_value, uint64_t value);
  Task<> write_changes();

  const TargetDirectory& directory_;
  Contents contents_;
  bool has_changes_ = false;
  ListFile file_;
  TaskGroup write_task_;
  std::optional<RpcService> service_;
};

}  // namespace ridge::storage
