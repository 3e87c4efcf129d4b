#include "simulation/cluster/append_model.h"

#include <algorithm>
#include <charconv>

namespace ridge {

AppendModel::RecordId AppendModel::begin_append() {
  appends_.push_back({.start_time = ++time_});
  return appends_.size() - 1;
}

std::string AppendModel::make_record(RecordId id) const {
  std::string record = std::to_string(id);
  record.resize(record_size_, static_cast<char>('a' + id % 26));
  return record;
}

void AppendModel::acknowledge_append(RecordId id) {
  appends_[id].end_time = std::min(appends_[id].end_time, ++time_);
}

Result<std::vector<AppendModel::RecordId>> AppendModel::parse_records(std::string_view contents) const {
  std::vector<RecordId> ids;
  for (size_t offset = 0; offset < contents.size(); offset += record_size_) {
    const std::string_view record = contents.substr(offset, record_size_);
    RecordId id = UINT64_MAX;
    std::from_chars(record.data(), record.data() + record.size(), id);
    if (id >= appends_.size() || record != make_record(id))
      return make_error(ErrorCode::kCorrupt, "corrupt read: no append produced the bytes at offset {}",
                        offset);
    ids.push_back(id);
  }
  return ids;
}

Status AppendModel::check_read(uint64_t start_time, std::string_view contents) {
  RIDGE_ASSIGN(const std::vector<RecordId> ids, parse_records(contents));
  std::vector<bool> is_present(appends_.size());
  uint64_t latest_start_time = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    const RecordId id = ids[index];
    if (is_present[id])
      return make_error(ErrorCode::kCorrupt, "duplicate effect: record {} appears twice", id);
    is_present[id] = true;
    if (index == longest_sequence_.size()) longest_sequence_.push_back(id);
    if (longest_sequence_[index] != id || appends_[id].end_time < latest_start_time)
      return make_error(ErrorCode::kCorrupt, "two versions: record {} cannot be at index {}", id, index);
    latest_start_time = std::max(latest_start_time, appends_[id].start_time);
  }
  for (RecordId id = 0; id < appends_.size(); ++id) {
    if (is_present[id])
      acknowledge_append(id);
    else if (appends_[id].end_time < start_time)
      return make_error(ErrorCode::kCorrupt, "stale read: record {} is missing", id);
  }
  return {};
}

}  // namespace ridge
