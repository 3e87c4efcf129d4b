#pragma once

#include <string>

#include "cli/copy/endpoint.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

// The local destination of one file. A regular file is written under a temporary name and renamed when it is
// complete; a device or FIFO is written in place. All calls block.
class LocalTarget {
 public:
  LocalTarget(std::string path, TargetAttributes target)
      : path_(std::move(path)), target_(std::move(target)) {}
  LocalTarget(const LocalTarget&) = delete;
  // Removes the temporary file, unless finish() has succeeded.
  ~LocalTarget();

  Status open();
  // Extents must come in order. Runs of zeros become holes.
  Status write(const FileExtent& extent);
  // Returns the path of the regular file, or an empty string if it was written in place.
  Result<std::string> finish(uint64_t size);

 private:
  Status open_in_place();
  Status write_in_place(uint64_t offset, const ByteChain& data);

  std::string path_;
  TargetAttributes target_;
  std::string temporary_path_;
  UniqueDescriptor descriptor_;
  uint64_t written_end_ = 0;
};

// Creates a symbolic link, FIFO, socket or device. It blocks.
Status make_local_special_file(const std::string& path, const Attributes& source,
                               const std::string& symlink_target, const TargetAttributes& target);

// Makes `path` a hard link to `file`. Returns kStaleHandle if another file has its path. It blocks.
Status make_local_link(const CopyNode& file, const std::string& path, bool should_overwrite);

}  // namespace ridge
