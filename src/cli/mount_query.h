#pragma once

#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <string>

#include "base/codec.h"
#include "protocol/namespace_messages.h"
#include "vfs/queries.h"

namespace ridge {

// Sends the query `name` of vfs/queries.h to the mount of the local `path`. It blocks.
template <typename Value>
Result<Value> query_mount(const std::string& path, const std::string& name) {
  std::array<char, kMaxXattrValueSize> buffer;
  const ssize_t size =
      TEMP_FAILURE_RETRY(::getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size()));
  // With `default_permissions` the kernel refuses the call before the mount gets it.
  if (size < 0 && errno == EACCES) {
    return make_error(ErrorCode::kPermissionDenied,
                      "user {} lacks read permission on the file, or search permission on its path",
                      ::geteuid());
  }
  if (size < 0) return make_system_error(errno, "cannot query the mount");
  RIDGE_ASSIGN(QueryReply<Value> reply, decode<QueryReply<Value>>(std::string(buffer.data(), size)));
  if (reply.error) return *reply.error;
  return std::move(reply.value);
}

}  // namespace ridge
