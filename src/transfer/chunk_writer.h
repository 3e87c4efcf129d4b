#pragma once

#include "cluster/connection.h"
#include "layout/editor.h"
#include "runtime/task_group.h"
#include "transfer/blob_writer.h"
#include "transfer/write_planner.h"

namespace ridge {

// How long a write waits for storage servers. It is enough for all of them to restart.
inline constexpr Duration kStoreRetryPeriod = 60s;

// What the uploads of one process share, so that its placement is sticky and its memory is bounded.
struct ChunkWriter {
  ChunkWriter(ClusterConnection& cluster_connection, WriteShapeOptions shape)
      : connection(cluster_connection),
        blob_writer(connection, shape.write_set),
        planner(connection, blob_writer.get_disk_monitor(), shape) {}

  ClusterConnection& connection;
  BlobWriter blob_writer;
  WritePlanner planner;
};

// Cuts, encodes, places and stores the blobs of one write to one chunk. Destroying it cancels its stores.
class ChunkUpload {
 public:
  ChunkUpload(ChunkWriter& writer, BlobIdSource& blob_ids) : writer_(writer), blob_ids_(blob_ids) {}

  // Returns once the write can be committed: its first copy is durable, and so are its further copies and
  // parity if they are required. Otherwise it may go on storing those in the background. `layout` may be out
  // of date, because it only decides the shape of the blobs. Call it once.
  Task<Status> store(const FileLayout& layout, ChunkData chunk_data);
  // Returns the blobs that are durable now.
  ChunkWrite get_write() const;
  // Has as many layers and units as any later result of get_write().
  const ChunkWrite& get_shape() const { return write_; }

  // Waits until the background stores have finished, failed or been abandoned.
  Task<> wait_for_redundancy();
  void abandon_redundancy();

 private:
  using Stripe = std::vector<PendingUnit>;

  // For every blob of the write.
  StoreOptions make_store_options(const FileLayout& layout);
  // For the blobs that the commit to a file with SyncMode::kDelayed waits for.
  StoreOptions make_delayed_store_options(const FileLayout& layout, uint64_t byte_count);
  Task<std::vector<Stripe>> encode_redundancy(const FileLayout& layout, ByteChain data);
  Task<Status> store_stripes(std::vector<Stripe> stripes, StoreOptions options);
  Task<Status> store_all_copies(const FileLayout& layout, const ByteChain& data, Stripe first_copy,
                                StoreOptions options);
  Task<Status> store_protected(const FileLayout& layout, const ByteChain& data, Stripe first_copy);
  Task<Status> store_delayed(const FileLayout& layout, const ByteChain& data, Stripe first_copy,
                             RedundancyTiming timing);
  Task<> start_background_store(const FileLayout& layout, const ByteChain& data);
  Task<> store_in_background(std::vector<Stripe> stripes, StoreOptions options,
                             WritePlanner::BufferCharge charge);

  ChunkWriter& writer_;
  BlobIdSource& blob_ids_;
  ChunkWrite write_;
  ReceiptList receipts_;  // Also of blobs that `write_` no longer has.
  MirrorId primary_id_{};
  MirrorPools mirror_pools_;
  std::vector<PoolId> redundancy_pool_ids_;
  ChunkPlacement placement_;
  bool is_redundancy_stored_ = false;
  Condition background_task_ended_;
  TaskGroup background_task_;
};

}  // namespace ridge
