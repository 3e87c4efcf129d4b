#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/storage_messages.h"
#include "runtime/task.h"

namespace ridge {

class ClusterConnection;
class RpcServer;

struct TargetOptions {
  std::string directory;
  // The most disk space that the target uses: at least 4 MiB, or 0 for all of the file system.
  uint64_t capacity_bytes = 0;
  // Memory for freshly written blobs that await resync. An idle target uses none of it.
  uint64_t cache_bytes = 16 * kMiB;
  // While more space than this is reserved for resync, writers store their copies and parity before they
  // commit. 0 means a quarter of the capacity.
  uint64_t max_backlog_bytes = 0;
  // The time from the end of one scrub pass to the start of the next.
  Duration scrub_interval = 14 * 24h;
  uint64_t scrub_bytes_per_second = 128 * kMiB;
  // The most memory for the index of blobs. 0 means a 6,400th of the capacity of a rotating disk, and no
  // limit on flash.
  uint64_t max_index_bytes = 0;
  bool is_rotational = false;
  bool may_format = true;
  uint64_t first_damage_sequence = 0;
  // Other targets use the same RpcServer, so puts must not fill its request memory while the disk is slow.
  bool shares_server = false;
  // The target's share of the file descriptors of the process, for its cache of open segments.
  size_t max_cached_segment_count = SIZE_MAX;
};

// One disk of a storage server. Any number of targets can share a thread and an RpcServer.
// Destroying it is as safe as a crash, so it has no shutdown call.
class Target {
 public:
  // Locks the directory and recovers its blobs, or formats it if it is missing or empty. Fails if it is in
  // use, belongs to another cluster, has a newer format, or has segments but no intact superblock.
  static Task<Result<std::unique_ptr<Target>>> open(TargetOptions options, uint64_t cluster_id);
  ~Target();

  // Random, nonzero, and durable since formatting, so that registration can be retried.
  uint64_t get_disk_id() const;
  // Of the directory's file system, at the opening.
  const std::string& get_mount_point() const;
  // Zero until assign_id() has succeeded once.
  TargetId get_id() const;
  // Stores the id durably. Fails if the disk already has a different one.
  Task<Status> assign_id(TargetId target_id);
  // Takes the last TargetStatus::unrecorded_blob_ids of the previous opening. Those blobs count as damaged
  // until they have been read. A list of the maximum size is incomplete, and starts a scrub pass.
  Task<> restore_damage(std::vector<BlobId> blob_ids);

  // Serves protocol/witness_messages.h before start(), if the target has an id. `server` must outlive it.
  void start_witness(RpcServer& server);
  // Serves protocol/storage_messages.h at get_route(get_id()), and starts garbage collection and scrub.
  // Both arguments must outlive the target. The target checks all of its blobs for garbage at the start, and
  // whenever its reconcile_sequence in the cluster map changes.
  void start(RpcServer& server, ClusterConnection& connection);

  // Succeeds if the disk takes a durable write. A target with a write failure must then be opened again.
  Task<Status> test_disk();
  // True if the disk fails to read its superblock, also after a rewrite. A working disk serves one read.
  Task<bool> is_disk_dead();
  // True if a block that the opening could not read is readable now, so another opening may find more blobs.
  Task<bool> can_recover_more_blobs();
  // Marks the blobs of deleted segment files as damaged.
  Task<Status> check_segments();

  // The target keeps a copy of the cluster's key revocations, which outlives the metadata. Sorted.
  const std::vector<uint64_t>& get_revoked_key_ids() const;
  // Stores them in the background.
  void set_revoked_key_ids(std::vector<uint64_t> key_ids);
  bool is_storing_revocations() const;

  // Cheap enough for each heartbeat.
  TargetStatus get_status();
  // Returns the time since a client last sent a blob, or Duration::max() if none has. Requires start().
  Duration get_writer_idle_time() const;
  // Starts a new scrub pass, unless one was already started for `sequence` or a higher one.
  void request_scrub(uint64_t sequence);

 private:
  class Implementation;
  explicit Target(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
