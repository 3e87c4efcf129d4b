#include "client/file_reader.h"

#include "layout/health.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedEntryCount = 2048;
constexpr size_t kMaxConcurrentChunkCount = 16;
constexpr uint32_t kSeekPageSize = 64;
// A request for the layout also asks for this many chunks after those that are needed.
constexpr ChunkIndex kExtraChunkCount = 7;
// How often a read starts again at once, and past its timeout, because the layout has changed.
constexpr int kMaxLayoutChangeCount = 16;
// For blobs that are missing on their disks, or whose disks were declared lost. A long `unavailable_timeout`
// would only delay the error.
constexpr Duration kLostChunkTimeout = 3s;
// The factor on `unavailable_timeout` for servers that are up, but too busy to answer.
constexpr int kBusyTimeoutFactor = 4;

Task<> store_data(Task<Result<ByteChain>> task, std::optional<Result<ByteChain>>& data) {
  data = co_await task;
}

Task<> hold_permit(Semaphore::Permit permit) {
  co_await sleep_for(100ms);
  permit = {};
}

// True if a blob is on a failed target that nobody has declared lost, such as a detached disk.
bool may_regain_blobs(const Chunk& chunk, const ClusterMap& map) {
  bool may_regain = false;
  for (const ChunkCopy& copy : chunk.copies) {
    visit_blobs(copy, [&](const BlobRef& blob) {
      const TargetInfo* target = map.find_target(blob.target_id);
      may_regain |= target != nullptr && target->state == TargetState::kFailed && !target->is_declared_lost;
    });
  }
  return may_regain;
}

// Returns the first offset in `range` that is data, or a hole.
std::optional<uint64_t> find_offset(const LayoutView& view, ByteRange range, SeekTarget target) {
  RangeList data_ranges;
  for (const Chunk* chunk : view.find_chunks(range)) {
    const uint64_t base_offset = get_chunk_range(chunk->index).begin;
    for (const ByteRange& data_range : get_current_copy(*chunk).data_ranges) {
      append_range(data_ranges, {base_offset + data_range.begin, base_offset + data_range.end});
    }
  }
  const RangeList matches = target == SeekTarget::kData ? intersect_ranges({range}, data_ranges)
                                                        : subtract_ranges({range}, data_ranges);
  return matches.empty() ? std::nullopt : std::optional(matches.front().begin);
}

Status check_stores_are_saved(const FileLayout& layout) {
  if (layout.failed_save != FailedSave::kMappedStores) return {};
  return Error{
      ErrorCode::kIo,
      "stores into a mapping of the file were not saved; write it again, or run 'ridge lost dismiss'"};
}

}  // namespace

FileReader::FileReader(ClientContext& context, Credentials credentials, InodeReply reply)
    : context_(context),
      credentials_(std::move(credentials)),
      initial_attributes_(reply.attributes),
      read_ahead_(context.read_ahead_budget, context.options.cache_bytes,
                  std::bind_front(&FileReader::prefetch_range, this)) {
  ChunkIndex end_index = reply.chunks.empty() ? 0 : reply.chunks.back().index + 1;
  if (reply.chunks.size() == reply.layout->chunk_counts.total && !reply.layout->is_receiving_chunks)
    end_index = UINT64_MAX;
  cached_view_ = std::make_shared<LayoutView>(std::move(*reply.layout));
  cached_view_->add_chunks(0, end_index, std::move(reply.chunks));
}

// The view knows a non-empty prefix of `range`, which is not empty.
Task<Result<FileReader::Snapshot>> FileReader::fetch_snapshot(ByteRange range, uint32_t chunk_limit) {
  const InodeId inode_id = initial_attributes_.inode_id;
  std::shared_ptr<LayoutView> view = cached_view_;
  const bool is_cached = view->get_known_prefix(range) == range;
  const uint64_t layout_version = view->get_layout().layout_version;
  LeaseCache& leases = context_.names.get_leases();
  if (const Attributes* attributes = is_cached ? leases.find_attributes(inode_id, layout_version) : nullptr) {
    co_return Snapshot{*attributes, std::move(view)};
  }
  LeaseCache::RequestStamp stamp;
  GetLayoutRequest request{.header = {credentials_},
                           .inode_id = inode_id,
                           .known_layout_version = is_cached ? layout_version : 0,
                           .first_chunk_index = range.begin / kChunkSize,
                           .end_chunk_index = divide_rounding_up(range.end, kChunkSize) + kExtraChunkCount,
                           .chunk_limit = chunk_limit,
                           .should_lease = leases.is_enabled()};
  RIDGE_CO_ASSIGN(GetLayoutReply reply, co_await leases.call_read(get_shard_id(inode_id), request, stamp));
  context_.caller.record_orphan(reply.attributes);
  max_generation_ = std::max(max_generation_, reply.attributes.data_generation);
  if (reply.lease) {
    leases.insert_attributes(stamp, *reply.lease, reply.attributes,
                             reply.layout ? reply.layout->layout_version : layout_version);
  }
  if (reply.layout) {
    const bool is_same_version = reply.layout->layout_version == cached_view_->get_layout().layout_version;
    if (!is_same_version || cached_view_->get_entry_count() > kMaxCachedEntryCount) {
      cached_view_ = std::make_shared<LayoutView>(std::move(*reply.layout));
    }
    view = cached_view_;
    view->add_chunks(request.first_chunk_index, reply.end_chunk_index, std::move(reply.chunks));
    RIDGE_CO_TRY(co_await context_.connection->require_map_epoch(reply.map_epoch));
  }
  if (view->get_known_prefix(range).empty()) {
    co_return make_error(ErrorCode::kProtocol, "the layout of inode {} lacks offset {}", inode_id,
                         range.begin);
  }
  co_return Snapshot{reply.attributes, std::move(view)};
}

