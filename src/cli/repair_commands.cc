// repair, lost, scrub and fsck.

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/progress.h"
#include "cli/table.h"
#include "cli/wait_report.h"
#include "report/layout_format.h"
#include "report/server_summary.h"

namespace ridge {
namespace {

constexpr Duration kMinScrubPollInterval = 20ms;
constexpr Duration kMaxScrubPollInterval = 1s;

constexpr std::array kLostStateNames = {"lost", "unavailable", "failed-save"};  // By LostState.

struct ScrubState {
  uint64_t target_count = 0;  // Without failed targets.
  uint64_t pending_target_count = 0;
  uint64_t scrubbing_target_count = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_blob_count = 0;
};

Task<Result<ExitCode>> run_lost_list(ClusterContext context) {
  const auto print_file = [&](const LostFile& file) {
    const char* state = kLostStateNames.at(to_integer(file.state));
    if (context.is_json) {
      return context.output.write_json({{"path", file.path},
                                        {"state", state},
                                        {"ranges", convert_ranges_to_json(file.ranges)},
                                        {"reason", file.reason},
                                        {"inode", file.inode_id}});
    }
    const std::string name =
        file.path.empty() ? fmt::format("unlinked inode {}", file.inode_id) : "ridge:" + file.path;
    const std::string ranges = file.ranges.empty() ? "" : " " + format_ranges(file.ranges);
    context.output.write_line(fmt::format("{}: {}{}: {}", name, state, ranges, file.reason));
  };
  RIDGE_CO_TRY(co_await list_lost_files(context.session.get_namespace(), context.session.get_connection(),
                                        print_file));
  co_return ExitCode::kSuccess;
}

// Returns the time since the snapshot was last the file's contents, if that was recorded.
std::optional<Duration> get_snapshot_age(const RetainedSnapshot& snapshot) {
  if (snapshot.end_time == WallTime()) return std::nullopt;
  return std::max<Duration>(get_runtime().get_wall_time() - snapshot.end_time, 0s);
}

std::string describe_rollback(const FileLayout& layout) {
  const RetainedSnapshot& snapshot = *layout.retained_snapshot;
  const std::optional<Duration> age = get_snapshot_age(snapshot);
  return fmt::format(
      "the last protected contents are {} (generation {} of {}, {}); a restore discards all later saves",
      age ? format_duration(std::chrono::ceil<std::chrono::seconds>(*age)) + " old" : "of unknown age",
      snapshot.generation, layout.data_generation, format_size(snapshot.size));
}

Task<Status> restore_file(FileBatch& batch, const StoreEntry& entry) {
  FileAdmin& admin = batch.get_session().get_file_admin();
  RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(entry.attributes.inode_id));
  const bool is_damaged = report.is_lost;
  if (!is_damaged && report.unavailable_ranges.empty() && batch.get_arguments().is_recursive) co_return {};
  const std::optional<RetainedSnapshot>& snapshot = report.layout.retained_snapshot;
  if (is_damaged && snapshot)
    print_error(fmt::format("{}: {}", get_file_name(entry).text, describe_rollback(report.layout)));
  RIDGE_CO_TRY(co_await admin.restore_file(entry.attributes.inode_id, batch.get_arguments().is_dry_run));
  Json fields = Json::object();
  if (snapshot) {
    const std::optional<Duration> age = get_snapshot_age(*snapshot);
    fields = {{"restored_generation", snapshot->generation},
              {"discarded_generation_count", report.layout.data_generation - snapshot->generation},
              {"age_s", age ? Json(to_seconds(*age)) : Json()}};
  }
  batch.get_report().add_success(get_file_name(entry), "restored the last protected contents", fields);
  co_return {};
}

Task<Status> run_lost_restore(FileBatch& batch, const FileArguments& arguments) {
  return batch.visit_entries({.is_recursive = arguments.is_recursive, .should_visit_inode_once = true},
                             std::bind_front(restore_file, std::ref(batch)));
}

Task<Status> dismiss_file(FileBatch& batch, const StoreEntry& entry) {
  const FileArguments& arguments = batch.get_arguments();
  RIDGE_CO_ASSIGN(const bool was_flagged, co_await batch.get_session().get_file_admin().dismiss_failed_save(
                                              entry.attributes.inode_id, arguments.is_dry_run));
  if (was_flagged || !arguments.is_recursive) {
    batch.get_report().add_success(get_file_name(entry),
                                   was_flagged ? "dismissed the failed save" : "has no failed save",
                                   {{"dismissed", was_flagged}});
  }
  co_return {};
}

Task<Status> run_lost_dismiss(FileBatch& batch, const FileArguments& arguments) {
  return batch.visit_entries({.is_recursive = arguments.is_recursive, .should_visit_inode_once = true},
                             std::bind_front(dismiss_file, std::ref(batch)));
}

Task<Result<ScrubState>> fetch_scrub_state(ClusterConnection& connection) {
  RIDGE_CO_ASSIGN(const ClusterView status, co_await fetch_cluster_view(connection));
  ScrubState state;
  for (size_t index = 0; index < status.targets.size(); ++index) {
    if (status.map.targets.at(index).state == TargetState::kFailed) continue;
    const TargetStatus& target = status.targets[index].status;
    ++state.target_count;
    state.pending_target_count += target.completed_scrub_sequence < status.settings.scrub_sequence;
    state.scrubbing_target_count += target.is_scrubbing;
    state.scrubbed_bytes += target.scrubbed_bytes;
    state.damaged_blob_count += target.damaged_blob_count;
  }
  co_return state;
}

Json convert_scrub_state_to_json(const ScrubState& state) {
  return {{"running", state.pending_target_count + state.scrubbing_target_count > 0},
          {"target_count", state.target_count},
          {"pending_target_count", state.pending_target_count},
          {"scrubbed_bytes", state.scrubbed_bytes},
          {"damaged_blob_count", state.damaged_blob_count}};
}

Task<Result<ExitCode>> run_scrub_start(ClusterContext context) {
  RIDGE_CO_ASSIGN(const StartScrubReply reply,
                  co_await context.session.get_connection().call_shard(kRootShard, StartScrubRequest{}));
  if (context.is_json)
    context.output.write_json({{"result", "ok"}, {"scrub_sequence", reply.scrub_sequence}});
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_scrub_status(ClusterContext context) {
  RIDGE_CO_ASSIGN(const ScrubState state, co_await fetch_scrub_state(context.session.get_connection()));
  context.output.write(format_fields(convert_scrub_state_to_json(state), context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ScrubState>> wait_for_scrub_pass(ClusterContext context) {
  ScrubState state;
  const auto describe_progress = [&] {
    return fmt::format("{} of {} targets pending, {} scrubbed, {} damaged blobs", state.pending_target_count,
                       state.target_count, format_size(state.scrubbed_bytes), state.damaged_blob_count);
  };
  const ProgressLine progress(describe_progress);
  for (Backoff backoff(kMinScrubPollInterval, kMaxScrubPollInterval);; co_await backoff.wait()) {
    RIDGE_CO_ASSIGN(state, co_await fetch_scrub_state(context.session.get_connection()));
    if (state.pending_target_count == 0) co_return state;
    if (get_time() >= context.deadline)
      co_return make_error(ErrorCode::kTimeout, "timeout: {}", describe_progress());
  }
}

// Also waits for the repair of what the pass found.
Task<Result<ExitCode>> run_scrub_wait(ClusterContext context) {
  RIDGE_CO_ASSIGN(const ScrubState state, co_await wait_for_scrub_pass(context));
  context.output.write(format_fields(convert_scrub_state_to_json(state), context.is_json));
  if (context.is_json) co_return co_await run_silent_cluster_wait(wait_for_repair, context);
  co_return co_await run_cluster_wait(wait_for_repair, context);
}

Task<Result<ExitCode>> run_fsck(std::shared_ptr<bool> is_quick, ClusterContext context) {
  const ProgressLine progress([] { return "checking"; });
  RIDGE_CO_ASSIGN(
      const CheckReport report,
      co_await check_cluster(context.session.get_namespace(), context.session.get_connection(), !*is_quick));
  if (context.is_json) {
    context.output.write_json({{"file_count", report.file_count},
                               {"blob_count", report.blob_count},
                               {"violation_count", report.violation_count},
                               {"violations", report.violations}});
  } else {
    for (const std::string& violation : report.violations) context.output.write_line(violation);
    context.output.write_line(fmt::format("checked {} files and {} blobs: {} violations", report.file_count,
                                          report.blob_count, report.violation_count));
  }
  co_return report.violation_count == 0 ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace

void add_repair_commands(CommandLine& command_line) {
  command_line.add_group("repair", "Repair after lost servers and disks");
  add_waiting_command(command_line, "repair wait",
                      "Wait until every lost or drained blob is on another server",
                      std::bind_front(run_cluster_wait, wait_for_repair));

  command_line.add_group("lost", "Files with bytes that cannot be read, or were not saved");
  add_cluster_command(command_line, "lost list",
                      "List the lost and the unavailable files, and the failed saves", run_lost_list);
  add_file_command(command_line, "lost restore", "Return damaged files to their last protected contents",
                   {.is_mutating = true}, std::make_shared<FileArguments>(), run_lost_restore);
  add_file_command(command_line, "lost dismiss", "Accept the last saved contents of files with a failed save",
                   {.is_mutating = true}, std::make_shared<FileArguments>(), run_lost_dismiss);

  command_line.add_group("scrub", "Check the blobs on every disk against their checksums");
  add_cluster_command(command_line, "scrub start", "Start a pass on every target", run_scrub_start);
  add_cluster_command(command_line, "scrub status", "Show the running or the last pass", run_scrub_status);
  add_waiting_command(command_line, "scrub wait", "Wait for the pass, and for the repair of what it found",
                      run_scrub_wait);

  const auto is_quick = std::make_shared<bool>(false);
  add_cluster_command(command_line, "fsck", "Check every invariant against the disks",
                      std::bind_front(run_fsck, is_quick))
      .add_flag("--quick", *is_quick, "Check that blobs exist, without reading them");
}

}  // namespace ridge
