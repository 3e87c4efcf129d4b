#include "meta/files/repair/shard_checker.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/accounting.h"
#include "layout/editor.h"
#include "meta/files/repair/blob_checker.h"

namespace ridge {
namespace {

constexpr size_t kMaxReportedViolationCount = 1000;
// A step continues to the end of its last group.
constexpr size_t kStepInodeCount = ChunkGroup::kInodeCount / 2;
constexpr size_t kStepChunkCount = RIDGE_STEP_SIZE(1024);
constexpr size_t kStepKeyCount = 128;
constexpr Duration kRequestTime = 1s;
constexpr Duration kOwnerTimeout = 10s;

InodeId get_group_start(InodeId inode_id) { return get_chunk_group(inode_id, 0).first_inode_id; }

// Calls visitor(inode_id, rest_of_key, value) for the keys with a suffix in [first_suffix, end_suffix).
template <typename Visitor>
void scan_inode_keys(Transaction& transaction, FileKey prefix, std::string_view first_suffix,
                     std::string_view end_suffix, Visitor visitor) {
  transaction.scan(make_key(prefix, first_suffix), make_key(prefix, end_suffix),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(sizeof(FileKey));
                     const auto inode_id = take_key_component<InodeId>(key);
                     visitor(inode_id, key, value);
                     return true;
                   });
}

// Returns a page that ends with a whole group of the target index.
ChunkTable::Page scan_chunk_groups(const ChunkTable& table, Transaction& transaction, InodeId inode_id,
                                   ChunkIndex first_index) {
  ChunkTable::Page page = table.scan_later_chunks(transaction, inode_id, first_index, kEndChunkIndex,
                                                  kStepChunkCount, kStepRecordBytes);
  const ChunkIndex end_index =
      std::min(kEndChunkIndex,
               get_chunk_group(inode_id, page.end_index - 1).first_chunk_index + ChunkGroup::kChunkCount);
  ChunkTable::Page rest = table.scan_later_chunks(transaction, inode_id, page.end_index, end_index, SIZE_MAX);
  std::ranges::move(rest.chunks, std::back_inserter(page.chunks));
  page.end_index = end_index;
  return page;
}

bool has_current_blob(const Chunk& chunk, BlobId blob_id) {
  return std::ranges::any_of(chunk.copies, [&](const ChunkCopy& copy) {
    return copy.generation == chunk.generation &&
           has_blob(copy, [&](const BlobRef& blob) { return blob.blob_id == blob_id; });
  });
}

}  // namespace

struct ShardChecker::Step {
  using ChunkId = std::pair<InodeId, ChunkIndex>;

  // The connection's map may change during a slow read of the store.
  const ClusterMap& map;
  InodeId end_inode_id = kEndInodeId;
  // The first and the end key suffix of each range of chunks that the step has counted.
  std::vector<std::pair<std::string, std::string>> key_ranges;
  uint64_t record_bytes = 0;
  bool is_full = false;
  FileCounts counts;
  absl::btree_map<ChunkGroup, TargetCounts> target_counts;
  absl::btree_set<ChunkId> chunks_with_work;
  uint64_t chunk_key_count = 0;
  std::vector<BlobRef> blobs;
  std::vector<ChunkId> blob_owners;  // Parallel to `blobs`.
};

struct ShardChecker::LayoutRecount {
  FileLayout initial_layout;
  FileLayout recounted_layout;
};

template <typename... Arguments>
void ShardChecker::report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (reply_.violation_count++ >= kMaxReportedViolationCount) return;
  reply_.violations.push_back(fmt::format("shard {}: {}", state_.shard.get_id(),
                                          fmt::format(format, std::forward<Arguments>(arguments)...)));
}

void ShardChecker::report_if_failed(InodeId inode_id, const Status& status) {
  if (!status) report_violation("inode {}: {}", inode_id, status.error().message);
}

