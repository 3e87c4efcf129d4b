#include "client/process_identity.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace ridge {
namespace {

// Unlike umask(2) it never changes the umask, so it is safe while other threads create files.
uint32_t get_process_umask() {
  std::ifstream status_file("/proc/self/status");
  for (std::string word; status_file >> word;) {
    if (uint32_t mask = 0; word == "Umask:" && status_file >> std::oct >> mask) return mask;
  }
  // Without /proc, the only safe assumption is the most private one.
  return 077;
}

}  // namespace

Credentials get_process_credentials() {
  std::vector<uint32_t> group_ids(std::max(::getgroups(0, nullptr), 0));
  group_ids.resize(std::max(::getgroups(static_cast<int>(group_ids.size()), group_ids.data()), 0));
  return {.user_id = ::geteuid(),
          .group_id = ::getegid(),
          .supplementary_group_ids = std::move(group_ids),
          .umask = get_process_umask()};
}

}  // namespace ridge
