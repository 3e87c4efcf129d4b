#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace ridge {

// Returns the mask of the first 32 capabilities, or nullopt if the thread has ended.
std::optional<uint32_t> find_effective_capabilities(pid_t thread_id);

}  // namespace ridge
