#pragma once

#include <string>

#include "admin/file_admin.h"
#include "report/text.h"

namespace ridge {

// The object of `ridge layout --json`.
Json convert_layout_to_json(std::string_view path, const LayoutReport& report);
// Returns the mirrors with the members that follow from the layout alone.
Json convert_mirrors_to_json(const FileLayout& layout);
// Returns [[begin, end], ...], where `end` is exclusive.
Json convert_ranges_to_json(const RangeList& ranges);

// Returns a line for the file, and one for each mirror.
std::string format_layout(std::string_view name, const LayoutReport& report);

}  // namespace ridge
