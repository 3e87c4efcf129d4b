#include "admin/file_admin.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "admin/cluster_view.h"
#include "admin/converter.h"
#include "admin/mirror_reader.h"
#include "client/namespace/namespace_client.h"
#include "layout/health.h"
#include "layout/pools.h"
#include "protocol/failed_save_messages.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {
namespace {

constexpr Duration kMaxViewAge = 1s;
// A writer's commit waits behind the changes that are queued on its shard (journal/165-bulk-split.md).
constexpr uint64_t kMaxConcurrentChangeCount = 1024;
// Only this many pending files repeat their requests, so the requests of a wait that makes no progress do not
// grow with its files. A shard replies after kRepeatInterval, or at once if it has too many waits.
constexpr uint64_t kMaxRepeatedWaitCount = 16;
constexpr Duration kRepeatInterval = 1s;

// Accumulates the health of a file over the pages of its chunks.
class ReportBuilder {
 public:
  void add_page(GetLayoutReply page, const ClusterMap& map) {
    for (const Chunk& chunk : page.chunks) add_chunk(*page.layout, chunk, map);
    report_.layout = std::move(*page.layout);
  }

  LayoutReport finish(const ClusterMap& map) {
    const FileLayout& layout = report_.layout;
    report_.fault_tolerance = std::min(fault_tolerance_, get_nominal_fault_tolerance(layout));
    report_.is_lost = !report_.lost_ranges.empty();
    report_.is_protected = is_file_protected(layout) && fault_tolerance_ > 0;
    for (const Mirror& mirror : layout.mirrors) {
      MirrorReport& entry = report_.mirrors.emplace_back(mirror, get_mirror_state(layout, mirror),
                                                         is_mirror_current(layout, mirror),
                                                         degraded_mirror_ids_.contains(mirror.id));
      entry.pool_name = get_pool_name(map, get_mirror_pool(layout, mirror));
      for (const ServerId server_id : server_ids_[mirror.id]) {
        entry.server_names.push_back(map.servers.at(to_integer(server_id) - 1).name);
      }
    }
    return std::move(report_);
  }

 private:
  void add_chunk(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
    const ChunkHealth health = assess_chunk(layout, chunk, map);
    fault_tolerance_ = std::min(fault_tolerance_, health.fault_tolerance);
    degraded_mirror_ids_.insert(health.degraded_mirror_ids.begin(), health.degraded_mirror_ids.end());
    append_file_ranges(report_.lost_ranges, health.lost_ranges, chunk.index);
    append_file_ranges(report_.unavailable_ranges, health.unavailable_ranges, chunk.index);
    for (const Mirror& mirror : layout.mirrors) {
      for (const BlobRef& blob : list_mirror_blobs(chunk, mirror.id)) {
        if (const TargetInfo* target = map.find_target(blob.target_id))
          server_ids_[mirror.id].insert(target->server_id);
      }
    }
  }

  LayoutReport report_;
  uint32_t fault_tolerance_ = UINT32_MAX;
  absl::btree_set<MirrorId> degraded_mirror_ids_;
  absl::btree_map<MirrorId, absl::btree_set<ServerId>> server_ids_;
};

}  // namespace

bool matches_filter(const LayoutReport& report, const LayoutFilter& filter) {
  const auto count_mirrors = [&](auto predicate) {
    return static_cast<size_t>(std::ranges::count_if(report.mirrors, predicate));
  };
  const size_t state_count =
      count_mirrors([&](const MirrorReport& entry) { return entry.state == filter.state; });
  const size_t server_count = count_mirrors([&](const MirrorReport& entry) {
    return std::ranges::count(entry.server_names, filter.server_name) > 0;
  });
  const size_t data_count =
      count_mirrors([](const MirrorReport& entry) { return entry.mirror.kind == MirrorKind::kData; });
  return (!filter.state ||
          state_count >= (filter.state == MirrorState::kInSync ? report.mirrors.size() : 1)) &&
         (!filter.is_unprotected || !report.is_protected) && (!filter.server_name || server_count > 0) &&
         filter.data_mirror_count.value_or(data_count) == data_count;
}

class FileAdmin::Implementation {
 public:
  Implementation(ShardCaller& caller, Credentials credentials) : fetcher(caller, std::move(credentials)) {}

