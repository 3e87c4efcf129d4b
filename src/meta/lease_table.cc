#include "meta/lease_table.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/shard.h"
#include "runtime/secret_id.h"

namespace ridge {
namespace {

constexpr size_t kMaxLeaseCount = 131072;
constexpr size_t kMaxUserKeyHolderCount = kMaxLeaseCount / 8;
// Each key gets this many holders, however many the other keys have.
constexpr size_t kMinKeyHolderCount = 64;
constexpr size_t kMaxClosedKeyCount = 4096;
// A recalled key is not granted again for this many validity periods, so a busy file costs few recalls.
constexpr int kGrantBackoffPeriodCount = 5;
// Ended leases are removed, and the record is erased if no holder is valid, at this interval.
constexpr int kMaintenancePeriodCount = 5;
// Storing a holder of content leases delays an open by a log write, so its record outlasts them by this long.
constexpr int kIdleContentHolderPeriodCount = 100;

struct LeaseRecord {
  Duration wait_period{};
};

std::string make_record_key() { return make_key(KeyPrefix::kLeaseRecord); }

Error make_unknown_holder_error() {
  return {ErrorCode::kNotFound, "holder_id names no lease holder of this leader"};
}

}  // namespace

LeaseTable::LeaseTable(Leadership& leadership, const ShardOptions& options, const OpenTable& opens)
    : leadership_(leadership), options_(options), opens_(opens) {
  load_content_holders(*BackgroundTransaction(leadership_));
  const auto record = load_record<LeaseRecord>(*BackgroundTransaction(leadership_), make_record_key());
  if (record) {
    RIDGE_RECORD_BRANCH("leases of an earlier term waited out");
    has_record_ = true;
    last_valid_until_ = get_time() + record->wait_period;
    add_barrier({std::make_shared<Holder>(0, SessionId{}, last_valid_until_), 1, last_valid_until_});
    failover_barrier_ = get_last_barrier();
  }
  tasks_.spawn(maintain_record());
}

Duration LeaseTable::get_wait_period() const {
  return options_.lease_validity_period * options_.max_clock_rate_percent / 100;
}

bool LeaseTable::can_grant(LeaseKey key) const {
  if (std::max(lease_count_, keys_.size()) >= kMaxLeaseCount || !has_passed(failover_barrier_)) return false;
  if (key.kind == LeaseKind::kInode && exclusive_leases_.contains(key.inode_id)) return false;
  const auto state = keys_.find(key);
  return state == keys_.end() || get_time() >= state->second.next_grant_time;
}

std::shared_ptr<LeaseTable::Holder> LeaseTable::get_or_add_holder(HolderKey key, bool is_user_key) {
  if (const auto entry = holders_.find(key); entry != holders_.end()) {
    if (entry->second->id != 0) return entry->second;
    // Changes must still wait for the content leases of the removed holder.
    if (entry->second->is_stored) return nullptr;
  }
  if (closed_keys_.contains(key)) return nullptr;
  const size_t key_holder_count = holder_counts_[key.second];
  const size_t role_holder_count = is_user_key ? user_holder_count_ : holders_.size() - user_holder_count_;
  const bool is_at_limit =
      role_holder_count >= kMaxLeaseCount || (is_user_key && key_holder_count >= kMaxUserKeyHolderCount);
  if (is_at_limit && key_holder_count >= kMinKeyHolderCount) return nullptr;
  return add_holder(key, is_user_key);
}

std::shared_ptr<LeaseTable::Holder> LeaseTable::add_holder(HolderKey key, bool is_user_key) {
  if (const auto removed = holders_.find(key); removed != holders_.end())
    user_holder_count_ -= size_t{removed->second->is_user_key};
  else
    ++holder_counts_[key.second];
  user_holder_count_ += size_t{is_user_key};
  const auto holder = std::make_shared<Holder>(generate_secret_id(), key.first);
  holder->key_id = key.second;
  holder->is_user_key = is_user_key;
  return holders_[key] = holders_by_id_[holder->id] = holder;
}

std::optional<LeaseGrant> LeaseTable::grant_lease(RequestContext& context, LeaseKey key) {
  if (!can_grant(key)) return std::nullopt;
  const std::shared_ptr<Holder> holder =
      get_or_add_holder({context.session_id, context.caller.key_id}, context.caller.is_user_key);
  if (!holder) return std::nullopt;
  auto& leases = keys_[key].leases;
  auto* lease = std::ranges::find(leases, holder, &Lease::holder);
  if (lease == leases.end()) {
    lease = &leases.emplace_back(Lease{holder});
    ++lease_count_;
  }
  lease->end_time = get_time() + kLeaseLifetimePeriodCount * get_wait_period();
  lease->name_set_id = key.kind == LeaseKind::kAbsentNames ? header_->name_set_id : 0;
  holder->change_epoch = std::max(holder->change_epoch, header_->change_epoch);
  extend_validity(context.transaction, *holder);
  return make_grant(*holder);
}

// The client extends its period only if the reply follows a confirmation of the leadership, so the next
// leader starts its wait later than now.
void LeaseTable::extend_validity(Transaction& transaction, Holder& holder) {
  if (!is_record_committed_) {
    transaction.put(make_record_key(), encode(LeaseRecord{get_wait_period()}));
    has_record_ = true;
    record_written_.notify_all();
  }
  holder.valid_until = last_valid_until_ = get_time() + get_wait_period();
}

LeaseGrant LeaseTable::make_grant(const Holder& holder) const {
  return {holder.id, holder.get_recall_sequence(), options_.lease_validity_period};
}

uint64_t LeaseTable::find_name_set_id(const RequestContext& context, InodeId directory_id) const {
  const auto holder = holders_.find({context.session_id, context.caller.key_id});
  const auto state = keys_.find({directory_id, LeaseKind::kAbsentNames});
  if (holder == holders_.end() || holder->second->id == 0 || state == keys_.end()) return 0;
  const auto* lease = std::ranges::find(state->second.leases, holder->second, &Lease::holder);
  return lease == state->second.leases.end() ? 0 : lease->name_set_id;
}

void LeaseTable::release_holder(const RequestContext& context) {
  const HolderKey key{context.session_id, context.caller.key_id};
  if (closed_keys_.insert(key).second) closed_key_order_.push_back(key);
  if (closed_key_order_.size() > kMaxClosedKeyCount) {
    closed_keys_.erase(closed_key_order_.front());
    closed_key_order_.pop_front();
  }
  const auto holder = holders_.find(key);
  if (holder == holders_.end()) return;
  holder->second->valid_until = holder->second->contents_valid_until = TimePoint::min();
  erase_content_holder(context.transaction, key, *holder->second);
  remove_holder(*holder->second);
}

// The holder can no longer renew or acknowledge. Its leases stay until they are recalled or end.
void LeaseTable::remove_holder(Holder& holder) {
  holders_by_id_.erase(std::exchange(holder.id, 0));
  holder.changed.notify_all();
}

void LeaseTable::send_recall(Holder& holder, LeaseKey key) {
  holder.recalled_keys.push_back(key);
  holder.changed.notify_all();
  if (holder.recalled_keys.size() > kMaxLeaseCount) remove_holder(holder);
}

void LeaseTable::end_lease(LeaseKey key, const Lease& lease, bool may_be_open) {
  --lease_count_;
  if (key.kind != LeaseKind::kInode || !may_be_open) return;
  inode_release_hook_(lease.holder->session_id, key.inode_id,
                      std::max(get_time(), lease.holder->valid_until));
}

bool LeaseTable::has_lease(SessionId session_id, LeaseKey key) const {
  const auto state = keys_.find(key);
  const auto is_of_session = [&](const Lease& lease) { return lease.holder->session_id == session_id; };
  return state != keys_.end() && std::ranges::any_of(state->second.leases, is_of_session);
}

void LeaseTable::record_read(InodeId inode_id) {
  const auto barrier = inode_barriers_.find(inode_id);
  if (barrier != inode_barriers_.end()) required_barrier_ = std::max(required_barrier_, barrier->second);
}

void LeaseTable::recall_leases(LeaseKey key, bool is_for_one_name) {
  if (header_ != nullptr) changed_inode_ids_.push_back(key.inode_id);
  record_read(key.inode_id);
  const auto state = keys_.find(key);
  if (state == keys_.end()) return;
  const TimePoint now = get_time();
  for (Lease& lease : std::exchange(state->second.leases, {})) {
    Holder& holder = *lease.holder;
    if (header_ != nullptr && holder.session_id == header_->session_id) {
      const bool has_updated_cache = header_->change_epoch >= std::max<uint64_t>(holder.change_epoch, 1);
      if (is_for_one_name && (key.kind == LeaseKind::kAbsentNames ? lease.name_set_id == header_->name_set_id
                                                                  : has_updated_cache)) {
        state->second.leases.push_back(std::move(lease));
        continue;
      }
      const auto released =
          std::ranges::find(header_->released_leases, key.inode_id, &ReleasedLease::inode_id);
      if (has_updated_cache && key.kind == LeaseKind::kInode && released != header_->released_leases.end()) {
        RIDGE_RECORD_BRANCH("lease released by its holder's change");
        // The holder stopped using the lease before it sent the request, so no later open can depend on it.
        end_lease(key, lease, /*may_be_open=*/false);
        if (released->is_open) inode_release_hook_(holder.session_id, key.inode_id, now);
        continue;
      }
    }
    RIDGE_RECORD_BRANCH("lease recalled");
    end_lease(key, lease);
    state->second.next_grant_time = now + kGrantBackoffPeriodCount * options_.lease_validity_period;
    send_recall(holder, key);
    if (now >= holder.valid_until || RIDGE_IS_BUG_PLANTED("reply-before-recall")) continue;
    add_barrier({lease.holder, holder.get_recall_sequence(), holder.valid_until});
    required_barrier_ = inode_barriers_[key.inode_id] = get_last_barrier();
  }
}

void LeaseTable::recall_all_leases(InodeId inode_id) {
  for (const LeaseKind kind : {LeaseKind::kInode, LeaseKind::kPresentNames, LeaseKind::kAbsentNames}) {
    recall_leases({inode_id, kind});
  }
}

void LeaseTable::recall_all_present_names() {
  std::vector<LeaseKey> name_keys;
  for (const auto& [key, state] : keys_) {
    if (key.kind == LeaseKind::kPresentNames) name_keys.push_back(key);
  }
  // The order of `keys_` differs between processes, and a simulation must be reproducible.
  std::ranges::sort(name_keys, {}, &LeaseKey::inode_id);
  for (const LeaseKey key : name_keys) recall_leases(key);
}

void LeaseTable::begin_request(const RequestHeader& header) {
  header_ = &header;
  required_barrier_ = 0;
}

LeaseTable::Dependencies LeaseTable::finish_request(bool is_replay) {
  // A change may depend on what the request read, so it is hidden for as long.
  if (!has_passed(required_barrier_)) {
    for (const InodeId inode_id : changed_inode_ids_) inode_barriers_[inode_id] = required_barrier_;
  }
  changed_inode_ids_.clear();
  header_ = nullptr;
  Dependencies dependencies{std::max(required_barrier_, failover_barrier_),
                            std::exchange(invalidated_inode_ids_, {})};
  if (!is_replay) return dependencies;
  // A stored result does not say which inodes it changed.
  dependencies.barrier = get_last_barrier();
  auto& inode_ids = dependencies.invalidated_inode_ids;
  for (const auto& [key, invalidation] : invalidations_) {
    if (invalidation.is_pending() && (inode_ids.empty() || inode_ids.back() != key.first))
      inode_ids.push_back(key.first);
  }
  return dependencies;
}

Task<> LeaseTable::wait_for_barrier(uint64_t barrier) {
  while (!has_passed(barrier)) co_await barrier_passed_.wait();
}

void LeaseTable::add_barrier(Barrier barrier) {
  barriers_.push_back(std::move(barrier));
  if (barriers_.size() == 1) tasks_.spawn(pass_barriers());
}

Task<> LeaseTable::pass_barriers() {
  while (!barriers_.empty()) {
    const auto& [holder, recall_sequence, deadline] = barriers_.front();
    // A holder whose period ends sooner may have had no time to answer.
    const bool should_get_answer = deadline - get_time() > get_wait_period() / 4;
    while (holder->acknowledged_sequence < recall_sequence &&
           get_time() < std::min(deadline, holder->valid_until)) {
      co_await holder->changed.wait_until(deadline);
    }
    if (should_get_answer && holder->acknowledged_sequence < recall_sequence && holder->id != 0) {
      spdlog::debug("session {} has not acknowledged recall {}", holder->session_id, recall_sequence);
      RIDGE_RECORD_BRANCH("silent lease holder waited out");
    }
    barriers_.pop_front();
    ++passed_barrier_;
    barrier_passed_.notify_all();
  }
  inode_barriers_.clear();
}

Task<Result<PollRecallsReply>> LeaseTable::poll_recalls(const Identity& /*identity*/,
                                                        PollRecallsRequest request) {
  const auto entry = holders_by_id_.find(request.holder_id);
  if (entry == holders_by_id_.end()) co_return make_unknown_holder_error();
  const std::shared_ptr<Holder> holder = entry->second;
  for (const auto* recalls : {&request.unfinished_recalls, &request.unfinished_range_recalls}) {
    if (recalls->size() <= kMaxLeaseCount && std::ranges::is_sorted(*recalls)) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "unfinished_recalls or unfinished_range_recalls is not a sorted list of at most {}",
                         kMaxLeaseCount);
  }
  const uint64_t sequence = request.acknowledged_sequence;
  if (sequence > holder->get_recall_sequence()) {
    co_return make_error(ErrorCode::kInvalidArgument, "acknowledged_sequence {} is above the last recall, {}",
                         sequence, holder->get_recall_sequence());
  }
  if (request.request_number > holder->request_number) {
    holder->request_number = request.request_number;
    holder->unfinished_recalls = std::move(request.unfinished_recalls);
    finish_range_recalls(*holder, request);
  }
  for (; holder->acknowledged_sequence < sequence; ++holder->acknowledged_sequence) {
    holder->recalled_keys.pop_front();
  }
  holder->changed.notify_all();
  if (!request.should_wait) co_return PollRecallsReply{};
  const TimePoint deadline = get_time() + kLeaseLifetimePeriodCount * options_.lease_validity_period;
  while (holder->id != 0 && holder->get_recall_sequence() == sequence && get_time() < deadline) {
    co_await holder->changed.wait_until(deadline);
  }
  // A later poll has superseded this one.
  if (holder->acknowledged_sequence > sequence) co_return PollRecallsReply{};
  co_return PollRecallsReply{{holder->recalled_keys.begin(), holder->recalled_keys.end()}};
}

