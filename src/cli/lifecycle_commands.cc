// lifecycle set, get, remove and list.

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/table.h"
#include "config/quantities.h"
#include "layout/pools.h"
#include "protocol/lifecycle_messages.h"

namespace ridge {
namespace {

struct LifecycleArguments : FileArguments {
  std::optional<Duration> conversion_delay;
  PolicyOptions policy;
  std::optional<Duration> expiry_delay;
};

struct RuleDescription {
  Json fields;
  std::string text;
};

Result<LifecycleActions> make_actions(const LifecycleArguments& arguments, const ClusterMap& map) {
  LifecycleActions actions{.expiry_delay = arguments.expiry_delay};
  if (!arguments.conversion_delay) return actions;
  const PolicyOptions& options = arguments.policy;
  const bool should_keep_mirrors = !options.data_mirror_count && !options.geometry;
  const size_t pool_count = std::max<size_t>(options.pool_names.size(), 1);
  RIDGE_ASSIGN(const Policy policy, options.apply_to({static_cast<uint32_t>(pool_count)}, map));
  actions.conversion = {*arguments.conversion_delay, policy, should_keep_mirrors, options.pool_names.empty()};
  return actions;
}

RuleDescription describe_actions(const LifecycleActions& actions, const ClusterMap& map) {
  RuleDescription description;
  auto& [fields, text] = description;
  for (const char* name : {"convert_after_s", "mirror_count", "ec", "pool", "expire_after_s"})
    fields[name] = nullptr;
  if (const std::optional<LifecycleConversion>& conversion = actions.conversion) {
    const Policy& policy = conversion->policy;
    fields["convert_after_s"] = to_seconds(conversion->delay);
    text += " --convert-after " + format_duration(conversion->delay);
    const Json policy_fields = convert_policy_to_json(policy, map);
    if (!conversion->should_keep_mirrors) {
      for (const char* name : {"mirror_count", "ec"}) fields[name] = policy_fields.at(name);
      text += fmt::format(" -N {}{}", policy.data_mirror_count, format_parity_option(policy.geometry));
    }
    if (!conversion->should_keep_pools) {
      const std::string option =
          format_pool_option(policy.pool_ids.empty() ? std::vector{kDefaultPool} : policy.pool_ids, map);
      fields["pool"] = option.substr(option.rfind(' ') + 1);
      text += option;
    }
  }
  if (actions.expiry_delay) {
    fields["expire_after_s"] = to_seconds(*actions.expiry_delay);
    text += " --expire-after " + format_duration(*actions.expiry_delay);
  }
  text.erase(0, 1);
  return description;
}

Task<RuleDescription> describe_report(Session& session, const LifecycleReport& report) {
  RuleDescription description = describe_actions(report.actions, *session.get_connection().get_map());
  const LifecycleCounts& counts = report.progress.counts;
  description.fields.update({{"set_by", report.author_user_id},
                             {"scanning", report.is_scanning},
                             {"unconverted_file_count", counts.unconverted_file_count},
                             {"converted_file_count", counts.converted_file_count},
                             {"converted_bytes", counts.converted_bytes},
                             {"expired_file_count", counts.expired_file_count},
                             {"expired_bytes", counts.expired_bytes},
                             {"failing_file_count", counts.failing_file_count},
                             {"last_error", nullptr}});
  description.text += fmt::format(
      " (uid {}); {}{} files to convert, {} converted ({}), {} expired ({}), {} failing",
      report.author_user_id, report.is_scanning ? "scanning, " : "", counts.unconverted_file_count,
      counts.converted_file_count, format_size(counts.converted_bytes), counts.expired_file_count,
      format_size(counts.expired_bytes), counts.failing_file_count);
  if (const std::optional<LifecycleFailure>& failure = report.progress.last_failure) {
    // A user key gets no path, because the file may be in a directory that it cannot list.
    const Result<std::string> path = co_await session.get_namespace().get_path(failure->inode_id);
    const std::string name = path ? quote_name(*path) : fmt::format("inode {}", failure->inode_id);
    description.fields["last_error"] = fmt::format("{} {}", name, failure->message);
    description.text +=
        fmt::format("; last error at {}: {} {}", format_utc_time(failure->time), name, failure->message);
  }
  co_return description;
}

Task<Result<std::vector<LifecycleReport>>> fetch_reports(Session& session, InodeId directory_id) {
  RIDGE_CO_ASSIGN(GetLifecycleRulesRequest::Reply reply,
                  co_await session.get_client().get_shard_caller().call_read(
                      kLifecycleShard, GetLifecycleRulesRequest{{session.get_credentials()}, directory_id}));
  co_return std::move(reply.reports);
}

// Removes the rule if `arguments` has no action.
Task<Status> change_rule(FileBatch& batch, const LifecycleArguments& arguments, const StoreEntry& entry) {
  Session& session = batch.get_session();
  SetLifecycleRuleRequest request{
      {session.get_credentials()}, entry.attributes.inode_id, {}, arguments.is_dry_run};
  RuleDescription description{Json::object(), "removed the lifecycle rule"};
  if (arguments.conversion_delay || arguments.expiry_delay) {
    const std::shared_ptr<const ClusterMap> map = session.get_connection().get_map();
    RIDGE_CO_ASSIGN(request.actions, make_actions(arguments, *map));
    description = describe_actions(*request.actions, *map);
  }
  RIDGE_CO_TRY(co_await session.get_client().get_shard_caller().call_mutation(kLifecycleShard, request));
  batch.get_report().add_success(get_file_name(entry), description.text, description.fields);
  co_return {};
}

Task<Status> print_rule(FileBatch& batch, const LifecycleArguments& /*arguments*/, const StoreEntry& entry) {
  Session& session = batch.get_session();
  RIDGE_CO_ASSIGN(const auto reports, co_await fetch_reports(session, entry.attributes.inode_id));
  RuleDescription description{describe_actions({}, *session.get_connection().get_map()).fields,
                              "no lifecycle rule"};
  Json fields = {{"path", entry.path}, {"rule_path", nullptr}};
  if (!reports.empty()) {
    description = co_await describe_report(session, reports.front());
    const std::string& rule_path = reports.front().path;
    fields["rule_path"] = rule_path;
    if (reports.front().directory_id != entry.attributes.inode_id)
      description.text = fmt::format("from {}: {}", quote_name(rule_path), description.text);
  }
  fields.update(description.fields);
  batch.get_report().add_object(fields, fmt::format("{}: {}", get_file_name(entry).text, description.text));
  co_return {};
}

template <auto kVisitor>
Task<Status> visit_directories(FileBatch& batch, const LifecycleArguments& arguments) {
  return batch.visit_entries({Selection::Types::kDirectories, arguments.is_recursive},
                             std::bind_front(kVisitor, std::ref(batch), std::cref(arguments)));
}

Task<Result<ExitCode>> list_rules(ClusterContext context) {
  RIDGE_CO_ASSIGN(const auto reports, co_await fetch_reports(context.session, InodeId{}));
  for (const LifecycleReport& report : reports) {
    const RuleDescription description = co_await describe_report(context.session, report);
    Json fields = {{"path", report.path}};
    fields.update(description.fields);
    context.output.write(context.is_json
                             ? format_rows({fields}, true)
                             : fmt::format("{}: {}\n", quote_name(report.path), description.text));
  }
  co_return ExitCode::kSuccess;
}

void add_set_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<LifecycleArguments>();
  CLI::App& command = add_file_command(command_line, "lifecycle set",
                                       "Convert or expire all present and future files below directories",
                                       {.is_mutating = true}, arguments, visit_directories<change_rule>);
  CLI::Option* const conversion_option =
      add_parsed_option(command, "--convert-after", arguments->conversion_delay, parse_duration,
                        "Convert a file this long after its last write")
          ->type_name("DURATION");
  add_mirror_count_option(command, arguments->policy)->needs(conversion_option);
  add_geometry_option(command, arguments->policy)->needs(conversion_option);
  add_pool_option(command, arguments->policy)->needs(conversion_option);
  add_parsed_option(command, "--expire-after", arguments->expiry_delay, parse_duration,
                    "Move a file to the trash this long after its last use")
      ->type_name("DURATION");
  command.callback([&command, arguments] {
    if (!arguments->conversion_delay && !arguments->expiry_delay)
      throw CLI::RequiredError("--convert-after or --expire-after");
    if (arguments->conversion_delay &&
        command.count("-N") + command.count("--ec") + command.count("--pool") == 0)
      throw CLI::ValidationError("--convert-after needs -N, --ec or --pool");
    if (arguments->is_recursive) throw CLI::ValidationError("a rule covers all subdirectories, so omit -r");
  });
}

}  // namespace

void add_lifecycle_commands(CommandLine& command_line) {
  command_line.add_group("lifecycle", "Rules that convert older files and expire unused ones");
  add_set_command(command_line);
  add_file_command(command_line, "lifecycle get", "Show the rules that cover directories, and their progress",
                   {}, std::make_shared<LifecycleArguments>(), visit_directories<print_rule>);
  add_file_command(command_line, "lifecycle remove", "Remove the rules of directories", {.is_mutating = true},
                   std::make_shared<LifecycleArguments>(), visit_directories<change_rule>);
  add_cluster_command(command_line, "lifecycle list", "Show all rules and their progress", list_rules);
}

}  // namespace ridge
