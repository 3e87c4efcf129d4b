#include "meta/namespace/stored_opens.h"

#include <bit>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

constexpr size_t kPageOpenCount = 1024;
constexpr uint64_t kGroupSize = 64;

struct OpenRecord {
  bool is_writable = false;
  // If not zero, the record is of a whole group. Since format version 6.
  uint64_t open_mask = 0;
  uint64_t writable_mask = 0;
};

std::string make_open_key(StoredOpens::Open open) {
  return make_key(KeyPrefix::kOpen, open.first, open.second);
}

unsigned get_group_index(InodeId inode_id) { return to_integer(inode_id) % kGroupSize; }

StoredOpens::Open get_first_open(SessionId session_id, InodeId inode_id) {
  return {session_id, InodeId{to_integer(inode_id) - get_group_index(inode_id)}};
}

// Calls visitor(index, open) for each bit of `mask`.
void visit_opens(StoredOpens::Open first_open, uint64_t mask, auto visitor) {
  for (; mask != 0; mask &= mask - 1) {
    const auto index = static_cast<unsigned>(std::countr_zero(mask));
    visitor(index, StoredOpens::Open{first_open.first, InodeId{to_integer(first_open.second) + index}});
  }
}

}  // namespace

OpenState StoredOpens::Group::get_state(unsigned index) const {
  if ((writable_mask >> index & 1) != 0) return OpenState::kWritable;
  return (open_mask >> index & 1) != 0 ? OpenState::kReadOnly : OpenState::kClosed;
}

void StoredOpens::Group::set_state(unsigned index, OpenState state) {
  const uint64_t bit = uint64_t{1} << index;
  open_mask = state != OpenState::kClosed ? open_mask | bit : open_mask & ~bit;
  writable_mask = state == OpenState::kWritable ? writable_mask | bit : writable_mask & ~bit;
}

StoredOpens::StoredOpens(Leadership& leadership, std::function<uint32_t()> get_format_version,
                         std::function<OpenState(SessionId, InodeId)> get_state)
    : leadership_(leadership),
      get_format_version_(std::move(get_format_version)),
      get_state_(std::move(get_state)) {
  scan_prefix(*BackgroundTransaction(leadership_), make_key(KeyPrefix::kOpen),
              [&](std::string_view key, std::string_view value) {
                const auto session_id = take_key_component<SessionId>(key);
                const auto inode_id = take_key_component<InodeId>(key);
                const auto record = decode_record<OpenRecord>(value);
                Group& group = groups_[get_first_open(session_id, inode_id)];
                if (record.open_mask != 0) {
                  group = {record.open_mask, record.writable_mask, true};
                } else {
                  group.set_state(get_group_index(inode_id),
                                  record.is_writable ? OpenState::kWritable : OpenState::kReadOnly);
                }
              });
  tasks_.spawn(lower_states());
}

std::vector<std::pair<StoredOpens::Open, OpenState>> StoredOpens::list_opens() const {
  std::vector<std::pair<Open, OpenState>> opens;
  for (const auto& entry : groups_) {
    visit_opens(entry.first, entry.second.open_mask,
                [&](unsigned index, Open open) { opens.emplace_back(open, entry.second.get_state(index)); });
  }
  return opens;
}

void StoredOpens::write_masks(Transaction& transaction, Open first_open, Group& group,
                              const Group& new_group) {
  const uint64_t changed_mask =
      (group.open_mask ^ new_group.open_mask) | (group.writable_mask ^ new_group.writable_mask);
  group.open_mask = new_group.open_mask;
  group.writable_mask = new_group.writable_mask;
  if (!group.is_packed) {
    visit_opens(first_open, changed_mask, [&](unsigned index, Open open) {
      const OpenState state = group.get_state(index);
      if (state == OpenState::kClosed) return transaction.erase(make_open_key(open));
      transaction.put(make_open_key(open), encode(OpenRecord{state == OpenState::kWritable}));
    });
  } else if (group.open_mask == 0) {
    transaction.erase(make_open_key(first_open));
  } else {
    transaction.put(make_open_key(first_open),
                    encode(OpenRecord{.open_mask = group.open_mask, .writable_mask = group.writable_mask}));
  }
}

void StoredOpens::write_group(Transaction& transaction, Open first_open, Group& group,
                              const Group& new_group) const {
  const bool should_pack = is_feature_enabled(Feature::kFormatVersion6, get_format_version_());
  if (group.is_packed != should_pack) {
    write_masks(transaction, first_open, group, {});
    group.is_packed = should_pack;
  }
  write_masks(transaction, first_open, group, new_group);
}

void StoredOpens::store_open(Transaction& transaction, SessionId session_id, InodeId inode_id,
                             OpenState state) {
  if (RIDGE_IS_BUG_PLANTED("open-not-stored")) return;
  const Open first_open = get_first_open(session_id, inode_id);
  Group& group = groups_[first_open];
  if (const unsigned index = get_group_index(inode_id); group.get_state(index) < state) {
    Group new_group = group;
    new_group.set_state(index, state);
    write_group(transaction, first_open, group, new_group);
    open_added_.notify_all();
  } else {
    // Another request may have written the key without a commit so far.
    transaction.get(make_open_key(group.is_packed ? first_open : Open{session_id, inode_id}));
  }
}

Task<> StoredOpens::lower_states() {
  while (true) {
    while (groups_.empty()) co_await open_added_.wait();
    co_await sleep_for(kKeepAliveInterval);
    for (std::optional<Open> open = Open{}; open; open = lower_page_states(*open)) {
      co_await leadership_.yield_to_requests();
      co_await leadership_.wait_for_capacity();
    }
  }
}

std::optional<StoredOpens::Open> StoredOpens::lower_page_states(Open first_open) {
  const BackgroundTransaction transaction(leadership_);
  auto entry = groups_.lower_bound(first_open);
  for (size_t open_count = 0; open_count < kPageOpenCount && entry != groups_.end();) {
    Group& group = entry->second;
    Group new_group = group;
    visit_opens(entry->first, group.open_mask, [&](unsigned index, Open open) {
      ++open_count;
      new_group.set_state(index, std::min(group.get_state(index), get_state_(open.first, open.second)));
    });
    if (new_group != group) write_group(*transaction, entry->first, group, new_group);
    entry = group.open_mask == 0 ? groups_.erase(entry) : std::next(entry);
  }
  return entry == groups_.end() ? std::nullopt : std::optional(entry->first);
}

}  // namespace ridge
