#include "meta/files/mirrors/mirror_service.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/audit_scope.h"
#include "meta/files/file_edit.h"
#include "meta/files/repair/blob_checker.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/restore_permissions.h"

namespace ridge {
namespace {

constexpr size_t kConfirmationPageSize = RIDGE_STEP_SIZE(512);
constexpr Duration kJobSweepInterval = 2s;
// A confirmation ends if its request is not repeated for this long.
constexpr Duration kConfirmationIdleTimeout = 30s;
constexpr Duration kClosePollInterval = 20ms;

// Reads a file's chunks and discards changes, for a dry run.
class ReadOnlyChunkStore final : public ChunkStore {
 public:
  ReadOnlyChunkStore(const FileState& state, Transaction& transaction, const Inode& inode)
      : state_(state), transaction_(transaction), inode_(inode) {}

  std::optional<Chunk> load_chunk(ChunkIndex index) override {
    return state_.chunks.load_chunk(transaction_, inode_, index);
  }
  std::vector<Chunk> scan_chunks(ChunkIndex first_index, ChunkIndex end_index, size_t limit) override {
    return state_.chunks.scan_chunks(transaction_, inode_, first_index, end_index, limit).chunks;
  }
  void replace_chunk(const Chunk* /*old_chunk*/, const Chunk* /*new_chunk*/) override {}

