#include "meta/namespace/stored_opens.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

constexpr size_t kPageOpenCount = 1024;

struct OpenRecord {
  bool is_writable = false;
};

std::string encode_state(OpenState state) { return encode(OpenRecord{state == OpenState::kWritable}); }

std::string make_open_key(StoredOpens::Open open) {
  return make_key(KeyPrefix::kOpen, open.first, open.second);
}

}  // namespace

StoredOpens::StoredOpens(Leadership& leadership, std::function<OpenState(SessionId, InodeId)> get_state)
    : leadership_(leadership), get_state_(std::move(get_state)) {
  scan_prefix(*BackgroundTransaction(leadership_), make_key(KeyPrefix::kOpen),
              [&](std::string_view key, std::string_view value) {
                const auto session_id = take_key_component<SessionId>(key);
                const bool is_writable = !value.empty() && decode_record<OpenRecord>(value).is_writable;
                opens_[{session_id, take_key_component<InodeId>(key)}] =
                    is_writable ? OpenState::kWritable : OpenState::kReadOnly;
              });
  tasks_.spawn(lower_states());
}

void StoredOpens::store_open(Transaction& transaction, SessionId session_id, InodeId inode_id,
                             OpenState state) {
  if (RIDGE_IS_BUG_PLANTED("open-not-stored")) return;
  const Open open{session_id, inode_id};
  if (OpenState& stored_state = opens_[open]; stored_state < state) {
    stored_state = state;
    transaction.put(make_open_key(open), encode_state(state));
    open_added_.notify_all();
  } else {
    // Another request may have written the key without a commit so far.
    transaction.get(make_open_key(open));
  }
}

Task<> StoredOpens::lower_states() {
  while (true) {
    while (opens_.empty()) co_await open_added_.wait();
    co_await sleep_for(kKeepAliveInterval);
    for (std::optional<Open> open = Open{}; open; open = lower_page_states(*open)) {
      co_await leadership_.yield_to_requests();
      co_await leadership_.wait_for_capacity();
    }
  }
}

std::optional<StoredOpens::Open> StoredOpens::lower_page_states(Open first_open) {
  const BackgroundTransaction transaction(leadership_);
  auto open = opens_.lower_bound(first_open);
  for (size_t count = 0; count < kPageOpenCount && open != opens_.end(); ++count) {
    const OpenState state = get_state_(open->first.first, open->first.second);
    if (state == OpenState::kClosed) {
      transaction->erase(make_open_key(open->first));
      open = opens_.erase(open);
      continue;
    }
    if (state < open->second) {
      open->second = state;
      transaction->put(make_open_key(open->first), encode_state(state));
    }
    ++open;
  }
  return open == opens_.end() ? std::nullopt : std::optional(open->first);
}

}  // namespace ridge
