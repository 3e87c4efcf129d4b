#include "meta/change_log/page_store.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "layout/media.h"
#include "raft/incarnation.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxConcurrentListingCount = 256;
constexpr uint32_t kListingBlobCount = 256;
constexpr size_t kMaxConcurrentReadCount = 32;
constexpr uint64_t kMaxPagesPerSecond = 1024;
constexpr size_t kMaxDescribedTargetCount = 8;
// With fewer copies of the last page, one old disk could hide it from a restore.
constexpr size_t kMinAnchorCopyCount = 2;
// A put that takes longer goes to another target too. The timeout doubles with each round.
constexpr Duration kFirstPutTimeout = 300ms;
constexpr Duration kMaxPutTimeout = 10s;

// Returns the failure domains that hold the page on a usable target.
absl::btree_set<DomainId> list_page_domains(const ClusterMap& map, const StoredPage& page) {
  absl::btree_set<DomainId> domain_ids;
  for (const TargetId target_id : page.target_ids) {
    const TargetInfo& target = *map.find_target(target_id);
    if (is_target_usable(target)) domain_ids.insert(target.domain_id);
  }
  return domain_ids;
}

// Returns the anchors, or without them the writable targets, best first.
std::vector<const TargetInfo*> rank_targets(const ClusterMap& map, std::span<const TargetId> anchor_ids) {
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : map.targets) {
    if (anchor_ids.empty() ? is_target_writable(target) : std::ranges::binary_search(anchor_ids, target.id))
      targets.push_back(&target);
  }
  std::ranges::shuffle(targets, get_runtime().get_random());
  // Replies wait for pages, so flash comes first.
  std::ranges::stable_sort(targets, {}, [&](const TargetInfo* target) {
    return std::pair(target->health, is_on_disk_tier(map, *target));
  });
  return targets;
}

}  // namespace

uint64_t get_initial_page_number(uint64_t term) {
  return 1 + raft::get_incarnation(term) * kMaxPagesPerSecond;
}

uint64_t get_clock_page_number() {
  const Duration time = std::max(get_runtime().get_wall_time().time_since_epoch(), Duration{});
  return static_cast<uint64_t>(time / (Duration(1s) / int64_t{kMaxPagesPerSecond}));
}

PageLister::PageLister(ClusterConnection& connection, BlobId first_blob_id)
    : connection_(connection), shard_id_(get_shard_id(first_blob_id)) {
  for (const TargetInfo& target : connection.get_map()->targets) {
    if (target.state == TargetState::kUp)
      cursors_.push_back({target.id, {first_blob_id, kListingBlobCount}});
    else
      unread_target_ids_.insert(target.id);
  }
}

Task<> PageLister::fill_cursor(Cursor& cursor) {
  while (cursor.blobs.empty() && !cursor.is_finished) {
    const Result<ListBlobsReply> listing = co_await connection_.call_target(cursor.target_id, cursor.request);
    if (listing)
      last_recorded_blob_id_ = std::max(last_recorded_blob_id_, listing->last_page_blob_id);
    else
      unread_target_ids_.insert(cursor.target_id);
    cursor.is_finished = !listing || listing->blobs.empty();
    if (cursor.is_finished) co_return;
    for (const ListedBlob& blob : listing->blobs) {
      cursor.is_finished = get_shard_id(blob.blob_id) != shard_id_;
      if (cursor.is_finished) break;
      if (blob.is_damaged)
        last_damaged_blob_id_ = std::max(last_damaged_blob_id_, blob.blob_id);
      else
        cursor.blobs.push_back(blob);
    }
    cursor.request.first_blob_id = BlobId{to_integer(listing->blobs.back().blob_id) + 1};
  }
}

