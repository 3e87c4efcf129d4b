#pragma once

#include "meta/shard.h"
#include "protocol/namespace_messages.h"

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

  // Creates and opens a file that only the caller can access, and that counts for the quotas of
  // `directory_id`.
  virtual Result<InodeReply> create_unnamed_file(RequestContext& context, InodeId directory_id,
                                                 const OpenOptions& open,
                                                 absl::FunctionRef<void(Inode&)> set_contents) = 0;
  // Deletes the file even if it is open.
  virtual void erase_unnamed_file(Transaction& transaction, Inode& inode) = 0;
};

}  // namespace ridge
