// layout and find.

#include <fnmatch.h>

#include <clocale>

#include "cli/accounts.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/mounted_files.h"
#include "report/layout_format.h"

namespace ridge {
namespace {

struct FindArguments : FileArguments {
  LayoutFilter filter;
  std::optional<Duration> min_age;
  std::optional<Duration> max_age;
  std::optional<uint32_t> user_id;
  std::optional<uint64_t> min_size;
  std::optional<uint64_t> max_size;
  std::optional<std::string> name_pattern;
};

void write_layout(FileBatch& batch, FileName name, const LayoutReport& report) {
  batch.get_output().write(batch.is_json()
                               ? format_json(convert_layout_to_json(std::string(name.path), report)) + '\n'
                               : format_layout(std::string(name.text), report));
  batch.get_report().count_success();
}

Task<Status> print_layout(FileBatch& batch, const StoreEntry& entry) {
  RIDGE_CO_ASSIGN(const LayoutReport report,
                  co_await batch.get_session().get_file_admin().describe_layout(entry.attributes.inode_id));
  write_layout(batch, get_file_name(entry), report);
  co_return {};
}

Task<Status> print_mounted_layout(FileBatch& batch, MountedFiles& files, const Operand& file) {
  RIDGE_CO_ASSIGN(const LayoutReport report, co_await files.query<LayoutReport>(file, kLayoutQuery));
  write_layout(batch, get_file_name(file), report);
  co_return {};
}

Task<Status> run_layout(FileBatch& batch, const FileArguments& arguments) {
  const Selection selection{.is_recursive = arguments.is_recursive};
  if (!batch.has_session())
    co_return co_await MountedFiles(batch).visit_entries(
        selection, std::bind_front(print_mounted_layout, std::ref(batch)));
  co_return co_await batch.visit_entries(selection, std::bind_front(print_layout, std::ref(batch)));
}

// "?" and bracket expressions match one UTF-8 character.
bool matches_pattern(const std::string& pattern, const std::string& name) {
  static auto* const utf8_locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  auto* const previous_locale = ::uselocale(utf8_locale);
  // glibc also accepts a match of single bytes. For valid UTF-8, a prefix of one two-byte character excludes
  // it.
  const std::string prefixed_pattern = "?/" + pattern;
  const std::string prefixed_name = "\u00e9/" + name;
  const bool is_utf8 = ::mbstowcs(nullptr, (prefixed_pattern + prefixed_name).c_str(), 0) != SIZE_MAX;
  const bool is_match = (is_utf8 ? ::fnmatch(prefixed_pattern.c_str(), prefixed_name.c_str(), 0)
                                 : ::fnmatch(pattern.c_str(), name.c_str(), 0)) == 0;
  ::uselocale(previous_locale);
  return is_match;
}

bool matches_attributes(const FindArguments& arguments, const StoreEntry& entry) {
  const Attributes& file = entry.attributes;
  const WallTime now = get_runtime().get_wall_time();
  return (!arguments.min_age || file.modification_time < now - *arguments.min_age) &&
         (!arguments.max_age || file.modification_time >= now - *arguments.max_age) &&
         arguments.user_id.value_or(file.user_id) == file.user_id &&
         file.size >= arguments.min_size.value_or(0) &&
         file.size <= arguments.max_size.value_or(UINT64_MAX) &&
         (!arguments.name_pattern || matches_pattern(*arguments.name_pattern, get_base_name(entry.path)));
}

Task<Status> print_if_matching(FileBatch& batch, const FindArguments& arguments, const StoreEntry& entry) {
  const LayoutFilter& filter = arguments.filter;
  Output& output = batch.get_output();
  batch.get_report().count_success();
  if (!matches_attributes(arguments, entry)) co_return {};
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
  const bool needs_attributes =
      arguments.min_age || arguments.max_age || arguments.user_id || arguments.min_size || arguments.max_size;
  co_return co_await batch.visit_entries(
      {.is_recursive = true, .needs_attributes = needs_attributes},
      std::bind_front(print_if_matching, std::ref(batch), std::cref(arguments)));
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
  add_file_command(command_line, "layout", "Print the mirrors of files", {.works_without_key = true},
                   std::make_shared<FileArguments>(), run_layout);

  const auto arguments = std::make_shared<FindArguments>();
  LayoutFilter& filter = arguments->filter;
  CLI::App& find =
      add_file_command(command_line, "find", "List the regular files below directories that pass all filters",
                       {}, arguments, run_find);
  add_parsed_option(find, "--older-than", arguments->min_age, parse_duration,
                    "Files that were last modified before this long ago")
      ->type_name("DURATION");
  add_parsed_option(find, "--newer-than", arguments->max_age, parse_duration,
                    "Files that were modified since this long ago")
      ->type_name("DURATION");
  add_parsed_option(find, "--owner,--user", arguments->user_id, parse_user, "Files of this user name or uid")
      ->type_name("USER");
  add_parsed_option(find, "--min-size", arguments->min_size, parse_size, "Files of at least this size")
      ->type_name("SIZE");
  add_parsed_option(find, "--max-size", arguments->max_size, parse_size, "Files of at most this size")
      ->type_name("SIZE");
  find.add_option_function<std::string>(
          "--name", [arguments](const std::string& pattern) { arguments->name_pattern = pattern; },
          "Files whose name matches this shell pattern")
      ->type_name("PATTERN");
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
