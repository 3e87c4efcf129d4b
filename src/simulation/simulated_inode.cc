#include "simulation/simulated_inode.h"

namespace ridge {
namespace {

constexpr uint64_t kSectorSize = 512;

void flip_bit_in_file(SparseFile& file, uint64_t offset) {
  const Bytes byte = file.read(offset, 1);
  if (byte.empty()) return;
  file.write(offset, Bytes::take_string(std::string(1, static_cast<char>(byte.view()[0] ^ 0x10))));
}

}  // namespace

void SimulatedInode::write(uint64_t offset, Bytes data) {
  if (data.empty()) return;
  apply_change(unsynced_changes_.emplace_back(Change{offset, std::move(data)}), visible_);
}

void SimulatedInode::resize(uint64_t size) {
  apply_change(unsynced_changes_.emplace_back(Change{.offset = size}), visible_);
}

void SimulatedInode::finish_sync(uint64_t change_count, bool has_succeeded) {
  for (; finished_change_count_ < change_count; ++finished_change_count_) {
    if (has_succeeded) apply_change(unsynced_changes_.front(), durable_);
    unsynced_changes_.pop_front();
  }
}

void SimulatedInode::lose_power(Scheduler& scheduler) {
  // With many changes, independent draws alone would almost never keep or drop all of them.
  const double keep_probability = static_cast<double>(scheduler.draw_index(4)) / 3;
  for (const Change& change : unsynced_changes_) {
    if (!scheduler.draw_boolean(keep_probability)) continue;
    if (keep_probability < 1 && !change.data.empty() && scheduler.draw_boolean(0.5))
      apply_random_sectors(change, scheduler);
    else
      apply_change(change, durable_);
  }
  finish_sync(get_change_count(), false);
  visible_ = durable_;
}

void SimulatedInode::flip_bit(uint64_t offset) {
  flip_bit_in_file(visible_, offset);
  flip_bit_in_file(durable_, offset);
}

void SimulatedInode::apply_change(const Change& change, SparseFile& file) {
  if (change.data.empty())
    file.resize(change.offset);
  else
    file.write(change.offset, change.data);
}

void SimulatedInode::apply_random_sectors(const Change& change, Scheduler& scheduler) {
  const uint64_t end = change.offset + change.data.size();
  for (uint64_t offset = change.offset; offset < end;) {
    const uint64_t sector_end = std::min(end, round_down(offset, kSectorSize) + kSectorSize);
    if (scheduler.draw_boolean(0.5))
      durable_.write(offset, change.data.slice(offset - change.offset, sector_end - offset));
    offset = sector_end;
  }
}

}  // namespace ridge
