#pragma once

#include "meta/files/file_state.h"
#include "protocol/failed_save_messages.h"
#include "rpc/server.h"

namespace ridge {

// Serves failed_save_messages.h, and erases the save log of format version 4.
class FailedSaveService {
 public:
  explicit FailedSaveService(FileState& state);

  void add_handlers(RpcService& service);

 private:
  void store_flag(Transaction& transaction, Inode& inode, FailedSave failed_save);
  Task<> erase_save_log();

  Task<Result<EmptyReply>> flag_file(const Identity& identity, FlagFailedSaveRequest request);
  Task<Result<DismissFailedSaveReply>> dismiss_flag(const Identity& identity,
                                                    DismissFailedSaveRequest request);
  Task<Result<ListFailedSavesReply>> list_files(const Identity& identity, ListFailedSavesRequest request);

  FileState& state_;
  TaskGroup tasks_;
};

}  // namespace ridge