 private:
  const FileState& state_;
  Transaction& transaction_;
  const Inode& inode_;
};

bool removes_mirror(const MirrorChange& change) {
  return change.action == MirrorAction::kDelete || change.action == MirrorAction::kSplit;
}

// A removal needs one remaining data mirror. That of a conversion needs all remaining mirrors.
bool needs_confirmation(const FileLayout& layout, const MirrorChange& change, MirrorId mirror_id) {
  const Mirror* mirror = find_mirror(layout, mirror_id);
  if (mirror == nullptr || mirror_id == change.mirror_id) return false;
  return mirror->kind == MirrorKind::kData || ((change.should_require_synchronized || change.is_rollback) &&
                                               mirror->source_mirror_id != change.mirror_id);
}

// A blob that a write, fold or move has replaced meanwhile may have been deleted, and does not count.
void record_unread_blobs(FileState& state, InodeId inode_id, ChunkIndex chunk_index,
                         const absl::btree_set<BlobId>& blob_ids, BlobRecorder& recorder) {
  const BackgroundTransaction transaction(state.leadership);
  const std::optional<Inode> inode = state.find_file(*transaction, inode_id);
  if (!inode) return;
  const std::optional<Chunk> chunk = state.chunks.load_chunk(*transaction, *inode, chunk_index);
  if (!chunk) return;
  BlobRecorder::visit_mirror_blobs(*chunk, [&](MirrorId mirror_id, const BlobRef& blob) {
    if (blob_ids.contains(blob.blob_id)) recorder.record_missing_blob(mirror_id);
  });
}

Status check_others_confirmed(const FileLayout& layout, MirrorId mirror_id,
                              std::span<const MirrorId> unconfirmed_mirror_ids) {
  for (const MirrorId other_id : unconfirmed_mirror_ids) {
    if (get_mirror_state(layout, *find_mirror(layout, other_id)) == MirrorState::kNoSync) continue;
    return make_error(ErrorCode::kRefused,
                      "mirror {} was kept, because the blobs of mirror {} could not be confirmed on their "
                      "servers; run 'ridge repair wait' first",
                      mirror_id, other_id);
  }
  return {};
}

Status check_others_synchronized(const FileLayout& layout, MirrorId mirror_id) {
  const bool has_stale_other = std::ranges::any_of(layout.mirrors, [&](const Mirror& mirror) {
    return mirror.id != mirror_id && mirror.source_mirror_id != mirror_id &&
           get_mirror_state(layout, mirror) == MirrorState::kStale;
  });
  if (!has_stale_other && layout.chunk_counts.needing_resync == 0 && layout.sweeps.empty()) return {};
  return make_error(ErrorCode::kConflict,
                    "mirror {} was kept, because writers change the file faster than resync follows them",
                    mirror_id);
}

bool adds_mirror(const MirrorChange& change) {
  using enum MirrorAction;
  return change.action == kAddDataMirrors || change.action == kExtendToTotal || change.action == kAddParity;
}

// A removal that is no step of a conversion ends an unfinished one: the file keeps all remaining mirrors.
Status delete_mirror_and_end_conversion(LayoutEditor& editor, const FileLayout& layout, MirrorId mirror_id,
                                        std::span<const MirrorId> unconfirmed_mirror_ids) {
  RIDGE_TRY(editor.delete_mirror(mirror_id, unconfirmed_mirror_ids));
  return editor.set_mirror_flags(get_primary_mirror(layout).id, {.is_nosync = false});
}

// A split is only checked.
Status apply_change(LayoutEditor& editor, const FileLayout& layout, const MirrorChange& change,
                    std::span<const MirrorId> unconfirmed_mirror_ids) {
  if (change.expected_mirrors && *change.expected_mirrors != get_mirror_set(layout) &&
      !RIDGE_IS_BUG_PLANTED("convert-from-fetched-layout")) {
    RIDGE_RECORD_BRANCH("mirrors changed during a conversion");
    return make_error(ErrorCode::kConflict, "another command changed the file's mirrors");
  }
  const auto data_mirror_count =
      static_cast<uint32_t>(std::ranges::count(layout.mirrors, MirrorKind::kData, &Mirror::kind));
  const PoolId pool_id = change.pool_id.value_or(layout.mirrors.front().pool_id);
  switch (change.action) {
    case MirrorAction::kAddDataMirrors:
      return editor.add_data_mirrors(change.count, change.geometry, pool_id, change.replaced_mirror_ids);
    case MirrorAction::kExtendToTotal:
      return editor.add_data_mirrors(change.count - std::min(change.count, data_mirror_count),
                                     change.geometry, pool_id);
    case MirrorAction::kAddParity:
      return editor.add_parity_mirror(change.mirror_id, change.geometry, change.replaced_mirror_ids);
    case MirrorAction::kSetFlags:
      return editor.set_mirror_flags(change.mirror_id, change.flags);
    case MirrorAction::kDelete:
      if (!change.should_require_synchronized && !change.is_rollback)
        return delete_mirror_and_end_conversion(editor, layout, change.mirror_id, unconfirmed_mirror_ids);
      if (change.should_require_synchronized) {
        RIDGE_TRY(check_retained_redundancy(layout, change.mirror_id));
        RIDGE_TRY(check_others_synchronized(layout, change.mirror_id));
      }
      RIDGE_TRY(check_others_confirmed(layout, change.mirror_id, unconfirmed_mirror_ids));
      return editor.delete_mirror(change.mirror_id, unconfirmed_mirror_ids);
    case MirrorAction::kSplit:
      return editor.check_mirror_split(change.mirror_id, unconfirmed_mirror_ids);
    case MirrorAction::kSetSyncMode:
      if (change.sync_mode > SyncMode::kImmediate) break;
      editor.set_sync_mode(change.sync_mode);
      return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "mirror action {} or sync mode {} is unknown",
                    to_integer(change.action), to_integer(change.sync_mode));
}

}  // namespace

// What the targets found when they read the blobs of a file's mirrors. Blobs that were committed since are
// not read, because their targets have just acknowledged them. The decision checks the targets of both.
struct MirrorService::Confirmation {
  std::shared_ptr<BlobRecorder> blobs;
  uint64_t restore_count = 0;
  bool is_complete = false;
  std::optional<Inode> cached_inode;  // Only for a planted bug.
};

struct MirrorService::ConfirmationJob {
  TimePoint expiry_time;
  std::optional<Confirmation> result;
  Event finished;
  TaskGroup task;
};

void MirrorService::add_handlers(RpcService& service, InodeCreator& inode_creator) {
  inode_creator_ = &inode_creator;
  service.add_handler(this, &MirrorService::change_mirrors);
  service.add_handler(this, &MirrorService::restore_file);
}

Result<Inode> MirrorService::load_owned_file(Transaction& transaction, const Caller& caller,
                                             InodeId inode_id) {
  RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(transaction, inode_id));
  RIDGE_TRY(check_owner(caller, inode));
  return inode;
}

