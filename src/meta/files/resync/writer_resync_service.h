#pragma once

#include "meta/files/file_state.h"
#include "meta/files/writes/write_verifier.h"
#include "protocol/writer_resync_messages.h"
#include "rpc/server.h"

namespace ridge {

// Commits the copies and parity that writers have stored in the background.
class WriterResyncService {
 public:
  explicit WriterResyncService(FileState& state) : state_(state) {}

  void add_handlers(RpcService& service);

 private:
  Task<Result<EmptyReply>> commit_redundancy(const Identity& identity, CommitRedundancyRequest request);
  // Whatever it does not attach is collected as garbage.
  void attach_redundancy(RequestContext& context, Inode& inode, ChunkWrite write);

  FileState& state_;
  WriteVerifier verifier_{state_.shard.get_receipts()};
};

}  // namespace ridge
