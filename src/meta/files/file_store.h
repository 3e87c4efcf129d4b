#pragma once

#include <memory>
#include <vector>

#include "layout/editor.h"
#include "meta/files/file_options.h"
#include "meta/inode_creator.h"
#include "meta/shard.h"
#include "protocol/mirror_messages.h"
#include "rpc/server.h"

namespace ridge {

// The contents of one shard's regular files, for one term: their chunks, the accounting of their blobs, and
// their resync, repair and garbage collection.
//
// The methods that take a transaction run inside the caller's. Those that take an Inode change
// `inode.contents`, and the caller stores the inode before it suspends. After an error nothing has changed.
class FileStore {
 public:
  // Reads its state in a transaction of its own, adds its hooks to `shard`, and starts its background tasks.
  FileStore(Shard& shard, const FileOptions& options);
  ~FileStore();

  // Serves file_messages.h, mirror_messages.h, shard_admin_messages.h and collection_messages.h.
  void add_handlers(RpcService& service, InodeCreator& inode_creator);

  // Gives a new inode, whose id is set, the layout of `policy` and the contents `write`, which may be null.
  // It has the errors of write_file().
  Status create_file(Transaction& transaction, Inode& inode, const Policy& policy, SessionId session_id,
                     FileWrite* write);
  // Attaches blobs of the session's open grants. Errors include kGrantClosed, kConflict and kBusy.
  Status write_file(Transaction& transaction, Inode& inode, SessionId session_id, FileWrite write);
  // `truncating_session_id` is set for O_TRUNC, and is otherwise zero.
  Status truncate_file(Transaction& transaction, Inode& inode, uint64_t size,
                       SessionId truncating_session_id);
  // Call it before an unnamed file gets a name. Returns kDataUnavailable if it has lost bytes, and kBusy
  // while a pass may find a loss that the upload's check did not cover.
  Status check_upload(Transaction& transaction, const Inode& inode);
  // Updates the counters. Call it as soon as the inode has got its first name or lost its last one.
  void count_name_change(const Inode& inode);
  // Sets Inode::is_trashed of an inode of any type, and updates the counters.
  void set_trashed(Inode& inode, bool is_trashed);
  // Call it when an inode of any type is renamed or linked, so that a wait for its tree finds it.
  void record_move(InodeId inode_id);
  // True if delete_file() would free no space yet, because another backup than the restored one may have it.
  bool are_blobs_retained(const Inode& inode) const;
  // Takes over the contents of an inode that the caller erases in this transaction.
  void delete_file(Transaction& transaction, Inode& inode);
  // These two are for an inode whose load fails with kCorrupt. The first refuses the source of a transfer,
  // whose destination would get a hole. The second takes the result of InodeTable::salvage_inode(), and
  // leaves the counters of files to the next recount.
  Status check_damaged_file_deletion(Transaction& transaction, InodeId inode_id) const;
  void delete_damaged_file(Transaction& transaction, const Inode& inode);
  // Returns once the blobs of the files that are deleted now are gone from the targets that are up.
  Task<> wait_for_deletions();

  // Serves a request of the leader itself, outside any transaction. The reply is not pending.
  // `check_precondition` runs in the deciding transaction, and its error refuses the change.
  Task<Status> change_mirrors(ChangeMirrorsRequest request,
                              std::function<Status(Transaction&)> check_precondition);

  // Returns up to `limit` normalized chunks from the start of the file. It stops early at a few MiB.
  std::vector<Chunk> list_chunks(Transaction& transaction, const Inode& inode, size_t limit);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
