#include "meta/files/writes/content_service.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"
#include "meta/files/repair/blob_checker.h"
#include "meta/intent_locks.h"
#include "meta/leases/range_lease_service.h"

namespace ridge {
namespace {

// Covers a save that waits through an outage, and clocks that differ.
constexpr Duration kMaxWriteTimeOffset = 5min;

constexpr size_t kMaxListedGrantCount = 4096;
// The patches of a chunk that cannot be folded may grow to this multiple of their bounds.
constexpr uint64_t kMaxResidualLoadPercent = 400;
constexpr Duration kResyncRequestTime = 5s;

// Returns the blobs of `write`, sorted by id.
Result<std::vector<BlobRef>> list_written_blobs(const FileWrite& write) {
  std::vector<BlobRef> blobs;
  const auto add_blob = [&](const BlobRef& blob) { blobs.push_back(blob); };
  for (const ChunkWrite& chunk : write.chunks) {
    visit_blobs(chunk.layer, add_blob);
    for (const Layer& layer : chunk.extra_layers) visit_blobs(layer, add_blob);
  }
  if (write.chunks.size() > kMaxCommitChunkCount || blobs.size() > kMaxCommitBlobCount) {
    return make_error(ErrorCode::kTooLarge,
                      "a commit of {} chunks and {} blobs is past the limits of {} and {}",
                      write.chunks.size(), blobs.size(), kMaxCommitChunkCount, kMaxCommitBlobCount);
  }
  if (const auto missing = std::ranges::find_if(blobs, &BlobRef::is_missing); missing != blobs.end()) {
    return make_error(ErrorCode::kInvalidArgument, "new blob {} is marked as missing", missing->blob_id);
  }
  std::ranges::sort(blobs, {}, &BlobRef::blob_id);
  return blobs;
}

uint64_t count_written_bytes(const FileWrite& write) {
  uint64_t byte_count = 0;
  for (const ChunkWrite& chunk : write.chunks) byte_count += count_bytes(chunk.layer.ranges);
  return byte_count;
}

Status check_grant_count(size_t count) {
  if (count <= kMaxListedGrantCount) return {};
  return make_error(ErrorCode::kTooLarge, "a request lists {} grants; the limit is {}", count,
                    kMaxListedGrantCount);
}

bool has_contents_to_retain(const FileLayout& layout) {
  return layout.chunk_counts.total > 0 || layout.retained_snapshot;
}

// `scope` is valid.
bool has_nosync_mirror(const FileLayout& layout, const ResyncScope& scope) {
  return std::ranges::any_of(scope.only_mirror_ids, [&](MirrorId mirror_id) {
    return is_mirror_nosync(layout, *find_mirror(layout, mirror_id));
  });
}

// A write cannot make a file placeable, and would otherwise cause a futile attempt each time.
QueueUpdate get_write_queue_update(const Inode& inode) {
  const std::optional<QueueEntry>& entry = inode.contents.queue_entry;
  if (entry && entry->section == QueueSection::kUnplaceable) return {.parked_section = entry->section};
  return {};
}

// Runs `change`, before which a nonzero `session_id` becomes the file's truncating session.
template <typename Change>
Status run_truncation(LayoutEditor& editor, const FileLayout& layout, SessionId session_id, Change change) {
  if (session_id == SessionId{} || !has_contents_to_retain(layout)) return change();
  const SessionId old_session_id = layout.truncating_session_id;
  editor.set_truncating_session(session_id);
  const Status status = change();
  if (!status) editor.set_truncating_session(old_session_id);
  return status;
}

// The time must not precede another client's read of the old state, because make(1) and incremental backups
// would then miss the change. Call it after the recall of the file's leases, which count as reads.
WallTime select_write_time(Shard& shard, const RequestContext& context, const CommitWriteRequest& request) {
  const WallTime write_time = request.write_time.value_or(context.now);
  if (write_time <= context.now - kMaxWriteTimeOffset || write_time >= context.now + kMaxWriteTimeOffset)
    return context.now;
  const bool has_other_reader =
      std::ranges::any_of(shard.get_opens().list_sessions(request.inode_id),
                          [&](SessionId session_id) { return session_id != context.session_id; }) ||
      shard.get_file_reads().has_other_reader(request.inode_id, context.session_id,
                                              get_time() - (context.now - write_time));
  return has_other_reader ? std::max(write_time, context.now) : write_time;
}

// A truncation or a hole changes nothing if another request has just made the same change. Its reply must
// still wait until no mount has the earlier bytes.
void join_pending_recall(LeaseTable& leases, InodeId inode_id) {
  if (leases.is_invalidation_pending(inode_id, SessionId{}))
    leases.recall_content_leases(inode_id, ContentChange::kBytes);
}

}  // namespace

void ContentService::add_handlers(RpcService& service, InodeCreator& inode_creator) {
  inode_creator_ = &inode_creator;
  service.add_handler(this, &ContentService::acquire_grant);
  service.add_handler(this, &ContentService::renew_grants);
  service.add_handler(this, &ContentService::get_grant_states);
  service.add_handler(this, &ContentService::commit_write);
  service.add_handler(this, &ContentService::punch_hole);
  service.add_handler(this, &ContentService::create_staging_file);
  service.add_handler(this, &ContentService::replace_contents);
  service.add_handler(this, &ContentService::get_layout);
  service.add_handler(this, &ContentService::resync_file);
}

Task<> ContentService::refresh_map() { std::ignore = co_await state_.connection.refresh_map(); }

Status ContentService::verify_chunks(InodeId inode_id, FileWrite& write) {
  for (ChunkWrite& chunk : write.chunks) {
    const Status status = verifier_.verify_write(inode_id, chunk);
    if (status.has_error_code(ErrorCode::kConflict) && chunk.redundancy_mode == RedundancyMode::kOptional)
      chunk.remove_redundancy();
    else
      RIDGE_TRY(status);
  }
  return {};
}

Status ContentService::check_targets(Transaction& transaction, std::span<const BlobRef> blobs,
                                     uint64_t writer_map_epoch) {
  MapTracker& tracker = state_.map_tracker;
  const ClusterMap& map = tracker.update_map(transaction);
  for (const BlobRef& blob : blobs) {
    const bool is_known = map.find_target(blob.target_id) != nullptr;
    if (is_known && !tracker.refuses_new_blobs(blob.target_id)) continue;
    if (is_known && writer_map_epoch <= map.epoch) {
      RIDGE_RECORD_BRANCH("commit onto a failed or draining target refused");
      return make_error(ErrorCode::kGrantClosed, "new blob {} is on {}, which is failed or draining",
                        blob.blob_id, get_server_name(map, blob.target_id));
    }
    const bool may_exist = blob.target_id != TargetId{};
    if (may_exist && map_refresh_.size() == 0) map_refresh_.spawn(refresh_map());
    return make_error(may_exist ? ErrorCode::kBusy : ErrorCode::kInvalidArgument,
                      "blob {} is on target {}, which the shard's map does not have as a usable target",
                      blob.blob_id, blob.target_id);
  }
  return {};
}

Status ContentService::check_backpressure(const Inode& inode, const FileWrite& write) {
  if (write.chunks.empty()) return {};
  const FileCounts& counts = state_.totals.get().counts;
  const uint64_t backlog = counts.exposed_queue_length + counts.redundant_queue_length;
  if (backlog >= state_.options.max_backlog_file_count && !inode.contents.queue_entry &&
      !state_.is_resync_paused()) {
    return make_error(ErrorCode::kBusy, "{} files of shard {} wait for resync", backlog,
                      state_.shard.get_id());
  }
  if (write.should_truncate) return {};
  for (const auto& [index, load_percent] : state_.chunks.list_overfull_chunks(inode.id)) {
    const auto chunk = std::ranges::find(write.chunks, index, &ChunkWrite::index);
    const bool adds_patch = write.assumed_append_offset ? index == inode.contents.layout.size / kChunkSize
                                                        : chunk != write.chunks.end() &&
                                                              count_bytes(chunk->layer.ranges) < kChunkSize;
    if (adds_patch) RIDGE_TRY(check_overfull_chunk(inode, index, load_percent));
  }
  return {};
}

Status ContentService::check_overfull_chunk(const Inode& inode, ChunkIndex index, uint64_t load_percent) {
  // The bounds apply to what was added since the last fold.
  const uint64_t residual_percent = state_.chunks.get_residual_load_percent(inode.id, index);
  if (load_percent < std::min(residual_percent + 100, kMaxResidualLoadPercent)) return {};
  scheduler_.expedite_file(inode.id);
  if (residual_percent < kMaxResidualLoadPercent)
    return make_error(ErrorCode::kBusy, "the patches of chunk {} are being folded", index);
  return make_error(ErrorCode::kDataUnavailable,
                    "chunk {} has too many patches, and resync cannot fold them; see 'ridge status'", index);
}

Status ContentService::write_file(Transaction& transaction, Inode& inode, SessionId session_id,
                                  FileWrite write, const WriteOptions& options) {
  RIDGE_ASSIGN(const std::vector<BlobRef> blobs, list_written_blobs(write));
  if (session_id == kLeaderSession && !blobs.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a commit needs a session");
  }
  RIDGE_TRY(state_.grants.check_claim(session_id, blobs));
  RIDGE_TRY(check_targets(transaction, blobs, write.map_epoch));
  RIDGE_TRY(verify_chunks(inode.id, write));
  if (!blobs.empty()) state_.map_tracker.record_writer_epoch(transaction, write.map_epoch);
  RIDGE_TRY(state_.late_blobs.check_new_blobs(blobs));
  const ChangeKind kind = options.should_keep_snapshot ? ChangeKind::kTruncatingOpen : ChangeKind::kWrite;
  RIDGE_ASSIGN(const ChangePermit permit, check_change(state_, transaction, inode, kind));
  if (Status status = check_backpressure(inode, write); !status) {
    ++state_.statistics.throttled_write_count;
    return status;
  }
  uint64_t deferred_bytes = 0;  // Of the chunks that the shard has to resync.
  absl::InlinedVector<ChunkIndex, 1> claimed_indexes;
  for (ChunkWrite& chunk : write.chunks) {
    if (chunk.redundancy_mode != RedundancyMode::kRequired && state_.is_resync_paused()) {
      if (chunk.has_redundancy()) space_reporter_.record_discarded_redundancy();
      chunk.remove_redundancy();
    } else if (chunk.redundancy_mode == RedundancyMode::kClaimed) {
      claimed_indexes.push_back(chunk.index);
    } else if (!chunk.has_redundancy()) {
      deferred_bytes += count_bytes(chunk.layer.ranges);
    }
  }
  FileEdit edit(state_, transaction, inode, permit);
  FileLayout& layout = inode.contents.layout;
  if (options.new_file_policy != nullptr) layout = make_file_layout(*options.new_file_policy);
  LayoutEditor& editor = edit.get_editor();
  const bool should_keep_snapshot = options.should_keep_snapshot && write.should_truncate;
  const bool is_append = write.assumed_append_offset && !write.should_truncate;
  const uint64_t byte_count = count_written_bytes(write);
  const Status status = run_truncation(editor, layout, should_keep_snapshot ? session_id : SessionId{},
                                       [&] { return edit.apply_write(std::move(write)); });
  if (!is_append && options.new_file_policy == nullptr && !blobs.empty())
    state_.layout_holds.record_result(inode.id, session_id, byte_count, status);
  RIDGE_TRY(status);
  if (options.is_closing && layout.truncating_session_id == session_id) editor.set_truncating_session({});
  state_.claim_blobs(transaction, blobs);
  state_.pacer.record_commit(deferred_bytes);
  for (const ChunkIndex index : claimed_indexes) state_.claims.add_claim(inode.id, index, session_id);
  const bool was_queued = inode.contents.queue_entry.has_value();
  edit.finish(get_write_queue_update(inode));
  if (!was_queued && !blobs.empty() && is_file_protected(layout)) edit.record_exposure(0s);
  return {};
}

Status ContentService::truncate_file(Transaction& transaction, Inode& inode, uint64_t size,
                                     SessionId truncating_session_id) {
  const ChangeKind kind =
      truncating_session_id != SessionId{} ? ChangeKind::kTruncatingOpen : ChangeKind::kWrite;
  RIDGE_ASSIGN(const ChangePermit permit, check_change(state_, transaction, inode, kind));
  FileEdit edit(state_, transaction, inode, permit);
  LayoutEditor& editor = edit.get_editor();
  const FileLayout& layout = inode.contents.layout;
  RIDGE_TRY(run_truncation(editor, layout, truncating_session_id, [&] { return edit.truncate(size); }));
  join_pending_recall(state_.shard.get_leases(), inode.id);
  edit.finish();
  return {};
}

Result<Inode> ContentService::load_accessible_file(RequestContext& context, InodeId inode_id,
                                                   AccessMask access) {
  RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(context.transaction, inode_id));
  RIDGE_TRY(check_content_access(context.caller, inode, access));
  return inode;
}