Task<Result<LeaseGrant>> LeaseTable::renew_leases(const Identity& identity, RenewLeasesRequest request) {
  const HolderKey key{request.session_id, identity.key_id};
  const std::shared_ptr<Holder> holder = get_or_add_holder(key, identity.role == Role::kUser);
  if (!holder) {
    co_return make_error(ErrorCode::kRefused,
                         "session {} is closed, or the shard has {} lease holders, or {} of this key",
                         request.session_id, kMaxLeaseCount, kMaxUserKeyHolderCount);
  }
  Transaction& transaction = leadership_.begin_transaction();
  if (request.is_for_contents) {
    extend_content_validity(transaction, key, *holder);
  } else {
    extend_validity(transaction, *holder);
  }
  const LeaseGrant grant = make_grant(*holder);
  co_await leadership_.commit_transaction();
  co_return grant;
}

Task<> LeaseTable::maintain_record() {
  while (true) {
    if (!has_record_ && holders_.empty() && keys_.empty()) {
      co_await record_written_.wait();
    } else {
      co_await record_written_.wait_for(kMaintenancePeriodCount * options_.lease_validity_period);
    }
    expire_leases();
    if (has_record_ && get_time() >= last_valid_until_) {
      BackgroundTransaction(leadership_)->erase(make_record_key());
      has_record_ = is_record_committed_ = false;
    } else if (has_record_ && !is_record_committed_ && !holders_.empty()) {
      leadership_.begin_transaction().get(make_record_key());
      co_await leadership_.commit_transaction();
      is_record_committed_ = true;
    }
  }
}

