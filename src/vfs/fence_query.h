#pragma once

namespace ridge {

// A query like those of queries.h, for a command that uses the mount's key instead of a channel. The value is
// an EmptyReply, and the error is kIo if a lost lock fences the caller.
inline constexpr char kFenceQuery[] = "system.ridge.fence";

}  // namespace ridge
