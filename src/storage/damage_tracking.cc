#include "storage/damage_tracking.h"

#include <spdlog/spdlog.h>

namespace ridge::storage {
namespace {

constexpr std::string_view kFileName = "damaged";

struct DamagedRecord {
  BlobId blob_id{};
  SegmentId segment_id{};
  uint32_t offset = 0;
};

struct DamagedRecordList {
  std::vector<DamagedRecord> records;
};

std::string encode_damaged_records(const BlobIndex& index) {
  DamagedRecordList list;
  for (const BlobId blob_id : index.get_damaged_blob_ids()) {
    const BlobLocation& location = index.get_blobs().at(blob_id);
    list.records.push_back({blob_id, location.segment_id, location.offset});
  }
  return encode(list);
}

}  // namespace

ListFile make_damage_file(const TargetDirectory& directory, const BlobIndex& index) {
  return {directory, kFileName, std::bind_front(encode_damaged_records, std::cref(index))};
}

Task<> load_damage_file(const TargetDirectory& directory, BlobIndex& index) {
  const auto list = co_await ListFile::read_contents<DamagedRecordList>(directory, kFileName);
  for (const DamagedRecord& record : list.records)
    index.set_damaged({record.blob_id, {record.segment_id, record.offset}}, true);
}

Task<Status> find_missing_segments(TargetDirectory& directory, BlobIndex& index) {
  // Only a segment that has blobs before and after the listing must be in it.
  absl::btree_set<SegmentId> missing_ids;
  for (const auto& [segment_id, segment] : index.get_segments())
    missing_ids.insert(missing_ids.end(), segment_id);
  RIDGE_CO_ASSIGN(const std::vector<SegmentId> listed_ids, co_await directory.list_segments());
  for (const SegmentId segment_id : listed_ids) missing_ids.erase(segment_id);
  absl::erase_if(missing_ids, [&](SegmentId segment_id) {
    const auto entry = index.get_segments().find(segment_id);
    return entry == index.get_segments().end() ||
           entry->second.damaged_blob_count == entry->second.blob_count;
  });
  if (missing_ids.empty()) co_return {};
  for (const SegmentId segment_id : missing_ids) {
    spdlog::warn("{} is missing, so its blobs count as damaged", directory.get_segment_path(segment_id));
    directory.close_segment(segment_id);
  }
  co_await index.set_segments_damaged(std::move(missing_ids));
  co_return {};
}

}  // namespace ridge::storage
