#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "client/client.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"
#include "vfs/directory_nodes.h"
#include "vfs/retry_clock.h"

namespace ridge {

class KernelLeases;

// Follows the kernel's requests for each thread's PathCall, and answers all but one of them from memory
// (journal/471-path-walks-in-the-mount.md, journal/491-one-request-for-a-call.md).
//
// For each directory the kernel sends a getattr, which checks the search permission, and then the lookup of
// the next name. The first request that goes to a shard carries the directories before it. That is the lookup
// of the last name, or the change that follows it. If a directory is outdated, the kernel gets ESTALE and
// repeats the call, which then uses no memory. The lookup of a name that the kernel has cached must not get
// that error (journal/bugs/refused-path-invalidated-entries.md). With leases, see walk_leases.cc.
class WalkTracker {
 public:
  // The sender of a request.
  struct Thread {
    pid_t id = 0;
    NodeId node_id = 0;  // Of the request.
  };

  struct LookupPlan {
    // At most one of these three is set. It is the reply, and no shard is asked.
    std::optional<Attributes> directory;
    std::optional<InodeId> file_id;  // For a rename or unlink. The kernel must discard its attributes.
    bool is_absent = false;

    std::vector<PathStep> assumed_path;  // For the shard.
    const PathCall* call = nullptr;      // If it is known. It is valid until the next suspension.
    bool is_last_name = false;           // The name is the last component, and no slash follows it.
    bool may_use_leases = false;
  };

  // What the replies to a call's earlier requests have assumed.
  struct Assumptions {
    std::vector<PathStep> path;
    bool is_name_absent = false;
  };

  using CredentialsReader = std::function<Credentials()>;
  // Nullopt if a shard has to be asked.
  using GetattrResult = Result<std::optional<Attributes>>;

  WalkTracker(Client& client, CallerInspector& inspector, DirectoryNodes& nodes, KernelLeases& kernel_leases,
              RetryClock& retry_clock)
      : client_(client),
        inspector_(inspector),
        nodes_(nodes),
        kernel_leases_(kernel_leases),
        retry_clock_(retry_clock) {}

  // The functions with a thread are only for one that still waits for the reply.

  // Call it for each getattr. Returns the reply if the request is a permission check that memory can answer,
  // or follows the lookup of the same call. Returns kStalePath if the kernel must not check a directory,
  // because it has reached it from memory.
  Task<GetattrResult> handle_getattr(Thread thread, InodeId inode_id, CredentialsReader read_credentials);

  // The next three are for the steps that need no handler (journal/805-walk-steps-without-handlers.md).
  // Call it when a handler has answered a getattr from memory. It lasts until the next begin_lookup().
  void enable_inline_steps(pid_t thread_id);
  // These return the attributes for the reply to the getattr of a directory that the thread has just entered,
  // or to the lookup of the next directory. They are valid until the next change of DirectoryNodes. Null
  // means that nothing has changed, and that the request needs a handler.
  const Attributes* try_inline_getattr(Thread thread);
  // It adds a reference to the directory's node, and sets `node_id` to that node.
  const Attributes* try_inline_lookup(Thread thread, const NodeLink& link, NodeId& node_id);

  // False if the kernel may have omitted requests of the thread's call. Then call resume_walk() before
  // begin_lookup(). Its credentials must have the capabilities.
  bool is_followed(pid_t thread_id);
  Task<> resume_walk(Thread thread, Link link, Credentials credentials);
  // Call it right before a reply with a timeout. Returns false if the reply must have none.
  bool try_stop_following();
  // Call it for each lookup, and finish_lookup() with the result of a shard, which it may replace.
  LookupPlan begin_lookup(Thread thread, const Link& link);
  void finish_lookup(Thread thread, std::string_view name, Result<InodeReply>& reply);
  // Any error of a lookup makes the kernel invalidate its entry, and detach the mounts on it. So after
  // finish_lookup() with kStalePath, call this with the present inode of the name. If it returns true, reply
  // with that inode. The call's next request then gets the error.
  bool defer_refusal(Thread thread, std::string_view name, const Attributes& attributes);
  // For a lookup with a LookupPlan::call that has failed for a reason other than its name. Returns the inode
  // of the kernel's entry if the call's next request can get `error` instead. Only its id and type are valid.
  std::optional<Attributes> defer_failure(Thread thread, std::string_view name, Error error);
  // True if another thread may have given the kernel an entry of the name since the getattr of its directory,
  // so that the present lookup has neither a validated path nor a request that could take its refusal.
  bool has_missed_validation(pid_t thread_id) { return get_state(thread_id).walk.has_missed_validation; }
  // True if defer_refusal() has a request for the error after the present lookup has returned `type`.
  bool is_request_certain(pid_t thread_id, FileType type) {
    return is_request_certain(get_state(thread_id).walk, type);
  }
  // Call it for each readlink. Returns the deferred error.
  Task<Status> handle_readlink(pid_t thread_id);
  // Call it with the attributes that a shard has returned for an ACL. Returns kStalePath if the kernel must
  // not check that ACL, because it has reached the directory from memory.
  Task<Status> check_fetched_acl(pid_t thread_id, Attributes attributes);
  // Call it before each reply that names a directory as `node_id`.
  void enter_directory(pid_t thread_id, NodeId node_id, const Attributes& attributes);
  // Call it with the attributes in the reply to the lookup of anything else.
  void record_file(pid_t thread_id, const NodeLink& link, const Attributes& attributes);
  // Call it for each request that adds, replaces or removes `link`, before begin_change().
  void record_name_change(pid_t thread_id, const NodeLink& link);
  // For the regular file that the kernel has as `link`. It forgets old names.
  std::optional<InodeId> find_file_id(const NodeLink& link) const;
  void record_file_id(const NodeLink& link, InodeId inode_id) {
    file_ids_.insert(absl::HashOf(link), inode_id);
  }
  // Call it for each request that changes a name. The shard has to confirm the result.
  Assumptions begin_change(pid_t thread_id);
  // Call it when the open that has created a file succeeds.
  void record_created_file(pid_t thread_id, InodeId inode_id);
  void record_unlinked_file(pid_t thread_id);
  // For an opendir. Returns the attributes if the lookup of the same call has shown that the caller may read.
  std::optional<Attributes> take_opened_directory(Thread thread);

