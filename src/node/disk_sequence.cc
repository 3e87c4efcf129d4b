#include "node/disk_sequence.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "cluster/leader_locator.h"
#include "node/meta_directory.h"
#include "node/server_connection.h"
#include "runtime/checksummed_file.h"
#include "runtime/repeated_read.h"

namespace ridge {
namespace {

constexpr size_t kWitnessCount = 9;
// A smaller group cannot omit a voter from a restart proof.
constexpr int64_t kMinMetaNodeCount = 4;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kUpdateInterval = 1s;
// The answer of a slow voter is better evidence than that of the witnesses. A client's call fails after 60 s.
constexpr Duration kSilentVoterTimeout = 30s;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kWriteTimeout = 5s;
constexpr size_t kMaxFormerWitnessCount = 4 * kWitnessCount;
// A witness stores a sequence about a second after its reply.
constexpr uint32_t kFormerWitnessReplyCount = 5;
constexpr CallOptions kCallOptions{.timeout = 2s};

WitnessAddress make_witness_address(const ClusterMap& map, const TargetInfo& target) {
  WitnessAddress witness{target.id, target.address};
  if (!is_feature_enabled(Feature::kFormatVersion6, map.format_version)) return witness;
  for (const TargetInfo& other : map.targets) {
    if (other.server_id == target.server_id && other.address != target.address)
      add_unique_address(witness.other_addresses, other.address);
  }
  return witness;
}

}  // namespace

std::vector<WitnessAddress> select_witnesses(const ClusterMap& map) {
  absl::btree_set<ServerId> server_ids;
  absl::btree_map<DomainId, size_t> server_counts;
  absl::btree_multimap<size_t, const TargetInfo*> targets_by_index_in_domain;
  // The storage servers may lose power long before the metadata nodes do. No witness learns of the disks that
  // are written meanwhile, so the server that ran longest is no better than the others.
  const bool may_use_failed = std::ranges::count(map.targets, TargetState::kUp, &TargetInfo::state) == 0;
  const auto get_rank = [](const TargetInfo& target) -> size_t {
    return target.state == TargetState::kFailed ? 2 : target.is_draining;
  };
  for (size_t rank = 0; rank <= (may_use_failed ? 2 : 1); ++rank) {
    for (const TargetInfo& target : map.targets) {
      if (get_rank(target) != rank || target.is_declared_lost || !server_ids.insert(target.server_id).second)
        continue;
      targets_by_index_in_domain.emplace(rank * map.targets.size() + server_counts[target.domain_id]++,
                                         &target);
    }
  }
  std::vector<WitnessAddress> witnesses;
  for (const auto& [index, target] : targets_by_index_in_domain) {
    if (witnesses.size() < kWitnessCount) witnesses.push_back(make_witness_address(map, *target));
  }
  return witnesses;
}

DiskSequence::DiskSequence(const MetaNodeOptions& options, MetaNodeId node_id, uint32_t thread_index,
                           ReplicaHost& host, const std::unique_ptr<ClusterConnection>& connection)
    : path_(get_thread_directory(options, thread_index) + "/disk-sequence"),
      node_id_(node_id),
      thread_index_(thread_index),
      host_(host),
      connection_(connection),
      client_(derive_server_key(options.node), options.node.transport) {}

Task<> DiskSequence::maintain_sequence() {
  if (const Status status = co_await load_record(); !status && status.error().code != ErrorCode::kNotFound)
    spdlog::warn("metadata thread {} knows no witnesses: {}", thread_index_, status.error().message);
  TaskGroup updates;
  co_await recover_logs(updates);
  if (!has_started_updates_) updates.spawn(run_updates());
  co_await updates.join();
}

Task<Status> DiskSequence::load_record() {
  RIDGE_CO_ASSIGN(const std::string payload,
                  co_await repeat_failed_read([this] { return read_checksummed_file(path_); }));
  RIDGE_CO_ASSIGN(record_, decode<Record>(payload));
  co_return {};
}

// The witnesses judge the disk before its sequence rises, because that hides its age. It must rise as soon as
// one log is current, because that group acknowledges changes which an earlier copy of the disk lacks.
Task<> DiskSequence::recover_logs(TaskGroup& updates) {
  const std::vector<SavedLog> saved_logs = record_.current_logs;
  const TimePoint confirmation_time = get_time() + kSilentVoterTimeout;
  TimePoint query_time = get_time();
  for (TimePoint warning_time = confirmation_time;
       !std::ranges::all_of(host_.list_logs(), &LogStatus::is_current); co_await sleep_for(kPollInterval)) {
    const bool needs_updates =
        !has_started_updates_ && std::ranges::any_of(host_.list_logs(), &LogStatus::is_current);
    const bool may_confirm = get_time() >= confirmation_time;
    if (record_.witnesses.empty() || get_time() < query_time || !(needs_updates || may_confirm)) continue;
    const Status status = co_await confirm_logs(may_confirm ? saved_logs : std::vector<SavedLog>());
    if (status && may_confirm) co_return;
    if (needs_updates && status.has_error_code(ErrorCode::kConflict)) {
      spdlog::warn("metadata thread {} needs all voters: {}", thread_index_, status.error().message);
      co_return;  // The later records list only the logs that have recovered.
    }
    if (needs_updates && status) {
      has_started_updates_ = true;
      judged_logs_ = saved_logs;
      updates.spawn(run_updates());
    }
    query_time = get_time() + kUpdateInterval;
    if (status || get_time() < warning_time) continue;
    spdlog::warn("metadata thread {} needs all voters: {}", thread_index_, status.error().message);
    warning_time = get_time() + kWarningInterval;
  }
}

Task<Status> DiskSequence::confirm_logs(std::vector<SavedLog> saved_logs) {
  std::vector<Task<Result<Reply>>> calls;
  calls.reserve(record_.witnesses.size());
  for (const WitnessAddress& witness : record_.witnesses)
    calls.push_back(call_witness(witness, make_request(record_.sequence)));
  std::vector<std::string> silent_addresses;
  size_t primary_reply_count = 0;
  absl::btree_map<ShardId, uint64_t> incarnations;
  const std::vector<Result<Reply>> replies = co_await when_all(std::move(calls));
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) {
      silent_addresses.push_back(format_address(record_.witnesses[index].address));
      continue;
    }
    primary_reply_count +=
        std::ranges::count(record_.primary_witness_ids, record_.witnesses[index].target_id);
    for (const auto& [shard_id, incarnation] : replies[index]->incarnations)
      incarnations[shard_id] = std::max(incarnations[shard_id], incarnation);
  }
  if (witnessed_sequence_ > record_.sequence && !RIDGE_IS_BUG_PLANTED("witnesses-confirm-old-disk")) {
    RIDGE_RECORD_BRANCH("a witness found an old disk");
    co_return make_error(ErrorCode::kConflict, "its disk is old: {} has sequence {}, but a witness has {}",
                         path_, record_.sequence, witnessed_sequence_);
  }
  // The failed witnesses may have been dead for long, so they must not outvote the others.
  const bool has_majority = 2 * silent_addresses.size() < replies.size() ||
                            2 * primary_reply_count > record_.primary_witness_ids.size();
  if (!has_majority && !RIDGE_IS_BUG_PLANTED("witness-minority-suffices")) {
    co_return make_error(ErrorCode::kUnreachable, "{} of its {} witnesses do not answer: {}",
                         silent_addresses.size(), replies.size(), fmt::join(silent_addresses, ", "));
  }
  if (saved_logs.empty()) co_return {};
  RIDGE_RECORD_BRANCH("witnesses confirmed a disk");
  spdlog::info("metadata thread {}: {} of {} witnesses confirm that its disk is not old", thread_index_,
               replies.size() - silent_addresses.size(), replies.size());
  if (RIDGE_IS_BUG_PLANTED("witnesses-ignore-override")) incarnations.clear();
  for (const auto& [shard_id, committed_index] : saved_logs)
    host_.confirm_log(shard_id, committed_index, incarnations[shard_id]);
  co_return {};
}

