#include "simulation/file_model.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "base/units.h"

namespace ridge {

FileModel::FileModel(std::string path, uint64_t cell_size)
    : path_(std::move(path)), cell_size_(cell_size), writes_{{.change = {0, 0, kCellCount}, .end_time = 0}} {}

FileModel::WriteId FileModel::begin_write(Change change) {
  writes_.push_back({.change = change, .start_time = ++time_});
  return writes_.size() - 1;
}

std::string FileModel::make_write_data(WriteId id) const {
  std::string data;
  for (uint32_t cell = writes_[id].change.first_cell; cell < writes_[id].change.data_end_cell; ++cell)
    data += make_cell_data(id, cell);
  return data;
}

void FileModel::acknowledge_write(WriteId id) {
  writes_[id].end_time = std::min(writes_[id].end_time, ++time_);
}

Status FileModel::check_read(uint64_t start_time, std::string_view contents) {
  if (contents.size() % cell_size_ != 0 || contents.size() > kCellCount * cell_size_)
    return make_error(ErrorCode::kCorrupt, "{} has size {}, which no write produces", path_, contents.size());
  std::vector<WriteId> observed_ids(kCellCount);
  for (uint32_t cell = 0; cell < contents.size() / cell_size_; ++cell) {
    RIDGE_ASSIGN(observed_ids[cell], identify_cell(contents.substr(cell * cell_size_, cell_size_), cell));
  }
  for (uint32_t cell = 0; cell < kCellCount; ++cell) RIDGE_TRY(check_cell(cell, observed_ids, start_time));
  // Later reads must not go back behind this one.
  for (const WriteId id : observed_ids) {
    if (writes_[id].change.is_atomic) acknowledge_write(id);
  }
  return {};
}

std::string FileModel::make_cell_data(WriteId id, uint32_t cell) const {
  std::vector<uint64_t> words(divide_rounding_up(cell_size_, sizeof(uint64_t)));
  std::ranges::generate(words, std::mt19937_64(std::hash<std::string>()(path_) + id * kCellCount + cell));
  words.front() = id;
  return {reinterpret_cast<const char*>(words.data()), cell_size_};
}

Result<FileModel::WriteId> FileModel::identify_cell(std::string_view bytes, uint32_t cell) const {
  if (bytes.find_first_not_of('\0') == std::string_view::npos) return WriteId{0};
  WriteId id = 0;
  std::memcpy(&id, bytes.data(), sizeof(id));
  if (id > 0 && id < writes_.size() && bytes == make_cell_data(id, cell)) return id;
  return make_error(ErrorCode::kCorrupt, "cell {} of {} holds bytes that no write produced", cell, path_);
}

Status FileModel::check_cell(uint32_t cell, const std::vector<WriteId>& observed_ids,
                             uint64_t start_time) const {
  // The write to this cell that started last, among those that the read must reflect.
  WriteId required_id = 0;
  // The latest end of a write that could have produced the observed value.
  uint64_t observed_end_time = observed_ids[cell] == 0 ? 0 : writes_[observed_ids[cell]].end_time;
  for (WriteId id = 1; id < writes_.size(); ++id) {
    const Write& write = writes_[id];
    if (cell < write.change.first_cell || cell >= write.change.end_cell) continue;
    if (write.end_time < start_time || (write.change.is_atomic && std::ranges::count(observed_ids, id) > 0))
      required_id = id;
    if (observed_ids[cell] == 0 && cell >= write.change.data_end_cell)
      observed_end_time = std::max(observed_end_time, write.end_time);
  }
  if (observed_end_time >= writes_[required_id].start_time) return {};
  return make_error(
      ErrorCode::kCorrupt, "stale read: cell {} of {} holds {}, which write {} had replaced", cell, path_,
      observed_ids[cell] == 0 ? "zeros" : fmt::format("write {}", observed_ids[cell]), required_id);
}

}  // namespace ridge
