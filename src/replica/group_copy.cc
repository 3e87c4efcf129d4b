#include "replica/group_copy.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/simulation_hooks.h"
#include "replica/write_list.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// How long a voter may take to reach a digest point. The computation after it has no timeout.
constexpr Duration kApplyTimeout = 10s;

}  // namespace

GroupCopy::GroupCopy(ReplicaContext& context, ShardId shard_id, GroupStore& store)
    : context_(context),
      shard_id_(shard_id),
      metadata_(store.get_applied()),
      snapshot_(store.take_snapshot()) {}

Task<Result<StoreSnapshot::Part>> GroupCopy::read_part() {
  Result<StoreSnapshot::Part> part = co_await snapshot_->read_part(context_.options.fragment_bytes);
  if (!part) {
    context_.report_status(part.error());
    co_return part;
  }
  RIDGE_CO_TRY(visit_writes(part->write_list, [this](std::string_view key, auto value) {
    ++digest_.key_count;
    for (const std::string_view text : {key, value.value_or("")})
      digest_.hash = XXH3_64bits_withSeed(text.data(), text.size(), digest_.hash);
  }));
  co_return part;
}

Task<Result<StoreSnapshot::Part>> GroupCopy::read_verified_part(MetaNodeId receiver_id) {
  RIDGE_CO_ASSIGN(StoreSnapshot::Part part, co_await read_part());
  const auto can_confirm = [&](const GroupMember& voter) {
    return voter.id != context_.options.self.id && voter.id != receiver_id;
  };
  if (!part.is_last || std::ranges::none_of(metadata_.configuration.voters, can_confirm) ||
      RIDGE_IS_BUG_PLANTED("unverified-snapshot")) {
    co_return part;
  }
  const std::vector<GroupDigest> digests = co_await fetch_digests(receiver_id);
  if (std::ranges::count(digests, digest_) > 0) co_return part;
  if (digests.empty()) {
    co_return make_error(ErrorCode::kUnreachable,
                         "no other replica of group {} has reported its digest at entry {}", shard_id_,
                         metadata_.position.index);
  }
  RIDGE_RECORD_BRANCH("copy of a group refused for its digest");
  co_return make_mismatch_error(digests.front());
}

Task<Result<GroupDigest>> GroupCopy::compute_digest() {
  while (true) {
    RIDGE_CO_ASSIGN(const StoreSnapshot::Part part, co_await read_part());
    if (part.is_last) co_return digest_;
  }
}

Task<Status> GroupCopy::compare_with_majority() {
  std::vector<GroupDigest> digests;
  TaskGroup calls;
  for (const GroupMember& voter : metadata_.configuration.voters) calls.spawn(collect_digest(voter, digests));
  co_await calls.join();
  std::erase(digests, digest_);
  for (const GroupDigest& digest : digests) {
    if (std::ranges::count(digests, digest) > std::ssize(metadata_.configuration.voters) / 2)
      co_return make_mismatch_error(digest);
  }
  if (!digests.empty()) spdlog::warn("{}", make_mismatch_error(digests.front()).message);
  co_return {};
}

Task<Result<GroupDigest>> GroupCopy::fetch_digest(GroupMember voter) {
  const GetDigestRequest request{voter.id, shard_id_, metadata_.position};
  const TimePoint deadline = get_time() + kApplyTimeout;
  for (Backoff backoff(10ms, 1s);; co_await backoff.wait()) {
    const auto reply = co_await context_.client.call(context_.resolve_address(voter), kReplicaRoute, request);
    if (reply && reply->digest) co_return *reply->digest;
    if (!reply && (reply.has_error_code(ErrorCode::kNotFound) || get_time() >= deadline))
      co_return reply.error();
  }
}

Task<> GroupCopy::collect_digest(GroupMember voter, std::vector<GroupDigest>& digests) {
  if (voter.id == context_.options.self.id) co_return;
  if (const Result<GroupDigest> digest = co_await fetch_digest(std::move(voter))) digests.push_back(*digest);
}

Task<std::vector<GroupDigest>> GroupCopy::fetch_digests(MetaNodeId excluded_id) {
  if (expected_digest_) co_return std::vector{*expected_digest_};
  std::vector<GroupDigest> digests;
  TaskGroup calls;
  for (const GroupMember& voter : metadata_.configuration.voters) {
    if (voter.id != excluded_id) calls.spawn(collect_digest(voter, digests));
  }
  while (calls.size() > 0 && std::ranges::count(digests, digest_) == 0) co_await calls.join(calls.size() - 1);
  co_return digests;
}

Error GroupCopy::make_mismatch_error(const GroupDigest& other_digest) const {
  return make_error(
      ErrorCode::kCorrupt,
      "the replicas of group {} differ at entry {}: metadata node {} has {} keys with hash {:016x}, and "
      "another has {} keys with hash {:016x}",
      shard_id_, metadata_.position.index, context_.options.self.id, digest_.key_count, digest_.hash,
      other_digest.key_count, other_digest.hash);
}

}  // namespace ridge
