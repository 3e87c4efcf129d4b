#include "vfs/mount_path.h"

namespace ridge {

Task<Status> wait_for_mount_path(Request& request) {
  PrivateMountState& state = request.get_context().private_mount;
  const auto tracking = track_open(request.get_context());
  state.changed.notify_all();
  while (state.is_closed) co_await state.changed.wait();
  co_return check_mount_path(request);
}

Status check_mount_path(const Request& request) {
  const MountContext& context = request.get_context();
  if (!context.private_mount.has_failed || context.kernel_cache.is_at_mount_point()) return {};
  return request.log_refusal(
      fmt::format("the mount was detached from {}, moved or covered, and lacks the privilege to reach "
                  "itself, so it cannot "
                  "keep the kernel's file sizes current; mount it again",
                  context.kernel_cache.get_mount_point()));
}

}  // namespace ridge
