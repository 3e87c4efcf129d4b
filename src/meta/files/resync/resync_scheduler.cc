#include "meta/files/resync/resync_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

constexpr size_t kRecentPassCount = 4093;  // A prime, because inode ids come in aligned runs.
constexpr size_t kMaxExpeditedFileCount = 8192;
// Jobs started in one iteration of the event loop, for which the lookups of this thread wait.
constexpr int kDispatchBatchSize = 16;
// Of this many files, one comes from kRedundant and one from a parked section, even if exposed ones wait.
constexpr uint64_t kSharePeriod = 8;
// Bounds the rate at which a long parked section is retried without a cause.
constexpr Duration kRetryTimePerFile = 200us;
constexpr Duration kMaxTransientRetryDelay = 4s;
constexpr Duration kMaxDeferral = 1min;
constexpr int kIdleIntervalCount = 4;
constexpr Duration kWarningInterval = 10s;

}  // namespace

struct ResyncScheduler::Job {
  Job(ResyncScheduler& owner, InodeId id) : scheduler(owner), inode_id(id) {
    scheduler.jobs_[inode_id] = this;
  }
  Job(const Job&) = delete;
  ~Job() {
    set_retrying(false);
    if (scheduler.jobs_.size() >= scheduler.state_.options.max_job_count) {
      scheduler.state_.queue.get_work_condition().notify_all();
    }
    scheduler.jobs_.erase(inode_id);
    scheduler.state_.watches.notify_watches(inode_id);
  }

  void set_retrying(bool value) {
    scheduler.retrying_job_count_ += uint64_t{value} - uint64_t{std::exchange(is_retrying, value)};
  }

  ResyncScheduler& scheduler;
  InodeId inode_id;
  bool is_retrying = false;          // Its file was parked when the present pass began.
  bool has_deferred_chunks = false;  // In its last pass.
  uint64_t expedited_before = 0;
  // The file's generation at the end of the last pass, and since when it has had it.
  std::optional<Generation> last_generation;
  TimePoint last_change_time = get_time();
};

struct ResyncScheduler::PassContext {
  PassOptions options;
  uint64_t timestamp = 0;
  uint64_t placement_version = 0;
};

ResyncScheduler::ResyncScheduler(FileState& state, PassRunner& pass_runner)
    : state_(state), pass_runner_(pass_runner), recent_passes_(kRecentPassCount) {
  for (const QueueSection section : kRunnableSections) state_.queue.rewind(section);
  tasks_.spawn(dispatch_files());
  tasks_.spawn(watch_map());
}

bool ResyncScheduler::expedite_file(InodeId inode_id) {
  if (const auto job = jobs_.find(inode_id); job != jobs_.end()) {
    job->second->expedited_before = state_.queue.take_timestamp();
  } else if (expedited_inode_ids_.size() < kMaxExpeditedFileCount) {
    if (expedited_inode_ids_.insert(inode_id).second) expedited_queue_.push_back(inode_id);
    state_.queue.get_work_condition().notify_all();
  }
  return has_job(inode_id);
}

void ResyncScheduler::expedite_all() {
  expedited_before_ = state_.queue.take_timestamp();
  jobs_expedited_.notify_all();
}

void ResyncScheduler::request_retry() {
  is_retry_requested_ = true;
  state_.queue.get_work_condition().notify_all();
}

bool ResyncScheduler::is_retry_finished() const {
  return !is_retry_requested_ && retrying_job_count_ == 0 && !has_unread_parked_files();
}

bool ResyncScheduler::has_unread_parked_files() const {
  return std::ranges::any_of(kParkedSections, [&](auto section) { return state_.queue.has_unread(section); });
}

Task<> ResyncScheduler::watch_map() {
  uint64_t placement_version = state_.map_tracker.get_placement_version();
  while (true) {
    co_await state_.connection.wait_for_map_change(state_.shard.get_map().epoch);
    state_.map_tracker.update_map(*BackgroundTransaction(state_.leadership));
    const uint64_t new_version = state_.map_tracker.get_placement_version();
    if (std::exchange(placement_version, new_version) != new_version) request_retry();
    state_.queue.get_work_condition().notify_all();
  }
}

