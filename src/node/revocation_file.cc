#include "node/revocation_file.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/file_system.h"
#include "runtime/repeated_read.h"

namespace ridge {
namespace {

struct RevocationRecord {
  std::vector<uint64_t> key_ids;
  uint32_t checksum = 0;  // Of the encoded record with a zero here.
};

uint32_t compute_record_checksum(const std::vector<uint64_t>& key_ids) {
  return compute_checksum(encode(RevocationRecord{key_ids}));
}

Task<Result<std::vector<uint64_t>>> read_key_ids(std::string path) {
  const Result<std::string> contents = co_await read_whole_file(path);
  if (contents.has_error_code(ErrorCode::kNotFound)) co_return std::vector<uint64_t>();
  RIDGE_CO_TRY(contents);
  Result<RevocationRecord> record = decode<RevocationRecord>(*contents);
  if (!record || record->checksum != compute_record_checksum(record->key_ids))
    co_return make_error(ErrorCode::kCorrupt, "{} is damaged", path);
  co_return std::move(record->key_ids);
}

}  // namespace

Task<Status> RevocationFile::load_keys() {
  RIDGE_CO_ASSIGN(key_ids_, co_await repeat_failed_read([this] { return read_key_ids(path_); }));
  co_return {};
}

Task<Status> RevocationFile::add_keys(std::vector<uint64_t> key_ids) {
  const Semaphore::Permit permit = co_await write_mutex_.acquire();
  std::erase_if(key_ids, [this](uint64_t key_id) { return std::ranges::binary_search(key_ids_, key_id); });
  if (key_ids.empty()) co_return {};
  key_ids.insert(key_ids.end(), key_ids_.begin(), key_ids_.end());
  std::ranges::sort(key_ids);
  RIDGE_CO_TRY(
      co_await replace_file(path_, encode(RevocationRecord{key_ids, compute_record_checksum(key_ids)})));
  key_ids_ = std::move(key_ids);
  co_return {};
}

}  // namespace ridge
