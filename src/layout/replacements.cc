#include "layout/replacements.h"

#include <string>

#include "base/checksum.h"
#include "layout/pools.h"

namespace ridge {
namespace {

// No mirror has an id with this bit, so release 0.5.0 ignores a marker.
constexpr uint32_t kMarkerBit = 1U << 31;

// Markers are stored, so the result must not change between releases.
MirrorId compute_marker(const FileLayout& layout) {
  std::string text = std::to_string(layout.next_mirror_id);
  for (const Mirror& mirror : layout.mirrors)
    text += (mirror.is_nosync ? '-' : '+') + std::to_string(to_integer(mirror.id));
  return MirrorId{kMarkerBit | compute_checksum(text)};
}

}  // namespace

bool has_unfinished_conversion(const FileLayout& layout) {
  const MirrorId marker = layout.mirrors.back().replacement_id;
  return (to_integer(marker) & kMarkerBit) != 0 && marker == compute_marker(layout);
}

const Mirror* find_replacement(const FileLayout& layout, const Mirror& mirror) {
  return has_unfinished_conversion(layout) ? find_mirror(layout, mirror.replacement_id) : nullptr;
}

bool is_leaving_pool(const FileLayout& layout, const Mirror& mirror) {
  const Mirror* replacement = find_replacement(layout, mirror);
  return replacement != nullptr && !is_mirror_nosync(layout, *replacement) &&
         get_mirror_pool(layout, *replacement) != mirror.pool_id;
}

void update_replacements(FileLayout& layout, bool is_conversion_unfinished) {
  bool has_replacement = false;
  for (Mirror& mirror : layout.mirrors) {
    if (is_conversion_unfinished && find_mirror(layout, mirror.replacement_id) != nullptr)
      has_replacement = true;
    else
      mirror.replacement_id = {};
  }
  // A replacement is newer than the mirror that it replaces, so the newest mirror has none.
  if (has_replacement) layout.mirrors.back().replacement_id = compute_marker(layout);
}

}  // namespace ridge