Task<MirrorService::Confirmation> MirrorService::confirm_blobs(Identity identity,
                                                               ChangeMirrorsRequest request,
                                                               const TimePoint& expiry_time) {
  const Caller caller = make_caller(identity, request.header.credentials);
  Confirmation confirmation{.blobs = std::make_shared<BlobRecorder>(state_.blob_recorders, request.inode_id),
                            .restore_count = restore_count_};
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex;) {
    std::vector<BlobRef> blobs;
    std::vector<ChunkIndex> chunk_indexes;  // Parallel to `blobs`.
    {
      const BackgroundTransaction transaction(state_.leadership);
      const Result<Inode> inode = load_owned_file(*transaction, caller, request.inode_id);
      if (!inode || get_time() > expiry_time) co_return confirmation;
      if (RIDGE_IS_BUG_PLANTED(request.header.session_id == SessionId{} ? "release-ignores-rewrite"
                                                                        : "split-from-cached-layout"))
        confirmation.cached_inode = *inode;
      const ChunkTable::Page page =
          state_.chunks.read_chunks(*transaction, *inode, next_index, kEndChunkIndex, kConfirmationPageSize);
      next_index = page.end_index;
      for (const Chunk& chunk : page.chunks) {
        confirmation.blobs->add_chunk(chunk);
        BlobRecorder::visit_mirror_blobs(chunk, [&](MirrorId mirror_id, const BlobRef& blob) {
          if (!needs_confirmation(inode->contents.layout, request.change, mirror_id)) return;
          blobs.push_back(blob);
          chunk_indexes.push_back(chunk.index);
        });
      }
    }
    const BlobCheck check = co_await check_blobs(state_.connection, blobs, /*should_read=*/true);
    absl::btree_map<ChunkIndex, absl::btree_set<BlobId>> unread_blob_ids;
    for (size_t index = 0; index < blobs.size(); ++index) {
      if (check.missing_blob_ids.contains(blobs[index].blob_id) ||
          check.unreachable_target_ids.contains(blobs[index].target_id))
        unread_blob_ids[chunk_indexes[index]].insert(blobs[index].blob_id);
    }
    for (const auto& [chunk_index, blob_ids] : unread_blob_ids) {
      co_await yield_now();
      record_unread_blobs(state_, request.inode_id, chunk_index, blob_ids, *confirmation.blobs);
    }
  }
  confirmation.is_complete = true;
  co_return confirmation;
}

Task<std::optional<MirrorService::Confirmation>> MirrorService::wait_for_confirmation(
    const Identity& identity, const ChangeMirrorsRequest& request, TimePoint deadline) {
  if (get_time() >= next_job_sweep_time_) {
    next_job_sweep_time_ = get_time() + kJobSweepInterval;
    absl::erase_if(confirmation_jobs_,
                   [](const auto& entry) { return get_time() > entry.second->expiry_time; });
  }
  const ConfirmationKey key{request.header.session_id, request.header.sequence, request.inode_id,
                            request.change.mirror_id};
  const auto [entry, is_new] = confirmation_jobs_.try_emplace(key, std::make_shared<ConfirmationJob>());
  const std::shared_ptr<ConfirmationJob> job = entry->second;
  job->expiry_time = get_time() + kConfirmationIdleTimeout;
  if (is_new)
    job->task.spawn(
        store_result(confirm_blobs(identity, request, job->expiry_time), job->result, &job->finished));
  if (co_await job->finished.wait_until(deadline)) confirmation_jobs_.erase(key);
  co_return job->result;
}