  // Call it before a reply with a directory's recorded attributes. If their permissions are new, it waits for
  // the threads that have got the old ones from memory. They could be refused on a path that no shard has
  // validated.
  Task<> wait_for_checks(NodeId node_id);
  // Call it when the thread gets ESTALE. The kernel repeats a call only once.
  void exclude_retry(pid_t thread_id);

 private:
  enum class Exclusion : uint8_t { kNone, kRetry, kSymlink };
  // What the thread has been told last.
  enum class Stage : uint8_t {
    kUnknown,
    kEntered,    // The directory `node_id`. Its getattr follows.
    kSearched,   // Its attributes. The lookup of the name at `name_index` follows.
    kLookingUp,  // Nothing yet about that name, which is not the last.
    kFinished,   // The lookup of a last component has begun.
    kFound,      // The inode of `found_node_id`. Its getattr follows.
    kOpening,    // The attributes of that directory. Its opendir follows.
  };

  // The directory that the first path of a rename has reached. The kernel keeps it if it repeats the walk of
  // the second path, so only the lookup of the source can validate `assumed_path`.
  struct RenameSource {
    NodeLink link;
    std::vector<PathStep> assumed_path;
  };

  // The state of one call.
  struct Walk {
    const PathCall::Path& get_path() const { return is_on_new_path ? call.new_path : call.path; }
    const std::string& get_name() const { return get_path().components[name_index].name; }
    bool is_at_last_name() const { return name_index + 1 == get_path().components.size(); }

    PathCall call;
    Credentials credentials;
    Stage stage = Stage::kUnknown;
    bool is_on_new_path = false;
    size_t name_index = 0;
    uint32_t dot_count = 0;  // Of the getattr requests for "." that precede the next lookup.
    NodeId start_node_id = 0;
    NodeId parent_node_id = 0;
    NodeId node_id = 0;
    InodeId directory_id{};   // Of `node_id`.
    Permissions permissions;  // Of that directory.
    TimePoint step_time;
    std::vector<PathStep> steps;
    bool needs_validation = false;  // A reply came from memory, and no shard has confirmed `steps` since.
    bool has_deferred_refusal = false;
    std::optional<Error> deferred_error;  // It replaces that refusal.
    bool has_missed_validation = false;
    bool allows_inline_steps = false;
    std::vector<PathStep> validated_steps;  // By validate_steps().

    std::optional<RenameSource> source;  // Until its lookup.
    NodeId source_node_id = 0;           // From its lookup on.
    // The directories whose write permission the kernel checks next, in that order.
    std::vector<NodeId> checked_node_ids;
    bool may_create = false;        // The kernel has no entry of the name, and has permitted its create.
    bool is_name_assumed = false;   // No shard has answered the lookup of a last name.
    bool must_be_repeated = false;  // A refusal of `steps` was reported as ENOENT.
    bool is_creating = false;       // Its create has begun.
    NodeId found_node_id = 0;
    Attributes found_attributes;
  };

  // The getattr requests of one call for one directory since the thread's last lookup.
  struct DirectoryChecks {
    NodeId node_id = 0;
    Permissions permissions;
    TimePoint start_time;
    uint64_t register_hash = 0;
    uint32_t count = 0;
  };

  struct ThreadState {
    Walk walk;
    // These two are only for a mount with leases.
    bool is_followed = false;  // The kernel has had no timeout since `walk` began.
    DirectoryChecks checks;
    NodeId untracked_node_id = 0;  // A lookup has just returned it, so its getattr begins no call.

