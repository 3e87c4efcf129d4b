#include "meta/trash/trash_trimmer.h"

#include <spdlog/spdlog.h>

#include "cluster/trash_space.h"
#include "layout/pools.h"
#include "meta/trash/trash_table.h"

namespace ridge {
namespace {

using Survey = SurveyTrashRequest::Reply;

// The first round frees this fraction of its targets' capacity. Each consecutive one frees twice as much.
constexpr uint64_t kFirstRoundDivisor = 100;
constexpr int kMaxDoublingCount = 7;
// A round is consecutive if it starts this soon after the previous one.
constexpr Duration kMaxRoundGap = 3s;
constexpr Duration kDeletionPollInterval = 250ms;
// For this long after a round, a writer that does not know it may have failed before its deletions.
constexpr Duration kWriterRetryDelay = 1s;
// A writer gets a reply after this time, and the round continues.
constexpr Duration kMaxRoundWait = 2s;
// The map's free space is approximate, so a target counts as nearly full with this fraction of its capacity.
constexpr uint64_t kNearlyFullDivisor = 8;

bool may_purge_for_target(const TargetInfo* target, PoolId pool_id) {
  return target != nullptr && target->pool_id == pool_id && is_target_writable(*target) &&
         target->available_bytes <= std::max(target->capacity_bytes / kNearlyFullDivisor, 2 * kChunkSize);
}

WallTime get_removal_time(const TrashedFile& file) {
  return file.removal_time != WallTime() ? file.removal_time : file.deletion_time;
}

// Adds the oldest files of `surveys` to `requests` until they have `byte_count` bytes, and makes each request
// continue at its first remaining file. Returns the selected bytes.
uint64_t select_oldest_files(std::span<const Survey> surveys, uint64_t byte_count,
                             std::span<SurveyTrashRequest> requests) {
  struct Candidate {
    WallTime removal_time;
    size_t survey_index = 0;
    TrashedFile file;
  };
  std::vector<Candidate> candidates;
  WallTime end_time = WallTime::max();  // A shard's next page may have files from this time on.
  for (size_t index = 0; index < surveys.size(); ++index) {
    // It never decreases within a shard, so the selected files are a prefix of `oldest_files`.
    WallTime removal_time = WallTime::min();
    for (const TrashedFile& file : surveys[index].oldest_files) {
      removal_time = std::max(removal_time, get_removal_time(file));
      candidates.push_back({removal_time, index, file});
    }
    requests[index].purged_files.clear();
    requests[index].first_file = surveys[index].next_file.value_or(TrashedFile{WallTime::max()});
    end_time = std::min(end_time, std::max(removal_time, get_removal_time(requests[index].first_file)));
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::removal_time);
  uint64_t selected_bytes = 0;
  for (const auto& [removal_time, index, file] : candidates) {
    if (selected_bytes >= byte_count || removal_time > end_time) break;
    selected_bytes += file.stored_bytes;
    requests[index].purged_files.push_back(file);
  }
  for (size_t index = 0; index < surveys.size(); ++index) {
    if (const size_t count = requests[index].purged_files.size(); count < surveys[index].oldest_files.size())
      requests[index].first_file = surveys[index].oldest_files[count];
  }
  return selected_bytes;
}

}  // namespace

Task<Survey> TrashTrimmer::survey_shard(ShardId shard_id, SurveyTrashRequest request) {
  auto reply =
      co_await with_timeout(kTrashSurveyTimeout, shard_.get_connection().call_shard(shard_id, request));
  co_return (reply && *reply) ? std::move(**reply) : Survey();
}

Task<TrashTrimmer::PurgeResult> TrashTrimmer::purge_oldest_files(PoolId pool_id,
                                                                 std::vector<TargetId> target_ids,
                                                                 uint64_t demanded_bytes) {
  std::vector<SurveyTrashRequest> requests(shard_.get_map().get_shard_count(),
                                           {.pool_id = pool_id, .target_ids = target_ids});
  PurgeResult result;
  while (true) {
    std::vector<Task<Survey>> calls;
    calls.reserve(requests.size());
    for (uint32_t index = 0; index < requests.size(); ++index)
      calls.push_back(survey_shard(ShardId{index + 1}, requests[index]));
    const std::vector<Survey> surveys = co_await when_all(std::move(calls));
    uint64_t stored_bytes = 0;
    for (const Survey& survey : surveys) stored_bytes += survey.stored_bytes;
    result.stored_bytes = stored_bytes + result.purged_bytes;
    const uint64_t byte_count =
        target_ids.empty() ? stored_bytes - std::min(stored_bytes, get_trash_limit(shard_.get_map(), pool_id))
                           : demanded_bytes - std::min(demanded_bytes, result.purged_bytes);
    const uint64_t selected_bytes = select_oldest_files(surveys, byte_count, requests);
    result.purged_bytes += selected_bytes;
    for (uint32_t index = 0; index < requests.size(); ++index) {
      if (!requests[index].purged_files.empty()) result.shard_ids.insert(ShardId{index + 1});
    }
    const bool has_next_page =
        std::ranges::any_of(surveys, [](const Survey& survey) { return survey.next_file.has_value(); });
    if (byte_count == 0 || (selected_bytes == 0 && !has_next_page)) break;
  }
  if (result.purged_bytes > 0) {
    spdlog::info(
        "purged the oldest {} bytes of the trash of pool {} before their expiry, for {}", result.purged_bytes,
        get_pool_name(shard_.get_map(), pool_id),
        target_ids.empty() ? "its limit" : fmt::format("a write to {} full targets", target_ids.size()));
  }
  co_return result;
}

Task<uint64_t> TrashTrimmer::enforce_limit(PoolId pool_id) {
  Pool& pool = pools_[pool_id];
  const TimePoint arrival_time = get_time();
  const Semaphore::Permit permit = co_await pool.mutex.acquire();
  // Concurrent requests share a survey.
  if (pool.survey_time > arrival_time) co_return pool.stored_bytes;
  const TimePoint start_time = get_time();
  pool.stored_bytes = (co_await purge_oldest_files(pool_id, {}, 0)).stored_bytes;
  pool.survey_time = start_time;
  co_return pool.stored_bytes;
}

void TrashTrimmer::set_phase(std::span<const TargetId> target_ids, RoundPhase phase) {
  for (const TargetId target_id : target_ids) rounds_[target_id].phase = phase;
  phase_changed_.notify_all();
}

Task<> TrashTrimmer::wait_for_deletions(std::set<ShardId> shard_ids) {
  ClusterConnection& connection = shard_.get_connection();
  if (!is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version)) {
    while ((co_await get_space_activity(connection)).is_deleting) co_await sleep_for(kDeletionPollInterval);
    co_return;
  }
  std::vector<Task<Result<EmptyReply>>> calls;
  calls.reserve(shard_ids.size());
  for (const ShardId shard_id : shard_ids)
    calls.push_back(connection.call_shard(shard_id, WaitForDeletionsRequest()));
  co_await when_all(std::move(calls));
}

