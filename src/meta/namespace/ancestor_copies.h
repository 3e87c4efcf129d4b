#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "meta/namespace/peer_messages.h"
#include "meta/path_validator.h"
#include "runtime/task_group.h"

namespace ridge {

struct Namespace;

// The leader's copies of the directories in the paths of its requests. It validates a path with them, and so
// asks no ancestor's shard. A copy is current until its shard's DirectoryWatchers invalidates it. A new
// leader starts without copies, and an old one can commit nothing.
class AncestorCopies final : public PathValidator {
 public:
  explicit AncestorCopies(Namespace& services) : services_(services) {}

  bool is_path_loaded(std::span<const PathStep> path) const override;
  Task<> load_path(std::span<const PathStep> path) override;
  Status validate_path(RequestContext& context, std::span<const PathStep> path) override;

  // load_path() for a path of the shard itself, which may have over kMaxPathStepCount directories.
  Task<> load_long_path(std::span<const PathStep> path);
  // Returns LifecycleIndex::load_entry_token() for a directory that validate_path() has confirmed in
  // `transaction`.
  uint64_t get_entry_token(Transaction& transaction, InodeId directory_id) const;
  void drop_all_copies() { slots_.clear(); }
  Task<Result<EmptyReply>> handle_invalidate(const Identity& identity, InvalidateDirectoryRequest request);

 private:
  // A fetch fills only its own slot, so an invalidation that overtakes its reply is not undone.
  struct Slot {
    std::optional<DirectoryCopy> copy;
    Event fetch_finished;
  };

  bool is_local(InodeId directory_id) const;
  const DirectoryCopy* find_copy(InodeId directory_id) const;
  // Returns null if the copy is missing or outdated.
  const DirectoryCopy* find_current_copy(Transaction& transaction, InodeId directory_id);
  Task<> fill_slot(InodeId directory_id, std::shared_ptr<Slot> slot);
  Task<Result<DirectoryCopy>> fetch_copy(InodeId directory_id);

  Namespace& services_;
  absl::flat_hash_map<InodeId, std::shared_ptr<Slot>> slots_;
  TaskGroup tasks_;
};

}  // namespace ridge