void ShardChecker::count_chunk(Transaction& transaction, InodeId inode_id, const Chunk& chunk, Step& step) {
  step.chunk_key_count += chunk.index != 0;
  step.counts.deferred_bytes += chunk.flags.deferred_bytes;
  step.counts.displaced_chunk_count += chunk.flags.is_displaced;
  if (chunk.flags.is_displaced && !transaction.get(make_displaced_chunk_key(inode_id, chunk.index)))
    report_violation("displaced chunk {} of inode {} is not in its index", chunk.index, inode_id);
  if (chunk.index != 0 && chunk.flags.needs_work()) step.chunks_with_work.emplace(inode_id, chunk.index);
  if (has_unsaved_layer(chunk))
    step.target_counts[get_chunk_group(inode_id, chunk.index)].add_blob(
        {.target_id = kMissingBlobTarget}, get_slice_mask(inode_id, chunk.index), 1);
  for (const SizedBlob& sized : list_blobs(chunk)) {
    step.target_counts[get_chunk_group(inode_id, chunk.index)].add_blob(
        sized.blob, get_slice_mask(inode_id, chunk.index), 1);
    ++step.counts.blob_count;
    step.counts.stored_bytes += sized.size;
    if (!state_.grants.is_blob_live(transaction, sized.blob.blob_id)) {
      report_violation("inode {} references blob {}, which its grant does not keep", inode_id,
                       sized.blob.blob_id);
    }
  }
}

void ShardChecker::check_chunk_flags(const Inode& inode, const Chunk& chunk, const ClusterMap& map) {
  const FileLayout& layout = inode.contents.layout;
  if (!layout.sweeps.empty()) return;
  const ChunkFlags flags = derive_chunk_flags(layout, chunk, map);
  if (flags.is_lost != chunk.flags.is_lost || flags.is_degraded != chunk.flags.is_degraded ||
      flags.needs_repair != chunk.flags.needs_repair) {
    if (state_.map_tracker.count_unchecked_targets() > 0) return;
    report_violation("the health flags of chunk {} of inode {} do not match its targets", chunk.index,
                     inode.id);
  }
}

// Returns the chunks after chunk 0, unless they exceed the step's bounds.
std::optional<std::vector<Chunk>> ShardChecker::read_or_defer_chunks(Transaction& transaction,
                                                                     InodeId inode_id, Step& step) {
  if (!step.is_full) {
    ChunkTable::Page page = state_.chunks.scan_later_chunks(transaction, inode_id, 0, kEndChunkIndex,
                                                            kStepChunkCount, kStepRecordBytes);
    for (const Chunk& chunk : page.chunks) step.record_bytes += estimate_record_size(chunk);
    step.is_full = page.end_index != kEndChunkIndex || step.record_bytes >= kStepRecordBytes ||
                   step.chunk_key_count + page.chunks.size() >= kStepChunkCount;
    if (page.end_index == kEndChunkIndex) return std::move(page.chunks);
  }
  state_.totals.get_recount()->next_chunk_indexes[inode_id] = 1;
  return std::nullopt;
}

void ShardChecker::check_file(Transaction& transaction, const Inode& inode, Step& step) {
  const InodeContents& contents = inode.contents;
  std::optional<std::vector<Chunk>> later_chunks = std::vector<Chunk>();
  if (contents.layout.chunk_counts.total > (contents.first_chunk ? 1 : 0))
    later_chunks = read_or_defer_chunks(transaction, inode.id, step);
  const bool is_complete = later_chunks.has_value();
  std::vector<Chunk> chunks = std::move(later_chunks).value_or(std::vector<Chunk>());
  if (contents.first_chunk) chunks.insert(chunks.begin(), *contents.first_chunk);
  if (is_complete) report_if_failed(inode.id, check_layout_invariants(contents.layout, chunks, step.map));
  if (get_queue_class(contents.layout).has_value() != contents.queue_entry.has_value() ||
      (contents.queue_entry &&
       transaction.get(ResyncQueue::make_entry_key(*contents.queue_entry)) != make_key(inode.id))) {
    report_violation("the resync queue does not match the layout of inode {}", inode.id);
  }
  const SessionId session_id = contents.layout.truncating_session_id;
  if (session_id != SessionId{} &&
      !transaction.get(make_key(FileKey::kTruncatedFile, session_id, inode.id))) {
    report_violation("the truncating session of inode {} is not indexed", inode.id);
  }
  if ((contents.layout.failed_save != FailedSave::kNone) !=
      transaction.get(make_key(FileKey::kFailedSave, inode.id)).has_value())
    report_violation("the index of failed saves does not match the layout of inode {}", inode.id);
  add_file_counts(step.counts, count_file(inode));
  ++reply_.checked_file_count;
  check_file_chunks(transaction, inode, chunks, step);
}

