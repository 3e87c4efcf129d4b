#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "client/client.h"
#include "vfs/caller_inspector.h"
#include "vfs/directory_nodes.h"

namespace ridge {

// Follows the kernel's path walk in each thread, and answers the requests for intermediate directories from
// memory (journal/471-path-walks-in-the-mount.md).
//
// For each directory the kernel sends a getattr, which checks the search permission, and then the lookup of
// the next name. A walk is followed only in a PathCall, so it ends in the lookup of a last component. The
// first lookup that goes to a shard carries the directories before it. If one is outdated, the kernel gets
// ESTALE and repeats the call, which then uses no memory.
class WalkTracker {
 public:
  // The sender of a request.
  struct Thread {
    pid_t id = 0;
    NodeId node_id = 0;  // Of the request.
  };

  struct LookupPlan {
    std::optional<Attributes> directory;  // The reply, if it comes from memory.
    std::vector<PathStep> assumed_path;   // For the shard otherwise.
    bool is_last_name = false;            // It is known to be the last component of the call's path.
  };

  // Returns nullopt if the thread no longer waits for the reply.
  using CredentialsReader = std::function<std::optional<Credentials>()>;

  WalkTracker(Client& client, CallerInspector& inspector, const DirectoryNodes& nodes)
      : client_(client), inspector_(inspector), nodes_(nodes) {}

  // Call it for each getattr. Returns the reply if the request is a permission check that memory can answer.
  // Returns kStalePath if the kernel must not check the directory, because it has reached it from memory.
  Task<Result<std::optional<Attributes>>> handle_getattr(Thread thread, InodeId inode_id,
                                                         CredentialsReader read_credentials);
  // The next three are only for a thread that still waits for the reply.
  // Call it for each lookup, and finish_lookup() with the result of a shard.
  LookupPlan begin_lookup(Thread thread, const Link& link);
  void finish_lookup(pid_t thread_id, const Result<InodeReply>& reply);
  // Call it before each reply that names a directory as `node_id`.
  void enter_directory(pid_t thread_id, NodeId node_id, const Attributes& attributes);

  // Call it when the thread gets ESTALE. The kernel repeats a call only once.
  void exclude_retry(pid_t thread_id);

 private:
  enum class Exclusion : uint8_t { kNone, kRetry, kSymlink };
  // What the thread has been told last.
  enum class Stage : uint8_t {
    kUnknown,
    kEntered,    // The node of `directory`. Its getattr follows.
    kSearched,   // Its attributes. The lookup of the name at `name_index` follows.
    kLookingUp,  // Nothing yet about that name, which is not the last.
    kFinished,   // The lookup of a last component has begun.
  };

  struct Walk {
    PathCall call;
    Credentials credentials;
    Stage stage = Stage::kUnknown;
    size_t name_index = 0;
    NodeId parent_node_id = 0;
    NodeId node_id = 0;
    NodeId untracked_node_id = 0;  // A lookup has just returned it, so its getattr begins no call.
    Attributes directory;
    TimePoint step_time;
    std::vector<PathStep> steps;
    bool needs_validation = false;  // One of `steps` is from memory.
    InodeId parent_id{};            // Of the last component, once the walk has reached it.

    // The next inspection finds the call that must use no memory.
    Exclusion next_exclusion = Exclusion::kNone;
    PathCall excluded_call;
    TimePoint exclusion_end_time = TimePoint::min();
  };

  Walk* find_walk(pid_t thread_id);
  Walk& get_walk(pid_t thread_id);
  static bool is_excluded(Walk& walk, const PathCall& call);
  static bool is_at_last_name(const Walk& walk);
  // True if the kernel's checks of the directory, from which the lookup at `name_index` starts, will pass.
  static bool admits_caller(const Walk& walk, size_t name_index, const Attributes& directory);
  static void add_step(Walk& walk, NodeId node_id, const Attributes& directory, std::string name);
  std::optional<Attributes> begin_path(Walk& walk, NodeId node_id, InodeId inode_id);
  std::optional<Attributes> use_attributes(const Walk& walk, size_t name_index, NodeId node_id) const;
  Task<Result<std::optional<Attributes>>> repeat_attributes(pid_t thread_id, Walk& walk);
  Task<std::optional<Attributes>> begin_call(Thread thread, InodeId inode_id, Stage stage,
                                             CredentialsReader read_credentials);

  Client& client_;
  CallerInspector& inspector_;
  const DirectoryNodes& nodes_;
  // A running thread's walk is never evicted, because it may await its validation.
  absl::node_hash_map<pid_t, Walk> walks_;
  size_t max_walk_count_ = 0;
};

}  // namespace ridge
