#pragma once

#include "meta/shard.h"

namespace ridge {

// Creates regular files on this shard whose names may be on any shard.
class InodeCreator {
 public:
  // `new_inode` has its id, type, name and times. The body sets its owner, mode and contents, or returns an
  // error, and then nothing is left behind. It returns the encoded reply. The creator stores `new_inode`.
  using Body = absl::FunctionRef<Result<std::string>(RequestContext&, Inode& new_inode)>;

  virtual ~InodeCreator() = default;

  // Like Shard::run_mutation(), and `body` runs in the deciding transaction. Fails with kAlreadyExists, or
  // kPermissionDenied if the caller may not add to the directory. Returns the encoded reply.
  virtual Task<Result<std::string>> create_named_file(const Identity& identity, const RequestHeader& header,
                                                      InodeId subject_id, const Link& link, Body body) = 0;
};

}  // namespace ridge
