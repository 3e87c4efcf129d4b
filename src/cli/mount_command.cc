#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "cli/commands.h"
#include "cli/log_format.h"
#include "config/client_config.h"
#include "fuse/mount.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

struct MountArguments {
  std::string mount_point;
  std::vector<std::string> option_names;
  bool is_foreground = false;
  std::string log_path;
  // Programs cannot retry EIO, so a read waits long enough for a server to restart.
  ClientOptions client{.cache_bytes = kDefaultCacheBytes, .unavailable_timeout = 30s};
};

Result<std::string> resolve_mount_point(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved_path = std::filesystem::canonical(path, error);
  if (!error && !std::filesystem::is_directory(resolved_path, error) && !error) {
    error = std::make_error_code(std::errc::not_a_directory);
  }
  if (!error) return resolved_path.string();
  Error result = make_system_error(error.value(), "mount point " + path);
  if (error.value() == ENOTCONN)
    result.message += "; an earlier mount has died, so run 'fusermount3 -u' on it first";
  return result;
}

// Sends stderr, and so the log, to `log_file`. Without one, the log goes to syslog.
void detach_from_terminal(const UniqueDescriptor& log_file) {
  const UniqueDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  ::dup2(null_device.get(), STDIN_FILENO);
  ::dup2(null_device.get(), STDOUT_FILENO);
  ::dup2((log_file.is_valid() ? log_file : null_device).get(), STDERR_FILENO);
  if (log_file.is_valid()) return;
  spdlog::set_default_logger(
      spdlog::syslog_logger_mt("mount", "ridge", LOG_PID, LOG_DAEMON, /*enable_formatting=*/true));
  set_log_pattern("%v");
}

Status run_mount_process(const MountOptions& options, std::function<void()> report_ready) {
  RIDGE_ASSIGN(const auto watchdog, WatchdogProcess::start_process());
  return RealRuntime().run(run_mount(options, *watchdog, std::move(report_ready)));
}

// Runs in the child. Until the file system is mounted, errors go to the command's stderr.
Result<ExitCode> run_daemon(const MountOptions& options, const std::string& log_path, int ready_descriptor) {
  // An inherited descriptor would keep a pipe of the caller open, or its file system busy.
  constexpr int kReadyDescriptor = STDERR_FILENO + 1;
  ::dup2(ready_descriptor, kReadyDescriptor);
  if (::close_range(kReadyDescriptor + 1, ~0U, 0) != 0) return make_system_error(errno, "close_range");
  ::fcntl(kReadyDescriptor, F_SETFD, FD_CLOEXEC);
  UniqueDescriptor ready_pipe(kReadyDescriptor);
  UniqueDescriptor log_file;
  if (!log_path.empty()) {
    log_file = UniqueDescriptor(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log_file.is_valid()) return make_system_error(errno, "cannot open the log file " + log_path);
  }
  std::filesystem::current_path("/");

  const Status status = run_mount_process(options, [&] {
    ::setsid();
    detach_from_terminal(log_file);
    std::ignore = ::write(ready_pipe.get(), "", 1);
    ready_pipe = {};
  });
  if (status) return ExitCode::kSuccess;
  if (ready_pipe.is_valid()) return status.error();
  spdlog::error("the mount on {} ended: {}", options.mount_point, status.error().message);
  return ExitCode::kFailure;
}

// Returns in both processes: in the parent once the file system is mounted, and in the child when it is
// unmounted.
Result<ExitCode> start_daemon(const MountOptions& options, const std::string& log_path) {
  std::array<int, 2> pipe_descriptors{};
  if (::pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0)
    return make_system_error(errno, "cannot create a pipe");
  const pid_t child_id = ::fork();
  if (child_id < 0) return make_system_error(errno, "cannot start the mount process");
  if (child_id == 0) return run_daemon(options, log_path, pipe_descriptors[1]);

  ::close(pipe_descriptors[1]);
  const UniqueDescriptor ready_pipe(pipe_descriptors[0]);
  char byte = 0;
  if (::read(ready_pipe.get(), &byte, 1) == 1) return ExitCode::kSuccess;
  int wait_status = 0;
  ::waitpid(child_id, &wait_status, 0);
  if (WIFSIGNALED(wait_status)) {
    return make_error(ErrorCode::kIo, "the mount process ended with signal {}", WTERMSIG(wait_status));
  }
  return ExitCode::kFailure;
}

Result<ExitCode> run_mount_command(const GlobalOptions& global, const MountArguments& arguments) {
  MountOptions options{.client = arguments.client};
  RIDGE_ASSIGN(options.source_name, find_client_config(global.config_path));
  RIDGE_ASSIGN(options.client.connection, load_client_config(options.source_name));
  if (const Status status = apply_mount_options(arguments.option_names, options); !status) {
    return report_usage_error(status.error().message);
  }
  RIDGE_TRY(check_mount_requirements(options));
  RIDGE_ASSIGN(options.mount_point, resolve_mount_point(arguments.mount_point));
  if (!arguments.is_foreground) return start_daemon(options, arguments.log_path);
  RIDGE_TRY(run_mount_process(options, [] {}));
  return ExitCode::kSuccess;
}

}  // namespace

void add_mount_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = command_line.add_command("mount", "Mount the store; umount or fusermount3 -u ends it",
                                               bind_arguments(run_mount_command, arguments));
  command.add_option("MOUNTPOINT", arguments->mount_point, "An existing directory")->required();
  command.add_option("-o,--options", arguments->option_names, "Mount options, such as ro,allow_other")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* foreground =
      command.add_flag("-f,--foreground", arguments->is_foreground, "Run until unmounted, and log to stderr");
  command.add_option("--log-file", arguments->log_path, "Log to this file instead of syslog")
      ->excludes(foreground);
  add_parsed_option(command, "--write-buffer", arguments->client.write_buffer_bytes, parse_size,
                    "Memory for uncommitted writes (default 256MiB)")
      ->type_name("SIZE");
  add_parsed_option(command, "--read-ahead", arguments->client.read_ahead_bytes, parse_size,
                    "Memory for read-ahead (default 128MiB)")
      ->type_name("SIZE");
  add_parsed_option(command, "--cache", arguments->client.cache_bytes, parse_size,
                    "Memory for data that was read (default 512MiB)")
      ->type_name("SIZE");
  add_parsed_option(command, "--unavailable-timeout", arguments->client.unavailable_timeout, parse_duration,
                    "How long a read waits for a server with its bytes to return (default 30s)")
      ->type_name("DURATION");
}

}  // namespace ridge