void LeaseTable::expire_leases() {
  range_leases_.remove_closed_writers(opens_);
  const TimePoint now = get_time();
  for (auto state = keys_.begin(); state != keys_.end();) {
    auto& leases = state->second.leases;
    const auto ended =
        std::ranges::partition(leases, [now](const Lease& lease) { return now < lease.end_time; });
    for (const Lease& lease : ended) end_lease(state->first, lease);
    leases.erase(ended.begin(), ended.end());
    const auto current = state++;
    if (leases.empty() && now >= current->second.next_grant_time) keys_.erase(current);
  }
  absl::erase_if(inode_barriers_, [this](const auto& entry) { return has_passed(entry.second); });
  absl::erase_if(invalidations_, [](const auto& entry) { return !entry.second.is_pending(); });
  absl::erase_if(exclusive_leases_, [now](const auto& entry) {
    return !entry.second.is_recalled && now >= entry.second.end_time;
  });
  absl::erase_if(holders_, [&](const auto& entry) {
    Holder& holder = *entry.second;
    const TimePoint stored_until = holder.contents_valid_until +
                                   (holder.id == 0 ? 0 : kIdleContentHolderPeriodCount) * get_wait_period();
    // The recall of a range lease needs the holder, and the next leader needs its record.
    if (now < stored_until || (holder.has_range_leases && (earlier_inode_ids_.contains(holder.session_id) ||
                                                           range_leases_.has_session(holder.session_id))))
      return false;
    if (holder.is_stored) erase_content_holder(*BackgroundTransaction(leadership_), entry.first, holder);
    // An earlier removal would look like a failover to the client, which would then renew its leases.
    if (now - kLeaseLifetimePeriodCount * get_wait_period() >= std::max(holder.valid_until, stored_until))
      remove_holder(holder);
    if (holder.id != 0) return false;
    const uint64_t key_id = entry.first.second;
    if (--holder_counts_[key_id] == 0) holder_counts_.erase(key_id);
    user_holder_count_ -= size_t{holder.is_user_key};
    return true;
  });
}

}  // namespace ridge
