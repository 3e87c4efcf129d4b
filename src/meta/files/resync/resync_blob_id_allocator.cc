#include "meta/files/resync/resync_blob_id_allocator.h"

namespace ridge {
namespace {

// A target collects the blobs of failed tasks once their grant closes, so grants are used only briefly.
constexpr Duration kGrantUseTime = 10s;
constexpr size_t kSpareGrantCount = 2;

}  // namespace

std::optional<BlobId> ResyncBlobIdAllocator::take_blob_ids(uint32_t count) {
  for (; !grants_.empty(); grants_.pop_front()) {
    LeaderGrant& grant = grants_.front();
    if (grant.used_count == 0) grant.retirement_time = get_time() + kGrantUseTime;
    if (grant.used_count + count <= kBlobsPerGrant && get_time() < grant.retirement_time &&
        grant_table_.renew_grant(kLeaderSession, grant.id)) {
      // Running tasks pin the grant, so it can close as soon as it issues no more ids.
      grant_table_.set_expiry_time(grant.id, grant.retirement_time);
      return make_blob_id(grant.id, std::exchange(grant.used_count, grant.used_count + count));
    }
  }
  return std::nullopt;
}

Task<BlobId> ResyncBlobIdAllocator::allocate_blob_ids(uint32_t count) {
  RIDGE_ASSERT(count <= kBlobsPerGrant);
  while (true) {
    const std::optional<BlobId> blob_id = take_blob_ids(count);
    if (grants_.size() <= kSpareGrantCount && grant_opener_.size() == 0) grant_opener_.spawn(open_grants());
    if (blob_id) co_return *blob_id;
    if (grants_.empty()) co_await grants_opened_.wait();
  }
}

Task<> ResyncBlobIdAllocator::open_grants() {
  std::vector<LeaderGrant> grants;
  Transaction& transaction = leadership_.begin_transaction();
  while (grants.size() < 2 * kSpareGrantCount) {
    grants.push_back({*grant_table_.open_grant(transaction, kLeaderSession)});
  }
  // A later leader would issue the ids of an uncommitted grant again.
  co_await leadership_.commit_transaction();
  grants_.insert(grants_.end(), grants.begin(), grants.end());
  grants_opened_.notify_all();
}

}  // namespace ridge