Task<Result<FileContents>> FileReader::read(ByteRange range) {
  FileContents contents;
  for (ByteRange rest = range; !rest.empty();) {
    RIDGE_CO_ASSIGN(const FileContents page, co_await read_page(rest, std::nullopt));
    contents.attributes = page.attributes;
    contents.data.append(page.data);
    rest.begin += page.data.size();
    if (rest.begin >= page.attributes.size) break;
  }
  co_return contents;
}

std::optional<ByteChain> FileReader::find_cached_range(ByteRange range) {
  const FileLayout& layout = cached_view_->get_layout();
  const Chunk* chunk = cached_view_->find_chunk(range.begin / kChunkSize);
  if (context_.options.cache_bytes == 0 || chunk == nullptr ||
      layout.failed_save == FailedSave::kMappedStores ||
      range.end > std::min(layout.size, get_chunk_range(chunk->index).end) ||
      context_.names.get_leases().find_attributes(initial_attributes_.inode_id, layout.layout_version) ==
          nullptr)
    return std::nullopt;
  std::optional<ByteChain> data = context_.chunk_reader.find_cached_range(
      *chunk, get_range_in_chunk(range, chunk->index), get_demand_purpose());
  if (data) read_ahead_.record_read(range, layout.size);
  return data;
}

ReadPurpose FileReader::get_demand_purpose() const {
  const bool is_scan =
      cached_view_->get_layout().size > context_.options.cache_bytes && read_ahead_.is_streaming();
  return is_scan ? ReadPurpose::kScan : ReadPurpose::kDemand;
}

Task<Result<FileContents>> FileReader::read_atomically(ByteRange range) {
  FileContents contents{initial_attributes_};
  std::optional<Snapshot> snapshot;
  if (!cached_view_->get_known_prefix(range).empty()) snapshot = {initial_attributes_, cached_view_};
  for (int restart_count = 0; restart_count <= kMaxLayoutChangeCount;) {
    const ByteRange rest =
        intersect_range({range.begin + contents.data.size(), range.end}, {0, contents.attributes.size});
    if (rest.empty()) co_return contents;
    if (rest.size() > kMaxReadSize) {
      co_return make_error(ErrorCode::kTooLarge,
                           "{} bytes exceed the limit of {} for one get; read it in ranges", rest.size(),
                           kMaxReadSize);
    }
    // A get that waits for a server must not hold up the others, so the permit is returned after a while.
    TaskGroup permit_holder;
    permit_holder.spawn(hold_permit(co_await context_.get_budget.acquire(std::min(rest.size(), kChunkSize))));
    RIDGE_CO_ASSIGN(const FileContents page, co_await read_page(rest, std::exchange(snapshot, {})));
    if (page.attributes.data_generation == contents.attributes.data_generation || contents.data.empty()) {
      contents.data.append(page.data);
    } else {
      contents.data = {};
      ++restart_count;
    }
    contents.attributes = page.attributes;
  }
  co_return make_error(ErrorCode::kConflict, "the file changed during each of {} attempts to read it",
                       kMaxLayoutChangeCount + 1);
}

// Returns a prefix of `range` that is empty only at the end of the file.
Task<Result<FileContents>> FileReader::read_page(ByteRange range, std::optional<Snapshot> snapshot) {
  std::optional<TimePoint> first_failure_time;
  Backoff backoff(20ms, 500ms);
  uint64_t failed_layout_version = 0;
  for (int layout_change_count = 0;; snapshot.reset()) {
    Result<ByteChain> data = co_await confirm_and_read(range, snapshot);
    if (data) co_return FileContents{snapshot->attributes, std::move(*data)};
    if (!snapshot || data.error().code != ErrorCode::kDataUnavailable) co_return data.error();

    if (!first_failure_time) first_failure_time = get_time();
    const uint64_t layout_version = snapshot->view->get_layout().layout_version;
    if (std::exchange(failed_layout_version, layout_version) != layout_version &&
        ++layout_change_count <= kMaxLayoutChangeCount) {
      continue;
    }
    if (get_time() >= *first_failure_time + get_failure_timeout(*snapshot->view, range))
      co_return data.error();
    co_await backoff.wait();
  }
}

