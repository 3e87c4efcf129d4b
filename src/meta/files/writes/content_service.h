#pragma once

#include "meta/files/reclamation/space_reporter.h"
#include "meta/files/resync/requested_passes.h"
#include "meta/files/resync/resync_scheduler.h"
#include "meta/files/writes/append_reservations.h"
#include "meta/files/writes/write_verifier.h"
#include "meta/inode_creator.h"
#include "protocol/file_messages.h"
#include "protocol/replacement_messages.h"
#include "rpc/server.h"

namespace ridge {

// Changes and reads the contents of files: the requests of file_messages.h, replacement_messages.h and
// collection_messages.h.
class ContentService {
 public:
  ContentService(FileState& state, PassRunner& pass_runner, ResyncScheduler& scheduler,
                 SpaceReporter& space_reporter)
      : state_(state),
        requested_passes_(pass_runner),
        scheduler_(scheduler),
        space_reporter_(space_reporter) {}

  void add_handlers(RpcService& service, InodeCreator& inode_creator);

  struct WriteOptions {
    const Policy* new_file_policy = nullptr;  // Set for an inode without a layout.
    bool should_keep_snapshot = false;
    bool is_closing = false;
  };

  // These have the contracts of the FileStore methods.
  Status write_file(Transaction& transaction, Inode& inode, SessionId session_id, FileWrite write,
                    const WriteOptions& options);
  Status truncate_file(Transaction& transaction, Inode& inode, uint64_t size,
                       SessionId truncating_session_id);

 private:
  static Status check_has_link(const Inode& inode, const Link& link);
  Status check_backpressure(const Inode& inode, const FileWrite& write);
  Status check_overfull_chunk(const Inode& inode, ChunkIndex index, uint64_t load_percent);
  // Removes background redundancy that does not match, and so leaves it to resync.
  Status verify_chunks(InodeId inode_id, FileWrite& write);
  Status check_targets(Transaction& transaction, std::span<const BlobRef> blobs, uint64_t writer_map_epoch);
  Task<> refresh_map();
  Task<> mark_missing_blobs(std::vector<Chunk>& chunks);
  Result<Inode> load_accessible_file(RequestContext& context, InodeId inode_id, AccessMask access);
  Result<ChangeContentsReply> apply_commit(RequestContext& context, CommitWriteRequest& request);
  Result<ReplaceContentsReply> begin_replacement(RequestContext& context,
                                                 const ReplaceContentsRequest& request);

  Task<Result<AcquireGrantReply>> acquire_grant(const Identity& identity, AcquireGrantRequest request);
  Task<Result<RenewGrantsReply>> renew_grants(const Identity& identity, RenewGrantsRequest request);
  Task<Result<GetGrantStatesReply>> get_grant_states(const Identity& identity, GetGrantStatesRequest request);
  Task<Result<ChangeContentsReply>> commit_write(const Identity& identity, CommitWriteRequest request);
  Task<Result<ChangeContentsReply>> punch_hole(const Identity& identity, PunchHoleRequest request);
  Task<Result<InodeReply>> create_staging_file(const Identity& identity, CreateStagingFileRequest request);
  Task<Result<ReplaceContentsReply>> replace_contents(const Identity& identity,
                                                      ReplaceContentsRequest request);
  Task<Result<GetLayoutReply>> get_layout(const Identity& identity, GetLayoutRequest request);
  Task<Result<ResyncFileReply>> resync_file(const Identity& identity, ResyncFileRequest request);

  FileState& state_;
  RequestedPasses requested_passes_;
  ResyncScheduler& scheduler_;
  SpaceReporter& space_reporter_;
  InodeCreator* inode_creator_ = nullptr;
  WriteVerifier verifier_{state_.shard.get_receipts()};
  AppendReservations append_reservations_;
  TaskGroup map_refresh_;
};

}  // namespace ridge
