#include "client/namespace/owner_watches.h"

#include <ranges>

namespace ridge {
namespace {

// The mailbox stays open for this long without a watch.
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kCloseTimeout = 1s;

}  // namespace

OwnerWatches::OwnerWatches(ShardCaller& caller, NamespaceClient& names,
                           std::function<Task<>(InodeId)> refresh_owner)
    : caller_(caller), refresh_owner_(std::move(refresh_owner)) {
  names.enable_owner_watches();
}

ShardId OwnerWatches::get_mailbox_shard_id() const {
  return get_mailbox_shard(caller_.get_session_id(), caller_.get_connection().get_map()->get_shard_count());
}

Task<> OwnerWatches::open_mailbox() {
  last_use_time_ = get_time();
  if (polling_.size() == 0) {
    open_deadline_ = get_time() + kMailboxTimeout;
    polling_.spawn(poll_mailbox());
    if (renewal_.size() == 0) renewal_.spawn(renew_watches());
  }
  while (mailbox_id_ == 0 && get_time() < open_deadline_) co_await mailbox_opened_.wait_until(open_deadline_);
}

void OwnerWatches::remove_watch(InodeId inode_id) {
  if (--reference_counts_.at(inode_id) == 0) reference_counts_.erase(inode_id);
  last_use_time_ = get_time();
}

Task<> OwnerWatches::renew_watch(InodeId inode_id) {
  return renew_shard_watches({caller_.get_session_id(), {inode_id}});
}

Task<> OwnerWatches::close_mailbox() {
  polling_.cancel_all();
  if (mailbox_id_ == 0) co_return;
  const PollMailboxRequest request{.session_id = caller_.get_session_id(),
                                   .mailbox_id = std::exchange(mailbox_id_, 0),
                                   .should_close = true};
  co_await with_timeout(kCloseTimeout, caller_.get_connection().call_shard(get_mailbox_shard_id(), request));
}

Task<> OwnerWatches::poll_mailbox() {
  PollMailboxRequest request{caller_.get_session_id()};
  while (true) {
    Result<PollMailboxReply> reply =
        co_await caller_.get_connection().call_shard(get_mailbox_shard_id(), request);
    if (!reply) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    request.acknowledged_count += reply->inode_ids.size();
    if (reply->mailbox_id != request.mailbox_id) {
      request = {caller_.get_session_id(), mailbox_id_ = reply->mailbox_id};
      ++change_count_;
      std::ranges::copy(std::views::keys(reference_counts_), std::back_inserter(reply->inode_ids));
      mailbox_opened_.notify_all();
    }
    co_await refresh_inodes(std::move(reply->inode_ids));
  }
}

Task<> OwnerWatches::renew_watches() {
  // A shard that does not answer must not delay the renewals on the others.
  TaskGroup calls;
  while (polling_.size() > 0) {
    co_await sleep_for(kOwnerWatchRenewalInterval);
    std::vector<RenewOwnerWatchesRequest> requests;
    for (const InodeId inode_id : std::views::keys(reference_counts_)) {
      if (requests.empty() || requests.back().inode_ids.size() == kMaxRenewedWatchCount ||
          get_shard_id(requests.back().inode_ids.back()) != get_shard_id(inode_id))
        requests.push_back({caller_.get_session_id()});
      requests.back().inode_ids.push_back(inode_id);
    }
    for (RenewOwnerWatchesRequest& request : requests) calls.spawn(renew_shard_watches(std::move(request)));
    if (requests.empty() && get_time() >= last_use_time_ + kIdleTimeout) co_await close_mailbox();
  }
}

Task<> OwnerWatches::renew_shard_watches(RenewOwnerWatchesRequest request) {
  auto reply = co_await with_timeout(
      kOwnerWatchRenewalInterval,
      caller_.get_connection().call_shard(get_shard_id(request.inode_ids.front()), request));
  if (reply && *reply) co_await refresh_inodes(std::move((*reply)->new_inode_ids));
}

Task<> OwnerWatches::refresh_inodes(std::vector<InodeId> inode_ids) {
  change_count_ += inode_ids.size();
  TaskGroup refreshes;
  for (const InodeId inode_id : inode_ids) {
    if (reference_counts_.contains(inode_id)) refreshes.spawn(refresh_inode(inode_id));
  }
  co_await refreshes.join();
}

Task<> OwnerWatches::refresh_inode(InodeId inode_id) {
  const Semaphore::Permit permit = co_await refresh_permits_.acquire();
  co_await refresh_owner_(inode_id);
}

}  // namespace ridge
