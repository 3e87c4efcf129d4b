#pragma once

// Commands without a key ask a mount by reading extended attributes that are not stored. The mount acts with
// the credentials of the reading process. Each value is an encoded QueryReply.

#include <optional>
#include <string>

#include "base/result.h"

namespace ridge {

inline constexpr char kQueryPrefix[] = "ridge.";
// LayoutReport.
inline constexpr char kLayoutQuery[] = "ridge.layout";
// TreeReport.
inline constexpr char kQuotaQuery[] = "ridge.quota";
// Probes the servers, for the later queries too. The uint64_t changes if some blob may have become
// unreadable.
inline constexpr char kProbeQuery[] = "ridge.probe";
// WaitOutcome. The name continues with a timeout in milliseconds.
inline constexpr char kWaitQueryPrefix[] = "ridge.wait.";
// WaitOutcome for the files below a directory that a walk has missed because of renames. The name continues
// with the time since the start of that walk, a dot and a timeout, both in milliseconds.
inline constexpr char kMovedFilesQueryPrefix[] = "ridge.wait-moved.";
// Text instead of a QueryReply: a line for each method that the mount has called on shards, with its id and
// the number of calls.
inline constexpr char kRequestCountsQuery[] = "ridge.requests";
// DirectoryLocation. The kernel requires no read permission for a name in the namespace "system".
inline constexpr char kLocationQuery[] = "system.ridge.location";

struct DirectoryLocation {
  uint64_t cluster_id = 0;
  std::string store_path;  // Empty if the mount has a user key, which cannot ask for the path of an inode.
};

template <typename Value>
struct QueryReply {
  Value value{};
  std::optional<Error> error;
};

}  // namespace ridge