Task<Result<AcquireGrantReply>> ContentService::acquire_grant(const Identity& identity,
                                                              AcquireGrantRequest request) {
  co_await state_.leadership.wait_for_capacity();
  co_return co_await state_.shard.run_read<AcquireGrantReply>(
      identity, request.header, {}, [&](RequestContext& context) -> Result<AcquireGrantReply> {
        if (context.session_id == kLeaderSession) {
          return make_error(ErrorCode::kInvalidArgument, "a grant needs a session");
        }
        RIDGE_TRY(state_.shard.activate_session(context));
        RIDGE_ASSIGN(const GrantId grant_id,
                     state_.grants.open_grant(context.transaction, context.session_id));
        return AcquireGrantReply{grant_id, state_.options.grant_lifetime,
                                 state_.shard.get_capabilities().issue_write_capability(identity, grant_id)};
      });
}

Task<Result<RenewGrantsReply>> ContentService::renew_grants(const Identity& identity,
                                                            RenewGrantsRequest request) {
  RIDGE_CO_TRY(check_grant_count(request.renewed_grant_ids.size() + request.released_grant_ids.size()));
  co_return co_await state_.shard.run_read<RenewGrantsReply>(
      identity, request.header, {}, [&](RequestContext& context) -> Result<RenewGrantsReply> {
        if (context.session_id == kLeaderSession) {
          return make_error(ErrorCode::kInvalidArgument, "a grant needs a session");
        }
        RIDGE_TRY(state_.shard.activate_session(context));
        RenewGrantsReply reply;
        for (const GrantId grant_id : request.released_grant_ids) {
          state_.grants.close_grant(context.transaction, context.session_id, grant_id);
        }
        for (const GrantId grant_id : request.renewed_grant_ids) {
          if (!state_.grants.renew_grant(context.session_id, grant_id))
            reply.closed_grant_ids.push_back(grant_id);
        }
        return reply;
      });
}