Result<std::vector<MirrorId>> MirrorService::list_unconfirmed_mirrors(const Confirmation& confirmation,
                                                                      const FileLayout& layout,
                                                                      const MirrorChange& change) const {
  // A restore makes retained blobs current, and those were not asked for.
  if (!confirmation.is_complete || confirmation.restore_count != restore_count_) {
    return make_error(ErrorCode::kBusy, "the file changed while its blobs were being confirmed");
  }
  if (change.is_rollback && !confirmation.blobs->get_mirrors().contains(change.mirror_id) &&
      !(layout.retained_snapshot &&
        std::ranges::count(layout.retained_snapshot->mirror_ids, change.mirror_id) > 0))
    return std::vector<MirrorId>();
  const auto is_up = [&](TargetId target_id) {
    const TargetInfo* target = state_.shard.get_map().find_target(target_id);
    return target != nullptr && target->state == TargetState::kUp;
  };
  std::vector<MirrorId> mirror_ids;
  for (const auto& [mirror_id, mirror] : confirmation.blobs->get_mirrors()) {
    if (!needs_confirmation(layout, change, mirror_id)) continue;
    if (mirror.has_missing_blob || !std::ranges::all_of(mirror.target_ids, is_up))
      mirror_ids.push_back(mirror_id);
  }
  if (!mirror_ids.empty()) RIDGE_RECORD_BRANCH("mirror could not be confirmed");
  return mirror_ids;
}

Status MirrorService::check_split_quota(Transaction& transaction, const Inode& inode, MirrorId mirror_id,
                                        const Inode& new_inode) {
  // A stale mirror has its own size. The layout editor refuses an unknown `mirror_id`.
  const Mirror* mirror = find_mirror(inode.contents.layout, mirror_id);
  if (mirror == nullptr || mirror->kind != MirrorKind::kData) return {};
  const Usage growth =
      get_content_usage(make_split_layout(inode.contents.layout, mirror_id).mirrors, mirror->size) +
      Usage{.file_count = 1};
  Inode remainder = inode;
  std::erase_if(remainder.contents.layout.mirrors, [&](const Mirror& other) {
    return other.id == mirror_id || other.source_mirror_id == mirror_id;
  });
  // A quota that contains both files also loses the stored bytes of the mirror.
  const Usage net_growth =
      growth -
      Usage{.stored_bytes = std::min(growth.stored_bytes,
                                     (get_charge(inode).usage - get_charge(remainder).usage).stored_bytes)};
  QuotaEnforcer& quotas = state_.shard.get_quotas();
  RIDGE_TRY(quotas.check_growth(transaction, get_parent_id(new_inode), growth, {get_parent_id(inode)}));
  RIDGE_TRY(quotas.check_growth(transaction, get_parent_id(new_inode), net_growth));
  return quotas.check_owner_growth(transaction, inode, net_growth);
}

Status MirrorService::split_file(Transaction& transaction, Inode& inode, MirrorId mirror_id,
                                 std::span<const MirrorId> unconfirmed_mirror_ids, Inode& new_inode) {
  RIDGE_TRY(check_split_quota(transaction, inode, mirror_id, new_inode));
  FileEdit edit(state_, transaction, inode);
  RIDGE_TRY(edit.get_editor().check_mirror_split(mirror_id, unconfirmed_mirror_ids));
  RIDGE_RECORD_BRANCH("mirror split off");
  new_inode.mode = get_mode_for_generation(inode, find_mirror(inode.contents.layout, mirror_id)->generation,
                                           state_.shard.get_opens().is_open(inode.id));
  new_inode.user_id = inode.user_id;
  new_inode.group_id = inode.group_id;
  if (!RIDGE_IS_BUG_PLANTED("split-drops-acl")) new_inode.acl_entries = inode.acl_entries;
  new_inode.access_time = inode.access_time;
  new_inode.modification_time = inode.modification_time;
  FileEdit new_edit(state_, transaction, new_inode);
  new_inode.contents.layout = make_split_layout(inode.contents.layout, mirror_id);
  new_edit.finish();
  state_.shard.get_inodes().store(transaction, new_inode);

  state_.transfers.begin_transfer(transaction, inode.id, {new_inode.id, inode.contents.layout, mirror_id});
  const Status status = delete_mirror_and_end_conversion(edit.get_editor(), inode.contents.layout, mirror_id,
                                                         unconfirmed_mirror_ids);
  RIDGE_ASSERT(status.has_value());
  edit.finish_and_store();
  new_inode = state_.find_file(transaction, new_inode.id).value();  // It has received the first chunks.
  return {};
}

