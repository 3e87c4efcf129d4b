#include "meta/namespace/stored_opens.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

constexpr size_t kPageOpenCount = 1024;

std::string make_open_key(StoredOpens::Open open) {
  return make_key(KeyPrefix::kOpen, open.first, open.second);
}

}  // namespace

StoredOpens::StoredOpens(Leadership& leadership, std::function<bool(SessionId, InodeId)> is_needed)
    : leadership_(leadership), is_needed_(std::move(is_needed)) {
  scan_prefix(*BackgroundTransaction(leadership_), make_key(KeyPrefix::kOpen),
              [&](std::string_view key, std::string_view /*value*/) {
                const auto session_id = take_key_component<SessionId>(key);
                opens_.emplace(session_id, take_key_component<InodeId>(key));
              });
  tasks_.spawn(erase_unneeded_keys());
}

void StoredOpens::store_open(Transaction& transaction, SessionId session_id, InodeId inode_id) {
  if (RIDGE_IS_BUG_PLANTED("open-not-stored")) return;
  const auto [open, is_new] = opens_.emplace(session_id, inode_id);
  if (is_new) {
    transaction.put(make_open_key(*open), {});
    open_added_.notify_all();
  } else {
    // Another request may have written the key without a commit so far.
    transaction.get(make_open_key(*open));
  }
}

Task<> StoredOpens::erase_unneeded_keys() {
  while (true) {
    while (opens_.empty()) co_await open_added_.wait();
    co_await sleep_for(kKeepAliveInterval);
    for (std::optional<Open> open = Open{}; open; open = erase_unneeded_page(*open)) {
      co_await leadership_.yield_to_requests();
      co_await leadership_.wait_for_capacity();
    }
  }
}

std::optional<StoredOpens::Open> StoredOpens::erase_unneeded_page(Open first_open) {
  const BackgroundTransaction transaction(leadership_);
  auto open = opens_.lower_bound(first_open);
  for (size_t count = 0; count < kPageOpenCount && open != opens_.end(); ++count) {
    if (is_needed_(open->first, open->second)) {
      ++open;
    } else {
      transaction->erase(make_open_key(*open));
      open = opens_.erase(open);
    }
  }
  return open == opens_.end() ? std::nullopt : std::optional(*open);
}

}  // namespace ridge