Task<Result<GetGrantStatesReply>> ContentService::get_grant_states(const Identity& /*identity*/,
                                                                   GetGrantStatesRequest request) {
  RIDGE_CO_TRY(check_grant_count(request.grant_ids.size()));
  RIDGE_CO_TRY(co_await state_.connection.require_map_epoch(request.map_epoch));
  GetGrantStatesReply reply;
  Transaction& transaction = state_.leadership.begin_transaction();
  for (const GrantId grant_id : request.grant_ids) {
    // A restart or a late put can undo a deletion, so the target must ask again when that has ended.
    const bool is_deleting = state_.deleting_grant_ids.contains(grant_id);
    if (is_deleting) RIDGE_RECORD_BRANCH("grant queried during a deletion");
    reply.grants.push_back(is_deleting ? GrantState{grant_id}
                                       : state_.grants.get_grant_state(transaction, grant_id));
  }
  co_await state_.leadership.commit_transaction();
  co_return reply;
}

Status ContentService::check_has_link(const Inode& inode, const Link& link) {
  if (std::ranges::count(inode.links, link) > 0) return {};
  return make_error(ErrorCode::kStaleHandle, "{} was renamed or removed during the put",
                    quote_name(link.name));
}

Result<ChangeContentsReply> ContentService::apply_commit(RequestContext& context,
                                                         CommitWriteRequest& request) {
  RIDGE_ASSIGN(Inode inode, load_accessible_file(context, request.inode_id, kWriteAccess));
  if (request.required_link && !RIDGE_IS_BUG_PLANTED("put-ignores-rename"))
    RIDGE_TRY(check_has_link(inode, *request.required_link));
  RIDGE_TRY(check_commit_order(state_.shard, context, inode, request));
  const FileLayout& layout = inode.contents.layout;
  const bool should_truncate = request.write.should_truncate;
  const uint64_t append_offset = should_truncate ? 0 : layout.size;
  const Generation old_generation = layout.data_generation;
  const bool is_append = request.write.assumed_append_offset.has_value();
  if (is_append) RIDGE_TRY(append_reservations_.check_append(inode.id, context.session_id));
  const uint64_t byte_count = count_written_bytes(request.write);
  const Status status =
      write_file(context.transaction, inode, context.session_id, std::move(request.write),
                 {.should_keep_snapshot = request.should_keep_snapshot, .is_closing = request.is_closing});
  if (is_append) append_reservations_.record_result(inode.id, context.session_id, byte_count, status);
  RIDGE_TRY(status);
  if (layout.data_generation != old_generation || should_truncate) {
    Attributes times{.modification_time = inode.modification_time, .change_time = inode.change_time};
    // A wrong clock has set such times, and they would otherwise stay in the future through all writes.
    if (times.change_time > context.now + kMaxWriteTimeOffset) times = {};
    apply_write_time(select_write_time(state_.shard, context, request), times);
    record_content_change(context.caller, times.change_time, inode);
    inode.modification_time =
        select_modification_time(context.caller, inode, request.modification_time, times.modification_time);
  }
  state_.shard.get_inodes().store(context.transaction, inode);
  const bool is_intact = state_.is_known_intact(layout);
  return ChangeContentsReply{.attributes = get_attributes(inode),
                             .layout = redact_layout(context.caller, std::move(inode.contents.layout)),
                             .append_offset = append_offset,
                             .is_intact = is_intact};
}

