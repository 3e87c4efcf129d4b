#include "cli/wait_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/progress.h"

namespace ridge {
namespace {

std::string describe_pending_work(const WaitResult& result, const ClusterConnection& connection) {
  std::string text = fmt::format("{} files pending", result.pending_file_count);
  if (!result.pending_server_names.empty()) {
    text += fmt::format("; unreachable: {}", fmt::join(result.pending_server_names, " "));
  }
  return connection.get_settings().is_resync_paused ? text + "; resync is paused" : text;
}

Task<Result<WaitResult>> wait_with_progress(const ClusterWait& wait, const ClusterContext& context) {
  ClusterConnection& connection = context.session.get_connection();
  WaitResult latest_result;
  const ProgressLine progress([&] { return describe_pending_work(latest_result, connection); });
  const auto store_progress = [&](const WaitResult& result) { latest_result = result; };
  co_return co_await wait(connection, {context.deadline, store_progress});
}

void print_result(const WaitResult& result, const ClusterContext& context) {
  const bool is_pending = result.outcome == WaitOutcome::kPending;
  const bool is_protected = result.outcome == WaitOutcome::kProtected;
  if (context.is_json) {
    context.output.write_json({{"result", is_protected ? "ok"
                                          : is_pending ? "timeout"
                                                       : "error"},
                               {"pending_file_count", result.pending_file_count},
                               {"lost_file_count", result.lost_file_count},
                               {"unplaceable_file_count", result.unplaceable_file_count},
                               {"nonredundant_file_count", result.nonredundant_file_count},
                               {"failed_save_file_count", result.failed_save_file_count},
                               {"pending_servers", result.pending_server_names}});
  } else if (result.nonredundant_file_count > 0) {
    context.output.write_line(
        fmt::format("{} files have no redundancy; see 'ridge find ridge:/ --unprotected'",
                    result.nonredundant_file_count));
  }
  if (!context.is_json && result.failed_save_file_count > 0) {
    context.output.write_line(
        fmt::format("{} files have a failed save; see 'ridge lost list'", result.failed_save_file_count));
  }
}

// Prints the causes of a failure on standard error.
Result<ExitCode> report_outcome(const WaitResult& result, ClusterConnection& connection) {
  if (result.outcome == WaitOutcome::kProtected) return ExitCode::kSuccess;
  if (result.outcome == WaitOutcome::kPending)
    return make_error(ErrorCode::kTimeout, "timeout: {}", describe_pending_work(result, connection));
  if (result.lost_file_count > 0)
    print_error(fmt::format("{} files are lost; see 'ridge lost list'", result.lost_file_count));
  if (result.unplaceable_file_count > 0) {
    print_error(
        fmt::format("{} files cannot be placed: too few failure domains are up, or they have no space; see "
                    "'ridge server list'",
                    result.unplaceable_file_count));
  }
  return ExitCode::kSomeFilesFailed;
}

}  // namespace

Task<Result<ExitCode>> run_cluster_wait(ClusterWait wait, ClusterContext context) {
  RIDGE_CO_ASSIGN(const WaitResult result, co_await wait_with_progress(wait, context));
  print_result(result, context);
  co_return report_outcome(result, context.session.get_connection());
}

Task<Result<ExitCode>> run_silent_cluster_wait(ClusterWait wait, ClusterContext context) {
  RIDGE_CO_ASSIGN(const WaitResult result, co_await wait_with_progress(wait, context));
  co_return report_outcome(result, context.session.get_connection());
}

}  // namespace ridge
