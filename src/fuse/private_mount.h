#pragma once

#include <string>

#include "fuse/fuse_kernel_cache.h"
#include "vfs/mount_context.h"

namespace ridge {

// Gives `kernel_cache` a bind mount of the mount point that is in no namespace, so that nobody can move or
// cover it. A descriptor of the mount itself would make umount(2) fail with EBUSY. The refresher's hidden
// directory stays open in it, so that the kernel cannot evict that directory.
//
// The bind mount keeps the file system alive. It is closed once the file system has no open file and no mount
// point in this namespace. The next open of a file makes another, which needs CAP_SYS_ADMIN.
Task<> hold_private_mount(MountContext& context, FuseSession& session, FuseKernelCache& kernel_cache,
                          ThreadPool& threads);

}  // namespace ridge
