#include "vfs/cached_inode.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

using enum CachedInode::Transition;

void report_many_files(CachedInodeTable& table, CachedInode::Transition transition) {
  for (uint64_t id = 100; id < 100 + 5 * CachedInodeTable::kMaxIdleCount; ++id)
    table.find_or_add(InodeId{id}).apply_transition(transition, 1);
}

TEST(CachedInode, OnlyAConfirmationEndsAnUncertainSize) {
  CachedInode inode;
  inode.apply_transition(kOtherSizeReported, 10);
  EXPECT_EQ(inode.find_size(), 10U);
  inode.apply_transition(kOtherSizeReported, 20);
  for (const CachedInode::Transition transition : {kSameSizeReported, kWriteReplied, kForcedReplyApplied}) {
    inode.apply_transition(transition, 20);
    EXPECT_EQ(inode.find_size(), std::nullopt);
  }
  inode.apply_transition(kSizeConfirmed, 30);
  EXPECT_EQ(inode.find_size(), 30U);
}

TEST(CachedInode, AnotherReplyLeavesAForcedReplyPendingWithoutItsMarker) {
  CachedInode inode;
  inode.apply_transition(kUnforcedReplySent);
  EXPECT_FALSE(inode.is_forced_reply_pending());
  inode.apply_transition(kForcedReplySent);
  inode.apply_transition(kUnforcedReplySent);
  EXPECT_EQ(inode.get_forced_state(), CachedInode::ForcedState::kUnmarked);
  inode.apply_transition(kForcedReplyApplied);
  EXPECT_FALSE(inode.is_forced_reply_pending());
}

TEST(CachedInodeTable, ScanKeepsPendingRepliesAndResizes) {
  CachedInodeTable table;
  table.find_or_add(InodeId{1}).apply_transition(kForcedReplySent);
  table.find_or_add(InodeId{2}).resize_time = TimePoint();
  report_many_files(table, kOtherSizeReported);
  EXPECT_TRUE(table.get_state(InodeId{1}).is_forced_reply_pending());
  EXPECT_TRUE(table.get_state(InodeId{2}).resize_time.has_value());
  EXPECT_LE(table.get_entries().size(), CachedInodeTable::kMaxIdleCount + 2);
}

TEST(CachedInodeTable, EvictsChangedFilesButNoneInUse) {
  CachedInodeTable table;
  table.find_or_add(InodeId{1}).resize_count = 1;
  report_many_files(table, kForcedReplySent);
  EXPECT_EQ(table.get_state(InodeId{1}).resize_count, 1U);
  EXPECT_LE(table.get_entries().size(), 2 * CachedInodeTable::kMaxIdleCount + 1);
}

}  // namespace
}  // namespace ridge
