#include "cli/commands.h"
#include "cli/copy/copier.h"
#include "cli/file_command.h"

namespace ridge {

void add_copy_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CopyArguments>();
  static constexpr FileCommandOptions kOptions{.is_mutating = true, .is_quiet = true};
  CLI::App& command = command_line.add_command(
      "cp", "Copy files into, out of and within the store", [arguments](const GlobalOptions& global) {
        FileCommandOptions options = kOptions;
        options.writes_data =
            std::ranges::count(std::array{"-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"},
                               arguments->destination) > 0;
        arguments->is_verbose &= !options.writes_data;
        return FileBatch::run(global, *arguments, options,
                              [&](FileBatch& batch) { return copy_files(batch, *arguments); });
      });
  add_file_options(command, *arguments, kOptions);
  command.get_option("PATH")->description(
      "SOURCE... DESTINATION: ridge:/path, a local path, or - for stdin or stdout");
  command.add_flag("-p,--preserve", arguments->should_preserve,
                   "Preserve modes, ACLs and modification times");
  command.add_flag_callback(
      "-a,--archive",
      [arguments] {
        arguments->is_recursive = arguments->should_preserve = arguments->should_archive = true;
      },
      "Like -r -p, and also preserve owners, hard links and extended attributes");
  command.add_flag("-n,--no-clobber", arguments->should_keep_existing,
                   "Skip files that exist at the destination");
  command.add_flag("-T,--no-target-directory", arguments->is_destination_exact,
                   "Copy SOURCE to DESTINATION itself, even if that is a directory");
  take_last_path(command, *arguments, arguments->destination);
}

}  // namespace ridge