void ShardChecker::check_file_chunks(Transaction& transaction, const Inode& inode,
                                     std::span<const Chunk> chunks, Step& step) {
  for (const Chunk& chunk : chunks) {
    check_chunk_flags(inode, chunk, step.map);
    count_chunk(transaction, inode.id, chunk, step);
    if (inode.links.empty() && inode.contents.layout.chunk_counts.lost > 0) continue;
    for (const SizedBlob& sized : list_blobs(chunk)) step.blobs.push_back(sized.blob);
    step.blob_owners.resize(step.blobs.size(), {inode.id, chunk.index});
  }
}

void ShardChecker::count_deleted_files(Transaction& transaction, InodeId first_inode_id, Step& step) {
  std::vector<InodeId> deleted_inode_ids;
  scan_inode_keys(transaction, FileKey::kDeletedFile, make_key(first_inode_id), make_key(step.end_inode_id),
                  [&](InodeId inode_id, auto... /*rest*/) { deleted_inode_ids.push_back(inode_id); });
  step.counts.reclaiming_file_count = deleted_inode_ids.size();
  for (const InodeId inode_id : deleted_inode_ids) {
    for (const Chunk& chunk :
         read_or_defer_chunks(transaction, inode_id, step).value_or(std::vector<Chunk>()))
      count_chunk(transaction, inode_id, chunk, step);
  }
}

void ShardChecker::compare_indexes(Transaction& transaction, InodeId first_inode_id, const Step& step) {
  const auto scan_keys = [&](FileKey prefix, auto visitor) {
    for (const auto& [first_suffix, end_suffix] : step.key_ranges)
      scan_inode_keys(transaction, prefix, first_suffix, end_suffix, visitor);
  };
  uint64_t chunk_key_count = 0;
  scan_keys(FileKey::kChunk, [&](auto... /*rest*/) { ++chunk_key_count; });
  absl::btree_set<Step::ChunkId> chunks_with_work;
  scan_keys(FileKey::kChunkWork, [&](InodeId inode_id, std::string_view key, std::string_view /*value*/) {
    chunks_with_work.emplace(inode_id, take_key_component<ChunkIndex>(key));
  });
  state_.target_index.flush(transaction);
  absl::btree_map<ChunkGroup, TargetCounts> target_counts;
  scan_keys(FileKey::kTargetGroup, [&](InodeId inode_id, std::string_view key, std::string_view value) {
    target_counts[{inode_id, take_key_component<ChunkIndex>(key)}] = decode_record<TargetCounts>(value);
  });
  const auto compare = [&](bool is_equal, std::string_view subject) {
    if (is_equal) return;
    report_violation("the {} of inodes {} to {} do not match their layouts", subject, first_inode_id,
                     step.end_inode_id);
  };
  compare(chunk_key_count == step.chunk_key_count, "chunk keys");
  compare(chunks_with_work == step.chunks_with_work, "work index entries");
  const auto is_indexed = [&](const auto& stored, const auto& recount) {
    const auto has_key = [&](TargetId target_id) {
      return transaction.get(TargetIndex::make_target_key(target_id, stored.first)).has_value();
    };
    return stored.first == recount.first && stored.second.covers(recount.second) &&
           (!state_.target_index.is_complete() || std::ranges::all_of(stored.second.target_ids, has_key));
  };
  compare(std::ranges::equal(target_counts, step.target_counts, is_indexed), "target index entries");
}

