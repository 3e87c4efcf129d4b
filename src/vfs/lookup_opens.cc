#include "vfs/lookup_opens.h"

namespace ridge {
namespace {

// No FUSE_OPEN follows if the caller is killed, or the kernel refuses the open.
constexpr Duration kOpenTimeout = 1s;

}  // namespace

void LookupOpens::add_open(const PendingCreates::Caller& caller, OpenCall call, uint64_t recall_count,
                           OpenFile file, bool is_last_name) {
  opens_.insert_or_assign(caller.thread_id, Open{caller, call, recall_count, std::move(file),
                                                 get_time() + kOpenTimeout, is_last_name});
  if (expiry_task_.size() == 0) expiry_task_.spawn(remove_expired_opens());
}

const LookupOpens::Open* LookupOpens::find_open(const PendingCreates::Caller& caller,
                                                InodeId inode_id) const {
  const auto entry = opens_.find(caller.thread_id);
  if (entry == opens_.end()) return nullptr;
  const Open& open = entry->second;
  return open.caller == caller && open.file.get_inode_id() == inode_id ? &open : nullptr;
}

std::optional<LookupOpens::Open> LookupOpens::take_open(const PendingCreates::Caller& caller,
                                                        InodeId inode_id) {
  const bool is_found = find_open(caller, inode_id) != nullptr;
  const auto entry = opens_.extract(caller.thread_id);
  return is_found ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

bool LookupOpens::take_expected_getattr(const PendingCreates::Caller& caller, InodeId inode_id) {
  return find_open(caller, inode_id) != nullptr &&
         std::exchange(opens_.at(caller.thread_id).expects_getattr, false);
}

Task<> LookupOpens::remove_expired_opens() {
  while (!opens_.empty()) {
    co_await sleep_for(kOpenTimeout);
    absl::erase_if(opens_, [](const auto& entry) { return get_time() >= entry.second.expiry_time; });
  }
}

}  // namespace ridge
