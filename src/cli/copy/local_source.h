#pragma once

#include <string>

#include "cli/copy/endpoint.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// Blocks. Reads a small regular file whole, and opens any other. Later reads run on `thread_pool`.
Result<SourceContents> open_local_source(const std::string& path, ThreadPool& thread_pool);

}  // namespace ridge
