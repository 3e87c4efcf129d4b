#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "cli/accounts.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/table.h"
#include "cluster/operator_command.h"
#include "protocol/limit_messages.h"

namespace ridge {
namespace {

Result<uint64_t> parse_operation_rate(std::string_view text) {
  if (uint64_t rate = 0; absl::SimpleAtoi(std::string(text), &rate)) return rate;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid rate '{}': expected a whole number of operations a second", text);
}

Result<std::string> parse_job_id(std::string_view text) {
  if (!text.empty() && text.size() <= kMaxLoadNameLength) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "invalid job id '{}': expected 1 to {} bytes", text,
                    kMaxLoadNameLength);
}

Task<Result<ExitCode>> set_limit(std::shared_ptr<SetRateLimitRequest> request, ClusterContext context) {
  RIDGE_CO_TRY(co_await send_operator_command(context.session.get_connection(), *request));
  if (context.is_json) context.output.write_json({{"result", "ok"}});
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> list_limits(ClusterContext context) {
  const auto format_rate = [](uint64_t rate) { return rate == 0 ? Json() : Json(rate); };
  std::vector<Json> rows;
  for (const RateLimit& limit : context.session.get_connection().get_settings().rate_limits) {
    const bool is_user = limit.subject.job_id.empty();
    rows.push_back({{"user_id", is_user ? Json(limit.subject.user_id) : Json()},
                    {"job_id", is_user ? Json() : Json(limit.subject.job_id)},
                    {"operations_per_second", format_rate(limit.operations_per_second)},
                    {"bytes_per_second", format_rate(limit.bytes_per_second)}});
  }
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

void add_subject_options(CLI::App& command, LimitSubject& subject) {
  CLI::App& group = *command.add_option_group("Subject")->require_option(1);
  add_parsed_option(group, "--user", subject.user_id, parse_user, "A uid or a user name")->type_name("UID");
  add_parsed_option(group, "--job", subject.job_id, parse_job_id, "A value of SLURM_JOB_ID")->type_name("ID");
}

}  // namespace

void add_limit_commands(CommandLine& command_line) {
  command_line.add_group("limit", "Cap the load of a user or a job");
  const auto change = std::make_shared<SetRateLimitRequest>();
  CLI::App& set = add_cluster_command(command_line, "limit set", "Cap a user or a job in the whole cluster",
                                      std::bind_front(set_limit, change));
  add_subject_options(set, change->subject);
  CLI::App& rates = *set.add_option_group("Rates")->require_option(1, 2);
  add_parsed_option(rates, "--operations", change->operations_per_second, parse_operation_rate,
                    "Operations a second; 0 is no cap (default: unchanged)")
      ->type_name("RATE");
  add_parsed_option(rates, "--bandwidth", change->bytes_per_second, parse_size,
                    "Bytes read and written a second; 0 is no cap (default: unchanged)")
      ->type_name("SIZE");

  const auto removal = std::make_shared<SetRateLimitRequest>(LimitSubject(), 0, 0);
  add_subject_options(add_cluster_command(command_line, "limit remove", "Remove the caps of a user or a job",
                                          std::bind_front(set_limit, removal)),
                      removal->subject);
  add_cluster_command(command_line, "limit list", "List the caps", list_limits);
}

}  // namespace ridge
