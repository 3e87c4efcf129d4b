// The MirrorService methods of `ridge lost restore`.

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "layout/restore.h"
#include "meta/audit_scope.h"
#include "meta/files/file_edit.h"
#include "meta/files/mirrors/mirror_service.h"
#include "meta/leases/range_lease_service.h"
#include "meta/restore_permissions.h"

namespace ridge {
namespace {

constexpr size_t kRestorePageSize = RIDGE_STEP_SIZE(256);
// The request then returns, and the scheduler finishes the sweep.
constexpr Duration kSweepWaitTime = 10s;

// Decides from the present map, because the stored flags lag behind a target that has returned.
Status check_restore_is_needed(const FileState& state, Transaction& transaction, const Inode& inode,
                               const ClusterMap& map, std::span<const ChunkIndex> indexes) {
  const FileLayout& layout = inode.contents.layout;
  // Bytes on a server that is only down may be back in seconds.
  const auto is_intact = [&](const Chunk& chunk) { return find_lost_ranges(chunk, map).empty(); };
  Error error =
      make_error(ErrorCode::kRefused,
                 "generation {} is not lost, and a restore would discard it; if its server is gone, run "
                 "'ridge server fail' first",
                 layout.data_generation);
  if (layout.failed_save != FailedSave::kNone)
    error.message =
        "a save failed, but the file has its last saved contents; keep them with 'ridge lost dismiss'";
  for (const ChunkIndex index : indexes) {
    std::optional<Chunk> stored_chunk = state.chunks.load_chunk(transaction, inode, index);
    // A chunk that needs no work has all its redundancy, and the snapshot has nothing better for it.
    if (!stored_chunk || !stored_chunk->flags.needs_work()) continue;
    Chunk& chunk = *stored_chunk;
    normalize_chunk(layout, chunk);
    if (is_intact(chunk)) continue;
    if (const auto& snapshot = layout.retained_snapshot;
        snapshot && chunk.generation <= snapshot->generation) {
      error =
          make_error(ErrorCode::kRefused, "retained generation {} has lost bytes in the unchanged chunk {}",
                     snapshot->generation, index);
      continue;
    }
    visit_blobs(chunk, [&](BlobRef& blob) {
      if (is_blob_available({.target_id = blob.target_id}, map) &&
          state.map_tracker.is_unverified(blob.target_id))
        blob.is_missing = false;
    });
    if (!is_intact(chunk)) return {};
    error = make_error(ErrorCode::kBusy,
                       "the missing blobs of chunk {} may be back; run 'ridge repair wait' first", index);
  }
  return error;
}

std::vector<ChunkIndex> list_indexes(const ChunkTable::Page& page) {
  std::vector<ChunkIndex> indexes(page.chunks.size());
  std::ranges::transform(page.chunks, indexes.begin(), &Chunk::index);
  return indexes;
}

}  // namespace

// The result of checking a file of several pages before the decision.
struct MirrorService::RestoreCheck {
  // What the verdicts on the retained chunks depend on.
  struct Basis {
    Generation snapshot_generation = 0;
    MirrorSet mirrors;
    std::vector<TargetId> failed_target_ids;

    bool operator==(const Basis&) const = default;
  };

  static Basis make_basis(const FileLayout& layout, const ClusterMap& map) {
    Basis basis{layout.retained_snapshot ? layout.retained_snapshot->generation : 0, get_mirror_set(layout)};
    for (const TargetInfo& target : map.targets) {
      if (target.state == TargetState::kFailed) basis.failed_target_ids.push_back(target.id);
    }
    return basis;
  }

