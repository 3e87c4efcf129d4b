#include "api/boundary.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <mutex>

#include "config/client_config.h"

namespace ridge {
namespace {

constexpr Duration kDefaultUnavailableTimeout = 30s;
constexpr uint64_t kMaxTimeoutMs = uint64_t{365} * 24 * 3600 * 1000;

// It has no destructor, because exit handlers run after those of the main thread's thread-local objects.
thread_local std::array<char, 4 * kMaxPathLength> last_error_message;

// spdlog's built-in logger, which has no name, would write into the application's standard output.
void configure_logging() {
  if (!spdlog::default_logger()->name().empty()) return;
  auto logger = std::make_shared<spdlog::logger>("ridge", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_level(spdlog::level::warn);
  spdlog::set_default_logger(std::move(logger));
  spdlog::cfg::load_env_levels();
}

// Clients log during and after the destruction of spdlog's registry at exit, so the logger is never freed.
void retain_logger() {
  configure_logging();
  [[gnu::used]] static const auto* const logger = new std::shared_ptr(spdlog::default_logger());
}

// An object that is created before the application's globals is destroyed after them.
[[gnu::constructor]] void create_logger_registry() { spdlog::default_logger_raw(); }

Result<ClientOptions> load_options(const ridge_options& given) {
  if (std::ranges::any_of(given.reserved, std::identity())) {
    return Error{ErrorCode::kInvalidArgument, "options.reserved must be zero"};
  }
  ClientOptions options{.cache_bytes = kDefaultCacheBytes,
                        .unavailable_timeout = kDefaultUnavailableTimeout,
                        .uses_leases = given.enables_leases != 0 && given.disables_leases == 0};
  RIDGE_ASSIGN(options.connection, load_client_config(given.config_path == nullptr ? "" : given.config_path));
  if (given.write_buffer_bytes != 0) options.write_buffer_bytes = given.write_buffer_bytes;
  if (given.read_ahead_bytes != 0) options.read_ahead_bytes = given.read_ahead_bytes;
  if (given.cache_bytes != 0) options.cache_bytes = given.cache_bytes < kMiB ? 0 : given.cache_bytes;
  if (given.unavailable_timeout_ms != 0) {
    options.unavailable_timeout =
        std::chrono::milliseconds(std::min(given.unavailable_timeout_ms, kMaxTimeoutMs));
  }
  return options;
}

}  // namespace

int report_failure(int error_number, std::string_view message) noexcept {
  last_error_message[message.copy(last_error_message.data(), last_error_message.size() - 1)] = '\0';
  return -error_number;
}

int report_null_argument(std::string_view name) {
  return report_failure(EINVAL, fmt::format("{} is NULL", name));
}

int report_stopped_library() noexcept {
  return report_failure(ENOTCONN, "the library has stopped, because OPENSSL_cleanup() was called");
}

int report_inherited_client() noexcept {
  return report_failure(ENOTCONN, "the client was created before fork(); connect again in this process");
}

std::string parse_path(std::string_view path) {
  constexpr std::string_view kPrefix = "ridge:";
  return std::string(path.substr(path.starts_with(kPrefix) ? kPrefix.size() : 0));
}

ridge_attributes export_attributes(const Attributes& attributes) {
  return {.inode = to_integer(attributes.inode_id),
          .size = attributes.size,
          .data_generation = attributes.data_generation,
          .modification_time_ns = attributes.modification_time.time_since_epoch().count(),
          .change_time_ns = attributes.change_time.time_since_epoch().count(),
          .mode = get_stat_mode(attributes.type, attributes.mode),
          .user_id = attributes.user_id,
          .group_id = attributes.group_id,
          .link_count = attributes.link_count};
}

}  // namespace ridge

using namespace ridge;

const char* ridge_get_version() { return RIDGE_VERSION; }

const char* ridge_get_error_message() { return last_error_message.data(); }

int ridge_connect(const ridge_options* options, ridge_client** client) {
  return catch_exceptions([&] {
    if (client == nullptr) return report_null_argument("client");
    *client = nullptr;
    if (ClientThread::have_all_stopped()) return report_stopped_library();
    static std::once_flag logging_flag;
    std::call_once(logging_flag, retain_logger);
    Result<ClientOptions> loaded_options = load_options(options == nullptr ? ridge_options{} : *options);
    if (!loaded_options) return report_failure(loaded_options.error());
    auto thread = ClientThread::connect(std::move(*loaded_options));
    if (!thread) return report_failure(thread.error());
    *client = new ridge_client{std::move(*thread)};
    return 0;
  });
}

void ridge_disconnect(ridge_client* client) {
  if (client != nullptr && client->thread->is_running()) delete client;
}