    // The next inspection finds the call that must use no memory.
    Exclusion next_exclusion = Exclusion::kNone;
    PathCall excluded_call;
    // A thread that repeats one call after an ESTALE uses memory again from this tick on.
    RetryClock::Tick exclusion_end_tick = 0;

    // An open with O_CREAT is expected to create its file after enough in a row of the same program have.
    uint64_t create_program_counter = 0;
    uint32_t create_count = 0;
    uint32_t min_create_count = 1;
    bool is_create_unconfirmed = false;
    bool has_unlinked_file = false;  // Its last unlink(2) has succeeded.
  };

  // walk_tracker.cc: the directories.
  ThreadState* find_state(pid_t thread_id);
  ThreadState& get_state(pid_t thread_id);
  bool is_excluded(ThreadState& state, const PathCall& call);
  // True if the kernel's checks of the directory, from which the lookup at `name_index` starts, will pass.
  static bool admits_caller(const Walk& walk, size_t name_index, const Attributes& directory);
  static void add_step(Walk& walk, NodeId node_id, const Attributes& directory, std::string name);
  static bool is_getattr_expected(const Walk& walk, NodeId node_id);
  static bool is_entering(const Walk& walk, NodeId node_id);
  static bool is_next_directory(const Walk& walk, const NodeLink& link);
  static void enter_next_directory(Walk& walk, NodeId node_id, const Attributes& directory);
  // These three return null if memory must not answer.
  const Attributes* use_attributes(const Walk& walk, size_t name_index, NodeId node_id) const;
  const Attributes* find_repeatable_attributes(const Walk& walk, NodeId node_id) const;
  const Attributes* find_next_directory(const Walk& walk, const NodeLink& link) const;
  Task<GetattrResult> follow_getattr(Thread thread, InodeId inode_id, CredentialsReader read_credentials);
  GetattrResult repeat_attributes(Walk& walk, NodeId node_id) const;
  GetattrResult continue_call(ThreadState& state, NodeId node_id, InodeId inode_id);
  Task<GetattrResult> begin_call(Thread thread, InodeId inode_id, CredentialsReader read_credentials);
  std::optional<Attributes> begin_path(Walk& walk, NodeId node_id, InodeId inode_id);

  // walk_refusals.cc
  static bool has_same_steps(const std::vector<PathStep>& first, const std::vector<PathStep>& second);
  static Error refuse_walk(Walk& walk);
  static bool is_request_certain(const Walk& walk, FileType type);
  std::optional<NodeLink> find_target_link(const Walk& walk) const;
  bool needs_early_validation(const Walk& walk) const;
  Task<GetattrResult> validate_steps(Thread thread);
  Task<Status> refuse_same_call(pid_t thread_id);
  Task<Status> take_refusal(pid_t thread_id);

  // walk_leases.cc
  bool is_busy();
  void count_call();
  bool try_follow_call();
  Task<std::optional<Attributes>> repeat_unleased_attributes(Thread thread, InodeId inode_id);
  Task<> count_directory_check(Thread thread, InodeId inode_id);
  bool has_checked_create(const Walk& walk, const DirectoryChecks& checks) const;
  std::optional<NodeLink> find_last_link(const PathCall::Path& path) const;
  bool enter_last_directory(Walk& walk, NodeId node_id) const;
  void resume_at_last_name(Walk& walk, const NodeLink& link, const DirectoryChecks& checks) const;

  // walk_last_names.cc
  static void evaluate_create(ThreadState& state);
  static bool is_last_name(const Walk& walk, const NodeLink& link);
  static void expect_checks(Walk& walk, bool is_found);
  void begin_source_lookup(Walk& walk, LookupPlan& plan);
  void begin_last_lookup(pid_t thread_id, ThreadState& state, const NodeLink& link, LookupPlan& plan);
  static void expect_getattr(Walk& walk, NodeId node_id, const Attributes& attributes);
  GetattrResult repeat_found_attributes(ThreadState& state) const;

  Client& client_;
  CallerInspector& inspector_;
  DirectoryNodes& nodes_;
  KernelLeases& kernel_leases_;
  RetryClock& retry_clock_;
  LeaseCache& leases_ = client_.get_namespace().get_leases();
  BoundedCache<size_t, InodeId> file_ids_;  // By the hash of a NodeLink.
  // The files that the kernel has had no lookup of since their create.
  BoundedCache<NodeLink, InodeId> created_files_;
  // A running thread's state is never evicted, because its walk may await its validation.
  absl::node_hash_map<pid_t, ThreadState> states_;
  size_t max_state_count_ = 0;
  bool has_followed_calls_ = false;
  uint32_t call_count_ = 0;  // In the interval that ends at `interval_end_time_`.
  TimePoint interval_end_time_ = TimePoint::min();
  TimePoint busy_end_time_ = TimePoint::min();
};

// It ignores capabilities, so the kernel may allow more.
bool has_permission(const Credentials& user, const Attributes& directory, AccessMask access);

}  // namespace ridge