// Returns when to call it again.
TimePoint ResyncScheduler::start_due_retries() {
  // A round that is in progress ends first, or frequent requests would starve the end of a section.
  const bool is_forced = is_retry_requested_ && !has_unread_parked_files();
  is_retry_requested_ &= !is_forced;
  TimePoint next_time = TimePoint::max();
  for (const QueueSection section : kParkedSections) {
    RetryTimer& timer = retry_timers_[to_integer(section)];
    const auto length = static_cast<int64_t>(state_.queue.get_lengths()[to_integer(section)]);
    if (length == 0) {
      timer = {};
    } else if (is_forced || timer.due_time <= get_time()) {
      if (!state_.queue.has_unread(section)) state_.queue.rewind(section);
      const Duration max_delay =
          section == QueueSection::kRetrying ? kMaxTransientRetryDelay : state_.options.max_retry_delay;
      timer.delay =
          std::max(state_.options.min_retry_delay, is_forced ? 0s : std::min(2 * timer.delay, max_delay));
      timer.due_time = get_time() + timer.delay + length * kRetryTimePerFile;
    }
    next_time = std::min(next_time, timer.due_time);
  }
  return next_time;
}

std::optional<ResyncScheduler::NextFile> ResyncScheduler::pop_file() {
  if (!expedited_queue_.empty()) {
    const InodeId inode_id = expedited_queue_.front();
    expedited_queue_.pop_front();
    expedited_inode_ids_.erase(inode_id);
    return NextFile{inode_id, true};
  }
  const bool is_paced = state_.pacer.should_wait();
  // A file whose writer gave up has already waited for its turn.
  if (const std::optional<InodeId> inode_id = is_paced ? std::nullopt : state_.claims.pop_file())
    return NextFile{*inode_id};
  const uint64_t phase = pop_count_++ % kSharePeriod;
  const size_t first_section = phase == 0   ? to_integer(QueueSection::kRedundant)
                               : phase == 1 ? to_integer(QueueSection::kRetrying)
                                            : to_integer(QueueSection::kExposed);
  for (size_t offset = 0; offset < kQueueSectionCount; ++offset) {
    const auto section = static_cast<QueueSection>((first_section + offset) % kQueueSectionCount);
    if (is_paced && !is_parked(section)) continue;
    if (const std::optional<QueuedFile> file = state_.queue.pop(state_.leadership, section)) {
      return NextFile{file->inode_id, is_parked(section), file->entry};
    }
  }
  return std::nullopt;
}

bool ResyncScheduler::has_waiting_files() const {
  return jobs_.size() >= state_.options.max_job_count &&
         std::ranges::any_of(kRunnableSections,
                             [&](auto section) { return state_.queue.has_unread(section); });
}

Task<> ResyncScheduler::dispatch_files() {
  // The previous leader may have acknowledged a pause that this node's map does not have yet.
  for (Backoff backoff(100ms, 2s); !co_await state_.connection.refresh_map();) co_await backoff.wait();
  while (true) {
    if (!state_.is_resync_paused() && std::exchange(has_skipped_files_, false)) {
      for (const QueueSection section : kRunnableSections) state_.queue.rewind(section);
      is_retry_requested_ = true;
    }
    state_.claims.expire_claims();
    const TimePoint retry_time = std::min(start_due_retries(), state_.claims.get_next_expiry_time());
    int started_count = 0;
    for (; started_count < kDispatchBatchSize && jobs_.size() < state_.options.max_job_count;
         ++started_count) {
      const std::optional<NextFile> file = pop_file();
      if (!file) break;
      if (!file->is_expedited && state_.claims.postpone_file(file->inode_id)) continue;
      if (!jobs_.contains(file->inode_id))
        job_tasks_.spawn(run_job(file->inode_id, file->is_expedited, file->entry));
    }
    if (started_count > 0) {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
    } else {
      const bool can_retry = is_retry_requested_ && !has_unread_parked_files();
      const TimePoint poll_time =
          state_.pacer.should_wait() ? get_time() + ResyncPacer::kPollInterval : TimePoint::max();
      if (!can_retry) co_await state_.queue.get_work_condition().wait_until(std::min(retry_time, poll_time));
    }
  }
}

std::pair<InodeId, TimePoint>& ResyncScheduler::get_recent_pass(InodeId inode_id) {
  return recent_passes_[to_integer(inode_id) % kRecentPassCount];
}

