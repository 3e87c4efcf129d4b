#include "replica/digest_checker.h"

namespace ridge {
namespace {

// The interval between checks is at least this multiple of the time that the last digest took.
constexpr int kIntervalFactor = 1000;
// Bounds both the running checks and the finished digests.
constexpr size_t kMaxDigestCount = 16;

}  // namespace

DigestChecker::DigestChecker(ReplicaContext& context, ShardId shard_id, raft::Node& node, GroupStore& store)
    : context_(context), shard_id_(shard_id), node_(node), store_(store) {
  schedule_check({});
}

void DigestChecker::schedule_check(Duration interval) {
  interval = std::clamp(interval, context_.options.min_digest_interval, context_.options.max_digest_interval);
  next_check_time_ = get_time() + get_random_duration(interval / 2, interval);
}

void DigestChecker::tick() {
  if (!node_.is_leader() || node_.is_transferring_leadership()) return;
  if (checks_.size() > 0 || get_time() < next_check_time_) return;
  node_.append_digest_point();
  schedule_check({});
}

DigestChecker::PendingCopy DigestChecker::request_copy() {
  context_.request_processing(shard_id_);
  return pending_copies_[node_.append_digest_point()] = std::make_shared<std::optional<GroupCopy>>();
}

Task<Result<DigestChecker::PendingCopy>> DigestChecker::take_unconfirmed_copy() {
  auto copy = std::make_shared<std::optional<GroupCopy>>(std::in_place, context_, shard_id_, store_);
  GroupCopy second_copy(context_, shard_id_, store_);
  RIDGE_CO_ASSIGN(const GroupDigest digest, co_await second_copy.compute_digest());
  (*copy)->set_expected_digest(digest);
  co_return copy;
}

void DigestChecker::handle_digest_point() {
  const raft::Position position = store_.get_applied().position;
  if (const auto copy = pending_copies_.find(position); copy != pending_copies_.end())
    copy->second->emplace(context_, shard_id_, store_);
  pending_copies_.erase(pending_copies_.begin(), pending_copies_.upper_bound(position));
  if (checks_.size() < kMaxDigestCount) checks_.spawn(check_digest());
}

Task<> DigestChecker::check_digest() {
  GroupCopy copy(context_, shard_id_, store_);
  const raft::Position position = copy.get_metadata().position;
  while (digests_.size() >= kMaxDigestCount) digests_.erase(digests_.begin());
  digests_[position] = std::nullopt;
  const TimePoint start_time = get_time();
  const Result<GroupDigest> digest = co_await copy.compute_digest();
  if (!digest) co_return context_.report_status(digest.error());
  digests_[position] = *digest;
  schedule_check(kIntervalFactor * (get_time() - start_time));
  context_.report_status(co_await copy.compare_with_majority());
}

Result<GetDigestRequest::Reply> DigestChecker::get_digest(raft::Position position) const {
  if (const auto digest = digests_.find(position); digest != digests_.end())
    return GetDigestRequest::Reply{digest->second};
  return make_error(node_.get_applied_index() < position.index ? ErrorCode::kBusy : ErrorCode::kNotFound,
                    "group {} has no digest at entry {}", shard_id_, position.index);
}

}  // namespace ridge
