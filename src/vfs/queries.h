#pragma once

// Commands without a key ask a mount by reading extended attributes that are not stored. The mount acts with
// the credentials of the reading process. Each value is an encoded QueryReply. The queries with kQueryPrefix
// serve the commands that cannot get a CommandChannel, as in a container with only a subdirectory of the
// store.

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/mirror_messages.h"
#include "runtime/network.h"

namespace ridge {

inline constexpr char kQueryPrefix[] = "ridge.";
// LayoutReport.
inline constexpr char kLayoutQuery[] = "ridge.layout";
// TreeReport.
inline constexpr char kQuotaQuery[] = "ridge.quota";
// Probes the servers, for the later queries too. The uint64_t changes if some blob may have become
// unreadable.
inline constexpr char kProbeQuery[] = "ridge.probe";
// WaitReport, for a file or for all below a directory. The name continues with a timeout in milliseconds.
inline constexpr char kWaitQueryPrefix[] = "ridge.wait.";
// Text instead of a QueryReply: a line for each method that the mount has called on shards, with its id and
// the number of calls.
inline constexpr char kRequestCountsQuery[] = "ridge.requests";
// DirectoryLocation. The kernel requires no read permission for a name in the namespace "system".
inline constexpr char kLocationQuery[] = "system.ridge.location";
// CommandChannel. Only the root directory has it, so the caller has a mount of the whole store. The channel
// is read-only until its user sets the attribute to `socket_name`, which the kernel refuses on a read-only
// mount.
inline constexpr char kChannelQuery[] = "system.ridge.channel";
// It has no value. The name continues with the id of a shard on which an earlier mount at this path has just
// taken a lock. See LockInheritance::update_holders().
inline constexpr char kInheritanceQueryPrefix[] = "system.ridge.inherit.";

// Permits one connection to the mount, on which it serves ForwardCallRequest.
struct CommandChannel {
  std::string socket_name;
  Key key;  // Valid for this connection only.
  std::vector<Address> meta_addresses;
  Duration shard_timeout{};
};

struct DirectoryLocation {
  uint64_t cluster_id = 0;
  std::string store_path;  // Empty if the mount has a user key, which cannot ask for the path of an inode.
};

struct WaitReport {
  struct File {
    std::string path;  // Relative to the queried inode.
    WaitOutcome outcome = WaitOutcome::kPending;
    std::optional<Error> error;  // Instead of `outcome`.
  };

  std::vector<File> unprotected_files;
  uint64_t omitted_file_count = 0;  // They do not fit an extended attribute. None of them is kPending.
};

template <typename Value>
struct QueryReply {
  Value value{};
  std::optional<Error> error;
};

}  // namespace ridge
