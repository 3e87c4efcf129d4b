#pragma once

#include "cluster/connection.h"
#include "protocol/session_messages.h"

namespace ridge {

struct ExposedFileCounts {
  uint64_t file_count = 0;
  uint64_t listable_file_count = 0;  // Omits the files below a directory that the caller may not list.
};

// Counts the files that TreeTotals counts as protected, but that the targets which are down in `map` leave
// without redundancy. Needs format version 6.
class ExposedFileCounter {
 public:
  // `connection` and `map` outlive it.
  ExposedFileCounter(ClusterConnection& connection, Credentials credentials, const ClusterMap& map)
      : connection_(connection), credentials_(std::move(credentials)), map_(map) {}

  // A scan reads all chunks on those targets, so the calls that arrive during one scan share the next.
  Task<Result<ExposedFileCounts>> count_files(InodeId directory_id);

 private:
  struct Scan;

  Task<Status> run_scan(Scan& scan);

  ClusterConnection& connection_;
  Credentials credentials_;
  const ClusterMap& map_;
  std::shared_ptr<Scan> next_scan_;
  Semaphore scan_mutex_{1};
};

}  // namespace ridge
