#pragma once

#include <absl/container/btree_map.h>

#include "cluster/conversion_plan.h"
#include "meta/namespace/namespace.h"
#include "protocol/lifecycle_messages.h"

namespace ridge {

// Returns the steps that remain until `layout` follows `conversion`.
Result<ConversionPlan> plan_rule_conversion(const FileLayout& layout, const LifecycleConversion& conversion,
                                            const ClusterMap& map);

// Converts the files of one shard for lifecycle rules. It keeps no state but their layouts, leaves the copies
// to background resync, and never delays a writer.
class RuleConverter {
 public:
  explicit RuleConverter(Namespace& services);

  // Waits for its turn, and for resync. `path` leads to `link.directory_id`. Returns kInterrupted if the file
  // is changed or loses `link`, or if `is_current` fails, and kStalePath if `path` changes. The transaction
  // of each step checks `link`, `path` and `is_current`. It returns the cause of a stall too, so that other
  // files get its turn. After any error, the mirrors that it has added stay.
  Task<Status> convert_file(InodeId inode_id, Generation generation, Link link, std::vector<PathStep> path,
                            LifecycleRule rule, std::function<bool()> is_current);

 private:
  struct TrashSize {
    TimePoint end_time = TimePoint::min();
    uint64_t byte_count = 0;
  };

  Result<Inode> load_file(InodeId inode_id, Generation generation);
  // Fails if resync could not read some bytes of the file now.
  Status check_sources(const Inode& inode);
  // Returns the permits of `window_` that the additions of `plan` need, or why they must not start.
  Task<Result<uint64_t>> check_space(FileLayout layout, ConversionPlan plan);
  Task<uint64_t> get_trash_bytes(PoolId pool_id);

  Namespace& services_;
  Shard& shard_ = services_.shard;
  Semaphore window_;  // Bounds the files that have both their old and their new mirrors.
  Semaphore trash_mutex_{1};
  absl::btree_map<PoolId, TrashSize> trash_sizes_;
};

}  // namespace ridge
