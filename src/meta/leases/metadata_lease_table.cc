#include "meta/leases/metadata_lease_table.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/shard.h"

namespace ridge {
namespace {

// A recalled key is not granted again for this many validity periods, so a busy file costs few recalls.
constexpr int kGrantBackoffPeriodCount = 5;

struct LeaseRecord {
  Duration wait_period{};
};

std::string make_record_key() { return make_key(KeyPrefix::kLeaseRecord); }

}  // namespace

MetadataLeaseTable::MetadataLeaseTable(Leadership& leadership, const ShardOptions& options,
                                       HolderTable& holders, Condition& maintenance_needed)
    : leadership_(leadership), options_(options), holders_(holders), maintenance_needed_(maintenance_needed) {
  const auto record = load_record<LeaseRecord>(*BackgroundTransaction(leadership_), make_record_key());
  if (!record) return;
  RIDGE_RECORD_BRANCH("leases of an earlier term waited out");
  has_record_ = true;
  recorded_wait_period_ = record->wait_period;
  last_valid_until_ = leadership_.get_earlier_terms_end_time() + record->wait_period;
  const auto holder = std::make_shared<LeaseHolder>();
  holder->valid_until = last_valid_until_;
  add_barrier({holder, 1, last_valid_until_});
  failover_barrier_ = get_last_barrier();
}

bool MetadataLeaseTable::can_grant(LeaseKey key) const {
  if (std::max(lease_count_, keys_.size()) >= kMaxLeaseCount || !has_passed(failover_barrier_)) return false;
  const auto state = keys_.find(key);
  return state == keys_.end() || get_time() >= state->second.next_grant_time;
}

std::optional<LeaseGrant> MetadataLeaseTable::grant_lease(RequestContext& context, LeaseKey key,
                                                          bool has_kernel_cache, bool allows_open) {
  if (!can_grant(key)) return std::nullopt;
  const std::shared_ptr<LeaseHolder> holder =
      holders_.get_or_add_holder({context.session_id, context.caller.key_id}, context.caller.is_user_key);
  if (!holder) return std::nullopt;
  auto& leases = keys_[key].leases;
  auto* lease = std::ranges::find(leases, holder, &Lease::holder);
  if (lease == leases.end()) {
    lease = &leases.emplace_back(Lease{holder});
    ++lease_count_;
  }
  if (std::exchange(lease->allows_open, allows_open) && !allows_open)
    inode_release_hook_(context.session_id, key.inode_id, lease->end_time);
  lease->end_time = get_time() + kLeaseLifetimePeriodCount * holders_.get_wait_period();
  lease->name_set_id = key.kind == LeaseKind::kAbsentNames ? header_->name_set_id : 0;
  holder->change_epoch = std::max(holder->change_epoch, header_->change_epoch);
  holder->has_kernel_cache |= has_kernel_cache;
  extend_validity(context.transaction, *holder);
  return holders_.make_grant(*holder);
}

// The client extends its period only if the reply follows a confirmation of the leadership, so the next
// leader starts its wait later than now.
void MetadataLeaseTable::extend_validity(Transaction& transaction, LeaseHolder& holder) {
  const Duration wait_period =
      holders_.get_wait_period() * (1 + (holder.has_kernel_cache ? kLeaseGracePeriodCount : 0));
  if (wait_period > recorded_wait_period_) {
    recorded_wait_period_ = wait_period;
    is_record_committed_ = false;
  }
  if (!is_record_committed_) {
    transaction.put(make_record_key(), encode(LeaseRecord{recorded_wait_period_}));
    has_record_ = true;
    maintenance_needed_.notify_all();
  }
  holder.valid_until = get_time() + wait_period;
  last_valid_until_ = std::max(last_valid_until_, holder.valid_until);
}

uint64_t MetadataLeaseTable::find_name_set_id(const RequestContext& context, InodeId directory_id) const {
  const auto holder = holders_.find_holder({context.session_id, context.caller.key_id});
  const auto state = keys_.find({directory_id, LeaseKind::kAbsentNames});
  if (!holder || holder->id == 0 || state == keys_.end()) return 0;
  const auto* lease = std::ranges::find(state->second.leases, holder, &Lease::holder);
  return lease == state->second.leases.end() ? 0 : lease->name_set_id;
}

void MetadataLeaseTable::end_lease(LeaseKey key, const Lease& lease, bool may_be_open) {
  --lease_count_;
  if (key.kind != LeaseKind::kInode || !may_be_open) return;
  inode_release_hook_(
      lease.holder->session_id, key.inode_id,
      lease.allows_open ? std::optional(std::max(get_time(), lease.holder->valid_until)) : std::nullopt);
}

bool MetadataLeaseTable::has_lease(SessionId session_id, LeaseKey key) const {
  const auto state = keys_.find(key);
  const auto is_of_session = [&](const Lease& lease) { return lease.holder->session_id == session_id; };
  return state != keys_.end() && std::ranges::any_of(state->second.leases, is_of_session);
}

bool MetadataLeaseTable::allows_leased_open(InodeId inode_id) const {
  const auto state = keys_.find(LeaseKey{inode_id});
  return state != keys_.end() && std::ranges::any_of(state->second.leases, &Lease::allows_open);
}

void MetadataLeaseTable::record_read(InodeId inode_id) {
  const auto barrier = inode_barriers_.find(inode_id);
  if (barrier != inode_barriers_.end()) required_barrier_ = std::max(required_barrier_, barrier->second);
}

void MetadataLeaseTable::recall_leases(LeaseKey key, bool is_for_one_name) {
  if (header_ != nullptr) changed_inode_ids_.push_back(key.inode_id);
  record_read(key.inode_id);
  const auto state = keys_.find(key);
  if (state == keys_.end()) return;
  const TimePoint now = get_time();
  for (Lease& lease : std::exchange(state->second.leases, {})) {
    LeaseHolder& holder = *lease.holder;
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
    // Each path walk needs the permissions, and a client often sets the attributes of a directory that it
    // fills.
    const bool is_own_names_lease = key.kind == LeaseKind::kPresentNames && !is_for_one_name &&
                                    header_ != nullptr && holder.session_id == header_->session_id;
    if (key.kind != LeaseKind::kPermissions && !is_own_names_lease)
      state->second.next_grant_time = now + kGrantBackoffPeriodCount * options_.lease_validity_period;
    holders_.send_recall(holder, key);
    if (now >= holder.valid_until || RIDGE_IS_BUG_PLANTED("reply-before-recall")) continue;
    add_barrier({lease.holder, holder.get_recall_sequence(), holder.valid_until});
    required_barrier_ = inode_barriers_[key.inode_id] = get_last_barrier();
  }
}

void MetadataLeaseTable::recall_all_leases(InodeId inode_id) {
  for (const LeaseKind kind :
       {LeaseKind::kInode, LeaseKind::kPresentNames, LeaseKind::kAbsentNames, LeaseKind::kPermissions}) {
    recall_leases({inode_id, kind});
  }
}

void MetadataLeaseTable::recall_all_present_names() {
  std::vector<LeaseKey> name_keys;
  for (const auto& [key, state] : keys_) {
    if (key.kind == LeaseKind::kPresentNames || key.kind == LeaseKind::kPermissions) name_keys.push_back(key);
  }
  // The order of `keys_` differs between processes, and a simulation must be reproducible.
  std::ranges::sort(name_keys, {}, [](LeaseKey key) { return std::pair(key.inode_id, key.kind); });
  for (const LeaseKey key : name_keys) recall_leases(key);
}

void MetadataLeaseTable::recall_name_leases(InodeId directory_id, bool name_exists) {
  recall_leases({directory_id, name_exists ? LeaseKind::kPresentNames : LeaseKind::kAbsentNames},
                /*is_for_one_name=*/true);
  recall_leases({directory_id, LeaseKind::kInode});
}

void MetadataLeaseTable::begin_request(const RequestHeader& header) {
  header_ = &header;
  required_barrier_ = 0;
}

uint64_t MetadataLeaseTable::finish_request(bool is_replay) {
  // A change may depend on what the request read, so it is hidden for as long.
  if (!has_passed(required_barrier_)) {
    for (const InodeId inode_id : changed_inode_ids_) inode_barriers_[inode_id] = required_barrier_;
  }
  changed_inode_ids_.clear();
  header_ = nullptr;
  // A stored result does not say which inodes it changed.
  return is_replay ? get_last_barrier() : std::max(required_barrier_, failover_barrier_);
}

Task<> MetadataLeaseTable::wait_for_barrier(uint64_t barrier) {
  while (!has_passed(barrier)) co_await barrier_passed_.wait();
}

void MetadataLeaseTable::add_barrier(Barrier barrier) {
  barriers_.push_back(std::move(barrier));
  if (barriers_.size() == 1) tasks_.spawn(pass_barriers());
}

Task<> MetadataLeaseTable::pass_barriers() {
  while (!barriers_.empty()) {
    const auto& [holder, recall_sequence, deadline] = barriers_.front();
    // A holder whose period ends sooner may have had no time to answer.
    const bool should_get_answer = deadline - get_time() > holders_.get_wait_period() / 4;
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

void MetadataLeaseTable::expire_leases() {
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
}

Task<> MetadataLeaseTable::maintain_record() {
  if (has_record_ && get_time() >= last_valid_until_) {
    BackgroundTransaction(leadership_)->erase(make_record_key());
    has_record_ = is_record_committed_ = false;
    recorded_wait_period_ = {};
  } else if (has_record_ && !is_record_committed_ && holders_.get_holder_count() > 0) {
    const Duration wait_period = recorded_wait_period_;
    leadership_.begin_transaction().get(make_record_key());
    co_await leadership_.commit_transaction();
    is_record_committed_ = wait_period == recorded_wait_period_;
  }
}

}  // namespace ridge