  // Concurrent calls share one probe of the servers.
  Task<Result<std::shared_ptr<const ClusterView>>> get_view(uint64_t minimum_epoch = 0,
                                                            ProbeMode mode = ProbeMode::kAll) {
    CachedView& cached = views_[mode];
    const auto is_usable = [&] {
      return cached.view != nullptr && cached.view->map.epoch >= minimum_epoch &&
             get_time() - cached.time < kMaxViewAge;
    };
    if (is_usable()) co_return cached.view;
    const Semaphore::Permit permit = co_await cached.probe_mutex.acquire();
    if (is_usable()) co_return cached.view;
    RIDGE_CO_ASSIGN(ClusterView view, co_await fetch_cluster_view(fetcher.get_connection(), mode));
    cached.time = get_time();
    co_return cached.view = std::make_shared<ClusterView>(std::move(view));
  }

  // Returns an epoch that is no older than the call. Concurrent calls share requests.
  Task<Result<uint64_t>> get_fresh_epoch() {
    RIDGE_CO_TRY(co_await fetcher.get_connection().refresh_map());
    co_return fetcher.get_connection().get_map()->epoch;
  }

  Task<Result<WaitOutcome>> wait_for_file(InodeId inode_id) {
    WaitForFileRequest request{.header = fetcher.make_header(), .inode_id = inode_id};
    RIDGE_CO_ASSIGN(request.map_epoch, co_await get_fresh_epoch());
    ProbeMode mode = ProbeMode::kSkipStraggler;
    RIDGE_CO_ASSIGN(std::shared_ptr<const ClusterView> view, co_await get_view(0, mode));
    for (std::optional<Semaphore::Permit> permit;;) {
      const TimePoint send_time = get_time();
      const bool is_repeated = request.barrier != 0;
      request.map_epoch = std::max(request.map_epoch, view->map.epoch);
      request.unreachable_target_ids = view->unreachable_target_ids;
      RIDGE_CO_ASSIGN(const WaitForFileReply reply,
                      co_await fetcher.get_caller().call_read(get_shard_id(inode_id), request));
      request.barrier = reply.barrier;
      const std::shared_ptr<const ClusterView> used_view = view;
      const bool awaits_servers = reply.outcome == WaitOutcome::kUnplaceable && has_down_target(view->map);
      const bool is_pending = reply.outcome == WaitOutcome::kPending || awaits_servers;
      if (is_pending) {
        if (is_repeated || awaits_servers) co_await sleep_until(send_time + kRepeatInterval);
        // The file keeps its permit, because only a request during which its job ends gets kUnplaceable.
        if (!permit) permit = co_await repeated_wait_permits.acquire();
      }
      if (reply.outcome != WaitOutcome::kProtected) mode = ProbeMode::kAll;
      RIDGE_CO_ASSIGN(view, co_await get_view(0, mode));
      if (!is_pending && (view == used_view || has_same_readable_blobs(used_view->map, view->map))) {
        co_return reply.outcome;
      }
    }
  }

  // The shard finds an existing name itself, except in a dry run.
  Task<Status> check_name_is_free(const Link& link) {
    NamespaceClient client(fetcher.get_caller());
    const auto entry =
        co_await client.lookup_entry(fetcher.make_header().credentials, link.directory_id, link.name);
    if (entry) co_return make_error(ErrorCode::kAlreadyExists, "the new name exists");
    if (!entry.has_error_code(ErrorCode::kNotFound)) co_return entry.error();
    co_return {};
  }

  LayoutFetcher fetcher;
  MirrorReader reader{fetcher};
  PoolAdmissions space_admission{fetcher.get_connection()};
  Semaphore change_permits{kMaxConcurrentChangeCount};
  Semaphore repeated_wait_permits{kMaxRepeatedWaitCount};

 private:
  struct CachedView {
    Semaphore probe_mutex{1};
    std::shared_ptr<const ClusterView> view;
    TimePoint time;
  };

  std::map<ProbeMode, CachedView> views_;
};

FileAdmin::FileAdmin(ShardCaller& caller, Credentials credentials)
    : implementation_(std::make_unique<Implementation>(caller, std::move(credentials))) {}

FileAdmin::~FileAdmin() = default;

Task<Result<LayoutReport>> FileAdmin::describe_layout(InodeId inode_id) {
  ReportBuilder builder;
  for (ChunkIndex next_index = 0;;) {
    RIDGE_CO_ASSIGN(GetLayoutReply page, co_await implementation_->fetcher.fetch_page(
                                             inode_id, next_index, kMaxChunkPageSize, true));
    RIDGE_CO_ASSIGN(const auto view, co_await implementation_->get_view(page.map_epoch));
    next_index = page.end_chunk_index;
    builder.add_page(std::move(page), view->map);
    if (next_index == kEndChunkIndex) co_return builder.finish(view->map);
  }
}

