#include <fcntl.h>
#include <link.h>
#include <linux/mman.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <exception>
#include <span>

#include "cli/allocator.h"
#include "cli/bench_command.h"
#include "cli/commands.h"
#include "cli/log_format.h"
#include "cli/trash_commands.h"

namespace ridge {
namespace {

// Otherwise a socket could get the number of a closed standard descriptor, and receive the command's output.
// The access mode is the opposite of the usual one, so that using the descriptor still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0)
      ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// A process that wakes after others have run has no TLB entries, and most of its time for a message goes to
// the first access of each page (journal/363-huge-pages.md). The huge pages are in the page cache, so all
// processes share them. The call fails harmlessly where the file system has none.
void map_code_with_huge_pages() {
  const auto collapse_program = [](dl_phdr_info* program, size_t /*size*/, void* /*argument*/) {
    for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
        ::madvise(std::bit_cast<void*>(program->dlpi_addr + segment.p_vaddr), segment.p_memsz, MADV_COLLAPSE);
    }
    return 1;  // Skips the shared libraries.
  };
  ::dl_iterate_phdr(collapse_program, nullptr);
}

// The default handler aborts, and names only the exception's type. This one allocates nothing.
void report_failed_allocations() {
  static const std::terminate_handler default_handler = std::set_terminate([] {
    try {
      if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
    } catch (const std::bad_alloc&) {
      std::fputs("ridge: out of memory; check the limit of 'ulimit -v'\n", stderr);
      std::_Exit(static_cast<int>(ExitCode::kFailure));
    } catch (...) {
      default_handler();
    }
    default_handler();
  });
}

// SPDLOG_LEVEL overrides the level.
void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("ridge"));
  set_log_pattern("%Y-%m-%dT%H:%M:%S.%f %l: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
}

}  // namespace
}  // namespace ridge

int main(int argument_count, char** arguments) {
  using namespace ridge;
  configure_allocator();
  report_failed_allocations();
  map_code_with_huge_pages();
  reserve_standard_descriptors();
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  configure_logging();

  CommandLine command_line;
  add_mount_command(command_line);
  add_copy_command(command_line);
  add_listing_commands(command_line);
  add_namespace_commands(command_line);
  add_policy_commands(command_line);
  add_tree_commands(command_line);
  add_trash_commands(command_line);
  add_layout_commands(command_line);
  add_mirror_commands(command_line);
  add_status_commands(command_line);
  add_quota_commands(command_line);
  add_lifecycle_commands(command_line);
  add_top_command(command_line);
  add_server_commands(command_line);
  add_maintenance_commands(command_line);
  add_limit_commands(command_line);
  add_repair_commands(command_line);
  add_metadata_commands(command_line);
  add_upgrade_commands(command_line);
  add_backup_command(command_line);
  add_local_commands(command_line);
  add_node_commands(command_line);
  add_key_commands(command_line);
  add_secret_commands(command_line);
  add_audit_command(command_line);
  add_bench_command(command_line);
  return command_line.run(argument_count, arguments);
}
