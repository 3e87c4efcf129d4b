#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "bench/workload.h"

namespace ridge {

// What happens to one node during the last burst.
enum class Fault : uint8_t { kNone, kKillStorage, kPauseStorage, kKillMeta, kPauseMeta };

struct CheckpointOptions {
  // A `client_count` of zero follows the scale. It counts the clients of all hosts.
  WorkloadOptions workload;
  // Without either of these two, the workload's default layout applies.
  std::optional<uint32_t> data_mirror_count;
  std::optional<Geometry> geometry;
  SyncMode sync_mode = SyncMode::kDelayed;
  bool uses_mounts = false;  // Each writer has its own mount, instead of the client library.
  Duration idle_period{};    // Between two bursts.
  // `steady` waits until each burst is protected, and reads a burst back before it deletes it.
  bool verifies_each_burst = false;
  // What one client has in progress. A count of zero follows the interface.
  uint32_t max_operation_count = 0;
  uint64_t max_byte_count = 2 * kMiB;
  uint32_t analyst_reads_per_second = 500;  // Of all hosts together.

  // A new local cluster, in a new subdirectory of `directory`. Counts of zero follow the scale.
  std::string directory = ".";
  uint32_t storage_count = 0;
  bool is_tls_on_loopback_enabled = false;
  std::optional<uint64_t> target_capacity_bytes;
  std::optional<uint32_t> resync_share_percent;  // Of the cluster that the benchmark starts.
  std::optional<uint64_t> target_cache_bytes;
  std::vector<std::string> client_settings;  // Further lines of its ridge.toml.
  uint32_t meta_count = 0;
  Fault fault = Fault::kNone;
  Duration fault_delay = 2s;

  // An existing cluster instead. The same command runs on each host, with its own `host_index`.
  std::string config_path;
  uint32_t host_index = 0;
  uint32_t host_count = 1;
  bool has_analyst_host = false;  // The last host runs the only analyst, and no writers.
  bool keeps_files = false;       // Leaves the run's files in the existing cluster.
  // Writes no burst, and reads back the files that an earlier run with the same workload options kept.
  bool is_verify_only = false;
};

// Runs the benchmark, removes its data, and adds the figures of docs/performance.md to `result`. A wrong
// byte is reported in `wrong_read_count`; any other failure is an error.
Status run_checkpoint_benchmark(CheckpointOptions options, nlohmann::ordered_json& result);

}  // namespace ridge
