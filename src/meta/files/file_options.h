#pragma once

#include <cstdint>

#include "base/units.h"

namespace ridge {

// The bounds and delays of one shard's FileStore.
struct FileOptions {
  // A grant closes this long after its last renewal.
  Duration grant_lifetime = 20s;
  // A blob is deleted this long after its last reference was dropped, so that reads in progress finish.
  Duration deletion_grace_period = 4s;
  // The pause between the steps of a large split or put, during which a test can act.
  Duration transfer_step_interval{};
  // The targets keep the change log for this much of the shard's running time.
  Duration change_log_retention = 30 * 24h;
  // How often the first shard checks whether the targets are evenly filled. Zero turns background rebalancing
  // off.
  Duration rebalance_interval = 10s;

  // The files that are being resynced or wait for their next pass. The rest of the backlog is only on disk.
  uint32_t max_job_count = 2048;
  // The chunks that are at workers. The bound in bytes rises with the number of targets for each shard.
  uint32_t max_task_count = 1024;
  uint64_t min_task_window_bytes = 128 * kMiB;
  uint64_t task_window_bytes_per_target = 16 * kMiB;
  // The same for one worker.
  uint32_t max_worker_task_count = 256;
  uint64_t worker_window_bytes = 48 * kMiB;
  Duration task_timeout = 60s;  // For a chunk with few blobs.
  // How long the shard waits for the copies and parity that a writer has claimed, before it makes them
  // itself.
  Duration claim_timeout = 3s;

  // While clients write and tasks take longer than `contended_task_time`, resync writes at most this share of
  // the clients' bytes, unless the queue is older than `max_paced_age`. Zero puts resync first, which
  // shortens exposure and lengthens the time to durable (journal/071-resync-pacing.md).
  uint32_t resync_share_percent = 25;
  Duration contended_task_time = 50ms;
  Duration max_paced_age = 30s;

  // The passes over a file that keeps changing are this far apart, and skip chunks that changed meanwhile,
  Duration debounce_interval = 250ms;
  // until a change has waited for this long, plus `max_deferral_per_chunk` for each chunk that needs resync.
  Duration max_deferral = 3s;
  Duration max_deferral_per_chunk = 30ms;
  // Parked files are retried after a delay that doubles between these bounds.
  Duration min_retry_delay = 500ms;
  Duration max_retry_delay = 30s;

  // A chunk is folded at once at half of either bound, and its writers get kBusy at the bound.
  uint32_t max_layer_count = 1024;
  uint32_t max_range_count = 32768;
  // Writes that would lengthen the runnable part of the resync queue past this get kBusy.
  uint64_t max_backlog_file_count = 2'000'000;
};

}  // namespace ridge
