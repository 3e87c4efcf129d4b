#include "storage/log_positions.h"

namespace ridge::storage {
namespace {

constexpr std::string_view kFileName = "log-positions";

}  // namespace

LogPositions::LogPositions(const TargetDirectory& directory)
    : directory_(directory), file_(directory, kFileName, [this] { return encode(contents_); }) {}

Task<> LogPositions::load_file() {
  contents_ = co_await ListFile::read_contents<Contents>(directory_, kFileName);
}

BlobId LogPositions::get_last_page(ShardId shard_id) const {
  const size_t index = to_integer(shard_id);
  return index < contents_.page_blob_ids.size() ? contents_.page_blob_ids[index] : BlobId{};
}

void LogPositions::record_page(BlobId blob_id) {
  if (blob_id <= get_last_page(get_shard_id(blob_id))) return;
  const size_t index = to_integer(get_shard_id(blob_id));
  if (index >= contents_.page_blob_ids.size()) contents_.page_blob_ids.resize(index + 1);
  contents_.page_blob_ids[index] = blob_id;
  file_.request_write();
}

}  // namespace ridge::storage
