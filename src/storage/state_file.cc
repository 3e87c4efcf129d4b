#include "storage/state_file.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/format_version.h"
#include "base/key_encoding.h"
#include "runtime/file_system.h"

namespace ridge::storage {
namespace {

constexpr std::string_view kMagic = "RIDGETGT";
// The magic, the checksum, the version and the payload size.
constexpr size_t kPrefixSize = kMagic.size() + 3 * sizeof(uint32_t);
constexpr size_t kCopySize = 512;

struct StateCopy {
  uint32_t format_version = 0;
  std::string payload;
};

Result<StateCopy> decode_copy(std::string_view copy, const std::string& path) {
  Error damage = make_error(ErrorCode::kCorrupt, "{} is damaged", path);
  if (copy.size() != kCopySize || !copy.starts_with(kMagic)) return damage;
  copy.remove_prefix(kMagic.size());
  const auto checksum = take_key_component<uint32_t>(copy);
  if (checksum != compute_checksum(copy)) return damage;
  const auto version = take_key_component<uint32_t>(copy);
  RIDGE_TRY(check_format_version(path, version));
  const auto payload_size = take_key_component<uint32_t>(copy);
  return StateCopy{version, std::string(copy.substr(0, payload_size))};
}

}  // namespace

Task<Status> write_state_payload(std::string path, std::string payload) {
  RIDGE_ASSERT(payload.size() <= kCopySize - kPrefixSize);
  std::string body = make_key(kMinFormatVersion, static_cast<uint32_t>(payload.size()), payload);
  body.append(kCopySize - kPrefixSize - payload.size(), '\0');
  const std::string copy = make_key(kMagic, compute_checksum(body), body);
  return replace_file(std::move(path), copy + copy);
}

Task<Result<std::string>> read_state_payload(std::string path, bool may_rewrite) {
  RIDGE_CO_ASSIGN(const std::string contents, co_await read_whole_file(path));
  const std::string_view first_copy = std::string_view(contents).substr(0, kCopySize);
  const std::string_view second_copy = std::string_view(contents).substr(first_copy.size());
  Result<StateCopy> copy = decode_copy(first_copy, path);
  if (copy.has_error_code(ErrorCode::kCorrupt)) copy = decode_copy(second_copy, path);
  RIDGE_CO_TRY(copy);
  if (!may_rewrite) co_return std::move(copy->payload);
  if (copy->format_version < kMinFormatVersion) {
    // A full or read-only disk must still serve its blobs. All versions have the same segments.
    const Status status = co_await write_state_payload(path, copy->payload);
    if (!status)
      spdlog::warn("{} keeps format version {}: {}", path, copy->format_version, status.error().message);
  } else if (first_copy != second_copy) {
    const Status status = co_await write_state_payload(path, copy->payload);
    spdlog::warn("one copy in {} was damaged: {}", path, status ? "restored it" : status.error().message);
  }
  co_return std::move(copy->payload);
}

}  // namespace ridge::storage
