#include "raft/log.h"

#include <algorithm>

#include "base/assertion.h"

namespace ridge::raft {

Log::Log(SnapshotMetadata base) : base_(base.position) {
  configurations_.emplace_back(base_.index, std::move(base.configuration));
}

Position Log::get_position(uint64_t index) const {
  return index == base_.index ? base_ : Position{get_entry(index).term, index};
}

bool Log::contains(Position position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

const Entry& Log::get_entry(uint64_t index) const {
  RIDGE_ASSERT(index > base_.index && index <= get_last_index(), "index {} is outside ({}, {}]", index,
               base_.index, get_last_index());
  return slots_[index - base_.index - 1].entry;
}

std::vector<Entry> Log::copy_entries_after(uint64_t index, uint64_t max_bytes) const {
  std::vector<Entry> entries;
  for (uint64_t last = index; last < get_last_index() && count_bytes(index, last) < max_bytes;) {
    entries.push_back(get_entry(++last));
  }
  return entries;
}

uint64_t Log::get_end_offset(uint64_t index) const {
  return index <= base_.index ? base_offset_ : slots_[index - base_.index - 1].end_offset;
}

uint64_t Log::count_bytes(uint64_t after_index, uint64_t last_index) const {
  return last_index <= after_index ? 0 : get_end_offset(last_index) - get_end_offset(after_index);
}

const Configuration& Log::get_configuration_at(uint64_t index) const {
  auto iterator = configurations_.rbegin();
  while (iterator->first > index && std::next(iterator) != configurations_.rend()) ++iterator;
  return iterator->second;
}

void Log::append(Entry entry) {
  if (entry.configuration) configurations_.emplace_back(get_last_index() + 1, *entry.configuration);
  const uint64_t end_offset = get_end_offset(get_last_index()) + sizeof(Slot) + entry.data.size();
  slots_.push_back({std::move(entry), end_offset});
}

void Log::truncate_after(uint64_t index) {
  RIDGE_ASSERT(index >= base_.index && index <= get_last_index());
  slots_.resize(index - base_.index);
  while (configurations_.back().first > index) configurations_.pop_back();
}

void Log::compact(uint64_t index) {
  if (index <= base_.index) return;
  const Position new_base = get_position(index);
  base_offset_ = get_end_offset(index);
  for (; base_.index < index; ++base_.index) slots_.pop_front();
  base_ = new_base;
  while (configurations_.size() > 1 && configurations_[1].first <= index) {
    configurations_.erase(configurations_.begin());
  }
}

const Member* find_member(const std::vector<Member>& members, MetaNodeId id) {
  const auto iterator = std::ranges::find(members, id, &Member::id);
  return iterator == members.end() ? nullptr : &*iterator;
}

}  // namespace ridge::raft
