#include "meta/prefetching_transaction.h"

#include <gtest/gtest.h>

#include "meta/records.h"
#include "support/memory_leadership.h"

namespace ridge {
namespace {

std::string make_inode_key(uint64_t id) { return make_key(KeyPrefix::kInode, InodeId{id}); }

TEST(PrefetchingTransaction, ScansOnlyNeighboursAndSeesLaterWrites) {
  MemoryLeadership store;
  for (uint64_t id = 0; id < 1000; ++id) store.put(make_inode_key(id), std::to_string(id));
  store.erase(make_inode_key(104));
  std::vector<InodeId> inode_ids{InodeId{900}, InodeId{3}};
  for (uint64_t id = 100; id < 120; id += 2) inode_ids.push_back(InodeId{id});
  PrefetchingTransaction transaction(store, inode_ids);
  EXPECT_LT(store.scanned_key_count, 20);
  EXPECT_EQ(transaction.get(make_inode_key(900)), "900");
  EXPECT_EQ(transaction.get(make_inode_key(104)), std::nullopt);
  transaction.put(make_inode_key(100), "changed");
  transaction.erase(make_inode_key(102));
  EXPECT_EQ(transaction.get(make_inode_key(100)), "changed");
  EXPECT_EQ(transaction.get(make_inode_key(102)), std::nullopt);
  store.values.clear();
  EXPECT_EQ(transaction.get(make_inode_key(118)), "118");
}

}  // namespace
}  // namespace ridge
