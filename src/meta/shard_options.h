#pragma once

#include <cstdint>

#include "base/units.h"

namespace ridge {

struct ShardOptions {
  // A client that is silent for this long loses its locks. It can still send requests.
  Duration session_timeout = 30s;
  // How long the stored results of a silent or closed session are kept. Older retries are refused.
  Duration session_retention = 24h;
  // How long an expired session keeps its open files from being deleted.
  Duration orphan_retention = 24h;
  // A directory is partitioned over the shards at this many entries (journal/062-directory-partitioning.md),
  uint64_t partition_entry_count = 65536;
  // or at this many if several sessions are adding to it.
  uint64_t shared_partition_entry_count = 2048;
  // How long a client may use its leases without hearing from the shard (journal/171-leases.md).
  Duration lease_validity_period = 400ms;
  // The highest rate of a metadata node's monotonic clock relative to a client's. The shard waits this share
  // of the validity period for a holder that does not answer.
  uint32_t max_clock_rate_percent = 125;
  // The trash retention of the root directory of a new cluster.
  Duration root_trash_retention = 24h;
};

}  // namespace ridge
