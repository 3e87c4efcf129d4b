#include "fuse/anonymous_lookups.h"

#include <algorithm>

namespace ridge {
namespace {

// A pause of the mount counts as one tick.
constexpr Duration kTickInterval = 200ms;
constexpr uint64_t kLifetimeTickCount = 10;
constexpr Duration kRetryTimeout = 1s;

}  // namespace

void AnonymousLookups::record_lookup(NodeId parent_id, const Link& link, const Attributes& attributes,
                                     bool is_atomic) {
  std::vector<Record>& records = records_[attributes.inode_id];
  std::erase_if(records,
                [&](const Record& record) { return record.parent_id == parent_id && record.link == link; });
  records.push_back({parent_id,
                     link,
                     is_atomic ? std::optional(attributes.change_time) : std::nullopt,
                     {++sequence_, tick_}});
  if (tasks_.size() == 0) tasks_.spawn(expire_records());
}

void AnonymousLookups::record_exclusive_request(NodeId directory_id) {
  if (!records_.empty()) exclusive_requests_[directory_id] = {++sequence_, tick_};
}

std::vector<Link> AnonymousLookups::list_earlier_links(const Link& link, const Attributes& attributes) const {
  std::vector<Link> links;
  const auto entry = records_.find(attributes.inode_id);
  if (entry == records_.end()) return links;
  for (const Record& record : entry->second) {
    // A rename sets the change time.
    if (record.link == link || record.change_time == attributes.change_time) continue;
    const auto request = exclusive_requests_.find(record.parent_id);
    if (request == exclusive_requests_.end() || request->second.sequence < record.stamp.sequence)
      links.push_back(record.link);
  }
  return links;
}

void AnonymousLookups::record_getattr(InodeId directory_id) {
  if (const auto entry = refused_inode_ids_.extract(directory_id)) {
    for (const InodeId inode_id : entry.mapped()) erase_lookups(inode_id);
  }
}

Task<> AnonymousLookups::wait_for_expiry(InodeId inode_id) {
  const auto is_earlier = [sequence = sequence_](const Record& record) {
    return record.stamp.sequence <= sequence;
  };
  while (records_.contains(inode_id) && std::ranges::any_of(records_.at(inode_id), is_earlier))
    co_await records_expired_.wait();
}

void AnonymousLookups::begin_retry(InodeId inode_id) {
  if (const Link* link = alias_links_.find(inode_id))
    retries_.push_back({*link, get_time() + kRetryTimeout, std::nullopt});
}

void AnonymousLookups::match_retries(const Link& link, std::optional<InodeId> inode_id) {
  std::erase_if(retries_, [&](const Retry& retry) {
    return retry.deadline <= get_time() || (!inode_id && retry.link == link);
  });
  if (!inode_id) return;
  for (Retry& retry : retries_) {
    if (retry.link != link) continue;
    retry.inode_id = inode_id;
    erase_lookups(*inode_id);
  }
}

void AnonymousLookups::end_retry(InodeId inode_id) {
  const auto retry = std::ranges::find(retries_, std::optional(inode_id), &Retry::inode_id);
  if (retry != retries_.end()) retries_.erase(retry);
}

Task<> AnonymousLookups::expire_records() {
  while (!records_.empty()) {
    co_await sleep_for(kTickInterval);
    ++tick_;
    const uint64_t oldest_tick = request_ticks_.empty() ? tick_ : *request_ticks_.begin();
    const auto is_expired = [oldest_tick](Stamp stamp) {
      return stamp.tick + kLifetimeTickCount < oldest_tick;
    };
    for (auto& [inode_id, records] : records_)
      std::erase_if(records, [&](const Record& record) { return is_expired(record.stamp); });
    absl::erase_if(records_, [](const auto& entry) { return entry.second.empty(); });
    absl::erase_if(exclusive_requests_, [&](const auto& entry) { return is_expired(entry.second); });
    records_expired_.notify_all();
  }
  refused_inode_ids_.clear();
}

}  // namespace ridge
