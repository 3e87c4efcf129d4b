#include "runtime/checksummed_file.h"

#include "base/checksum.h"
#include "base/key_encoding.h"
#include "runtime/file_system.h"

namespace ridge {

Task<Result<std::string>> read_checksummed_file(std::string path) {
  RIDGE_CO_ASSIGN(const std::string contents, co_await read_whole_file(path));
  if (contents.size() >= sizeof(uint32_t)) {
    std::string_view payload = contents;
    const auto checksum = take_key_component<uint32_t>(payload);
    if (checksum == compute_checksum(payload)) co_return std::string(payload);
  }
  co_return make_error(ErrorCode::kCorrupt, "the checksum of {} is wrong", path);
}

Task<Status> write_checksummed_file(std::string path, std::string_view payload) {
  return replace_file(std::move(path), make_key(compute_checksum(payload), payload));
}

}  // namespace ridge
