#pragma once

#include <string>

namespace ridge {

// spdlog::set_pattern(), except that %v escapes the message, which can contain the names of any user's files.
void set_log_pattern(std::string pattern);

}  // namespace ridge
