#pragma once

#include <string_view>

namespace ridge {

// Replaces this process with a new one that has its program, arguments and environment, and
// `variable_name` set to `value`. Any thread may call it. Exits with EXIT_FAILURE if execve fails.
[[noreturn]] void restart_process(std::string_view variable_name, std::string_view value);

}  // namespace ridge
