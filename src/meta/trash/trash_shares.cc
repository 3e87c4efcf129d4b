#include "meta/trash/trash_shares.h"

#include <ranges>

#include "base/format_version.h"
#include "cluster/map_changes.h"
#include "meta/records.h"

namespace ridge {
namespace {

// Only a full disk takes a share below this: about 8,000 files without extended attributes.
constexpr uint64_t kProtectedShareBytes = 4 * kMiB;
// A full disk keeps this much of a shard's trash: about 2,000 names.
constexpr uint64_t kProtectedTotalBytes = kMiB;
// A removal into the trash needs space, and a disk without free bytes cannot compact. So on a full disk, the
// trash of all shards grows only to the free bytes divided by this, and each to kProtectedTotalBytes.
constexpr uint64_t kFreeBytesDivisor = 8;
// Above a shard's limit, a share still grows to that limit divided by this: at most about 128 names.
constexpr uint64_t kShareDivisor = 16;
// The target of a symbolic link. Larger byte counts are mostly of extended attributes and chunk records,
// which a removal does not write again.
constexpr uint64_t kMaxRewrittenBytes = 4 * kKiB;

struct TrashShareRecord {
  uint64_t byte_count = 0;
};

std::string make_share_prefix() { return make_key(KeyPrefix::kExtended, ExtendedKey::kTrashShare); }

bool is_disk_filling(const Shard& shard) {
  const ClusterMap& map = shard.get_map();
  return std::ranges::any_of(map.shards[to_integer(shard.get_id())].replicas, [&](MetaNodeId node_id) {
    return find_meta_node(map, node_id)->disk_state != MetaDiskState::kNormal;
  });
}

}  // namespace

TrashShares::TrashShares(Shard& shard, TrashBudget& budget) : shard_(shard), budget_(budget) {
  scan_prefix(*BackgroundTransaction(shard_.get_leadership()), make_share_prefix(),
              [this](std::string_view key, std::string_view value) {
                total_bytes_ += byte_counts_[take_key_component<uint32_t>(key)] =
                    decode_record<TrashShareRecord>(value).byte_count;
              });
  shard_.add_flush_hook(std::bind_front(&TrashShares::flush, this));
}

uint64_t TrashShares::add_bytes(uint32_t user_id, uint64_t byte_count) {
  if (byte_count == 0 || !is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version))
    return 0;
  byte_counts_[user_id] += byte_count;
  total_bytes_ += byte_count;
  budget_.growth_bytes -= std::min({budget_.growth_bytes, byte_count, kMaxRewrittenBytes});
  dirty_user_ids_.insert(user_id);
  return byte_count;
}

void TrashShares::remove_bytes(uint32_t user_id, uint64_t byte_count) {
  const auto entry = byte_counts_.find(user_id);
  if (byte_count == 0 || entry == byte_counts_.end()) return;
  ++removal_count_;
  byte_count = std::min(entry->second, byte_count);
  entry->second -= byte_count;
  total_bytes_ -= byte_count;
  if (entry->second == 0) byte_counts_.erase(entry);
  dirty_user_ids_.insert(user_id);
}

uint64_t TrashShares::get_bytes(uint32_t user_id) const {
  const auto entry = byte_counts_.find(user_id);
  return entry == byte_counts_.end() ? 0 : entry->second;
}

std::optional<uint64_t> TrashShares::find_trim_target() const {
  if (byte_counts_.empty() || !is_disk_filling(shard_)) return std::nullopt;
  const uint64_t largest_bytes = std::ranges::max(byte_counts_ | std::views::values);
  if (largest_bytes <= kProtectedShareBytes) return std::nullopt;
  return std::max(kProtectedShareBytes, largest_bytes / 2);
}

bool TrashShares::has_room(uint32_t user_id, bool is_disk_full) const {
  is_disk_full |= budget_.growth_bytes == 0;
  // Without shares, nothing would bound the growth.
  if (is_disk_full && !is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version))
    return false;
  const uint64_t byte_count = get_bytes(user_id);
  if (is_disk_full) {
    const uint64_t limit_bytes = std::min(kProtectedTotalBytes, budget_.disk_free_bytes / kFreeBytesDivisor /
                                                                    shard_.get_map().get_shard_count());
    return total_bytes_ <= limit_bytes || byte_count <= limit_bytes / kShareDivisor;
  }
  return byte_count <= 2 * kProtectedShareBytes || byte_count <= find_trim_target().value_or(UINT64_MAX);
}

bool TrashShares::is_total_protected() const { return total_bytes_ <= kProtectedTotalBytes; }

void TrashShares::flush(Transaction& transaction) {
  for (const uint32_t user_id : std::exchange(dirty_user_ids_, {})) {
    std::string key = make_key(make_share_prefix(), user_id);
    if (const uint64_t byte_count = get_bytes(user_id); byte_count > 0)
      transaction.put(std::move(key), encode(TrashShareRecord{byte_count}));
    else
      transaction.erase(std::move(key));
  }
}

}  // namespace ridge
