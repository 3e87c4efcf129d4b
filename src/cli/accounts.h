#pragma once

#include <string>

#include "base/result.h"

namespace ridge {

// Accepts a uid, or the name of a user of this host.
Result<uint32_t> parse_user(std::string_view text);
// Returns the uid as text if this host has no name for it.
std::string get_user_name(uint32_t user_id);

}  // namespace ridge
