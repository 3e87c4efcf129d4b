#include "vfs/directory_nodes.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

constexpr InodeId kMovedInode = make_inode_id(ShardId{2}, 7);

class DirectoryNodesTest : public testing::Test {
 protected:
  DirectoryNodes nodes_;
  const NodeId old_parent_id_ = nodes_.add_reference({kRootNodeId, "a"}, make_inode_id(ShardId{1}, 2));
  const NodeId new_parent_id_ = nodes_.add_reference({kRootNodeId, "b"}, make_inode_id(ShardId{1}, 3));
  const NodeId node_id_ = nodes_.add_reference({old_parent_id_, "d"}, kMovedInode);
};

TEST_F(DirectoryNodesTest, HasOneNodeForEachParent) {
  EXPECT_EQ(nodes_.add_reference({old_parent_id_, "renamed"}, kMovedInode), node_id_);
  const NodeId second_id = nodes_.add_reference({new_parent_id_, "d"}, kMovedInode);
  EXPECT_NE(second_id, node_id_);
  EXPECT_EQ(nodes_.get_inode_id(node_id_), kMovedInode);
  EXPECT_EQ(nodes_.get_inode_id(second_id), kMovedInode);
}

TEST_F(DirectoryNodesTest, ErasesANodeWithItsLastReference) {
  nodes_.add_reference({old_parent_id_, "d"}, kMovedInode);
  nodes_.remove_references(node_id_, 1);
  EXPECT_EQ(nodes_.get_node_count(), 4U);
  nodes_.remove_references(node_id_, 1);
  EXPECT_EQ(nodes_.get_node_count(), 3U);
  EXPECT_NE(nodes_.add_reference({old_parent_id_, "d"}, kMovedInode), node_id_);
}

TEST_F(DirectoryNodesTest, FollowsARenameByTheKernel) {
  nodes_.record_rename({old_parent_id_, "d"}, {new_parent_id_, "e"}, node_id_);
  EXPECT_EQ(nodes_.add_reference({new_parent_id_, "e"}, kMovedInode), node_id_);
  EXPECT_NE(nodes_.add_reference({old_parent_id_, "d"}, kMovedInode), node_id_);
}

TEST_F(DirectoryNodesTest, RenamesOneOfTwoNodesWithOneName) {
  const InodeId second_inode = make_inode_id(ShardId{2}, 8);
  const NodeId second_id = nodes_.add_reference({old_parent_id_, "d"}, second_inode);
  EXPECT_EQ(nodes_.find_last_node({old_parent_id_, "d"}), second_id);
  nodes_.record_rename({old_parent_id_, "d"}, {new_parent_id_, "d"}, second_id);
  EXPECT_EQ(nodes_.add_reference({new_parent_id_, "d"}, second_inode), second_id);
  EXPECT_EQ(nodes_.add_reference({old_parent_id_, "e"}, kMovedInode), node_id_);
}

TEST_F(DirectoryNodesTest, NeverMovesANodeBelowItself) {
  const NodeId child_id = nodes_.add_reference({node_id_, "child"}, make_inode_id(ShardId{2}, 8));
  EXPECT_EQ(nodes_.find_movable_node(new_parent_id_, kMovedInode), node_id_);
  EXPECT_EQ(nodes_.find_movable_node(child_id, kMovedInode), std::nullopt);
}

TEST_F(DirectoryNodesTest, ReusesAMovingNodeOnlyOnceTheMoveIsFinished) {
  nodes_.begin_move(node_id_, {new_parent_id_, "d"});
  EXPECT_NE(nodes_.add_reference({new_parent_id_, "d"}, kMovedInode), node_id_);
  nodes_.finish_move(node_id_);
  EXPECT_EQ(nodes_.add_reference({new_parent_id_, "d"}, kMovedInode), node_id_);
}

TEST_F(DirectoryNodesTest, HasBothParentsAsAncestorsUntilTheMoveIsFinished) {
  const NodeId child_id = nodes_.add_reference({node_id_, "child"}, make_inode_id(ShardId{2}, 8));
  nodes_.begin_move(node_id_, {new_parent_id_, "d"});
  EXPECT_TRUE(nodes_.is_ancestor(old_parent_id_, child_id));
  EXPECT_TRUE(nodes_.is_ancestor(new_parent_id_, child_id));
  nodes_.finish_move(node_id_);
  EXPECT_FALSE(nodes_.is_ancestor(old_parent_id_, child_id));
  EXPECT_TRUE(nodes_.is_ancestor(new_parent_id_, child_id));
}

TEST_F(DirectoryNodesTest, MovesANodeAgainAfterACancelledMove) {
  nodes_.begin_move(node_id_, {new_parent_id_, "e"});
  nodes_.cancel_move(node_id_);
  EXPECT_EQ(nodes_.find_node({old_parent_id_, "d"}), node_id_);
  EXPECT_FALSE(nodes_.is_ancestor(new_parent_id_, node_id_));
  EXPECT_EQ(nodes_.find_movable_node(new_parent_id_, kMovedInode), node_id_);
}

TEST_F(DirectoryNodesTest, ReplacesOnlyABusyLeafAndOnlyWithAliases) {
  const auto look_up_while_busy = [&](NodeId node_id, const NodeLink& link) {
    const auto tracking = nodes_.track_request(node_id);
    return nodes_.add_reference(link, nodes_.get_inode_id(node_id));
  };
  const NodeLink link(old_parent_id_, "d");
  EXPECT_EQ(look_up_while_busy(node_id_, link), node_id_);
  nodes_.enable_aliases();
  EXPECT_EQ(look_up_while_busy(old_parent_id_, {kRootNodeId, "a"}), old_parent_id_);
  const NodeId alias_id = look_up_while_busy(node_id_, link);
  EXPECT_NE(alias_id, node_id_);
  EXPECT_EQ(nodes_.add_reference(link, kMovedInode), alias_id);
  nodes_.mark_as_working_directory(alias_id);
  EXPECT_EQ(look_up_while_busy(alias_id, link), alias_id);
}

}  // namespace
}  // namespace ridge
