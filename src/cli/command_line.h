#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "cli/global_options.h"
#include "config/quantities.h"

namespace ridge {

// The tree of commands. To add one:
//
//   void add_example_command(CommandLine& command_line) {
//     auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = command_line.add_command(
//         "example", "Description", [options](const GlobalOptions& global) { return run(global, *options);
//         });
//     command.add_option("--count", options->count, "Description");
//   }
class CommandLine {
 public:
  // An error is printed on stderr, and gives ExitCode::kFailure.
  using Handler = std::function<Result<ExitCode>(const GlobalOptions&)>;

  CommandLine();

  // Adds a command that only has subcommands. `name` is its words, such as "mirror".
  void add_group(const std::string& name, const std::string& description);
  // `name` is its words, such as "mirror split". Its group must exist.
  CLI::App& add_command(const std::string& name, const std::string& description, Handler handler);

  // Parses the arguments, runs the handler and returns the process's exit code.
  int run(int argument_count, char** arguments);

 private:
  CLI::App& add_subcommand(const std::string& name, const std::string& description);
  void add_global_options(CLI::App& command);
  ExitCode report_parse_error(const CLI::ParseError& error);

  CLI::App root_;
  GlobalOptions global_options_;
  std::map<std::string, CLI::App*> groups_;
  std::map<const CLI::App*, Handler> handlers_;
};

// Prints `message` on stderr and returns ExitCode::kUsage.
ExitCode report_usage_error(std::string_view message);

// Adds an option whose text is converted by `parse`, a function from std::string_view to Result<Value>, such
// as parse_size, parse_duration or parse_geometry. An error is a usage error. `value` must outlive `command`.
template <typename Value, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value, Parser parse,
                               const std::string& description) {
  const auto store = [name, &value, parse](const std::string& text) {
    auto parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = std::move(*parsed);
  };
  return command.add_option_function<std::string>(name, store, description);
}

// Adds an option for a decimal integer from `minimum` to `maximum`.
template <typename Value>
CLI::Option* add_count_option(CLI::App& command, const std::string& name, Value& value, uint32_t minimum,
                              uint32_t maximum, const std::string& description) {
  const auto parse = [=](std::string_view text) { return parse_count(text, minimum, maximum); };
  return add_parsed_option(command, name, value, parse, description)->type_name("N");
}

// Returns a handler that calls run(global_options, *arguments).
template <typename Function, typename Arguments>
CommandLine::Handler bind_arguments(Function run, std::shared_ptr<Arguments> arguments) {
  return [run, arguments](const GlobalOptions& global) { return run(global, *arguments); };
}

}  // namespace ridge
