#pragma once

#include <shared_mutex>

namespace ridge {

// Makes fork() in other threads wait until the result is destroyed. Hold it during OpenSSL calls that look up
// an algorithm: they take process-wide locks, which would stay locked in the child.
[[nodiscard]] std::shared_lock<std::shared_mutex> block_fork();

}  // namespace ridge
