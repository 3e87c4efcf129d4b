#pragma once

#include <fuse_lowlevel.h>

namespace ridge {

// Returns the callbacks that translate each request for the Dispatcher. Their user data is a FuseSession.
fuse_lowlevel_ops make_operation_table();

}  // namespace ridge