Task<std::vector<StoredPage>> PageLister::list_next_pages() {
  TaskGroup listings;
  for (Cursor& cursor : cursors_) {
    listings.spawn(fill_cursor(cursor));
    co_await listings.join(kMaxConcurrentListingCount - 1);
  }
  co_await listings.join();

  BlobId last_known_id{UINT64_MAX};
  for (const Cursor& cursor : cursors_) {
    if (!cursor.is_finished) last_known_id = std::min(last_known_id, cursor.blobs.back().blob_id);
  }
  absl::btree_map<std::pair<BlobId, uint32_t>, StoredPage> pages_by_id;
  for (Cursor& cursor : cursors_) {
    for (; !cursor.blobs.empty() && cursor.blobs.front().blob_id <= last_known_id; cursor.blobs.pop_front()) {
      const ListedBlob& blob = cursor.blobs.front();
      StoredPage& page = pages_by_id[{blob.blob_id, blob.checksum}];
      page.blob = blob;
      page.target_ids.push_back(cursor.target_id);
    }
  }
  std::vector<StoredPage> pages;
  pages.reserve(pages_by_id.size());
  for (auto& [id, page] : pages_by_id) pages.push_back(std::move(page));
  co_return pages;
}

std::string describe_targets(const ClusterMap& map, std::span<const TargetId> target_ids) {
  std::vector<std::string> names;
  for (const TargetId target_id : target_ids.first(std::min(target_ids.size(), kMaxDescribedTargetCount)))
    names.push_back(fmt::format("{} (target {})", get_server_name(map, target_id), target_id));
  if (names.size() == target_ids.size()) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names, ", "), target_ids.size() - names.size());
}

Result<std::vector<TargetId>> list_anchor_targets(const ClusterMap& map, const ChangeLogState& log) {
  const auto list_targets = [&](auto predicate) {
    std::vector<TargetId> target_ids;
    for (const TargetInfo& target : map.targets) {
      if (predicate(target)) target_ids.push_back(target.id);
    }
    return target_ids;
  };
  const auto is_announced = [&](const TargetInfo& target) {
    return !target.is_declared_lost && to_integer(target.id) <= log.announced_target_count &&
           !std::ranges::binary_search(log.unannounced_target_ids, target.id);
  };
  // If all announced targets are lost, a restore reports that it cannot read them, so any target will do.
  const bool has_announced_target = std::ranges::any_of(map.targets, is_announced);
  for (const bool is_draining : {false, true}) {
    std::vector<TargetId> anchor_ids = list_targets([&](const TargetInfo& target) {
      return target.state == TargetState::kUp && target.is_draining == is_draining &&
             (!has_announced_target || is_announced(target));
    });
    if (!anchor_ids.empty()) return anchor_ids;
  }
  if (!has_announced_target) return make_error(ErrorCode::kBusy, "no storage server is up; start one");
  return make_error(ErrorCode::kBusy, "it needs one of {}; start one, or run 'ridge server fail' for each",
                    describe_targets(map, list_targets(is_announced)));
}

std::vector<TargetId> list_targets_to_evacuate(const ClusterMap& map) {
  std::vector<TargetId> target_ids;
  for (const TargetInfo& target : map.targets) {
    if (!is_target_usable(target) && target.state != TargetState::kDown) target_ids.push_back(target.id);
  }
  return target_ids;
}

Task<Result<ByteChain>> read_page_bytes(ClusterConnection& connection, StoredPage page) {
  const ReadBlobRequest request{
      .blob_id = page.blob.blob_id, .expected_checksum = page.blob.checksum, .length = page.blob.size};
  for (const TargetId target_id : page.target_ids) {
    Result<ReadBlobReply> reply = co_await connection.call_target(target_id, request);
    if (reply && compute_checksum(reply->data) == page.blob.checksum) co_return std::move(reply->data);
  }
  co_return make_error(ErrorCode::kDataUnavailable,
                       "no target can read blob {} of the change log of shard {}", request.blob_id,
                       get_shard_id(request.blob_id));
}

