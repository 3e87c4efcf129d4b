#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "protocol/storage_messages.h"
#include "storage/compactor.h"
#include "storage/damage_recorder.h"
#include "storage/engine.h"
#include "storage/read_cache.h"
#include "storage/read_coalescer.h"
#include "storage/resync_cache.h"
#include "storage/scrubber.h"
#include "storage/target.h"
#include "storage/write_meter.h"

namespace ridge::storage {

// A target without its network: the requests of protocol/storage_messages.h, with compaction and scrub in the
// background. Cancel all calls before destroying it.
class BlobStore {
 public:
  // See Target::open().
  static Task<Result<std::unique_ptr<BlobStore>>> open(TargetOptions options, uint64_t cluster_id);

  BlobStore(TargetOptions options, std::unique_ptr<TargetDirectory> directory, BlobIndex index,
            ScrubState scrub_state);

  Task<Status> put_blob(PutBlobRequest request);
  Task<Result<ReadBlobReply>> read_blob(ReadBlobRequest request);
  void delete_blob(BlobId blob_id);
  Task<Result<CheckBlobsReply>> check_blobs(CheckBlobsRequest request);
  ListBlobsReply list_blobs(const ListBlobsRequest& request) const;
  // These three count in TargetStatus::oldest_io_age, so that an idle disk that hangs goes down too.
  Task<Status> probe_disk() { return engine_.run_maintenance(engine_.directory->probe_disk()); }
  Task<Status> rewrite_superblock() {
    return engine_.run_maintenance(engine_.directory->rewrite_superblock());
  }
  Task<Status> check_segments() {
    return engine_.run_maintenance(find_missing_segments(*engine_.directory, engine_.index));
  }
  // See Target::can_recover_more_blobs().
  Task<bool> can_recover_more_blobs();
  // See Target::restore_damage().
  Task<> restore_damage(std::vector<BlobId> blob_ids);

  TargetStatus get_status();
  // Keeps PoolInfo::reserved_bytes from clients.
  void set_reserved_bytes(uint64_t byte_count) { engine_.budget.set_reserved_bytes(byte_count); }
  // True if the reserved space exceeds TargetOptions::max_backlog_bytes.
  bool is_backlog_full();
  GetTargetLoadReply get_load() const {
    return {engine_.scheduler.get_pending_cost(), write_meter_.get_oldest_write(),
            write_meter_.get_mean_write()};
  }
  void request_scrub(uint64_t sequence) { scrubber_.request_pass(sequence); }
  TargetDirectory& get_directory() const { return *engine_.directory; }
  DamageRecorder& get_damage_recorder() { return damage_recorder_; }
  const BlobIndex& get_index() const { return engine_.index; }

 private:
  // Returns false if the blob has to be written.
  Task<Result<bool>> find_duplicate(const Record& record, DiskClass disk_class);
  Task<Status> wait_for_space(uint64_t byte_count, const PutBlobRequest& request);
  Task<Status> write_blob(Record& record, const PutBlobRequest& request);
  Task<Status> append_record(Record& record, DiskClass disk_class, DataAge age, FlowId flow_id);
  Task<> verify_blob(BlobId blob_id, Status& status);
  bool is_intact(BlobId blob_id) const;

  TargetOptions options_;
  Engine engine_;
  DamageRecorder damage_recorder_{engine_};
  ResyncCache resync_cache_;
  ReadCache read_cache_;
  WriteMeter write_meter_{engine_.profile.max_batch_size};
  ReadCoalescer read_coalescer_{engine_.reader, engine_.index};
  absl::flat_hash_set<BlobId> active_put_ids_;
  Condition put_finished_;
  Compactor compactor_;
  Scrubber scrubber_;
};

}  // namespace ridge::storage
