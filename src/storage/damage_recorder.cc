#include "storage/damage_recorder.h"

#include <algorithm>
#include <ranges>

#include "base/simulation_hooks.h"
#include "protocol/storage_messages.h"

namespace ridge::storage {
namespace {

// A slower disk is not waited for alone.
constexpr Duration kDiskTimeout = 100ms;
constexpr Duration kRootTimeout = 2s;

}  // namespace

std::vector<BlobId> DamageRecorder::list_unrecorded_blobs() const {
  std::vector<BlobId> blob_ids;
  if (engine_.damage_file.is_up_to_date()) return blob_ids;
  std::ranges::copy(engine_.index.get_damaged_blob_ids() | std::views::take(kMaxUnrecordedBlobCount),
                    std::back_inserter(blob_ids));
  return blob_ids;
}

Task<Status> DamageRecorder::wait_for_record() {
  ListFile& file = engine_.damage_file;
  const auto is_recorded = [&, version = file.get_version()] {
    return std::max(file.get_stored_version(), root_version_) >= version;
  };
  if (!is_recorded()) co_await with_timeout(kDiskTimeout, file.wait_for_write());
  if (!is_recorded() && record_in_root_) co_await with_timeout(kRootTimeout, record_in_root());
  if (is_recorded()) co_return {};
  co_return make_error(ErrorCode::kIo,
                       "the target in {} cannot answer until its disk or the root group takes a write",
                       engine_.directory->get_path());
}

Task<> DamageRecorder::record_in_root() {
  const uint64_t required_version = engine_.damage_file.get_version();
  const Semaphore::Permit lock = co_await root_mutex_.acquire();
  if (root_version_ >= required_version) co_return;
  const uint64_t version = engine_.damage_file.get_version();
  const std::vector<BlobId> blob_ids = list_unrecorded_blobs();
  const Result<std::vector<BlobId>> recorded_ids = co_await record_in_root_();
  // A list of the maximum size makes the next opening scrub the whole target.
  if (!recorded_ids ||
      (recorded_ids->size() < kMaxUnrecordedBlobCount && !std::ranges::includes(*recorded_ids, blob_ids)))
    co_return;
  RIDGE_RECORD_BRANCH("damage recorded by the root group");
  root_version_ = version;
}

}  // namespace ridge::storage