Task<Result<ChangeContentsReply>> ContentService::commit_write(const Identity& identity,
                                                               CommitWriteRequest request) {
  if (request.write.assumed_append_offset)
    co_await append_reservations_.wait_for_release(request.inode_id, request.header.session_id);
  co_return co_await state_.shard.run_mutation<ChangeContentsReply>(
      identity, request.header, request.inode_id,
      [&](RequestContext& context) { return apply_commit(context, request); });
}

Task<Result<ChangeContentsReply>> ContentService::punch_hole(const Identity& identity,
                                                             PunchHoleRequest request) {
  const auto apply_hole = [&](RequestContext& context) -> Result<ChangeContentsReply> {
    RIDGE_ASSIGN(Inode inode, load_accessible_file(context, request.inode_id, kWriteAccess));
    for (const auto& [index, load_percent] : state_.chunks.list_overfull_chunks(inode.id)) {
      // Only a hole inside one chunk can add a range to it.
      if (index == request.range.begin / kChunkSize && index == request.range.end / kChunkSize)
        RIDGE_TRY(check_overfull_chunk(inode, index, load_percent));
    }
    RIDGE_TRY(recall_range_leases(state_.shard, context, inode.id, request.range));
    RIDGE_ASSIGN(const ChangePermit permit,
                 check_change(state_, context.transaction, inode, ChangeKind::kWrite));
    FileEdit edit(state_, context.transaction, inode, permit);
    RIDGE_TRY(edit.get_editor().punch_hole(request.range));
    join_pending_recall(state_.shard.get_leases(), inode.id);
    edit.finish(get_write_queue_update(inode));
    record_content_change(context.caller, context.now, inode);
    state_.shard.get_inodes().store(context.transaction, inode);
    return ChangeContentsReply{get_attributes(inode), redact_layout(context.caller, inode.contents.layout),
                               inode.contents.layout.size};
  };
  co_return co_await state_.shard.run_mutation<ChangeContentsReply>(identity, request.header,
                                                                    request.inode_id, apply_hole);
}