ShardChecker::Step ShardChecker::check_inode_range(InodeId first_inode_id) {
  const BackgroundTransaction transaction(state_.leadership);
  Step step{state_.map_tracker.update_map(*transaction)};
  for (InodeId next_id = first_inode_id; next_id < step.end_inode_id;) {
    const InodeTable::Page page =
        state_.shard.get_inodes().scan(*transaction, next_id, step.end_inode_id, kStepInodeCount);
    next_id = page.end_id;
    for (const Inode& inode : page.inodes) {
      if (inode.id >= step.end_inode_id) break;
      if (inode.type == FileType::kRegular && state_.shard.get_inodes().check_file(inode))
        check_file(*transaction, inode, step);
      // A step covers whole groups of the target index.
      if (step.is_full || (&inode == &page.inodes.back() && next_id != kEndInodeId))
        step.end_inode_id = InodeId{to_integer(get_group_start(inode.id)) + ChunkGroup::kInodeCount};
    }
  }
  count_deleted_files(*transaction, first_inode_id, step);
  FileTotals::Recount& recount = *state_.totals.get_recount();
  std::string first_suffix = make_key(first_inode_id);
  for (const auto& [inode_id, next_index] : recount.next_chunk_indexes) {
    step.key_ranges.emplace_back(first_suffix, make_key(inode_id, next_index));
    first_suffix = make_key(inode_id, kEndChunkIndex);
  }
  step.key_ranges.emplace_back(first_suffix, make_key(step.end_inode_id));
  compare_indexes(*transaction, first_inode_id, step);
  recount.end_inode_id = step.end_inode_id;
  add_file_counts(recount.counts, step.counts);
  return step;
}

ShardChecker::Step ShardChecker::check_next_chunks(InodeId inode_id, LayoutRecount& layout_recount) {
  const BackgroundTransaction transaction(state_.leadership);
  Step step{state_.map_tracker.update_map(*transaction), inode_id};
  FileTotals::Recount& recount = *state_.totals.get_recount();
  const ChunkIndex first_index = recount.next_chunk_indexes.at(inode_id);
  const std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
  ChunkTable::Page page{.end_index = kEndChunkIndex};
  if (inode || transaction->get(make_key(FileKey::kDeletedFile, inode_id)))
    page = scan_chunk_groups(state_.chunks, *transaction, inode_id, first_index);
  const bool is_last_page = page.end_index == kEndChunkIndex;
  if (inode) {
    const FileLayout& layout = inode->contents.layout;
    check_file_chunks(*transaction, *inode, page.chunks, step);
    if (first_index == 1) {
      layout_recount = {layout, clear_chunk_counters(layout)};
      if (inode->contents.first_chunk) page.chunks.push_back(*inode->contents.first_chunk);
    }
    report_if_failed(inode_id, check_chunks(layout, page.chunks, step.map, layout_recount.recounted_layout));
    // The pages of a file that changed between them do not add up to one layout.
    if (is_last_page && layout == layout_recount.initial_layout)
      report_if_failed(inode_id, check_chunk_counters(layout, layout_recount.recounted_layout));
  } else {
    for (const Chunk& chunk : page.chunks) count_chunk(*transaction, inode_id, chunk, step);
  }
  step.key_ranges.emplace_back(make_key(inode_id, first_index), make_key(inode_id, page.end_index));
  compare_indexes(*transaction, inode_id, step);
  add_file_counts(recount.counts, step.counts);
  recount.next_chunk_indexes[inode_id] = page.end_index;
  if (is_last_page) recount.next_chunk_indexes.erase(inode_id);
  return step;
}

