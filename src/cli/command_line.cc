#include "cli/command_line.h"

#include <algorithm>
#include <cstdio>
#include <span>

#include "cli/output.h"

namespace ridge {
namespace {

// CLI11 gives a meaning to "[a,b]", "++", "%%" and "{}", and ends a subcommand at "--". As operands these are
// relative paths, which "./" protects. Returns the arguments in the reverse order that CLI11 takes.
std::vector<std::string> protect_operands(const CLI::App* command, int argument_count, char** arguments) {
  std::vector<std::string> protected_arguments;
  bool have_options_ended = false;
  bool is_option_value = false;
  for (const std::string_view argument : std::span(arguments, argument_count).subspan(1)) {
    if (std::exchange(is_option_value, false)) {
      protected_arguments.emplace_back(argument);
      continue;
    }
    if (argument == "--" && !have_options_ended) {
      have_options_ended = true;
      continue;
    }
    if (!have_options_ended && argument.starts_with('-')) {
      const CLI::Option* option = command->get_option_no_throw(std::string(argument));
      is_option_value = option != nullptr && option->get_items_expected_min() > 0;
    }
    const auto subcommands = command->get_subcommands(
        [&](const CLI::App* subcommand) { return subcommand->get_name() == argument; });
    if (!subcommands.empty()) command = subcommands.front();
    const bool is_special = (argument.starts_with('[') && argument.ends_with(']')) || argument == "++" ||
                            argument == "%%" || argument == "{}" ||
                            (have_options_ended && argument.starts_with('-') && argument != "-");
    protected_arguments.push_back(fmt::format("{}{}", is_special ? "./" : "", argument));
  }
  std::ranges::reverse(protected_arguments);
  return protected_arguments;
}

// Returns the innermost command on the parsed command line.
const CLI::App* get_selected_command(const CLI::App* command) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  return command;
}

std::string get_full_name(const CLI::App* command) {
  if (command->get_parent() == nullptr) return command->get_name();
  return get_full_name(command->get_parent()) + " " + command->get_name();
}

}  // namespace

CommandLine::CommandLine() : root_("RidgeFS: a file store with per-file mirrors and parity", "ridge") {
  root_.set_version_flag("--version", "ridge " RIDGE_VERSION);
  root_.require_subcommand(1);
  add_global_options(root_);
  groups_[""] = &root_;
}

void CommandLine::add_global_options(CLI::App& command) {
  command.add_option("--config", global_options_.config_path, "Configuration file (default: $RIDGE_CONFIG)")
      ->type_name("FILE");
  command.add_flag("--json", global_options_.is_json, "Print JSON");
}

CLI::App& CommandLine::add_subcommand(const std::string& name, const std::string& description) {
  const size_t space_index = name.rfind(' ');
  CLI::App* group = groups_.at(space_index == std::string::npos ? "" : name.substr(0, space_index));
  CLI::App& command = *group->add_subcommand(name.substr(space_index + 1), description);
  add_global_options(command);
  return command;
}

void CommandLine::add_group(const std::string& name, const std::string& description) {
  groups_[name] = add_subcommand(name, description).require_subcommand(1);
}

CLI::App& CommandLine::add_command(const std::string& name, const std::string& description, Handler handler) {
  CLI::App& command = add_subcommand(name, description);
  handlers_[&command] = std::move(handler);
  return command;
}

ExitCode CommandLine::report_parse_error(const CLI::ParseError& error) {
  if (error.get_exit_code() == 0) {
    root_.exit(error);  // Prints the help or the version.
    return ExitCode::kSuccess;
  }
  const CLI::App* command = get_selected_command(&root_);
  const std::vector<std::string> unknown_arguments = command->remaining();
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : fmt::format("unknown command or argument '{}'", unknown_arguments.front());
  return report_usage_error(fmt::format("{}; see '{} --help'", cause, get_full_name(command)));
}

int CommandLine::run(int argument_count, char** arguments) {
  try {
    root_.parse(protect_operands(&root_, argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(report_parse_error(error));
  }
  Result<ExitCode> result = handlers_.at(get_selected_command(&root_))(global_options_);
  // Some file systems, such as a mount of the store, report a failed write only at the close.
  if (std::fclose(stdout) != 0 && result && *result != ExitCode::kFailure)
    result = make_system_error(errno, "cannot write to standard output");
  if (!result) print_error(result.error().message);
  return static_cast<int>(result ? *result : ExitCode::kFailure);
}

ExitCode report_usage_error(std::string_view message) {
  print_error(message);
  return ExitCode::kUsage;
}

}  // namespace ridge
