#pragma once

#include <memory>

#include "cluster/connection.h"
#include "layout/file_layout.h"
#include "transfer/disk_monitor.h"
#include "transfer/link_monitor.h"

namespace ridge {

// Bytes for one chunk.
struct ChunkData {
  ChunkIndex index = 0;
  RangeList ranges;  // Relative to the chunk. 1 to kMaxLayerRangeCount ranges.
  ByteChain data;    // The bytes of `ranges`, concatenated.
};

// When the further copies and the parity of a write are stored.
enum class RedundancyTiming : uint8_t {
  kBeforeCommit,
  kWithFirstCopy,   // By the writer, whose commit does not wait for them.
  kAfterFirstCopy,  // The same, if the first copy shows that the disks have time for them.
  kByServers,
};

struct WritePlan {
  bool is_striped = false;
  RedundancyTiming timing = RedundancyTiming::kByServers;
};

// Decides the shape of a client's writes, and who stores their redundancy (journal/231-writer-resync.md).
//
// The writer can do so at the least cost, but only now, while it has the bytes. The servers can wait until a
// burst is over. So they get the copies that would slow the writers down: those that meet saturated disks, or
// a saturated link of the client.
class WritePlanner {
 public:
  WritePlanner(ClusterConnection& connection, const DiskMonitor& disks, WriteShapeOptions shape)
      : connection_(connection), disks_(disks), shape_(shape) {}

  WritePlan plan_write(const FileLayout& layout, const ChunkData& chunk_data) const;
  // Resolves kAfterFirstCopy, once the first copy is durable.
  bool can_store_now(uint64_t redundancy_bytes) const;
  bool has_buffer_space(uint64_t byte_count) const {
    return background_bytes_ + byte_count <= shape_.resync_buffer_bytes;
  }
  LinkMonitor& get_link_monitor() { return link_monitor_; }

  struct ChargeReleaser {
    void operator()(WritePlanner* planner) const;

    uint64_t redundancy_bytes = 0;
    uint64_t window_bytes = 0;
  };
  // Counts the redundancy of a write of `byte_count` bytes as in progress, until it is destroyed.
  using BufferCharge = std::unique_ptr<WritePlanner, ChargeReleaser>;
  BufferCharge charge_buffer(uint64_t byte_count, uint64_t redundancy_bytes);

 private:
  RedundancyTiming choose_background_timing(const FileLayout& layout, const ChunkData& chunk_data) const;

  ClusterConnection& connection_;
  const DiskMonitor& disks_;
  WriteShapeOptions shape_;
  uint64_t background_bytes_ = 0;
  uint64_t window_bytes_ = 0;  // Those of `background_bytes_` that can_store_now() admitted.
  LinkMonitor link_monitor_;
};

}  // namespace ridge