Task<> ContentService::mark_missing_blobs(std::vector<Chunk>& chunks) {
  state_.map_tracker.update_map(*BackgroundTransaction(state_.leadership));
  const auto visit_all_blobs = [&](auto visitor) {
    for (Chunk& chunk : chunks) visit_blobs(chunk, visitor);
  };
  std::vector<BlobRef> blobs;
  visit_all_blobs([&](const BlobRef& blob) {
    if (blob != kUnsavedBlob && state_.map_tracker.is_unverified(blob.target_id)) blobs.push_back(blob);
  });
  const BlobCheck check = co_await check_blobs(state_.connection, blobs);
  visit_all_blobs([&](BlobRef& blob) { blob.is_missing |= check.missing_blob_ids.contains(blob.blob_id); });
}

Task<Result<GetLayoutReply>> ContentService::get_layout(const Identity& identity, GetLayoutRequest request) {
  Result<GetLayoutReply> result = co_await state_.shard.run_read<GetLayoutReply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) -> Result<GetLayoutReply> {
        RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
        // Chunks come with the capabilities to read their blobs.
        if (request.chunk_limit > 0) RIDGE_TRY(check_content_access(context.caller, inode, kReadAccess));
        if (request.chunk_limit > 0) RIDGE_TRY(check_has_all_chunks(inode.contents.layout));
        state_.shard.get_file_reads().record_read(inode.id, context.session_id);
        GetLayoutReply reply{get_attributes(inode), state_.map_tracker.get_required_epoch()};
        if (request.should_lease && !state_.shard.get_intent_locks().is_inode_locked(inode.id)) {
          reply.lease = state_.shard.get_leases().grant_lease(context, {inode.id});
        }
        if (inode.contents.layout.layout_version == request.known_layout_version) return reply;
        ChunkTable::Page page = state_.chunks.read_chunks(context.transaction, inode,
                                                          request.first_chunk_index, request.end_chunk_index,
                                                          std::min(request.chunk_limit, kMaxChunkPageSize));
        reply.layout = redact_layout(context.caller, std::move(inode.contents.layout));
        reply.chunks = std::move(page.chunks);
        state_.shard.add_read_capabilities(identity, inode.user_id, reply.chunks);
        reply.end_chunk_index = page.end_index;
        return reply;
      });
  if (result && request.should_check_blobs) co_await mark_missing_blobs(result->chunks);
  co_return result;
}

