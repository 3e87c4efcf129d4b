#pragma once

#include <map>

#include "layout/domain_assignment.h"
#include "protocol/resync_messages.h"
#include "transfer/blob_writer.h"
#include "transfer/source_reader.h"

namespace ridge {

// Carries out the plan for one chunk: reads the snapshot, and stores new copies, parity and replacements.
class ChunkTask : private BlobIdSource {
 public:
  ChunkTask(ClusterConnection& connection, TargetMonitor& monitor, BlobWriter& blob_writer,
            const ResyncChunkRequest& request);

  // The reply has every part of the plan that succeeded.
  Task<ResyncChunkReply> run();

 private:
  struct CopyJob {
    CopyResult result;
    bool allows_weak_placement = false;
  };

  Task<Result<BlobId>> allocate_blob_id() override;

  std::optional<CopyJob> prepare_copy(CopyResult planned_copy);
  ChunkPlacement& get_placement(Generation generation);
  StoreOptions make_store_options() const;
  Status check_placement(const CopyResult& result);
  bool must_discard_copies(size_t copy_count) const;
  bool is_optional_fold(const CopyResult& result) const;
  bool is_colocated_with_unmerged_copy(const CopyResult& result) const;
  Task<> write_copies();
  Task<> write_new_layers(std::vector<CopyJob> jobs);
  Task<> write_parity(CopyJob job);
  Task<> write_copy(CopyJob job, ByteChain contents);
  Task<> replace_blobs();
  bool may_overlap_other_mirrors(MirrorId mirror_id, const Layer& layer, BlobId blob_id) const;
  // Returns the placement of one copy's layer, with the replacements so far.
  ChunkPlacement make_stripe_placement(BlobId blob_id, Generation generation) const;
  Task<Status> replace_blob(BlobId blob_id);
  Task<Result<ByteChain>> rebuild_unit(const Layer& layer, size_t unit_index);
  void abandon_copy(const CopyResult& result);
  void record_failure(const Status& status);

  const ResyncChunkRequest& request_;
  const Chunk& chunk_;
  const std::shared_ptr<const ClusterMap> map_;
  SourceReader reader_;
  BlobWriter& blob_writer_;
  std::map<Generation, ChunkPlacement> placements_;
  DomainAssignment assignment_;
  uint32_t used_blob_id_count_ = 0;
  ResyncChunkReply reply_;
};

}  // namespace ridge
