#include "fuse/proc_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <fstream>
#include <system_error>
#include <thread>

#include "fuse/thread_shortage.h"

namespace ridge {

std::istringstream read_proc_file(pid_t thread_id, std::string_view file_name) {
  constexpr std::chrono::milliseconds kRetryInterval(10);
  const std::string path = fmt::format("/proc/{}/{}", thread_id, file_name);
  while (true) {
    std::string contents;
    int error_number = 0;
    const auto read_file = [&] {
      errno = 0;
      std::ifstream file(path);
      std::getline(file, contents, '\0');
      error_number = file ? 0 : errno;
    };
    read_file();
    if (error_number == EMFILE) {
      try {
        // The limit applies to each descriptor table, and this thread gets an empty one.
        std::thread([&] {
          if (::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0) read_file();
        }).join();
      } catch (const std::system_error&) {
        handle_thread_shortage();
        std::this_thread::sleep_for(kRetryInterval);
        continue;
      }
    }
    if (error_number != EMFILE && error_number != ENFILE && error_number != ENOMEM)
      return std::istringstream(std::move(contents));
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace ridge
