#include "layout/replacements.h"

#include "layout/pools.h"

namespace ridge {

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
  if (has_replacement) layout.mirrors.back().replacement_id = kUnfinishedConversion;
}

}  // namespace ridge
