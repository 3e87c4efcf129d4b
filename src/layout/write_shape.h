#pragma once

#include <cstdint>

namespace ridge {

// How many targets a writer uses (docs/scaling.md). journal/361-write-set-and-parity-settings.md has the
// measurements.
struct WriteSetOptions {
  // The members of the write set, if a chunk needs no more. Zero follows the writer's load and the queues of
  // the disks. A wide set spreads the repair of a server over more others from the first burst on. Off
  // because each member costs a connection and makes batches smaller; set it if a few clients write to many
  // servers.
  uint32_t width = 0;
  // Keeps a member until it is unhealthy or fills up. Far fewer combinations of servers then share a chunk,
  // so a simultaneous loss of several is less likely to lose any file. Off because a repair has fewer sources
  // and takes longer; set it, with a small `width`, if one large loss is preferable to several small ones.
  bool is_fixed = false;
};

// What a client stores before it commits a write to a file with SyncMode::kDelayed. Each threshold is
// compared with the bytes written to one chunk. The defaults store the data units of one mirror, striped.
struct WriteShapeOptions {
  // A smaller chunk is one blob, which resync stripes. A server loss then damages fewer unprotected files,
  // and small files become durable sooner. Off because the data is written twice; set it if losses during a
  // burst matter more than the time to protected (journal/073-striped-first-writes.md).
  uint64_t unstriped_below_bytes = 0;
  // A chunk below the first size or above the second is committed with its copies and parity. It is never
  // exposed and needs no resync task, which saves CPU time. Off because writers wait for the extra bytes; set
  // them if the time to durable has slack (journal/075-immediate-sync-by-size.md).
  uint64_t immediate_below_bytes = 0;
  uint64_t immediate_above_bytes = UINT64_MAX;
  // Bounds the copies and parity that the writer is storing in the background. The storage servers resync
  // what does not fit. Zero leaves everything to them, which costs CPU time and traffic between the servers;
  // set it where the client's network link limits its writes (journal/231-writer-resync.md).
  uint64_t resync_buffer_bytes = uint64_t{128} << 20;
  WriteSetOptions write_set;
};

}  // namespace ridge
