#pragma once

#include <string>

#include "base/result.h"

namespace ridge {

// Accepts a uid, or the name of a user of this host.
Result<uint32_t> parse_user(std::string_view text);
// Returns the uid as text if this host has no name for it.
std::string get_user_name(uint32_t user_id);
// The same for groups.
Result<uint32_t> parse_group(std::string_view text);
std::string get_group_name(uint32_t group_id);

}  // namespace ridge
