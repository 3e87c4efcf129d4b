// du, and the job of rm -r.

#include "cli/tree_commands.h"

#include <fmt/format.h>

#include "admin/cluster_view.h"
#include "admin/outage_count.h"
#include "base/format_version.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "client/namespace/tree_jobs.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {
namespace {

constexpr Duration kRecheckPollInterval = 50ms;
constexpr Duration kRecheckStatusTimeout = 5s;

Task<bool> count_progress(FileBatch& batch, uint64_t success_count) {
  batch.get_report().count_success(success_count);
  return batch.wait_for_admission();
}

void report_result(FileBatch& batch, const StoreEntry& root, const std::string& path, const Status& status) {
  const StoreEntry entry = get_descendant(root, path);
  if (status)
    batch.get_report().add_success(get_file_name(entry), "removed");
  else
    batch.get_report().add_failure(get_file_name(entry), status.error());
}

TreeJobObserver make_observer(FileBatch& batch, const StoreEntry& root) {
  return {std::bind_front(report_result, std::ref(batch), std::cref(root)),
          std::bind_front(count_progress, std::ref(batch))};
}

Task<Status> run_removal(FileBatch& batch, const StoreEntry& root, bool should_ignore_missing) {
  Session& session = batch.get_session();
  TreeJobObserver observer = make_observer(batch, root);
  observer.should_report_successes = batch.is_json() || batch.get_arguments().is_verbose;
  const Status status =
      co_await remove_tree(session.get_client().get_shard_caller(), session.get_credentials(), root.link,
                           root.attributes.inode_id, std::move(observer));
  if (status.has_error_code(ErrorCode::kStaleHandle))  // Another caller has removed it.
    co_return should_ignore_missing ? Status() : make_not_found_error(root.link.name);
  co_return status.has_error_code(ErrorCode::kInterrupted) && batch.is_stopping() ? Status() : status;
}

// The stored counts treat targets that are down as intact. Returns the further unprotected files of `entry`.
Task<Result<ExposedFileCounts>> count_exposed_files(Session& session, const StoreEntry& entry,
                                                    ExposedFileCounter& counter) {
  const Attributes& attributes = entry.attributes;
  if (attributes.type == FileType::kDirectory) co_return co_await counter.count_files(attributes.inode_id);
  if (attributes.type != FileType::kRegular) co_return ExposedFileCounts();
  RIDGE_CO_ASSIGN(const LayoutReport report,
                  co_await session.get_file_admin().describe_layout(attributes.inode_id));
  co_return ExposedFileCounts{.file_count = !report.is_protected};
}

// `counter` is null unless targets are down.
Task<Status> print_totals(FileBatch& batch, ExposedFileCounter* counter, const StoreEntry& entry) {
  Session& session = batch.get_session();
  // In this order, a server that is declared failed meanwhile makes the count too high instead of too low.
  ExposedFileCounts exposed_counts;
  if (counter != nullptr) {
    RIDGE_CO_ASSIGN(exposed_counts, co_await count_exposed_files(session, entry, *counter));
  }
  const Semaphore::Permit permit = co_await batch.acquire_walk_permit();
  // A job reports the subdirectories that it omits. The totals of a quota include them.
  uint64_t exposed_count = exposed_counts.file_count;
  TreeJobObserver observer = make_observer(batch, entry);
  observer.report_result = [&](const std::string& path, const Status& status) {
    if (!status) exposed_count = exposed_counts.listable_file_count;
    report_result(batch, entry, path, status);
  };
  RIDGE_CO_ASSIGN(TreeTotals totals,
                  co_await measure_tree(session.get_client().get_shard_caller(), session.get_credentials(),
                                        entry.attributes.inode_id, std::move(observer)));
  totals.unprotected_file_count = std::min(totals.unprotected_file_count + exposed_count, totals.file_count);
  batch.get_report().add_object(
      {{"path", entry.path},
       {"file_count", totals.file_count},
       {"logical_bytes", totals.logical_bytes},
       {"unprotected_file_count", totals.unprotected_file_count},
       {"lost_file_count", totals.lost_file_count}},
      fmt::format("{}: {} files, {}, {} unprotected, {} lost", entry.text, totals.file_count,
                  format_size(totals.logical_bytes), totals.unprotected_file_count, totals.lost_file_count));
  co_return {};
}

// After a server is declared failed, the stored counts of a shard are too low until it has checked that
// server's files.
Task<> wait_for_recheck(FileBatch& batch, ShardId shard_id) {
  ClusterConnection& connection = batch.get_session().get_connection();
  const GetShardStatusRequest request{.map_epoch = connection.get_map()->epoch};
  while (!batch.is_stopping()) {
    const std::optional<Result<ShardStatus>> status =
        co_await with_timeout(kRecheckStatusTimeout, connection.call_shard(shard_id, request));
    if (!status || !*status) {
      print_error(fmt::format(
          "shard {} does not answer, so the counts of unprotected and lost files are lower bounds",
          shard_id));
      co_return;
    }
    if ((*status)->unchecked_target_count == 0) co_return;
    co_await sleep_for(kRecheckPollInterval);
  }
}

Task<Status> run_du(FileBatch& batch, const FileArguments& /*arguments*/) {
  RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(batch.get_session().get_connection()));
  const ClusterMap& map = view.map;
  const bool can_count_outage = is_feature_enabled(Feature::kFormatVersion6, map.format_version);
  const std::vector<std::string> names = list_down_servers(map);
  if (!names.empty() && !can_count_outage) {
    print_error(
        fmt::format("until 'ridge upgrade finalize', the counts treat the unreachable servers {} as intact",
                    fmt::join(names, " ")));
  }
  if (std::ranges::count(map.targets, TargetState::kFailed, &TargetInfo::state) > 0) {
    TaskGroup waits;
    for (uint32_t id = 1; id <= map.get_shard_count(); ++id)
      waits.spawn(wait_for_recheck(batch, ShardId{id}));
    co_await waits.join();
  }
  ExposedFileCounter counter(batch.get_session().get_connection(), batch.get_session().get_credentials(),
                             map);
  const bool should_count_outage = !names.empty() && can_count_outage;
  co_return co_await batch.visit_entries(
      {Selection::Types::kAll},
      std::bind_front(print_totals, std::ref(batch), should_count_outage ? &counter : nullptr));
}

}  // namespace

Task<> remove_directory_tree(FileBatch& batch, const StoreEntry& root, bool should_ignore_missing) {
  if (!co_await batch.check_nested_mounts(root)) co_return;
  const Semaphore::Permit permit = co_await batch.acquire_walk_permit();
  co_await batch.run_job(get_file_name(root), run_removal(batch, root, should_ignore_missing));
}

void add_tree_commands(CommandLine& command_line) {
  CLI::App& du = add_file_command(command_line, "du", "Show the size and protection of directory trees", {},
                                  std::make_shared<FileArguments>(), run_du);
  du.remove_option(du.get_option("--recursive"));
}

}  // namespace ridge