Task<> ShardChecker::check_stored_blobs(const Step& step, bool should_read_blobs) {
  std::vector<BlobRef> blobs = step.blobs;
  std::erase_if(blobs, [&](const BlobRef& blob) { return unreachable_target_ids_.contains(blob.target_id); });
  const BlobCheck check = co_await check_blobs(state_.connection, blobs, should_read_blobs);
  unreachable_target_ids_.insert(check.unreachable_target_ids.begin(), check.unreachable_target_ids.end());
  reply_.checked_blob_count += step.blobs.size();
  const BackgroundTransaction transaction(state_.leadership);
  for (size_t index = 0; index < step.blobs.size(); ++index) {
    const BlobRef& blob = step.blobs[index];
    const bool is_unreachable = unreachable_target_ids_.contains(blob.target_id);
    if (!is_unreachable && !check.missing_blob_ids.contains(blob.blob_id)) continue;
    // The blob may have been replaced and deleted since the step.
    const auto [inode_id, chunk_index] = step.blob_owners[index];
    const std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
    std::optional<Chunk> chunk =
        inode ? state_.chunks.load_chunk(*transaction, *inode, chunk_index) : std::nullopt;
    if (chunk) normalize_chunk(inode->contents.layout, *chunk);
    if (!chunk || !has_current_blob(*chunk, blob.blob_id)) continue;
    report_violation("blob {} of chunk {} of inode {} is {} {}", blob.blob_id, chunk_index, inode_id,
                     is_unreachable ? "on the unreachable server" : "missing or corrupt on",
                     get_server_name(state_.shard.get_map(), blob.target_id));
  }
}

// Checks that the inode of each key of the resync queue or the index of truncated files has that key.
Task<bool> ShardChecker::check_index_keys(FileKey prefix) {
  bool are_keys_valid = true;
  std::string cursor;
  do {
    co_await state_.shard.wait_for_scan_turn();
    const BackgroundTransaction transaction(state_.leadership);
    std::vector<std::pair<std::string, InodeId>> entries;
    scan_key_suffixes(*transaction, make_key(prefix), std::exchange(cursor, {}),
                      [&](std::string_view key, std::string_view value) {
                        if (entries.size() == kStepKeyCount) {
                          cursor = key;
                          return false;
                        }
                        if (prefix == FileKey::kTruncatedFile) value = key.substr(sizeof(SessionId));
                        entries.emplace_back(make_key(prefix, key), take_key_component<InodeId>(value));
                        return true;
                      });
    for (const auto& [key, inode_id] : entries) {
      const std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
      const bool is_expected =
          inode &&
          (key == make_key(prefix, inode->contents.layout.truncating_session_id, inode_id) ||
           (inode->contents.queue_entry && key == ResyncQueue::make_entry_key(*inode->contents.queue_entry)));
      are_keys_valid &= is_expected;
      if (!is_expected)
        report_violation("index '{}' has an unreferenced key for inode {}", static_cast<char>(prefix),
                         inode_id);
    }
  } while (!cursor.empty());
  co_return are_keys_valid;
}

Task<> ShardChecker::check_totals(bool is_recount_complete) {
  state_.grants.get_recount() = GrantTable::Recount();
  while (!state_.grants.continue_recount(*BackgroundTransaction(state_.leadership)))
    co_await state_.shard.wait_for_scan_turn();

  const BackgroundTransaction transaction(state_.leadership);
  DeletionQueue& deletions = state_.deletions;
  deletions.flush(*transaction);
  FileCounts counts = state_.totals.get_recount()->counts;
  for (uint64_t sequence = deletions.get_first_sequence(); sequence < deletions.get_end_sequence();) {
    const DeletionQueue::Page page =
        DeletionQueue::read_page(*transaction, sequence, deletions.get_end_sequence());
    counts.pending_deletion_count += page.blobs.size();
    sequence = page.end_sequence;
  }
  counts.pending_deletion_count += DeletionQueue::count_parked_blobs(*transaction);
  boost::pfr::for_each_field(state_.totals.get().counts, [&](uint64_t stored_count, auto index) {
    if (stored_count == boost::pfr::get<index>(counts)) return;
    report_violation("field {} of the file counters is {}, and the recount is {}", index + 1, stored_count,
                     boost::pfr::get<index>(counts));
  });
  if (is_recount_complete && counts != state_.totals.get().counts) {
    state_.totals.modify().counts = counts;
    state_.totals.flush(*transaction);
  }
  const uint64_t live_blob_count = state_.grants.get_recount()->live_blob_count;
  if (live_blob_count != counts.blob_count + counts.pending_deletion_count) {
    report_violation("the grants keep {} blobs, but {} are referenced and {} await deletion", live_blob_count,
                     counts.blob_count, counts.pending_deletion_count);
  }
}