Task<Result<ChangeLogPage>> read_page(ClusterConnection& connection, StoredPage page) {
  RIDGE_CO_ASSIGN(const ByteChain data, co_await read_page_bytes(connection, std::move(page)));
  co_return decode<ChangeLogPage>(data.flatten().view());
}

Task<> visit_pages(ClusterConnection& connection, PageLister& lister, PageVisitor visitor) {
  while (true) {
    const std::vector<StoredPage> pages = co_await lister.list_next_pages();
    if (pages.empty()) co_return;
    for (size_t index = 0; index < pages.size();) {
      std::vector<Task<Result<ChangeLogPage>>> reads;
      while (reads.size() < std::min(pages.size() - index, kMaxConcurrentReadCount))
        reads.push_back(read_page(connection, pages[index + reads.size()]));
      for (Result<ChangeLogPage>& page : co_await when_all(std::move(reads)))
        co_await visitor(pages[index++], std::move(page));
    }
  }
}

uint32_t count_missing_copies(const ClusterMap& map, const StoredPage& page) {
  absl::btree_set<DomainId> domain_ids = list_page_domains(map, page);
  const bool has_usable_copy = !domain_ids.empty();
  uint32_t missing_count = 0;
  for (const TargetInfo& target : map.targets) {
    if (domain_ids.size() >= kChangeLogCopyCount) break;
    if (has_usable_copy && std::ranges::count(page.conflicting_target_ids, target.id) > 0) continue;
    if (is_target_writable(target) && domain_ids.insert(target.domain_id).second) ++missing_count;
  }
  return missing_count;
}

Task<Status> store_page_copies(ClusterConnection& connection, StoredPage& page, ByteChain data,
                               std::vector<TargetId> anchor_ids) {
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  // This class may use the space that clients cannot, so a full cluster can still delete replaced blobs.
  const PutBlobRequest request{.blob_id = page.blob.blob_id,
                               .checksum = page.blob.checksum,
                               .io_class = IoClass::kResync,
                               .may_use_reserve = page.may_use_reserve,
                               .data = std::move(data)};
  std::vector<const TargetInfo*> candidates = rank_targets(*map, anchor_ids);
  Error last_error{ErrorCode::kUnreachable, "no target takes writes"};
  for (Duration timeout = kFirstPutTimeout;; timeout = std::min(2 * timeout, kMaxPutTimeout)) {
    const uint32_t missing_count = count_missing_copies(*map, page);
    if (missing_count == 0 && !page.target_ids.empty()) co_return {};
    if (!anchor_ids.empty() && page.target_ids.size() >= kMinAnchorCopyCount) co_return {};
    absl::btree_set<DomainId> domain_ids = list_page_domains(*map, page);
    std::vector<const TargetInfo*> targets;
    std::vector<Task<Result<PutBlobRequest::Reply>>> puts;
    for (const TargetInfo* target : candidates) {
      if (targets.size() == std::max(missing_count, 1U)) break;
      if (!domain_ids.insert(target->domain_id).second) continue;
      targets.push_back(target);
      puts.push_back(connection.call_target(target->id, request, {.timeout = timeout}));
    }
    if (puts.empty()) co_return anchor_ids.empty() || page.target_ids.empty() ? last_error : Status();
    const std::vector<Result<PutBlobRequest::Reply>> replies = co_await when_all(std::move(puts));
    for (size_t index = 0; index < targets.size(); ++index) {
      std::erase(candidates, targets[index]);
      if (replies[index])
        page.target_ids.push_back(targets[index]->id);
      else
        last_error = replies[index].error();
      if (replies[index].has_error_code(ErrorCode::kAlreadyExists))
        page.conflicting_target_ids.push_back(targets[index]->id);
      if (replies[index].has_error_code(ErrorCode::kTimeout) && timeout < kMaxPutTimeout &&
          connection.get_map()->find_target(targets[index]->id)->state == TargetState::kUp)
        candidates.push_back(targets[index]);
    }
  }
}

}  // namespace ridge