Duration FileReader::get_failure_timeout(const LayoutView& view, ByteRange range) const {
  const Duration timeout = context_.options.unavailable_timeout;
  bool has_all_sources = true;
  for (const Chunk* chunk : view.find_chunks(range)) {
    const ClusterMap& map = *context_.connection->get_map();
    const ChunkHealth health = assess_chunk(view.get_layout(), *chunk, map);
    if (chunk->flags.is_lost && !health.lost_ranges.empty() && !may_regain_blobs(*chunk, map))
      return std::min(timeout, kLostChunkTimeout);
    has_all_sources &= health.lost_ranges.empty() && health.unavailable_ranges.empty();
  }
  return has_all_sources ? kBusyTimeoutFactor * timeout : timeout;
}

// Sets `snapshot` to the current layout, unless it is set already, and reads with it.
Task<Result<ByteChain>> FileReader::confirm_and_read(ByteRange range, std::optional<Snapshot>& snapshot) {
  if (!snapshot) {
    const std::shared_ptr<const LayoutView> view = cached_view_;
    const bool is_cached = view->get_known_prefix(range) == range;
    std::optional<Result<ByteChain>> speculative_data;
    TaskGroup speculation;
    if (is_cached) speculation.spawn(store_data(read_view(view, range), speculative_data));
    read_ahead_.record_read(range, view->get_layout().size);
    RIDGE_CO_ASSIGN(snapshot, co_await fetch_snapshot(range));
    if (is_cached && snapshot->view->get_layout().layout_version == view->get_layout().layout_version) {
      co_await speculation.join();
      co_return std::move(*speculative_data);
    }
  }
  co_return co_await read_view(snapshot->view, range);
}

Task<Result<ByteChain>> FileReader::read_view(std::shared_ptr<const LayoutView> view, ByteRange range,
                                              ReadPurpose purpose) {
  RIDGE_CO_TRY(check_stores_are_saved(view->get_layout()));
  range = view->get_readable_prefix(range);
  if (purpose == ReadPurpose::kDemand) purpose = get_demand_purpose();
  const std::vector<const Chunk*> chunks = view->find_chunks(range);
  std::vector<std::optional<Result<ByteChain>>> parts(chunks.size());
  const auto has_failed = [](const auto& part) { return part && part->has_error(); };
  TaskGroup group;
  for (size_t index = 0; index < chunks.size() && std::ranges::none_of(parts, has_failed); ++index) {
    const Chunk& chunk = *chunks[index];
    group.spawn(store_data(context_.chunk_reader.read_chunk(view->get_layout(), chunk,
                                                            get_range_in_chunk(range, chunk.index), purpose),
                           parts[index]));
    co_await group.join(kMaxConcurrentChunkCount - 1);
  }
  co_await group.join();

  ByteChain data;
  for (size_t index = 0; index < chunks.size(); ++index) {
    RIDGE_CO_TRY(*parts[index]);
    const uint64_t offset = std::max(range.begin, get_chunk_range(chunks[index]->index).begin);
    data.append_zeros(offset - range.begin - data.size());
    data.append(**parts[index]);
  }
  data.append_zeros(range.size() - data.size());
  co_return data;
}

// It needs no confirmed layout, because a read takes from the cache only the blobs that its own layout names.
Task<> FileReader::prefetch_range(ByteRange range) {
  if (cached_view_->get_known_prefix(range) != range) {
    const Semaphore::Permit permit = co_await prefetch_layout_mutex_.acquire();
    if (cached_view_->get_known_prefix(range) != range && !co_await fetch_snapshot(range)) co_return;
  }
  (void)co_await read_view(cached_view_, range, ReadPurpose::kPrefetch);  // The read itself reports an error.
}

Task<Result<std::optional<uint64_t>>> FileReader::seek(uint64_t offset, SeekTarget target) {
  for (uint64_t position = offset; position < kMaxFileSize;) {
    RIDGE_CO_ASSIGN(const Snapshot snapshot,
                    co_await fetch_snapshot({position, kMaxFileSize}, kSeekPageSize));
    // Programs do not read a hole.
    RIDGE_CO_TRY(check_stores_are_saved(snapshot.view->get_layout()));
    const uint64_t size = snapshot.attributes.size;
    if (offset >= size) break;
    const ByteRange range = snapshot.view->get_readable_prefix({position, kMaxFileSize});
    if (!range.empty()) {
      if (const auto match = find_offset(*snapshot.view, range, target)) co_return match;
    }
    // The end of the file counts as a hole.
    if (range.end >= size) co_return target == SeekTarget::kHole ? std::optional(size) : std::nullopt;
    position = range.end;
  }
  co_return std::optional<uint64_t>();
}

}  // namespace ridge
