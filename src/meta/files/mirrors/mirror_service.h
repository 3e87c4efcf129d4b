#pragma once

#include <absl/container/btree_map.h>

#include "meta/files/resync/resync_pass.h"
#include "meta/inode_creator.h"
#include "protocol/mirror_messages.h"
#include "rpc/server.h"

namespace ridge {

// Serves the requests of mirror_messages.h that change a layout.
class MirrorService {
 public:
  MirrorService(FileState& state, PassRunner& pass_runner) : state_(state), pass_runner_(pass_runner) {}

  void add_handlers(RpcService& service, InodeCreator& inode_creator);
  Task<Result<ChangeMirrorsReply>> change_mirrors(const Identity& identity, ChangeMirrorsRequest request);
  // `check_precondition` may be null. It runs in the deciding transaction of any change but a split.
  Task<Result<ChangeMirrorsReply>> change_mirrors_if(const Identity& identity, ChangeMirrorsRequest request,
                                                     std::function<Status(Transaction&)> check_precondition);

 private:
  struct Confirmation;
  struct ConfirmationJob;
  struct RestoreCheck;
  using ConfirmationKey = std::tuple<SessionId, uint64_t, InodeId, MirrorId>;

  Task<Confirmation> confirm_blobs(Identity identity, ChangeMirrorsRequest request,
                                   const TimePoint& expiry_time);
  // Returns nullopt if the targets are still reading at `deadline`. A repetition of the request waits for the
  // same reads.
  Task<std::optional<Confirmation>> wait_for_confirmation(const Identity& identity,
                                                          const ChangeMirrorsRequest& request,
                                                          TimePoint deadline);
  Result<std::vector<MirrorId>> list_unconfirmed_mirrors(const Confirmation& confirmation,
                                                         const FileLayout& layout,
                                                         const MirrorChange& change) const;
  Result<Inode> load_owned_file(Transaction& transaction, const Caller& caller, InodeId inode_id);
  // True if the removal of a conversion must wait for the close of a writer that opened the file with
  // O_TRUNC.
  bool is_close_required(const ChangeMirrorsRequest& request);
  // The decision that follows reports a failure.
  Task<> synchronize_file(InodeId inode_id, TimePoint deadline);
  // `new_inode` is set for a split that is not a dry run.
  Result<ChangeMirrorsReply> decide_change(RequestContext& context, const ChangeMirrorsRequest& request,
                                           const Confirmation& confirmation, Inode* new_inode);
  Task<Status> check_split_destination(const Identity& identity, const ChangeMirrorsRequest& request);
  Status check_split_quota(Transaction& transaction, const Inode& inode, MirrorId mirror_id,
                           const Inode& new_inode);
  Status split_file(Transaction& transaction, Inode& inode, MirrorId mirror_id,
                    std::span<const MirrorId> unconfirmed_mirror_ids, Inode& new_inode);
  Task<RestoreCheck> check_restore(Caller caller, InodeId inode_id);
  Result<EmptyReply> restore_snapshot(RequestContext& context, const RestoreFileRequest& request,
                                      RestoreCheck check);

  Task<Result<EmptyReply>> restore_file(const Identity& identity, RestoreFileRequest request);

  FileState& state_;
  PassRunner& pass_runner_;
  InodeCreator* inode_creator_ = nullptr;
  uint64_t restore_count_ = 0;
  TimePoint next_job_sweep_time_;
  absl::btree_map<ConfirmationKey, std::shared_ptr<ConfirmationJob>> confirmation_jobs_;
};

}  // namespace ridge
