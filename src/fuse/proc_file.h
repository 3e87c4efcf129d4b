#pragma once

#include <sys/types.h>

#include <sstream>
#include <string_view>

namespace ridge {

// Returns the contents of /proc/TID/`file_name`, or nothing if the thread has ended or is hidden. That must
// not be the result of a lack of descriptors, threads or memory, so the call then blocks until the file can
// be read.
std::istringstream read_proc_file(pid_t thread_id, std::string_view file_name);

}  // namespace ridge