Task<Result<ResyncFileReply>> ContentService::resync_file(const Identity& identity,
                                                          ResyncFileRequest request) {
  PassOptions options{.scope = {.only_mirror_ids = std::move(request.only_mirror_ids)},
                      .first_index = request.first_chunk_index,
                      .deadline = get_time() + kResyncRequestTime,
                      .lost_base_generation = request.lost_base_generation};
  options.is_merge_optional = options.scope.only_mirror_ids.empty();
  std::optional<AuditRecord> audit_record;  // Set if the request overwrites a mirror with nosync.
  const auto check_request = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_ASSIGN(const Inode inode, load_accessible_file(context, request.inode_id, kWriteAccess));
    RIDGE_TRY(validate_resync_scope(inode.contents.layout, options.scope));
    if (!has_nosync_mirror(inode.contents.layout, options.scope)) return EmptyReply();
    audit_record = make_audit_record(identity, request.header.credentials.user_id, "mirror resync",
                                     fmt::format("--only {}", fmt::join(options.scope.only_mirror_ids, ",")));
    audit_record->inode_id = inode.id;
    if (!inode.links.empty()) audit_record->link = inode.links.front();
    RIDGE_TRY(check_owner(context.caller, inode));
    return EmptyReply();
  };
  const Result<EmptyReply> verdict =
      co_await state_.shard.run_read<EmptyReply>(identity, request.header, request.inode_id, check_request);
  options.scope.should_skip_nosync = !audit_record;
  // A repetition starts no pass.
  if (audit_record &&
      !(verdict && requested_passes_.has_job(request.inode_id, request.job_id, options.first_index))) {
    if (!verdict) audit_record->error = verdict.error();
    co_await state_.shard.get_audit_log().commit_record(std::move(*audit_record));
  }
  RIDGE_CO_TRY(verdict);
  const std::optional<PassResult> result =
      co_await requested_passes_.wait_for_pass(request.inode_id, request.job_id, options);
  if (!result) co_return ResyncFileReply{.is_pending = true};
  const auto finish_request = [&](RequestContext& context) -> Result<ResyncFileReply> {
    RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
    FileEdit edit(state_, context.transaction, inode);
    edit.get_editor().advance_mirrors(options.scope);
    if (edit.has_changed_layout()) edit.finish_and_store();
    if (!result->failure) return ResyncFileReply{result->next_index};
    return result->failure->get_client_error();
  };
  co_return co_await state_.shard.run_read<ResyncFileReply>(identity, request.header, request.inode_id,
                                                            finish_request);
}

}  // namespace ridge
