#include "simulation/cluster/file_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "layout/chunk.h"

namespace ridge {
namespace {

// The bytes after each group of cells that must be zeros.
constexpr uint64_t kCheckedHoleSize = 256;

ByteChain slice_range(const ByteChain& data, ByteRange range) {
  range = intersect_range(range, {0, data.size()});
  return range.empty() ? ByteChain() : data.slice(range.begin, range.size());
}

bool is_all_zeros(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

}  // namespace

FileModel::FileModel(std::string path, uint64_t cell_size, uint32_t cells_per_chunk)
    : path_(std::move(path)),
      cell_size_(cell_size),
      cells_per_chunk_(cells_per_chunk),
      writes_{{.change = {.end_cell = kCellCount, .is_removal = true, .size_in_cells = 0}}} {}

ByteRange FileModel::get_cell_range(uint32_t cell) const {
  const uint64_t offset = cell / cells_per_chunk_ * kChunkSize + cell % cells_per_chunk_ * cell_size_;
  return {offset, offset + cell_size_};
}

uint64_t FileModel::get_file_size(uint32_t cell_count) const {
  return cell_count == 0 ? 0 : get_cell_range(cell_count - 1).end;
}

FileModel::WriteId FileModel::begin_write(Change change) {
  writes_.emplace_back(change, ++time_).end_times.fill(UINT64_MAX);
  return writes_.size() - 1;
}

Bytes FileModel::make_cell_data(WriteId id, uint32_t cell) const {
  const Buffer buffer(round_up(cell_size_, sizeof(uint64_t)));
  const uint64_t step = std::hash<std::string>()(fmt::format("{} {} {}", path_, id, cell)) | 1;
  for (uint64_t offset = 0, word = id; offset < cell_size_; offset += sizeof(word), word += step)
    std::memcpy(buffer.data() + offset, &word, sizeof(word));
  return buffer.share(0, cell_size_);
}

void FileModel::acknowledge_write(WriteId id) {
  ++time_;
  for (uint64_t& end_time : writes_[id].end_times) end_time = std::min(end_time, time_);
}

Status FileModel::check_put_generation(WriteId id, InodeId inode_id, uint64_t generation) {
  CellValues values{};
  const uint32_t cell_count = writes_[id].change.data_end_cell;
  std::fill_n(values.begin(), cell_count, id);
  return check_generation(inode_id, generation, values, get_file_size(cell_count));
}

Status FileModel::check_read(uint64_t start_time, const std::optional<Snapshot>& snapshot) {
  CellValues values{};
  if (snapshot) {
    RIDGE_ASSIGN(values, identify_cells(snapshot->data));
    RIDGE_TRY(check_generation(snapshot->inode_id, snapshot->generation, values, snapshot->data.size()));
  }
  RIDGE_TRY(check_register(kExistenceRegister, snapshot.has_value(), values, start_time));
  for (uint32_t cell = 0; cell < kCellCount; ++cell)
    RIDGE_TRY(check_register(cell, values[cell], values, start_time));
  // Later reads must not go back behind this one.
  ++time_;
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    Write& write = writes_[values[cell]];
    if (write.change.is_atomic) acknowledge_write(values[cell]);
    write.end_times[cell] = std::min(write.end_times[cell], time_);
  }
  return {};
}

Status FileModel::check_cell_read(uint64_t start_time, uint32_t cell, const ByteChain& bytes) const {
  RIDGE_ASSIGN(const WriteId value, identify_cell(bytes, cell));
  return check_register(cell, value, {}, start_time);
}

Result<FileModel::WriteId> FileModel::identify_cell(const ByteChain& bytes, uint32_t cell) const {
  if (bytes.empty()) return WriteId{0};
  if (const Bytes flat_bytes = bytes.flatten(); flat_bytes.size() == cell_size_) {
    if (is_all_zeros(flat_bytes.view())) return WriteId{0};
    WriteId id = 0;
    std::memcpy(&id, flat_bytes.data(), sizeof(id));
    if (id > 0 && id < writes_.size() && flat_bytes.view() == make_cell_data(id, cell).view()) return id;
  }
  return make_error(ErrorCode::kCorrupt, "corrupt read: cell {} of {} holds bytes that no write produced",
                    cell, path_);
}

Result<FileModel::CellValues> FileModel::identify_cells(const ByteChain& data) const {
  CellValues values{};
  uint32_t cell_count = 0;
  for (; cell_count < kCellCount && get_file_size(cell_count) < data.size(); ++cell_count) {
    const ByteRange range = get_cell_range(cell_count);
    RIDGE_ASSIGN(values[cell_count], identify_cell(slice_range(data, range), cell_count));
    const uint64_t hole_end = std::min(range.end + kCheckedHoleSize, get_cell_range(cell_count + 1).begin);
    if (!is_all_zeros(slice_range(data, {range.end, hole_end}).to_string()))
      return make_error(ErrorCode::kCorrupt, "corrupt read: the hole after cell {} of {} has data",
                        cell_count, path_);
  }
  const auto explains_size = [&](const Write& write) {
    const Change& change = write.change;
    return change.size_in_cells == cell_count ||
           (change.first_cell < cell_count && cell_count <= change.data_end_cell);
  };
  if (data.size() != get_file_size(cell_count) || std::ranges::none_of(writes_, explains_size))
    return make_error(ErrorCode::kCorrupt, "corrupt read: no write gave {} the size {}", path_, data.size());
  return values;
}

Status FileModel::check_generation(InodeId inode_id, uint64_t generation, const CellValues& values,
                                   uint64_t size) {
  const auto& [known_values, known_size] =
      generations_.try_emplace({inode_id, generation}, values, size).first->second;
  if (known_values == values && known_size == size) return {};
  return make_error(ErrorCode::kCorrupt,
                    "two versions: generation {} of {} has writes [{}] and size {}, but had [{}] and {}",
                    generation, path_, fmt::join(values, " "), size, fmt::join(known_values, " "),
                    known_size);
}

Status FileModel::check_register(uint32_t index, WriteId value, const CellValues& observed_values,
                                 uint64_t start_time) const {
  const bool is_cell = index != kExistenceRegister;
  // The write to this register that started last, among those that the read must reflect.
  WriteId required_id = 0;
  // The latest end of a write that could have produced `value`.
  std::optional<uint64_t> observed_end_time;
  for (WriteId id = 0; id < writes_.size(); ++id) {
    const auto& [change, write_start_time, end_times] = writes_[id];
    if (is_cell && (index < change.first_cell || index >= change.end_cell)) continue;
    if (end_times[index] < start_time || (change.is_atomic && std::ranges::count(observed_values, id) > 0))
      required_id = id;
    const WriteId written_value = !is_cell                       ? WriteId{!change.is_removal}
                                  : index < change.data_end_cell ? id
                                                                 : 0;
    if (written_value == value) observed_end_time = std::max(observed_end_time.value_or(0), end_times[index]);
  }
  if (observed_end_time >= writes_[required_id].start_time) return {};
  const std::string state = is_cell ? fmt::format("has write {} in cell {}", value, index)
                                    : std::string(value == 0 ? "is missing" : "exists");
  return make_error(ErrorCode::kCorrupt, "stale read: {} {}, which write {} had changed", path_, state,
                    required_id);
}

}  // namespace ridge
