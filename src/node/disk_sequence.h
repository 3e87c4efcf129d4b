#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "cluster/connection.h"
#include "node/options.h"
#include "protocol/witness_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// A struct for base/codec.h.
struct WitnessAddress {
  TargetId target_id{};
  Address address;
  // Since format version 6. The server's other threads, one of which has the disk after a reorder.
  std::vector<Address> other_addresses;

  bool operator==(const WitnessAddress&) const = default;
};

// Returns up to nine targets that are not failed, on different servers and in as many failure domains as
// possible. Draining ones are the last choice. While no target is up, failed ones that may return follow
// them.
std::vector<WitnessAddress> select_witnesses(const ClusterMap& map);

// Lets a metadata thread prove after a restart that its disk is not old. It raises a number on that disk
// every second, and sends it to the witnesses. See "Witnesses" in docs/replication.md.
class DiskSequence {
 public:
  // All references must outlive it. `connection` is null until the thread has reached the root group.
  DiskSequence(const MetaNodeOptions& options, MetaNodeId node_id, uint32_t thread_index, ReplicaHost& host,
               const std::unique_ptr<ClusterConnection>& connection);

  // Never returns.
  Task<> maintain_sequence();

 private:
  struct SavedLog {
    ShardId shard_id{};
    uint64_t committed_index = 0;
  };
  // The file "disk-sequence".
  struct Record {
    uint64_t sequence = 0;
    std::vector<WitnessAddress> witnesses;
    std::vector<SavedLog> current_logs;
    // An earlier copy of the disk would ask them, and they may lack a higher sequence than it has.
    std::vector<WitnessAddress> former_witnesses;
    // Since format version 6. The witnesses that are not failed, or the last such list that was not empty.
    std::vector<TargetId> primary_witness_ids;
  };
  using Reply = RecordDiskSequenceRequest::Reply;

  Task<Status> load_record();
  // Returns once the witnesses have nothing more to confirm. It may start run_updates() in `updates`.
  Task<> recover_logs(TaskGroup& updates);
  // Fails if the disk is old, or if too few witnesses answer.
  Task<Status> confirm_logs(std::vector<SavedLog> saved_logs);
  Task<> run_updates();
  const std::vector<WitnessAddress>& get_witnesses();
  std::vector<TargetId> list_primary_witness_ids(const std::vector<WitnessAddress>& witnesses) const;
  std::vector<WitnessAddress> list_former_witnesses(const std::vector<WitnessAddress>& witnesses) const;
  Task<Status> advance_sequence(Record record);
  void notify_witnesses(const Record& record);
  Task<> notify_witnesses_if_overdue(const Record& record);
  RecordDiskSequenceRequest make_request(uint64_t sequence) const;
  Task<Result<Reply>> call_witness(WitnessAddress witness, RecordDiskSequenceRequest request);
  Task<> notify_witness(WitnessAddress witness, RecordDiskSequenceRequest request);

  const std::string path_;
  const MetaNodeId node_id_;
  const uint32_t thread_index_;
  ReplicaHost& host_;
  const std::unique_ptr<ClusterConnection>& connection_;
  Record record_;                    // As on the disk.
  uint64_t witnessed_sequence_ = 0;  // The highest in a reply.
  std::vector<WitnessAddress> selected_witnesses_;
  uint64_t selection_epoch_ = 0;
  absl::btree_map<TargetId, uint32_t> former_witness_reply_counts_;  // Of consecutive replies.
  bool has_started_updates_ = false;
  // The logs of the record that the witnesses have judged current. Each stays in the later records.
  std::vector<SavedLog> judged_logs_;
  RpcClient client_;
  TaskGroup notifications_;
};

}  // namespace ridge
