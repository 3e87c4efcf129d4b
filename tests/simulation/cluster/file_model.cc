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
    : path_(std::move(path)), cell_size_(cell_size), cells_per_chunk_(cells_per_chunk) {
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    const ByteRange range = get_cell_range(cell);
    for (ChunkIndex index = range.begin / kChunkSize; index * kChunkSize < range.end; ++index)
      registers_.push_back({cell, intersect_range(range, get_chunk_range(index))});
  }
  writes_.push_back({.change = {.end_cell = kCellCount, .is_removal = true, .size_in_cells = 0},
                     .end_times = std::vector<uint64_t>(registers_.size() + 1)});
}

ByteRange FileModel::get_cell_range(uint32_t cell) const {
  const uint64_t offset = cell / cells_per_chunk_ * kChunkSize + cell % cells_per_chunk_ * cell_size_;
  return {offset, offset + cell_size_};
}

uint64_t FileModel::get_file_size(uint32_t cell_count) const {
  return cell_count == 0 ? 0 : get_cell_range(cell_count - 1).end;
}

FileModel::WriteId FileModel::begin_write(Change change) {
  writes_.emplace_back(change, ++time_, std::vector<uint64_t>(registers_.size() + 1, UINT64_MAX));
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
  RegisterValues values;
  const uint32_t cell_count = writes_[id].change.data_end_cell;
  for (const Register& cell_register : registers_) values.push_back(cell_register.cell < cell_count ? id : 0);
  return check_generation(inode_id, generation, values, get_file_size(cell_count));
}

Status FileModel::check_read(uint64_t start_time, const std::optional<Snapshot>& snapshot) {
  RegisterValues values(registers_.size());
  if (snapshot) {
    RIDGE_ASSIGN(values, identify_registers(snapshot->data));
    RIDGE_TRY(check_size(snapshot->data.size()));
    RIDGE_TRY(check_generation(snapshot->inode_id, snapshot->generation, values, snapshot->data.size()));
  }
  RIDGE_TRY(check_register(registers_.size(), snapshot.has_value(), values, start_time));
  for (size_t index = 0; index < registers_.size(); ++index)
    RIDGE_TRY(check_register(index, values[index], values, start_time));
  // Later reads must not go back behind this one.
  ++time_;
  for (size_t index = 0; index < registers_.size(); ++index) {
    Write& write = writes_[values[index]];
    if (write.change.is_atomic) acknowledge_write(values[index]);
    write.end_times[index] = std::min(write.end_times[index], time_);
  }
  return {};
}

Status FileModel::check_cell_read(uint64_t start_time, uint32_t cell, const ByteChain& bytes) const {
  const uint64_t offset = get_cell_range(cell).begin;
  for (size_t index = 0; index < registers_.size(); ++index) {
    if (registers_[index].cell != cell) continue;
    const ByteRange range = registers_[index].range;
    RIDGE_ASSIGN(
        const WriteId value,
        identify_register(slice_range(bytes, {range.begin - offset, range.end - offset}), registers_[index]));
    RIDGE_TRY(check_register(index, value, {}, start_time));
  }
  if (bytes.size() <= cell_size_) return {};
  return make_error(ErrorCode::kCorrupt, "corrupt read: cell {} of {} has {} bytes", cell, path_,
                    bytes.size());
}

Result<FileModel::WriteId> FileModel::identify_register(const ByteChain& bytes,
                                                        const Register& cell_register) const {
  if (bytes.empty()) return WriteId{0};
  const auto& [cell, range] = cell_register;
  if (const Bytes flat_bytes = bytes.flatten(); flat_bytes.size() == range.size()) {
    if (is_all_zeros(flat_bytes.view())) return WriteId{0};
    const uint64_t offset = range.begin - get_cell_range(cell).begin;
    // Only the start of a cell holds the id.
    WriteId stored_id = 0;
    std::memcpy(&stored_id, flat_bytes.data(), std::min(sizeof(stored_id), flat_bytes.size()));
    for (WriteId id = 1; id < writes_.size(); ++id) {
      if ((offset > 0 || id == stored_id) &&
          make_cell_data(id, cell).view().substr(offset).starts_with(flat_bytes.view()))
        return id;
    }
  }
  return make_error(ErrorCode::kCorrupt, "corrupt read: cell {} of {} holds bytes that no write produced",
                    cell, path_);
}