Result<ChangeMirrorsReply> MirrorService::decide_change(RequestContext& context,
                                                        const ChangeMirrorsRequest& request,
                                                        const Confirmation& confirmation, Inode* new_inode) {
  const MirrorChange& change = request.change;
  RIDGE_ASSIGN(Inode inode, load_owned_file(context.transaction, context.caller, request.inode_id));
  RIDGE_ASSIGN(const ChangePermit permit,
               check_change(state_, context.transaction, inode, ChangeKind::kMirrorChange));
  if (confirmation.cached_inode) inode = *confirmation.cached_inode;
  std::vector<MirrorId> unconfirmed_mirror_ids;
  if (removes_mirror(change)) {
    RIDGE_ASSIGN(unconfirmed_mirror_ids,
                 list_unconfirmed_mirrors(confirmation, inode.contents.layout, change));
  }
  ChangeMirrorsReply reply{.previous_layout = redact_layout(context.caller, inode.contents.layout)};
  FileLayout layout = inode.contents.layout;
  if (new_inode != nullptr) {
    RIDGE_TRY(split_file(context.transaction, inode, change.mirror_id, unconfirmed_mirror_ids, *new_inode));
    reply.new_inode_id = new_inode->id;
  } else if (change.is_dry_run || adds_mirror(change) || change.flags.is_nosync.value_or(false)) {
    ReadOnlyChunkStore store(state_, context.transaction, inode);
    LayoutEditor editor(layout, store, state_.map_tracker.update_map(context.transaction));
    RIDGE_TRY(apply_change(editor, layout, change, unconfirmed_mirror_ids));
    RIDGE_TRY(permit.check_mirrors(layout.mirrors));
  }
  if (new_inode == nullptr && !change.is_dry_run) {
    FileEdit edit(state_, context.transaction, inode);
    RIDGE_TRY(apply_change(edit.get_editor(), inode.contents.layout, change, unconfirmed_mirror_ids));
    edit.finish_and_store();
    layout = inode.contents.layout;
  }
  for (uint32_t id = reply.previous_layout.next_mirror_id; id < layout.next_mirror_id; ++id) {
    reply.added_mirror_ids.push_back(MirrorId{id});
  }
  return reply;
}

bool MirrorService::is_close_required(const ChangeMirrorsRequest& request) {
  const std::optional<Inode> inode =
      state_.find_file(*BackgroundTransaction(state_.leadership), request.inode_id);
  return inode && !check_retained_redundancy(inode->contents.layout, request.change.mirror_id);
}

Task<> MirrorService::synchronize_file(InodeId inode_id, TimePoint deadline) {
  RIDGE_RECORD_BRANCH("writers held for a conversion");
  const PassOptions options{.deadline = deadline};
  if (std::optional<Inode> inode = co_await pass_runner_.finish_sweeps(inode_id))
    co_await pass_runner_.run_pass(std::move(*inode), options);
  {
    const BackgroundTransaction transaction(state_.leadership);
    std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
    if (!inode) co_return;
    FileEdit edit(state_, *transaction, *inode);
    edit.get_editor().advance_mirrors(options.scope);
    if (edit.has_changed_layout()) edit.finish_and_store();
  }
  // The release of the retained snapshot starts a sweep.
  co_await pass_runner_.finish_sweeps(inode_id);
}

