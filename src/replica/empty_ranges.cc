#include "replica/empty_ranges.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kMaxRangeCount = 256;

auto find_range(auto& ends_by_begin, std::string_view key) {
  auto iterator = ends_by_begin.upper_bound(key);
  if (iterator == ends_by_begin.begin()) return ends_by_begin.end();
  --iterator;
  return key < iterator->second ? iterator : ends_by_begin.end();
}

}  // namespace

std::string_view EmptyRanges::skip_empty_range(std::string_view key) const {
  const auto range = find_range(ends_by_begin_, key);
  return range == ends_by_begin_.end() ? key : range->second;
}

void EmptyRanges::add_range(std::string begin, std::string end) {
  if (begin >= end) return;
  gap_end_.clear();
  if (const auto range = find_range(ends_by_begin_, begin); range != ends_by_begin_.end())
    begin = range->first;
  auto range = ends_by_begin_.lower_bound(begin);
  for (; range != ends_by_begin_.end() && range->first <= end; range = ends_by_begin_.erase(range)) {
    end = std::max(end, range->second);
  }
  if (ends_by_begin_.size() >= kMaxRangeCount) ends_by_begin_.clear();
  ends_by_begin_.emplace(std::move(begin), std::move(end));
}

void EmptyRanges::exclude_key(std::string_view key) {
  if (gap_begin_ <= key && key < gap_end_) return;
  const auto next_range = ends_by_begin_.upper_bound(key);
  gap_begin_.clear();
  if (next_range != ends_by_begin_.begin()) {
    std::string& previous_end = std::prev(next_range)->second;
    if (key < previous_end) previous_end = key;
    gap_begin_ = previous_end;
  }
  gap_end_ = next_range == ends_by_begin_.end() ? "\xff" : std::string_view(next_range->first);
}

}  // namespace ridge
