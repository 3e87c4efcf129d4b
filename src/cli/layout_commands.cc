// layout and find.

#include "cli/commands.h"
#include "cli/file_command.h"
#include "report/layout_format.h"

namespace ridge {
namespace {

struct FindArguments : FileArguments {
  LayoutFilter filter;
};

Task<Status> print_layout(FileBatch& batch, const StoreEntry& entry) {
  RIDGE_CO_ASSIGN(const LayoutReport report,
                  co_await batch.get_session().get_file_admin().describe_layout(entry.attributes.inode_id));
  batch.get_output().write(batch.is_json() ? format_json(convert_layout_to_json(entry.path, report)) + '\n'
                                           : format_layout(entry.text, report));
  batch.get_report().count_success();
  co_return {};
}

Task<Status> run_layout(FileBatch& batch, const FileArguments& arguments) {
  return batch.visit_entries({.is_recursive = arguments.is_recursive},
                             std::bind_front(print_layout, std::ref(batch)));
}

Task<Status> print_if_matching(FileBatch& batch, const FindArguments& arguments, const StoreEntry& entry) {
  const LayoutFilter& filter = arguments.filter;
  Output& output = batch.get_output();
  batch.get_report().count_success();
  if (batch.is_json() || filter.state || filter.is_unprotected || filter.server_name ||
      filter.data_mirror_count) {
    const Result<LayoutReport> report =
        co_await batch.get_session().get_file_admin().describe_layout(entry.attributes.inode_id);
    if (report.has_error_code(ErrorCode::kStaleHandle)) co_return {};  // It was removed after it was listed.
    if (!report) co_return report.error();
    if (!matches_filter(*report, filter)) co_return {};
    if (batch.is_json()) {
      output.write_json(convert_layout_to_json(entry.path, *report));
      co_return {};
    }
  }
  if (arguments.is_nul_separated) {
    output.write(entry.text + '\0');
  } else {
    output.write_path_line(entry.text);
  }
  co_return {};
}

Task<Status> run_find(FileBatch& batch, const FindArguments& arguments) {
  if (const auto& name = arguments.filter.server_name) {
    RIDGE_CO_TRY(check_server_name(*batch.get_session().get_connection().get_map(), *name));
  }
  co_return co_await batch.visit_entries(
      {.is_recursive = true}, std::bind_front(print_if_matching, std::ref(batch), std::cref(arguments)));
}

Result<MirrorState> parse_mirror_state(std::string_view text) {
  for (const MirrorState state : {MirrorState::kInSync, MirrorState::kStale, MirrorState::kNoSync}) {
    if (text == format_mirror_state(state)) return state;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid state '{}': expected in-sync, stale or no-sync",
                    text);
}

}  // namespace

void add_layout_commands(CommandLine& command_line) {
  add_file_command(command_line, "layout", "Print the mirrors of files", {},
                   std::make_shared<FileArguments>(), run_layout);

  const auto arguments = std::make_shared<FindArguments>();
  LayoutFilter& filter = arguments->filter;
  CLI::App& find =
      add_file_command(command_line, "find", "List the regular files below directories, by their layouts", {},
                       arguments, run_find);
  add_parsed_option(find, "--state", filter.state, parse_mirror_state,
                    "stale or no-sync: some mirror has that state; in-sync: all mirrors have it")
      ->type_name("STATE");
  find.add_flag("--unprotected", filter.is_unprotected, "Files that are not protected");
  find.add_option_function<std::string>(
          "--server", [&filter](const std::string& name) { filter.server_name = name; },
          "Files with a blob on this server")
      ->type_name("NODE");
  add_count_option(find, "--mirror-count", filter.data_mirror_count, 0, UINT32_MAX,
                   "Files with this many data mirrors");
}

}  // namespace ridge
