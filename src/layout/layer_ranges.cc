#include "layout/layer_ranges.h"

#include <algorithm>
#include <queue>

namespace ridge {

RangeList unite_layer_ranges(std::span<const Layer> layers) {
  if (layers.size() <= 1) return layers.empty() ? RangeList() : layers.front().ranges;
  const size_t half_count = layers.size() / 2;
  return unite_ranges(unite_layer_ranges(layers.first(half_count)),
                      unite_layer_ranges(layers.subspan(half_count)));
}

RangeList get_ranges_changed_since(const ChunkCopy& copy, Generation generation) {
  return unite_layer_ranges(
      {std::ranges::upper_bound(copy.layers, generation, {}, &Layer::generation), copy.layers.end()});
}

std::vector<RangeList> list_visible_ranges(std::span<const Layer> layers, const RangeList& ranges) {
  std::vector<RangeList> visible_ranges(layers.size());
  if (ranges.empty()) return visible_ranges;
  struct LayerRange {
    size_t layer_index = 0;
    ByteRange range;

    bool operator<(const LayerRange& other) const { return layer_index < other.layer_index; }
  };
  std::vector<LayerRange> layer_ranges;
  for (size_t index = 0; index < layers.size(); ++index) {
    const RangeList& list = layers[index].ranges;
    for (const auto* range = std::ranges::upper_bound(list, ranges.front().begin, {}, &ByteRange::end);
         range != list.end() && range->begin < ranges.back().end; ++range) {
      layer_ranges.push_back({index, *range});
    }
  }
  std::ranges::sort(layer_ranges, {}, [](const LayerRange& entry) { return entry.range.begin; });

  std::priority_queue<LayerRange> started_ranges;
  auto next = layer_ranges.begin();
  for (ByteRange range : ranges) {
    while (!range.empty()) {
      for (; next != layer_ranges.end() && next->range.begin <= range.begin; ++next)
        started_ranges.push(*next);
      while (!started_ranges.empty() && started_ranges.top().range.end <= range.begin) started_ranges.pop();
      uint64_t end = next == layer_ranges.end() ? range.end : std::min(range.end, next->range.begin);
      if (!started_ranges.empty()) {
        end = std::min(end, started_ranges.top().range.end);
        append_range(visible_ranges[started_ranges.top().layer_index], {range.begin, end});
      }
      range.begin = end;
    }
  }
  return visible_ranges;
}

}  // namespace ridge
