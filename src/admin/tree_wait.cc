#include "admin/tree_wait.h"

#include "admin/cluster_view.h"
#include "admin/moved_files.h"
#include "base/inode_set.h"
#include "base/simulation_hooks.h"
#include "client/namespace/tree_walk.h"
#include "protocol/tree_wait_messages.h"

namespace ridge {
namespace {

// With fewer unprotected files than this, a scan costs the shards no more than the checks of a walk.
constexpr uint64_t kMinWalkedEntryCount = RIDGE_STEP_SIZE(1024);
// Bounds the memory of a walk.
constexpr uint64_t kMaxWalkedEntryCount = 262144;
constexpr size_t kMaxConcurrentWaitCount = 4096;
// Lets the wait of a file end first, so that a timeout names it.
constexpr Duration kDeadlineMargin = 2s;

// Lists the regular files of a tree, unless it has more than `max_entry_count` entries or a listing fails.
class SmallTreeLister {
 public:
  explicit SmallTreeLister(uint64_t max_entry_count) : remaining_count_(max_entry_count) {}

  Task<std::optional<std::vector<TreeFile>>> list_files(NamespaceClient& names, const TreeWaitOptions& tree) {
    TaskGroup tasks;
    tasks.spawn(run_walk(names, tree));
    co_await finished_.wait();
    co_return has_failed_ ? std::nullopt : std::optional(std::move(files_));
  }

 private:
  void abort_walk() {
    has_failed_ = true;
    finished_.set();
  }

  Task<> add_entry(const TreeEntry& found) {
    if (has_failed_ || remaining_count_-- == 0) co_return abort_walk();
    if (found.entry.type == FileType::kRegular) files_.push_back({found.entry.inode_id, found.path});
  }

  Task<> run_walk(NamespaceClient& names, const TreeWaitOptions& tree) {
    const auto report_error = [this](const std::string& /*path*/, const Error& error) {
      if (!is_removal_error(error)) abort_walk();
    };
    co_await walk_tree(
        names, tree.credentials, tree.root_id, "",
        {.visit_entry = std::bind_front(&SmallTreeLister::add_entry, this), .report_error = report_error});
    finished_.set();
  }

  uint64_t remaining_count_;
  std::vector<TreeFile> files_;
  bool has_failed_ = false;
  Event finished_;
};

class TreeWait {
 public:
  TreeWait(NamespaceClient& names, ClusterConnection& connection, FileAdmin& admin,
           const TreeWaitOptions& options)
      : names_(names), connection_(connection), admin_(admin), options_(options) {}

  Task<Status> run() {
    ListUnprotectedFilesRequest request{{options_.credentials}, options_.root_id, options_.map->epoch};
    for (const TargetInfo& target : options_.map->targets) {
      if (target.state == TargetState::kDown) request.down_target_ids.push_back(target.id);
    }
    request.is_estimate_only = true;
    RIDGE_CO_ASSIGN(const auto estimates, co_await call_all_shards(connection_, request));
    uint64_t file_count = 0;
    for (const auto& estimate : estimates) file_count += estimate.estimated_file_count;
    if (const auto files = co_await list_small_tree(file_count)) {
      RIDGE_RECORD_BRANCH("tree wait by a walk");
      co_await start_waits(*files);
    } else {
      RIDGE_RECORD_BRANCH("tree wait by a scan");
      request.is_estimate_only = false;
      RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(connection_,
                                                      std::bind_front(&TreeWait::scan_shard, this, request)));
    }
    co_await waits_.join();
    co_return {};
  }

  void report_outcome(const std::string& path, const Result<WaitOutcome>& outcome) {
    if (has_timed_out_) return;
    has_timed_out_ = outcome && *outcome == WaitOutcome::kPending;
    options_.report_file(path, outcome);
  }

 private:
  // Returns nullopt if the tree has more entries than a scan would read, or a rename may have hidden a file.
  Task<std::optional<std::vector<TreeFile>>> list_small_tree(uint64_t scanned_file_count) {
    if (scanned_file_count < kMinWalkedEntryCount) co_return std::nullopt;
    const TimePoint start_time = get_time();
    auto files = co_await SmallTreeLister(std::min(scanned_file_count, kMaxWalkedEntryCount))
                     .list_files(names_, options_);
    if (!files || RIDGE_IS_BUG_PLANTED("tree-wait-ignores-renames")) co_return files;
    InodeSet listed_ids;
    for (const TreeFile& file : *files) listed_ids.insert_id(file.inode_id);
    const auto is_listed = [&](InodeId inode_id) { return listed_ids.has_id(inode_id); };
    if (co_await check_moved_files(connection_, options_.root_id, start_time, is_listed)) co_return files;
    co_return std::nullopt;
  }

  Task<Result<EmptyReply>> scan_shard(ListUnprotectedFilesRequest request, ShardId shard_id) {
    while (!has_timed_out_) {
      RIDGE_CO_ASSIGN(auto reply, co_await connection_.call_shard(shard_id, request));
      co_await start_waits(reply.files);
      if (!reply.next_cursor) break;
      request.cursor = std::move(*reply.next_cursor);
    }
    co_return EmptyReply();
  }

  Task<> start_waits(const std::vector<TreeFile>& files) {
    for (const TreeFile& file : files) {
      if (!has_timed_out_ && started_ids_.insert_id(file.inode_id))
        waits_.spawn(wait_for_file(file, co_await wait_permits_.acquire()));
    }
  }

  Task<> wait_for_file(TreeFile file, Semaphore::Permit /*permit*/) {
    const Result<WaitOutcome> outcome = co_await admin_.wait_for_resync(file.inode_id, options_.deadline);
    if (outcome ? *outcome != WaitOutcome::kProtected : !outcome.has_error_code(ErrorCode::kStaleHandle))
      report_outcome(file.path, outcome);
  }

  NamespaceClient& names_;
  ClusterConnection& connection_;
  FileAdmin& admin_;
  const TreeWaitOptions& options_;
  InodeSet started_ids_;
  bool has_timed_out_ = false;
  Semaphore wait_permits_{kMaxConcurrentWaitCount};
  TaskGroup waits_;
};

}  // namespace

Task<Status> wait_for_tree(NamespaceClient& names, ClusterConnection& connection, FileAdmin& admin,
                           TreeWaitOptions options) {
  TreeWait wait(names, connection, admin, options);
  if (options.deadline == TimePoint::max()) co_return co_await wait.run();
  const std::optional<Status> status = co_await with_timeout(
      std::max<Duration>(options.deadline - get_time(), 0s) + kDeadlineMargin, wait.run());
  if (!status) wait.report_outcome("", WaitOutcome::kPending);
  co_return status.value_or(Status());
}

}  // namespace ridge