Task<> ShardChecker::run_check(bool should_read_blobs) {
  const absl::btree_set<InodeId>* quarantined_ids = find_quarantined_inode_ids();
  const auto is_removed = [this](InodeId inode_id) {
    const BackgroundTransaction transaction(state_.leadership);
    return state_.shard.get_inodes().load(*transaction, inode_id).has_error_code(ErrorCode::kStaleHandle);
  };
  absl::btree_set<InodeId> removed_ids;  // Those of `quarantined_ids` that are gone before the recount.
  if (quarantined_ids != nullptr) removed_ids = *quarantined_ids;
  absl::erase_if(removed_ids, std::not_fn(is_removed));
  state_.totals.get_recount() = FileTotals::Recount();
  for (InodeId next_inode_id{}; next_inode_id != kEndInodeId;) {
    co_await state_.shard.wait_for_scan_turn();
    const Step step = check_inode_range(next_inode_id);
    next_inode_id = step.end_inode_id;
    co_await check_stored_blobs(step, should_read_blobs);
    const auto& next_chunk_indexes = state_.totals.get_recount()->next_chunk_indexes;
    for (LayoutRecount layout_recount; !next_chunk_indexes.empty();) {
      co_await state_.shard.wait_for_scan_turn();
      const Step chunk_step = check_next_chunks(next_chunk_indexes.begin()->first, layout_recount);
      co_await check_stored_blobs(chunk_step, should_read_blobs);
    }
  }
  // The recount omits quarantined files, and the entries of the queue that no file has.
  bool is_recount_complete = quarantined_ids == nullptr || *quarantined_ids == removed_ids;
  for (const InodeId inode_id : quarantined_ids != nullptr ? *quarantined_ids : absl::btree_set<InodeId>()) {
    if (!is_removed(inode_id))
      report_violation("inode {} is quarantined, because its records are inconsistent", inode_id);
  }
  is_recount_complete &= co_await check_index_keys(FileKey::kQueueEntry);
  co_await check_index_keys(FileKey::kTruncatedFile);
  co_await check_totals(is_recount_complete);
  state_.totals.get_recount().reset();
  state_.grants.get_recount().reset();
  co_await wait_for_earlier_commits(state_.leadership);
  reply_.is_finished = true;
  finished_.notify_all();
}

Task<Result<CheckShardReply>> ShardChecker::continue_check(const CheckShardRequest& request) {
  if (request.check_id == 0 || request.check_id != reply_.check_id) {
    if (get_time() < owner_deadline_) {
      co_await finished_.wait_for(kRequestTime);
      co_return CheckShardReply();
    }
    task_.cancel_all();
    reply_ = {.check_id = get_runtime().get_random()() | 1};
    unreachable_target_ids_.clear();
    task_.spawn(run_check(request.should_read_blobs));
  }
  const uint64_t check_id = reply_.check_id;
  owner_deadline_ = get_time() + kOwnerTimeout;
  if (!reply_.is_finished) co_await finished_.wait_for(kRequestTime);
  if (reply_.check_id != check_id) co_return CheckShardReply();
  if (reply_.is_finished) owner_deadline_ = {};
  co_return reply_;
}

}  // namespace ridge