Task<> DiskSequence::run_updates() {
  bool has_failed = false;
  for (TimePoint update_time = get_time();; co_await sleep_for(kPollInterval)) {
    Record record{std::max(record_.sequence, witnessed_sequence_) + 1, get_witnesses()};
    record.former_witnesses = list_former_witnesses(record.witnesses);
    record.primary_witness_ids = list_primary_witness_ids(record.witnesses);
    if (record.witnesses.empty() && record.former_witnesses.empty() && record_.former_witnesses.empty())
      continue;
    for (const LogStatus& log : host_.list_logs()) {
      const auto judged_log = std::ranges::find(judged_logs_, log.shard_id, &SavedLog::shard_id);
      if (log.is_current)
        record.current_logs.push_back({log.shard_id, log.committed_index});
      else if (judged_log != judged_logs_.end())
        record.current_logs.push_back(*judged_log);
      // A replica that is deleted and created again must not inherit the judgement.
      if (log.is_current && judged_log != judged_logs_.end()) judged_logs_.erase(judged_log);
    }
    const bool is_urgent = record.witnesses != record_.witnesses || witnessed_sequence_ > record_.sequence ||
                           !std::ranges::equal(record.current_logs, record_.current_logs, {},
                                               &SavedLog::shard_id, &SavedLog::shard_id);
    if (get_time() < update_time && (has_failed || !is_urgent)) continue;
    update_time = get_time() + kUpdateInterval;
    const Status status = co_await advance_sequence(std::move(record));
    if (!status && !has_failed) {
      spdlog::warn("cannot write {} now, so the witnesses take this disk for old: {}", path_,
                   status.error().message);
    }
    has_failed = !status;
  }
}

