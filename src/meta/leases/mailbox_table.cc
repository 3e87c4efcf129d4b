#include "meta/leases/mailbox_table.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "runtime/secret_id.h"

namespace ridge {
namespace {

constexpr Duration kPollDuration = 10s;
constexpr size_t kMaxKeyMailboxCount = 16384;

std::string make_mailbox_key(HolderKey key) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kMailbox, key.first, key.second);
}

}  // namespace

MailboxTable::MailboxTable(Leadership& leadership) : leadership_(leadership) {
  if (RIDGE_IS_BUG_PLANTED("mailboxes-lost-in-failover")) return;
  scan_prefix(*BackgroundTransaction(leadership_), make_key(KeyPrefix::kExtended, ExtendedKey::kMailbox),
              [&](std::string_view suffix, std::string_view) {
                const auto session_id = take_key_component<SessionId>(suffix);
                add_mailbox({session_id, take_key_component<uint64_t>(suffix)});
              });
}

MailboxTable::Mailbox& MailboxTable::add_mailbox(HolderKey key) {
  ++mailbox_counts_[key.second];
  const auto mailbox = mailboxes_[key] = std::make_shared<Mailbox>(key, generate_secret_id());
  mailbox->poll_time = get_time();
  if (tasks_.size() == 0) tasks_.spawn(expire_mailboxes());
  return *mailbox;
}

Task<Result<PollMailboxReply>> MailboxTable::open_mailbox(HolderKey key) {
  const auto entry = mailboxes_.find(key);
  if (entry == mailboxes_.end() && mailbox_counts_[key.second] >= kMaxKeyMailboxCount)
    co_return make_error(ErrorCode::kRefused, "the shard has {} mailboxes of this key", kMaxKeyMailboxCount);
  const uint64_t mailbox_id = entry == mailboxes_.end() ? add_mailbox(key).id : entry->second->id;
  leadership_.begin_transaction().put(make_mailbox_key(key), {});
  co_await leadership_.commit_transaction();
  co_return PollMailboxReply{mailbox_id};
}

void MailboxTable::erase_mailbox(Mailbox& mailbox) {
  if (std::exchange(mailbox.id, 0) == 0) return;
  mailbox.changed.notify_all();
  if (--mailbox_counts_[mailbox.key.second] == 0) mailbox_counts_.erase(mailbox.key.second);
  BackgroundTransaction(leadership_)->erase(make_mailbox_key(mailbox.key));
  mailboxes_.erase(mailbox.key);
}

Task<> MailboxTable::expire_mailboxes() {
  while (!mailboxes_.empty()) {
    const TimePoint start_time = get_time();
    co_await sleep_for(kPollDuration + kMailboxTimeout);
    for (const auto mailboxes = mailboxes_; const auto& [key, mailbox] : mailboxes) {
      if (mailbox->poll_time < start_time) erase_mailbox(*mailbox);
    }
  }
}

Task<Result<PollMailboxReply>> MailboxTable::poll_mailbox(const Identity& identity,
                                                          PollMailboxRequest request) {
  const HolderKey key{request.session_id, identity.key_id};
  const auto entry = mailboxes_.find(key);
  if (entry == mailboxes_.end() || entry->second->id != request.mailbox_id) {
    if (request.should_close) co_return PollMailboxReply{};
    co_return co_await open_mailbox(key);
  }
  const std::shared_ptr<Mailbox> mailbox = entry->second;
  if (request.should_close) {
    erase_mailbox(*mailbox);
    co_return PollMailboxReply{};
  }
  mailbox->poll_time = get_time();
  for (; mailbox->acknowledged_count < request.acknowledged_count && !mailbox->inode_ids.empty();
       ++mailbox->acknowledged_count)
    mailbox->inode_ids.pop_front();
  mailbox->changed.notify_all();
  const TimePoint deadline = get_time() + kPollDuration;
  while (mailbox->id != 0 && mailbox->inode_ids.empty() && get_time() < deadline)
    co_await mailbox->changed.wait_until(deadline);
  // A later poll has superseded this one.
  if (mailbox->acknowledged_count != request.acknowledged_count)
    co_return PollMailboxReply{request.mailbox_id};
  co_return PollMailboxReply{request.mailbox_id, {mailbox->inode_ids.begin(), mailbox->inode_ids.end()}};
}

Task<Result<EmptyReply>> MailboxTable::deliver_change(const Identity& /*identity*/,
                                                      DeliverOwnerChangeRequest request) {
  std::vector<std::shared_ptr<Mailbox>> recipients;
  if (request.session_ids.empty())
    std::ranges::copy(std::views::values(mailboxes_), std::back_inserter(recipients));
  for (const SessionId session_id : request.session_ids) {
    for (auto entry = mailboxes_.lower_bound({session_id, 0});
         entry != mailboxes_.end() && entry->first.first == session_id; ++entry)
      recipients.push_back(entry->second);
  }
  TaskGroup deliveries;
  for (const std::shared_ptr<Mailbox>& mailbox : recipients) {
    if (mailbox->key.first != request.writer_id) deliveries.spawn(add_change(mailbox, request.inode_id));
  }
  co_await deliveries.join();
  // A later leader could have other mailboxes.
  leadership_.begin_transaction();
  co_await leadership_.commit_transaction();
  co_return EmptyReply{};
}

Task<> MailboxTable::add_change(std::shared_ptr<Mailbox> mailbox, InodeId inode_id) {
  RIDGE_RECORD_BRANCH("owner change delivered");
  mailbox->inode_ids.push_back(inode_id);
  mailbox->changed.notify_all();
  if (RIDGE_IS_BUG_PLANTED("chown-returns-before-refresh")) co_return;
  const uint64_t change_count = mailbox->acknowledged_count + mailbox->inode_ids.size();
  const TimePoint deadline = get_time() + kMailboxTimeout;
  while (mailbox->id != 0 && mailbox->acknowledged_count < change_count && get_time() < deadline)
    co_await mailbox->changed.wait_until(deadline);
  if (mailbox->acknowledged_count < change_count) erase_mailbox(*mailbox);
}

}  // namespace ridge
