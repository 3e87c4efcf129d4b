#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "client/client_options.h"
#include "client/growth_ledger.h"
#include "client/namespace/namespace_client.h"
#include "client/space_checker.h"
#include "client/write_budget.h"
#include "client/write_path.h"
#include "transfer/chunk_reader.h"

namespace ridge {

class FileWriter;

// How often a change is tried after kGrantClosed or kSessionExpired.
inline constexpr int kMaxCommitAttemptCount = 8;

// Too few failure domains are no lack of permission, so it replaces kRefused.
Error convert_refusal(Error error);
// Logs that the committed bytes of the file lack their redundancy, and returns the error for the caller.
Error report_immediate_sync_error(InodeId inode_id, Error cause);

// The state that the parts of one Client share.
struct ClientContext {
  ClientContext(ClientOptions client_options, std::unique_ptr<ClusterConnection> cluster_connection)
      : options(std::move(client_options)), connection(std::move(cluster_connection)) {}

  // The reply has the attributes and the layout, and no chunks.
  Task<Result<GetLayoutReply>> fetch_layout(const Credentials& credentials, InodeId inode_id);
  // Returns once the mirrors and parity hold everything that was committed before the call, except for lost
  // chunks that have not changed after `lost_base_generation`.
  Task<Status> resync_file(const Credentials& credentials, InodeId inode_id,
                           Generation lost_base_generation = 0);

  const ClientOptions options;
  const std::unique_ptr<ClusterConnection> connection;
  ShardCaller caller{*connection};
  NamespaceClient names{caller};
  WritePath write_path{caller, names, options.connection};
  ChunkReader chunk_reader{*connection,
                           {options.cache_bytes + options.read_ahead_bytes, options.cache_bytes > 0,
                            options.read_ahead_bytes / 2}};
  SpaceChecker space_checker{*connection};
  WriteBudget write_budget{options.write_buffer_bytes};
  GrowthLedger growth_ledger;
  Semaphore put_budget{options.write_buffer_bytes};
  // Bounds the bytes that gets have in flight, so that the first results of a batch arrive early.
  Semaphore get_budget{128 * kMiB};
  Semaphore read_ahead_budget{options.read_ahead_bytes};
  // The inodes that have a handle or uncommitted writes.
  absl::btree_map<InodeId, FileWriter*> file_writers;
  // The first failed save that no call has reported.
  std::optional<Error> unreported_failure;
  std::function<void(InodeId)> discard_handler;  // See Client::set_discard_handler().
  TaskGroup tasks;                               // Client::close() waits for these,
  TaskGroup retry_tasks;                         // and cancels these.
};

// Returns the error for opening an inode that is not a regular file.
Status require_regular_file(const Attributes& attributes);

}  // namespace ridge