const std::vector<WitnessAddress>& DiskSequence::get_witnesses() {
  if (!connection_) return record_.witnesses;
  const ClusterMap& map = *connection_->get_map();
  if (std::exchange(selection_epoch_, map.epoch) == map.epoch) return selected_witnesses_;
  selected_witnesses_.clear();
  if (std::ranges::count(map.meta_nodes, false, &MetaNodeInfo::is_removed) >= kMinMetaNodeCount) {
    selected_witnesses_ = select_witnesses(map);
    if (selected_witnesses_.empty()) selected_witnesses_ = record_.witnesses;
  }
  return selected_witnesses_;
}

std::vector<TargetId> DiskSequence::list_primary_witness_ids(
    const std::vector<WitnessAddress>& witnesses) const {
  if (!connection_) return record_.primary_witness_ids;
  const ClusterMap& map = *connection_->get_map();
  if (!is_feature_enabled(Feature::kFormatVersion6, map.format_version)) return {};
  std::vector<TargetId> ids;
  for (const WitnessAddress& witness : witnesses) {
    const TargetInfo* target = map.find_target(witness.target_id);
    if (target != nullptr && target->state != TargetState::kFailed) ids.push_back(target->id);
  }
  return ids.empty() ? record_.primary_witness_ids : ids;
}

// The most recent ones come first.
std::vector<WitnessAddress> DiskSequence::list_former_witnesses(
    const std::vector<WitnessAddress>& witnesses) const {
  std::vector<WitnessAddress> former_witnesses = record_.witnesses;
  for (const WitnessAddress& witness : record_.former_witnesses) {
    const auto count = former_witness_reply_counts_.find(witness.target_id);
    if (count == former_witness_reply_counts_.end() || count->second < kFormerWitnessReplyCount)
      former_witnesses.push_back(witness);
  }
  // A target that has a new address is no longer at the one that a copy would ask.
  std::erase_if(former_witnesses, [&](const WitnessAddress& witness) {
    return std::ranges::count(witnesses, witness.target_id, &WitnessAddress::target_id) > 0;
  });
  if (former_witnesses.size() > kMaxFormerWitnessCount) former_witnesses.resize(kMaxFormerWitnessCount);
  return former_witnesses;
}

// The witnesses get the sequence even if the write fails or hangs. The logs still acknowledge changes, so a
// copy of the disk from that time must not pass for current.
Task<Status> DiskSequence::advance_sequence(Record record) {
  TaskGroup timer;
  timer.spawn(notify_witnesses_if_overdue(record));
  const Status status = co_await write_checksummed_file(path_, encode(record));
  notify_witnesses(record);
  if (status) record_ = std::move(record);
  absl::erase_if(former_witness_reply_counts_, [this](const auto& pair) {
    return std::ranges::count(record_.former_witnesses, pair.first, &WitnessAddress::target_id) == 0;
  });
  co_return status;
}

void DiskSequence::notify_witnesses(const Record& record) {
  const RecordDiskSequenceRequest request = make_request(record.sequence);
  for (const auto* witnesses : {&record.witnesses, &record.former_witnesses}) {
    for (const WitnessAddress& witness : *witnesses) notifications_.spawn(notify_witness(witness, request));
  }
}

Task<> DiskSequence::notify_witnesses_if_overdue(const Record& record) {
  for (;;) {
    co_await sleep_for(kWriteTimeout);
    notify_witnesses(record);
  }
}

RecordDiskSequenceRequest DiskSequence::make_request(uint64_t sequence) const {
  RecordDiskSequenceRequest request{node_id_, thread_index_, sequence};
  for (const LogStatus& log : host_.list_logs()) {
    if (log.committed_incarnation != 0)
      request.incarnations.push_back({log.shard_id, log.committed_incarnation});
  }
  return request;
}

Task<Result<DiskSequence::Reply>> DiskSequence::call_witness(WitnessAddress witness,
                                                             RecordDiskSequenceRequest request) {
  Result<Reply> reply =
      co_await client_.call(witness.address, get_witness_route(witness.target_id), request, kCallOptions);
  for (const Address& address : witness.other_addresses) {
    if (!reply.has_error_code(ErrorCode::kNotLeader)) break;  // The error of a thread without that target.
    reply = co_await client_.call(address, get_witness_route(witness.target_id), request, kCallOptions);
  }
  if (reply) witnessed_sequence_ = std::max(witnessed_sequence_, reply->sequence);
  co_return reply;
}

Task<> DiskSequence::notify_witness(WitnessAddress witness, RecordDiskSequenceRequest request) {
  const Result<Reply> reply = co_await call_witness(witness, std::move(request));
  if (reply && std::ranges::count(record_.former_witnesses, witness) > 0)
    ++former_witness_reply_counts_[witness.target_id];
  else
    former_witness_reply_counts_.erase(witness.target_id);
}

}  // namespace ridge
