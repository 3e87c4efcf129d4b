#include "client/process_identity.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <string_view>
#include <tuple>

namespace ridge {

uint32_t get_process_umask() {
  constexpr std::string_view kLabel = "\nUmask:\t";  // Of the second line.
  std::array<char, 256> buffer{};
  if (const int descriptor = ::open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC); descriptor >= 0) {
    std::ignore = ::read(descriptor, buffer.data(), buffer.size() - 1);
    ::close(descriptor);
  }
  const std::string_view status(buffer.data());
  // Applies without /proc or a free descriptor. Before the first read, only the most private umask is safe.
  static constinit std::atomic<uint32_t> last_mask = 077;
  uint32_t mask = last_mask;
  if (const size_t offset = status.find(kLabel); offset != std::string_view::npos) {
    std::from_chars(status.data() + offset + kLabel.size(), status.data() + status.size(), mask, 8);
    last_mask = mask;
  }
  return mask;
}

Credentials get_process_credentials() {
  std::vector<uint32_t> group_ids(std::max(::getgroups(0, nullptr), 0));
  group_ids.resize(std::max(::getgroups(static_cast<int>(group_ids.size()), group_ids.data()), 0));
  return {.user_id = ::geteuid(),
          .group_id = ::getegid(),
          .supplementary_group_ids = std::move(group_ids),
          .umask = get_process_umask()};
}

}  // namespace ridge
