#pragma once

#include <cstdint>

#include "base/units.h"

namespace ridge {

struct ShardOptions {
  // A client that is silent for this long loses its locks and open files. It can still send requests.
  Duration session_timeout = 30s;
  // How long the stored results of a silent or closed session are kept. Older retries are refused.
  Duration session_retention = 24h;
  // A directory is partitioned over the shards at this many entries (journal/062-directory-partitioning.md),
  uint64_t partition_entry_count = 65536;
  // or at this many if several sessions are adding to it.
  uint64_t shared_partition_entry_count = 2048;
};

}  // namespace ridge
