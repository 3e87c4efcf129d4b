#include "fuse/linux_capabilities.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "fuse/proc_file.h"
#include "fuse/proc_inspector.h"

namespace ridge {
namespace {

constexpr uint32_t kFileCapabilityMask = CAP_TO_MASK(CAP_CHOWN) | CAP_TO_MASK(CAP_DAC_OVERRIDE) |
                                         CAP_TO_MASK(CAP_DAC_READ_SEARCH) | CAP_TO_MASK(CAP_FOWNER) |
                                         CAP_TO_MASK(CAP_FSETID);

// The format is that of user_namespaces(7).
std::vector<MappedIdRange> read_id_map(pid_t thread_id, std::string_view file_name) {
  std::istringstream file = read_proc_file(thread_id, file_name);
  std::vector<MappedIdRange> ranges;
  uint32_t inner_id = 0;
  for (MappedIdRange range; file >> inner_id >> range.first_id >> range.count;) ranges.push_back(range);
  return ranges;
}

}  // namespace

std::optional<uint32_t> find_effective_capabilities(pid_t thread_id) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  // capget(2) takes the id 0 for the calling thread.
  if (thread_id == 0 || ::syscall(SYS_capget, &header, sets.data()) != 0) return std::nullopt;
  return sets[0].effective;
}

LinuxCapabilities ProcInspector::read_linux_capabilities(pid_t thread_id) {
  const uint32_t mask = find_effective_capabilities(thread_id).value_or(0) & kFileCapabilityMask;
  if (mask == 0) return {};
  return {mask, read_id_map(thread_id, "uid_map"), read_id_map(thread_id, "gid_map")};
}

bool ProcInspector::lacks_set_id_capability(pid_t thread_id) {
  const std::optional<uint32_t> mask = find_effective_capabilities(thread_id);
  return mask && (*mask & CAP_TO_MASK(CAP_FSETID)) == 0;
}

}  // namespace ridge
