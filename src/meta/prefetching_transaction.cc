#include "meta/prefetching_transaction.h"

#include <span>

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A scan costs about as much as this many calls of get().
constexpr size_t kMinScannedInodeCount = RIDGE_STEP_SIZE(6);
// Between two inodes of one scan.
constexpr uint64_t kMaxIdDistance = 16;

std::string make_inode_key(InodeId inode_id) { return make_key(KeyPrefix::kInode, inode_id); }

bool is_distant(InodeId inode_id, InodeId next_id) {
  return to_integer(next_id) - to_integer(inode_id) > kMaxIdDistance;
}

}  // namespace

PrefetchingTransaction::PrefetchingTransaction(Transaction& transaction, std::vector<InodeId> inode_ids)
    : transaction_(transaction) {
  std::ranges::sort(inode_ids);
  for (std::span<const InodeId> remaining_ids = inode_ids; !remaining_ids.empty();) {
    const size_t gap_index = std::ranges::adjacent_find(remaining_ids, is_distant) - remaining_ids.begin();
    const auto ids = remaining_ids.first(std::min(gap_index + 1, remaining_ids.size()));
    remaining_ids = remaining_ids.subspan(ids.size());
    if (ids.size() < kMinScannedInodeCount) continue;
    RIDGE_RECORD_BRANCH("inodes prefetched");
    transaction.scan(make_inode_key(ids.front()), make_inode_key(ids.back()) + '\0',
                     [&](std::string_view key, std::string_view value) {
                       std::string_view suffix = key.substr(sizeof(KeyPrefix));
                       const auto inode_id = take_key_component<InodeId>(suffix);
                       if (std::ranges::binary_search(ids, inode_id))
                         values_.emplace(std::string(key), value);
                       return inode_id < ids.back();
                     });
  }
}

std::optional<std::string> PrefetchingTransaction::get(std::string_view key) {
  const auto value = values_.find(absl::string_view(key.data(), key.size()));
  return value == values_.end() ? transaction_.get(key) : value->second;
}

void PrefetchingTransaction::put(std::string key, std::string value) {
  values_.erase(key);
  transaction_.put(std::move(key), std::move(value));
}

void PrefetchingTransaction::erase(std::string key) {
  values_.erase(key);
  transaction_.erase(std::move(key));
}

}  // namespace ridge