ResyncScheduler::PassContext ResyncScheduler::begin_pass(Job& job, const Inode& inode) {
  const FileOptions& options = state_.options;
  const FileLayout& layout = inode.contents.layout;
  const uint64_t pending_since = inode.contents.queue_entry->pending_since;
  job.set_retrying(is_parked(inode.contents.queue_entry));
  if (job.last_generation.value_or(layout.data_generation) != layout.data_generation) {
    job.last_change_time = get_time();
  }
  const bool is_paused = state_.is_resync_paused();
  PassContext pass{.options = {.scope = {.is_repair_only = is_paused}, .is_pausable = !is_paused},
                   .timestamp = state_.queue.take_timestamp(),
                   .placement_version = state_.map_tracker.get_placement_version()};
  const auto chunk_count = static_cast<int64_t>(layout.chunk_counts.needing_resync);
  const Duration max_deferral =
      std::min(options.max_deferral + chunk_count * options.max_deferral_per_chunk, kMaxDeferral);
  if (!job.is_retrying && pending_since > std::max(expedited_before_, job.expedited_before) &&
      state_.queue.get_age(pending_since) < max_deferral) {
    pass.options.deferral_rule = {
        .debounced_generation = job.last_generation.value_or(layout.data_generation),
        .is_file_idle = get_time() - job.last_change_time >= kIdleIntervalCount * options.debounce_interval};
  }
  return pass;
}

// A fold changes no mirror's state, so a pause need not block the file's writers.
Task<> ResyncScheduler::fold_overfull_chunks(InodeId inode_id) {
  for (const auto& [index, load_percent] : state_.chunks.list_overfull_chunks(inode_id)) {
    const std::optional<Inode> inode = co_await pass_runner_.finish_sweeps(inode_id);
    if (!inode) break;
    co_await pass_runner_.fold_chunk(*inode, index);
  }
}

void ResyncScheduler::record_parked_file(InodeId inode_id, const ChunkFailure& failure) {
  RetryTimer& timer = retry_timers_[to_integer(failure.section)];
  if (timer.due_time == TimePoint::max()) {
    timer = {state_.options.min_retry_delay, get_time() + state_.options.min_retry_delay};
    state_.queue.get_work_condition().notify_all();
  }
  if (get_time() < next_warning_time_) return;
  next_warning_time_ = get_time() + kWarningInterval;
  spdlog::warn("shard {}: resync of inode {} is postponed: {}", state_.shard.get_id(), inode_id,
               failure.error.message);
}

// The waits then report the file as lost, instead of waiting for it. A FileEdit would check its layout.
void ResyncScheduler::park_quarantined_file(InodeId inode_id) {
  const BackgroundTransaction transaction(state_.leadership);
  Result<Inode> inode = state_.shard.get_inodes().load(*transaction, inode_id);
  if (!inode) return;
  std::optional<QueueEntry>& entry = inode->contents.queue_entry;
  if (!entry || entry->section == QueueSection::kLost) return;
  const FileCounts old_counts = count_file(*inode);
  state_.queue.set_entry(
      *transaction, inode_id, entry,
      QueueEntry{QueueSection::kLost, state_.queue.take_timestamp(), entry->pending_since});
  FileCounts change = count_file(*inode);
  add_file_counts(change, old_counts, -1);
  state_.totals.add_counts(inode_id, change);
  state_.shard.get_inodes().store_layout(*transaction, *inode);
}

// Parks `entry` if its inode does not load, and erases it once that inode is removed. The damaged record
// keeps its former entry.
void ResyncScheduler::settle_entry_without_inode(InodeId inode_id, std::optional<QueueEntry> entry) {
  const BackgroundTransaction transaction(state_.leadership);
  if (!entry || transaction->get(ResyncQueue::make_entry_key(*entry)) != make_key(inode_id)) return;
  const Result<Inode> inode = state_.shard.get_inodes().load(*transaction, inode_id);
  const bool is_damaged = inode.has_error_code(ErrorCode::kCorrupt);
  if (inode || (is_damaged && entry->section == QueueSection::kLost)) return;
  InodeContents contents{.queue_entry = entry};
  const FileCounts old_counts = count_file(contents, /*has_name=*/true);
  // A `pending_since` of zero counts in all barriers, as does an entry from before the term.
  state_.queue.set_entry(*transaction, inode_id, contents.queue_entry,
                         is_damaged
                             ? std::optional(QueueEntry{QueueSection::kLost, state_.queue.take_timestamp()})
                             : std::nullopt);
  FileCounts change = count_file(contents, /*has_name=*/true);
  add_file_counts(change, old_counts, -1);
  state_.totals.add_counts(inode_id, change);
}

