#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "report/text.h"

namespace ridge {

// Returns the text form of a member. The unit at the end of `key` selects the format of a number.
std::string format_value(std::string_view key, const Json& value);

// Returns one JSON object on each line, or aligned columns under a header. All rows have the same keys.
std::string format_rows(const std::vector<Json>& rows, bool is_json);

// Returns one JSON object, or a "key: value" line for each member.
std::string format_fields(const Json& object, bool is_json);

// Writes to stdout and blocks until that is done.
Status print_text(std::string_view text);

}  // namespace ridge