Result<FileModel::RegisterValues> FileModel::identify_registers(const ByteChain& data) const {
  RegisterValues values;
  for (const Register& cell_register : registers_) {
    RIDGE_ASSIGN(values.emplace_back(),
                 identify_register(slice_range(data, cell_register.range), cell_register));
    const uint32_t cell = cell_register.cell;
    const uint64_t cell_end = get_cell_range(cell).end;
    const uint64_t hole_end = std::min(cell_end + kCheckedHoleSize, get_cell_range(cell + 1).begin);
    if (!is_all_zeros(slice_range(data, {cell_end, hole_end}).to_string()))
      return make_error(ErrorCode::kCorrupt, "corrupt read: the hole after cell {} of {} has data", cell,
                        path_);
  }
  return values;
}

Status FileModel::check_size(uint64_t size) const {
  const auto last_register = std::ranges::find(
      registers_, size, [](const Register& cell_register) { return cell_register.range.end; });
  const auto explains_size = [&](const Write& write) {
    const Change& change = write.change;
    if (change.size_in_cells) return get_file_size(*change.size_in_cells) == size;
    return last_register != registers_.end() && change.first_cell <= last_register->cell &&
           last_register->cell < change.data_end_cell;
  };
  if (std::ranges::any_of(writes_, explains_size)) return {};
  return make_error(ErrorCode::kCorrupt, "corrupt read: no write gave {} the size {}", path_, size);
}

Status FileModel::check_generation(InodeId inode_id, uint64_t generation, const RegisterValues& values,
                                   uint64_t size) {
  const auto& [known_values, known_size] =
      generations_.try_emplace({inode_id, generation}, values, size).first->second;
  if (known_values == values && known_size == size) return {};
  return make_error(ErrorCode::kCorrupt,
                    "two versions: generation {} of {} has writes [{}] and size {}, but had [{}] and {}",
                    generation, path_, fmt::join(values, " "), size, fmt::join(known_values, " "),
                    known_size);
}

Status FileModel::check_register(size_t index, WriteId value, const RegisterValues& observed_values,
                                 uint64_t start_time) const {
  const bool is_cell = index < registers_.size();
  const uint32_t cell = is_cell ? registers_[index].cell : 0;
  // The write to this register that started last, among those that the read must reflect.
  WriteId required_id = 0;
  // The latest end of a write that could have produced `value`.
  std::optional<uint64_t> observed_end_time;
  for (WriteId id = 0; id < writes_.size(); ++id) {
    const auto& [change, write_start_time, end_times] = writes_[id];
    if (is_cell && (cell < change.first_cell || cell >= change.end_cell)) continue;
    if (end_times[index] < start_time || (change.is_atomic && std::ranges::count(observed_values, id) > 0))
      required_id = id;
    const WriteId written_value = !is_cell                      ? WriteId{!change.is_removal}
                                  : cell < change.data_end_cell ? id
                                                                : 0;
    if (written_value == value) observed_end_time = std::max(observed_end_time.value_or(0), end_times[index]);
  }
  if (observed_end_time >= writes_[required_id].start_time) return {};
  const std::string state = is_cell ? fmt::format("has write {} in cell {}", value, cell)
                                    : std::string(value == 0 ? "is missing" : "exists");
  return make_error(ErrorCode::kCorrupt, "stale read: {} {}, which write {} had changed", path_, state,
                    required_id);
}

}  // namespace ridge