// Returns true if the job goes on.
bool ResyncScheduler::end_pass(Job& job, const PassContext& pass, const PassResult& result) {
  const BackgroundTransaction transaction(state_.leadership);
  std::optional<Inode> inode = state_.find_file(*transaction, job.inode_id);
  if (!inode || !inode->contents.queue_entry) return false;
  const FileLayout& layout = inode->contents.layout;
  FileEdit edit(state_, *transaction, *inode);
  const bool is_paused = state_.is_resync_paused();
  if (!is_paused) edit.get_editor().advance_mirrors({});
  if (is_paused || result.failure) edit.get_editor().abandon_candidate_snapshot();

  QueueUpdate update;
  bool should_continue = true;
  const bool is_outdated = is_paused != pass.options.scope.is_repair_only ||
                           pass.placement_version != state_.map_tracker.get_placement_version();
  if (is_outdated && (result.failure || is_paused)) {
    // The verdict of the pass no longer holds, and a parked file stays so until the next.
    if (is_parked(inode->contents.queue_entry)) update.parked_section = inode->contents.queue_entry->section;
  } else if (result.failure) {
    // A write may have replaced the chunk since.
    if (const std::optional<Chunk> chunk = edit.load_chunk(result.failed_index);
        (chunk && chunk->flags.needs_work()) || RIDGE_IS_BUG_PLANTED("lost-verdict-outlives-pass"))
      update.parked_section = result.failure->section;
  } else if (is_paused) {
    has_skipped_files_ = true;
    should_continue = layout.chunk_counts.needing_repair > 0 || !layout.sweeps.empty();
  } else if (!is_outdated && !result.has_deferred_chunks && !result.next_index) {
    update.pending_since = pass.timestamp;
  }
  if (should_continue && !update.parked_section && has_waiting_files()) {
    update.should_move_to_end = true;
    should_continue = false;
  }
  edit.finish_and_store(update);
  if (!is_outdated && result.failure && is_parked(inode->contents.queue_entry)) {
    should_continue = false;
    record_parked_file(job.inode_id, *result.failure);
  }
  if (std::exchange(job.last_generation, layout.data_generation) != layout.data_generation) {
    job.last_change_time = get_time();
  }
  job.set_retrying(should_continue && is_parked(inode->contents.queue_entry));
  return should_continue && inode->contents.queue_entry;
}

Task<> ResyncScheduler::run_job(InodeId inode_id, bool is_expedited, std::optional<QueueEntry> popped_entry) {
  Job job(*this, inode_id);
  if (is_expedited) job.expedited_before = state_.queue.take_timestamp();
  const auto [recent_inode_id, recent_time] = get_recent_pass(inode_id);
  if (const TimePoint start_time = recent_time + state_.options.debounce_interval;
      recent_inode_id == inode_id && !is_expedited && get_time() < start_time) {
    co_await jobs_expedited_.wait_until(start_time);
  }
  while (true) {
    co_await fold_overfull_chunks(inode_id);
    std::optional<Inode> inode = co_await pass_runner_.finish_sweeps(inode_id);
    if (!inode) settle_entry_without_inode(inode_id, popped_entry);
    if (!inode || !inode->contents.queue_entry) break;
    if (!is_expedited && !job.last_generation) {
      state_.pacer.record_queue_age(state_.queue.get_age(inode->contents.queue_entry->position));
    }
    const PassContext pass = begin_pass(job, *inode);
    PassResult result;
    if (pass.options.is_pausable || inode->contents.layout.chunk_counts.needing_repair > 0) {
      if (pass.options.is_pausable && !(pass.options.deferral_rule && job.has_deferred_chunks))
        state_.resyncing_inode_ids.insert(inode_id);
      result = co_await pass_runner_.run_pass(std::move(*inode), pass.options);
      state_.resyncing_inode_ids.erase(inode_id);
      job.has_deferred_chunks = result.has_deferred_chunks;
      get_recent_pass(inode_id) = {inode_id, get_time()};
    }
    if (result.is_file_dequeued || !end_pass(job, pass, result)) break;
    const bool is_urgent = result.has_deferred_chunks && pass.timestamp < expedited_before_;
    co_await jobs_expedited_.wait_for(is_urgent ? 0s : state_.options.debounce_interval);
  }
  if (state_.shard.get_inodes().is_quarantined(inode_id)) park_quarantined_file(inode_id);
}

}  // namespace ridge