Task<> TrashTrimmer::run_round(PoolId pool_id, std::vector<TargetId> target_ids) {
  const TimePoint start_time = get_time();
  uint64_t demanded_bytes = 1;
  for (const TargetId target_id : target_ids) {
    TargetRounds& rounds = rounds_[target_id];
    if (start_time > rounds.end_time + kMaxRoundGap) rounds.round_count = 0;
    demanded_bytes += (shard_.get_map().find_target(target_id)->capacity_bytes / kFirstRoundDivisor)
                      << rounds.round_count;
  }
  PurgeResult result = co_await purge_oldest_files(pool_id, target_ids, demanded_bytes);
  if (result.purged_bytes == 0) {
    // The result lasts as long as the search did, so that the writers get it and searches leave pauses.
    for (const TargetId target_id : target_ids)
      rounds_[target_id].empty_until = get_time() + (get_time() - start_time);
    co_return set_phase(target_ids, RoundPhase::kIdle);
  }
  set_phase(target_ids, RoundPhase::kDeleting);
  co_await with_timeout(WaitForDeletionsRequest::kMaxWait, wait_for_deletions(std::move(result.shard_ids)));
  ++round_id_;
  for (const TargetId target_id : target_ids) {
    TargetRounds& rounds = rounds_[target_id];
    rounds.round_count = std::min(rounds.round_count + 1, kMaxDoublingCount);
    rounds.end_time = get_time();
    rounds.round_id = round_id_;
  }
  set_phase(target_ids, RoundPhase::kIdle);
}

Task<bool> TrashTrimmer::free_target_space(PoolId pool_id, std::vector<TargetId> target_ids,
                                           uint64_t known_round_id) {
  const TimePoint arrival_time = get_time();
  const auto has_phase = [&](RoundPhase phase) {
    return std::ranges::any_of(target_ids, [&](TargetId id) { return rounds_[id].phase == phase; });
  };
  const auto has_new_space = [&](TargetId id) {
    return rounds_[id].round_id > known_round_id && arrival_time < rounds_[id].end_time + kWriterRetryDelay;
  };
  do {
    std::erase_if(target_ids, [&](TargetId id) { return rounds_[id].empty_until >= arrival_time; });
    if (target_ids.empty()) co_return false;
    if (std::ranges::any_of(target_ids, has_new_space)) co_return true;
    if (has_phase(RoundPhase::kSelecting) || has_phase(RoundPhase::kDeleting)) continue;
    set_phase(target_ids, RoundPhase::kSelecting);
    tasks_.spawn(run_round(pool_id, target_ids));
  } while (co_await phase_changed_.wait_until(arrival_time + kMaxRoundWait));
  co_return true;
}

Task<Result<TrimTrashRequest::Reply>> TrashTrimmer::trim_pool(const Identity& /*identity*/,
                                                              TrimTrashRequest request) {
  const PoolId pool_id = request.pool_id;
  if (shard_.get_id() != kTrashLimitShard || find_pool(shard_.get_map(), pool_id) == nullptr) {
    co_return make_error(ErrorCode::kInvalidArgument, "shard {} does not limit the trash of pool {}",
                         shard_.get_id(), pool_id);
  }
  std::vector<TargetId>& target_ids = request.full_target_ids;
  std::erase_if(target_ids, [&](TargetId id) {
    return !may_purge_for_target(shard_.get_map().find_target(id), pool_id);
  });
  if (target_ids.empty()) {
    // A writer retries until the map shows its targets as full.
    const uint64_t stored_bytes = co_await enforce_limit(pool_id);
    co_return TrimTrashRequest::Reply{stored_bytes, stored_bytes > 0};
  }
  std::ranges::sort(target_ids);
  target_ids.erase(std::ranges::unique(target_ids).begin(), target_ids.end());
  const bool may_gain_space =
      co_await free_target_space(pool_id, std::move(target_ids), request.known_round_id);
  const bool has_round_ids = is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version);
  co_return TrimTrashRequest::Reply{0, may_gain_space, has_round_ids ? round_id_ : 0};
}

}  // namespace ridge
