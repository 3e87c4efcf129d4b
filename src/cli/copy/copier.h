#pragma once

#include "cli/file_batch.h"

namespace ridge {

struct CopyArguments : FileArguments {
  std::string destination;
  bool should_preserve = false;  // The mode, the ACLs and the modification time.
  bool should_archive = false;   // Also the owner, the set-id bits, extended attributes and hard links.
  bool should_keep_existing = false;
  bool is_destination_exact = false;  // The source becomes `destination`, even if that is a directory.
};

// `ridge cp`, with the operands of `batch` as the sources.
Task<Status> copy_files(FileBatch& batch, const CopyArguments& arguments);

}  // namespace ridge
