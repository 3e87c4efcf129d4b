#pragma once

#include <span>
#include <vector>

#include "cluster/connection.h"
#include "layout/sources.h"
#include "protocol/storage_messages.h"
#include "transfer/blob_cache.h"
#include "transfer/slow_domains.h"
#include "transfer/target_monitor.h"

namespace ridge {

inline BlobCache::Key make_cache_key(const BlobRef& blob, bool is_rebuilt = false) {
  return {blob.blob_id, blob.checksum, is_rebuilt};
}

// Reads bytes of a chunk from whichever source has them: the unit itself, another copy, or parity. Every
// byte is verified by a checksum. One instance serves one operation.
class SourceReader {
 public:
  // A user key needs `capabilities`, which must outlive the reader.
  SourceReader(ClusterConnection& connection, TargetMonitor& monitor, IoClass io_class,
               std::span<const ReadCapability> capabilities = {})
      : connection_(connection), monitor_(monitor), io_class_(io_class), capabilities_(capabilities) {}

  // Makes read_ranges() share its requests and their results with the client's other readers, and lets it
  // avoid a slow server without a hedge budget.
  void share_reads(BlobCache& cache, SlowDomains& slow_domains, ReadPurpose purpose) {
    cache_ = &cache;
    slow_domains_ = &slow_domains;
    purpose_ = purpose;
  }

  // Makes the targets read from their disks.
  void bypass_target_caches() { should_bypass_cache_ = true; }

  // Returns the current contents of `ranges`, concatenated. `preferred_mirror_id` is asked first if current.
  Task<Result<ByteChain>> read_ranges(const Chunk& chunk, RangeList ranges,
                                      MirrorId preferred_mirror_id = {});

  // Reads one whole blob from its target. `unit_index` counts the data units, then the parity units.
  Task<Result<Bytes>> read_whole_unit(const Layer& layer, size_t unit_index);
  // Computes one whole unit from the others of a layer with parity, and verifies it. With IoClass::kResync it
  // reads from the least busy targets.
  Task<Result<Bytes>> rebuild_from_stripe(const Layer& layer, size_t unit_index);

  // True if reads of the layer's units return zeros for all but the file's present bytes.
  bool is_masked(const Layer& layer) const { return !find_mask_token(capabilities_, layer).empty(); }

  // The blobs whose targets answered that they have no intact copy.
  const std::vector<BlobId>& get_missing_blob_ids() const { return missing_blob_ids_; }

 private:
  struct Fragment {
    uint64_t offset = 0;
    Bytes bytes;
  };
  using Fragments = absl::InlinedVector<Fragment, 1>;
  using Copies = std::span<const ChunkCopy* const>;
  using Extents = std::span<const Extent>;  // Of one unit, in order.

  static Task<Result<Fragments>> join_fragments(std::vector<Task<Result<Fragments>>> reads);
  static Fragments cut_fragments(Extents extents, const ByteChain& bytes, uint64_t unit_offset);

  Task<Result<Fragments>> read_from_copies(Copies copies, RangeList ranges);
  Task<Result<Fragments>> read_extents(Copies copies, Extents extents);
  Task<Result<Fragments>> read_extents_directly(MirrorId mirror_id, Extents extents);
  Task<Result<Fragments>> read_extents_through_parity(Extents extents);
  Task<Result<Bytes>> read_unit(const Layer& layer, size_t unit_index, ByteRange range);
  // Like read_unit(), but shares the request and its result through `cache_`, if there is one.
  Task<Result<ByteChain>> read_data_unit(const Layer& layer, size_t unit_index, ByteRange range);
  Task<Result<Bytes>> read_rebuild_source(const Layer& layer, size_t unit_index);
  // Lets the target of one of `source_indexes` rebuild a unit of a masked layer.
  Task<Result<Bytes>> delegate_rebuild(const Layer& layer, size_t unit_index,
                                       std::span<const size_t> source_indexes);
  // Returns the bytes that a rebuild of the data unit would add to the reads that have already started.
  uint64_t count_rebuild_bytes(const Layer& layer, size_t unit_index) const;
  ReadBlobRequest make_request(const Layer& layer, size_t unit_index, ByteRange range) const;
  // These two own their arguments, as BlobCache::Fetcher requires.
  static Task<Result<Bytes>> send_request(ClusterConnection& connection, TargetMonitor& monitor,
                                          TargetId target_id, ReadBlobRequest request, uint64_t blob_size);
  static Task<Result<Bytes>> rebuild_range(SourceReader reader, std::vector<ReadCapability> capabilities,
                                           Layer layer, size_t unit_index, ByteRange range);

  bool is_healthy(const BlobRef& blob) const;
  Duration get_hedge_delay(uint64_t byte_count) const;

  ClusterConnection& connection_;
  TargetMonitor& monitor_;
  IoClass io_class_;
  bool should_bypass_cache_ = false;
  std::span<const ReadCapability> capabilities_;
  BlobCache* cache_ = nullptr;
  BlobCache::Pins pinned_units_;  // For a rebuild of another unit of their stripes.
  SlowDomains* slow_domains_ = nullptr;
  ReadPurpose purpose_ = ReadPurpose::kDemand;
  std::vector<BlobId> missing_blob_ids_;
};

}  // namespace ridge
