#include "storage/list_file.h"

#include <spdlog/spdlog.h>

#include "runtime/checksummed_file.h"
#include "runtime/repeated_read.h"

namespace ridge::storage {
namespace {

// Limits the writes of a large file that keeps changing to 1 MB/s.
constexpr Duration kDelayPerByte = 1us;

}  // namespace

Task<std::string> ListFile::read_payload(const TargetDirectory& directory, std::string_view name) {
  const std::string path = fmt::format("{}/{}", directory.get_path(), name);
  Result<std::string> payload = co_await repeat_failed_read([&] { return read_checksummed_file(path); });
  if (payload) co_return std::move(*payload);
  if (!payload.has_error_code(ErrorCode::kNotFound))
    spdlog::warn("ignored {}: {}", path, payload.error().message);
  co_return std::string();
}

void ListFile::request_write() {
  ++version_;
  if (write_task_.size() == 0) write_task_.spawn(run_writes());
}

Task<> ListFile::wait_for_write() {
  for (const uint64_t version = version_; attempted_version_ < version;) co_await write_finished_.wait();
}

Task<> ListFile::run_writes() {
  const std::string path = fmt::format("{}/{}", directory_.get_path(), name_);
  Backoff backoff(1s, 10s);
  for (Status status; !status || is_write_pending();) {
    const bool is_retry = !status;
    status = co_await directory_.check_presence();
    const uint64_t version = version_;
    const std::string payload = encode_contents_();
    if (status) status = co_await write_checksummed_file(path, payload);
    attempted_version_ = version;
    if (status) stored_version_ = version;
    write_finished_.notify_all();
    if (!status && !is_retry) spdlog::warn("cannot write {} now: {}", path, status.error().message);
    co_await sleep_for(kDelayPerByte * std::ssize(payload));
    if (!status) co_await backoff.wait();
  }
}

}  // namespace ridge::storage