// Runs the creation of the new file up to its decision, and aborts it with an error that is not stored.
Task<Status> MirrorService::check_split_destination(const Identity& identity,
                                                    const ChangeMirrorsRequest& request) {
  bool is_accepted = false;
  const auto check_quota = [&](RequestContext& context, Inode& new_inode) -> Result<std::string> {
    RIDGE_ASSIGN(const Inode inode, load_owned_file(context.transaction, context.caller, request.inode_id));
    RIDGE_TRY(check_split_quota(context.transaction, inode, request.change.mirror_id, new_inode));
    is_accepted = true;
    return Error{ErrorCode::kBusy, "a dry run creates no file"};
  };
  const Result<std::string> reply = co_await inode_creator_->create_named_file(
      identity, request.header, request.inode_id, request.change.new_link, check_quota);
  co_return reply || is_accepted ? Status() : reply.error();
}

Task<Result<ChangeMirrorsReply>> MirrorService::change_mirrors(const Identity& identity,
                                                               ChangeMirrorsRequest request) {
  return change_mirrors_if(identity, std::move(request), nullptr);
}

Task<Result<ChangeMirrorsReply>> MirrorService::change_mirrors_if(
    const Identity& identity, ChangeMirrorsRequest request,
    std::function<Status(Transaction&)> check_precondition) {
  const MirrorChange& change = request.change;
  const AuditScope audit_scope(state_.shard, identity, request);
  const TimePoint reply_time = get_time() + kPendingReplyDelay;
  if (!co_await state_.layout_holds.wait_for_release(request.inode_id, reply_time) ||
      !co_await state_.transfers.wait_for_transfer(request.inode_id, reply_time))
    co_return ChangeMirrorsReply{.is_pending = true};
  Confirmation confirmation;
  std::optional<WriteHolds::Hold> hold;
  if (removes_mirror(change) && !state_.shard.has_stored_result(request.header)) {
    std::optional<Confirmation> result = co_await wait_for_confirmation(identity, request, reply_time);
    if (!result) co_return ChangeMirrorsReply{.is_pending = true};
    confirmation = std::move(*result);
  }
  // A confirmation is complete only for the file's owner.
  if (change.write_hold_time > 0s && confirmation.is_complete) {
    if (!state_.write_holds.can_start_hold(request.inode_id)) {
      co_await sleep_for(kWriteHoldInterval);
      co_return ChangeMirrorsReply{.is_pending = true};
    }
    const TimePoint deadline = get_time() + std::min(change.write_hold_time, kMaxWriteHoldTime);
    hold.emplace(state_.write_holds, request.inode_id,
                 WriteHolds::Entry{deadline, is_close_required(request)});
    while (get_time() < deadline && is_close_required(request)) co_await sleep_for(kClosePollInterval);
    // The chunks that are at workers at `deadline` may finish, but the reply must precede the client's
    // timeout.
    co_await with_timeout(2 * kMaxWriteHoldTime, synchronize_file(request.inode_id, deadline));
  }
  if (change.action == MirrorAction::kSplit && change.is_dry_run)
    RIDGE_CO_TRY(co_await check_split_destination(identity, request));
  if (change.action != MirrorAction::kSplit || change.is_dry_run) {
    co_return co_await state_.shard.run_mutation<ChangeMirrorsReply>(
        identity, request.header, request.inode_id,
        [&](RequestContext& context) -> Result<ChangeMirrorsReply> {
          if (check_precondition) RIDGE_TRY(check_precondition(context.transaction));
          return decide_change(context, request, confirmation, nullptr);
        });
  }
  const auto split_mirror = [&](RequestContext& context, Inode& new_inode) -> Result<std::string> {
    RIDGE_ASSIGN(const ChangeMirrorsReply reply, decide_change(context, request, confirmation, &new_inode));
    return encode(reply);
  };
  RIDGE_CO_ASSIGN(const std::string reply,
                  co_await inode_creator_->create_named_file(identity, request.header, request.inode_id,
                                                             change.new_link, split_mirror));
  if (!co_await state_.transfers.wait_for_transfer(request.inode_id, reply_time))
    co_return ChangeMirrorsReply{.is_pending = true};
  co_return decode<ChangeMirrorsReply>(reply);
}

}  // namespace ridge