Task<Result<ChangeMirrorsReply>> FileAdmin::change_mirrors(InodeId inode_id, MirrorChange change) {
  const LayoutFetcher& fetcher = implementation_->fetcher;
  if (change.is_dry_run && change.action == MirrorAction::kSplit) {
    RIDGE_CO_TRY(co_await implementation_->check_name_is_free(change.new_link));
  }
  const Semaphore::Permit permit = co_await implementation_->change_permits.acquire();
  ChangeMirrorsRequest request{fetcher.make_header(), inode_id, std::move(change)};
  co_return co_await fetcher.get_caller().call_mutation(get_shard_id(inode_id), std::move(request));
}

Task<Result<ChangeMirrorsReply>> FileAdmin::extend_mirrors(InodeId inode_id, MirrorChange change) {
  if (change.is_dry_run) co_return co_await change_mirrors(inode_id, std::move(change));
  PoolAdmissions& admission = implementation_->space_admission;
  RIDGE_CO_ASSIGN(const FileLayout layout, co_await implementation_->fetcher.fetch_layout(inode_id));
  auto claim = co_await admission.claim_space(implementation_->fetcher, inode_id, layout,
                                              std::span(&change, 1), std::nullopt);
  RIDGE_CO_TRY(claim);
  Result<ChangeMirrorsReply> reply = co_await change_mirrors(inode_id, std::move(change));
  if (reply) admission.release_after_reservation(std::move(*claim));
  co_return reply;
}

Task<Result<bool>> FileAdmin::convert_mirrors(InodeId inode_id, Policy policy, ConversionOptions options) {
  const LayoutFetcher& fetcher = implementation_->fetcher;
  if (!options.should_keep_mirrors)
    RIDGE_CO_TRY(validate_policy(policy, count_usable_domains(*fetcher.get_connection().get_map())));
  co_return co_await run_conversion(*this, fetcher, implementation_->space_admission, inode_id, policy,
                                    options);
}

Task<Status> FileAdmin::resync_mirrors(InodeId inode_id, std::vector<MirrorId> only_mirror_ids) {
  const LayoutFetcher& fetcher = implementation_->fetcher;
  ResyncFileRequest request{fetcher.make_header(), inode_id, std::move(only_mirror_ids)};
  request.job_id = get_runtime().get_random()();
  while (true) {
    RIDGE_CO_ASSIGN(const ResyncFileReply reply,
                    co_await fetcher.get_caller().call_read(get_shard_id(inode_id), request));
    if (reply.is_pending) continue;
    if (!reply.next_chunk_index) co_return {};
    request.first_chunk_index = *reply.next_chunk_index;
  }
}

Task<Result<VerifyReport>> FileAdmin::verify_mirrors(InodeId inode_id) {
  return implementation_->reader.verify_mirrors(inode_id);
}

Task<Status> FileAdmin::read_mirror(InodeId inode_id, MirrorId mirror_id, bool should_allow_stale,
                                    DataSink sink) {
  return implementation_->reader.read_mirror(inode_id, mirror_id, should_allow_stale, std::move(sink));
}

Task<Result<WaitOutcome>> FileAdmin::wait_for_resync(InodeId inode_id, TimePoint deadline) {
  Task<Result<WaitOutcome>> wait = implementation_->wait_for_file(inode_id);
  if (deadline == TimePoint::max()) co_return co_await wait;
  const Duration timeout = std::max(deadline - get_time(), kMinWaitTime);
  co_return (co_await with_timeout(timeout, std::move(wait))).value_or(WaitOutcome::kPending);
}

Task<Status> FileAdmin::restore_file(InodeId inode_id, bool is_dry_run) {
  const LayoutFetcher& fetcher = implementation_->fetcher;
  RestoreFileRequest request{.header = fetcher.make_header(), .inode_id = inode_id, .is_dry_run = is_dry_run};
  RIDGE_CO_ASSIGN(request.map_epoch, co_await implementation_->get_fresh_epoch());
  RIDGE_CO_TRY(co_await fetcher.get_caller().call_mutation(get_shard_id(inode_id), std::move(request)));
  co_return {};
}

Task<Result<bool>> FileAdmin::dismiss_failed_save(InodeId inode_id, bool is_dry_run) {
  const LayoutFetcher& fetcher = implementation_->fetcher;
  DismissFailedSaveRequest request{fetcher.make_header(), inode_id, is_dry_run};
  RIDGE_CO_ASSIGN(const DismissFailedSaveReply reply,
                  co_await fetcher.get_caller().call_mutation(get_shard_id(inode_id), std::move(request)));
  co_return reply.was_flagged;
}

}  // namespace ridge
