#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/namespace/shard_caller.h"
#include "cluster/conversion_plan.h"
#include "protocol/mirror_messages.h"

namespace ridge {

struct MirrorReport {
  Mirror mirror;
  MirrorState state = MirrorState::kInSync;
  bool is_current = false;
  bool is_degraded = false;
  std::vector<std::string> server_names;  // In the order of the server ids.
  std::string pool_name;
};

struct LayoutReport {
  FileLayout layout;
  uint32_t fault_tolerance = 0;
  bool is_protected = false;
  // Some current bytes have no source. It does not cover servers that are only down.
  bool is_lost = false;
  RangeList lost_ranges;
  RangeList unavailable_ranges;
  std::vector<MirrorReport> mirrors;
};

// The options of `ridge find`. A file must pass all that are set.
struct LayoutFilter {
  std::optional<MirrorState> state;  // kInSync: every mirror has it. Otherwise: some mirror has it.
  bool is_unprotected = false;
  std::optional<std::string> server_name;
  std::optional<uint32_t> data_mirror_count;
};

bool matches_filter(const LayoutReport& report, const LayoutFilter& filter);

struct VerifyFinding {
  MirrorId mirror_id{};
  std::string reason;
};

struct VerifyReport {
  std::vector<VerifyFinding> findings;       // Empty if the mirrors that are current are intact and agree.
  std::vector<MirrorId> skipped_mirror_ids;  // They are not current.
};

// Operator functions on single regular files. Run thousands of calls concurrently: they batch by shard. A
// refusal is kRefused or kAlreadyExists, and changes nothing. Messages do not name the path.
class FileAdmin {
 public:
  using DataSink = std::function<Task<Status>(ByteChain)>;

  FileAdmin(ShardCaller& caller, Credentials credentials);
  ~FileAdmin();

  // Uses the servers that answered at this object's first call, or at most a second ago.
  Task<Result<LayoutReport>> describe_layout(InodeId inode_id);

  // extend, split, delete and set.
  Task<Result<ChangeMirrorsReply>> change_mirrors(InodeId inode_id, MirrorChange change);
  // change_mirrors() for an addition, which fails with kNoSpace unless the cluster has space for it.
  Task<Result<ChangeMirrorsReply>> extend_mirrors(InodeId inode_id, MirrorChange change);
  // Gives the file the mirrors of `policy`: adds them, resyncs, and then deletes the old ones, so that it is
  // never less protected than before. Mirrors with nosync stay. Returns false if it already had them.
  // Concurrent calls wait for each other as far as the free space requires.
  Task<Result<bool>> convert_mirrors(InodeId inode_id, Policy policy, ConversionOptions options = {});
  // Returns once the mirrors hold all that was saved before the call. An empty list means all without nosync.
  Task<Status> resync_mirrors(InodeId inode_id, std::vector<MirrorId> only_mirror_ids = {});
  // Reads every blob of the current mirrors from its disk.
  Task<Result<VerifyReport>> verify_mirrors(InodeId inode_id);
  // Passes what one data mirror holds, or the units of a parity mirror, to `sink` in order. Fails with
  // kConflict if the mirror changes meanwhile.
  Task<Status> read_mirror(InodeId inode_id, MirrorId mirror_id, bool should_allow_stale, DataSink sink);

  // Waits for all that was saved before the call. It sees the servers as describe_layout() does, and keeps
  // waiting while those that are down leave the file unprotected. Returns kPending at `deadline`.
  Task<Result<WaitOutcome>> wait_for_resync(InodeId inode_id, TimePoint deadline = TimePoint::max());
  // `ridge lost restore`.
  Task<Status> restore_file(InodeId inode_id, bool is_dry_run = false);
  // `ridge lost dismiss`. Returns false if the file had no failed save.
  Task<Result<bool>> dismiss_failed_save(InodeId inode_id, bool is_dry_run = false);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