  std::optional<Basis> basis;  // Empty for a file of one page.
  Status status;
  std::vector<ChunkIndex> chunk_indexes;  // Of the first page with lost bytes. The decision reads them again.
};

Task<MirrorService::RestoreCheck> MirrorService::check_restore(Caller caller, InodeId inode_id) {
  RestoreCheck check;
  bool is_needed = false;
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex && check.status; co_await yield_now()) {
    const BackgroundTransaction transaction(state_.leadership);
    const Result<Inode> inode = load_owned_file(*transaction, caller, inode_id);
    if (!inode) co_return RestoreCheck();
    const FileLayout& layout = inode->contents.layout;
    const ChunkTable::Page page =
        state_.chunks.read_chunks(*transaction, *inode, next_index, kEndChunkIndex, kRestorePageSize);
    if (next_index == 0 && page.end_index == kEndChunkIndex) break;
    next_index = page.end_index;
    const std::shared_ptr<const ClusterMap> map = state_.connection.get_map();
    if (!check.basis) check.basis = RestoreCheck::make_basis(layout, *map);
    if (check.basis != RestoreCheck::make_basis(layout, *map)) co_return RestoreCheck();
    const auto is_lost = [&](const Chunk& chunk) { return !find_lost_ranges(chunk, *map).empty(); };
    if (!is_needed && std::ranges::any_of(page.chunks, is_lost)) {
      check.chunk_indexes = list_indexes(page);
      is_needed =
          check_restore_is_needed(state_, *transaction, *inode, *map, check.chunk_indexes).has_value();
    }
    // The decision reports a file without a usable snapshot.
    const Result<std::vector<MirrorId>> mirror_ids = list_restored_mirrors(layout);
    if (!mirror_ids && has_sweep(layout, Sweep::Kind::kRestore)) check.status = mirror_ids.error();
    for (const Chunk& chunk : page.chunks) {
      if (mirror_ids && check.status)
        check.status = check_retained_chunk(check.basis->snapshot_generation, *mirror_ids, chunk, *map);
    }
  }
  co_return check;
}

Result<EmptyReply> MirrorService::restore_snapshot(RequestContext& context, const RestoreFileRequest& request,
                                                   RestoreCheck check) {
  RIDGE_ASSIGN(Inode inode, load_owned_file(context.transaction, context.caller, request.inode_id));
  if (!request.is_dry_run) RIDGE_TRY(recall_range_leases(state_.shard, context, inode.id, {0, kMaxFileSize}));
  RIDGE_ASSIGN(const ChangePermit permit,
               check_change(state_, context.transaction, inode, ChangeKind::kRestore));
  FileEdit edit(state_, context.transaction, inode, permit);
  const std::shared_ptr<const ClusterMap> map = state_.connection.get_map();
  const ChunkTable::Page page =
      state_.chunks.read_chunks(context.transaction, inode, 0, kEndChunkIndex, kRestorePageSize);
  const bool is_large = page.end_index != kEndChunkIndex;
  if (!is_large)
    check = {.chunk_indexes = list_indexes(page)};
  else if (check.basis != RestoreCheck::make_basis(inode.contents.layout, *map))
    return make_error(ErrorCode::kBusy,
                      "the file or its servers changed while its chunks were being checked");
  RIDGE_TRY(check.status);
  RIDGE_TRY(check_restore_is_needed(state_, context.transaction, inode, *map, check.chunk_indexes));
  const std::optional<RetainedSnapshot> snapshot = inode.contents.layout.retained_snapshot;
  RIDGE_TRY(edit.get_editor().restore_retained_snapshot(is_large, request.is_dry_run));
  if (request.is_dry_run) return EmptyReply();
  ++restore_count_;
  inode.mode =
      get_mode_for_generation(inode, snapshot->generation, state_.shard.get_opens().is_open(inode.id));
  record_content_change(context.caller, context.now, inode);
  edit.finish_and_store();
  return EmptyReply();
}

Task<Result<EmptyReply>> MirrorService::restore_file(const Identity& identity, RestoreFileRequest request) {
  const AuditScope audit_scope(state_.shard, identity, request);
  RIDGE_CO_TRY(co_await state_.connection.require_map_epoch(request.map_epoch));
  RestoreCheck check;
  if (!state_.shard.has_stored_result(request.header))
    check = co_await check_restore(make_caller(identity, request.header.credentials), request.inode_id);
  const auto restore = [&](RequestContext& context) { return restore_snapshot(context, request, check); };
  RIDGE_CO_TRY(
      co_await state_.shard.run_mutation<EmptyReply>(identity, request.header, request.inode_id, restore));
  if (request.is_dry_run) co_return EmptyReply();
  // The file counts as lost until the sweep has stored its lost chunks.
  co_await with_timeout(kSweepWaitTime, pass_runner_.finish_sweeps(request.inode_id));
  co_return EmptyReply();
}

}  // namespace ridge
