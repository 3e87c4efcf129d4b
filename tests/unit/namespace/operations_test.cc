#include <set>

#include "client/namespace/path_resolution.h"
#include "client/namespace/tree_jobs.h"
#include "client/namespace/tree_walk.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

using Operations = NamespaceFixture;

SIMULATION_TEST_F(Operations, NamesAreAnyBytes) {
  CO_ASSERT_OK(co_await start());
  std::map<std::string, InodeId> expected;
  for (const std::string& name :
       {std::string("a b\n\xff\xfe"), std::string("..."), std::string(255, '\xff')}) {
    expected[name] = co_await create_file(kRootInode, name);
  }
  EXPECT_EQ(co_await list_directory(kRootInode, 1), expected);
  for (const std::string& name :
       {std::string(), std::string("."), std::string("a/b"), std::string("a\0b", 3)}) {
    const CreateRequest request{.directory_id = kRootInode, .name = name};
    EXPECT_ERROR(co_await client->caller.call_mutation(ShardId{1}, request), ErrorCode::kInvalidArgument);
  }
  EXPECT_ERROR(co_await names->lookup(kRoot, kRootInode, std::string(256, 'a')), ErrorCode::kNameTooLong);
}

SIMULATION_TEST_F(Operations, ACheckOfADeepTreeCostsInProportionToItsDepth) {
  CO_ASSERT_OK(co_await start());
  InodeId directory_id = kRootInode;
  std::vector<uint64_t> sent_byte_counts;
  for (const int added_depth : {50, 450}) {
    for (int depth = 0; depth < added_depth; ++depth)
      directory_id = co_await create_directory(directory_id, "d");
    const uint64_t previous_bytes = simulator.get_network().get_sent_bytes();
    co_await expect_consistent_namespace();
    sent_byte_counts.push_back(simulator.get_network().get_sent_bytes() - previous_bytes);
  }
  EXPECT_LT(sent_byte_counts[1], 15 * sent_byte_counts[0]);
}

SIMULATION_TEST_F(Operations, CreateModesTreatAnExistingNameDifferently) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, file_id, {.size = 100}));
  CreateRequest request{.directory_id = kRootInode, .name = "file", .open = {.access = kWriteAccess}};
  EXPECT_ERROR(co_await names->create(request), ErrorCode::kAlreadyExists);

  request.create_mode = CreateMode::kOpenExisting;
  CO_ASSERT_ASSIGN(InodeReply reply, co_await names->create(request));
  EXPECT_FALSE(reply.is_created);
  EXPECT_EQ(reply.layout->size, 100);
  request.contents = FileWrite{.minimum_size = 7};
  CO_ASSERT_ASSIGN(reply, co_await names->create(request));
  EXPECT_TRUE(reply.is_written);
  EXPECT_EQ(reply.attributes.inode_id, file_id);
  EXPECT_EQ(reply.attributes.size, 7);

  request.create_mode = CreateMode::kReplace;
  CO_ASSERT_ASSIGN(reply, co_await names->create(request));
  EXPECT_NE(reply.attributes.inode_id, file_id);
  EXPECT_EQ(reply.attributes.size, 7);
  EXPECT_EQ(co_await find_inode_id(kRootInode, "file"), reply.attributes.inode_id);
  EXPECT_ERROR(co_await names->get_inode(kRoot, file_id), ErrorCode::kStaleHandle);
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Operations, OpenWithTruncationFollowsANameToAnotherShard) {
  CO_ASSERT_OK(co_await start());
  const InodeId directory_id = co_await create_directory_on(ShardId{2});
  const InodeId file_id = co_await create_file(kRootInode, "file");
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, file_id, {.size = 100}));
  CO_ASSERT_OK(co_await names->rename(kRoot, {kRootInode, "file"}, {directory_id, "moved"}));
  CO_ASSERT_ASSIGN(const InodeReply reply, co_await names->create({.directory_id = directory_id,
                                                                   .name = "moved",
                                                                   .create_mode = CreateMode::kOpenExisting,
                                                                   .open = {.access = kWriteAccess},
                                                                   .should_truncate = true}));
  EXPECT_EQ(reply.attributes.inode_id, file_id);
  EXPECT_EQ(reply.layout->size, 0);
  CO_ASSERT_ASSIGN(const std::string path, co_await names->get_path(file_id));
  EXPECT_THAT(path, testing::MatchesRegex("/directory-[0-9]/moved"));
}

SIMULATION_TEST_F(Operations, ExtensionNeverShrinksAFile) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  for (const uint64_t size : {100, 10}) {
    CO_ASSERT_OK(co_await names->set_attributes(kRoot, file_id, {.size = size, .is_extension_only = true}));
    EXPECT_EQ((co_await read_attributes(file_id)).size, 100);
  }
}

SIMULATION_TEST_F(Operations, DirectoriesAreSpreadEvenlyAndInheritThePolicy) {
  CO_ASSERT_OK(co_await start());
  const Policy policy{.data_mirror_count = 1, .sync_mode = SyncMode::kImmediate};
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, kRootInode, {.policy = policy}));
  EXPECT_ERROR(co_await names->set_attributes(kRoot, kRootInode, {.policy = Policy{.geometry = {8, 2}}}),
               ErrorCode::kRefused);
  std::map<ShardId, int> directory_counts;
  for (uint32_t index = 0; index < 3 * kTestShardCount; ++index) {
    const InodeId directory_id = co_await create_directory(kRootInode, std::to_string(index));
    ++directory_counts[get_shard_id(directory_id)];
    CO_ASSERT_ASSIGN(const InodeReply file,
                     co_await names->get_inode(kRoot, co_await create_file(directory_id, "file"),
                                               {.access = kReadAccess}));
    EXPECT_EQ(get_shard_id(file.attributes.inode_id), get_shard_id(directory_id));
    EXPECT_EQ(file.layout->sync_mode, SyncMode::kImmediate);
    EXPECT_EQ(file.layout->mirrors.size(), 1);
  }
  EXPECT_THAT(directory_counts, testing::Each(testing::Pair(testing::_, 3)));
  EXPECT_EQ((co_await read_attributes(kRootInode)).link_count, 2 + 3 * kTestShardCount);
}

SIMULATION_TEST_F(Operations, EachSessionGetsConsecutiveInodeIds) {
  CO_ASSERT_OK(co_await start());
  const std::unique_ptr<TestClient> other = co_await connect_client();
  const InodeId first_id = co_await create_file(kRootInode, "first");
  CO_ASSERT_OK(co_await other->names.create({.directory_id = kRootInode, .name = "other"}));
  EXPECT_EQ(to_integer(co_await create_file(kRootInode, "second")), to_integer(first_id) + 1);
}

SIMULATION_TEST_F(Operations, ChangesUpdateTheTimes) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  const WallTime explicit_time(-5s);
  CO_ASSERT_ASSIGN(
      const InodeReply before,
      co_await names->set_attributes(kRoot, file_id, {.modification_time = TimeChange{explicit_time}}));
  const Attributes root_before = co_await read_attributes(kRootInode);
  co_await sleep_for(1s);
  CO_ASSERT_OK(co_await names->rename(kRoot, {kRootInode, "file"}, {kRootInode, "renamed"}));
  co_await fail_over(ShardId{1});
  const Attributes after = co_await read_attributes(file_id);
  EXPECT_EQ(after.modification_time, explicit_time);
  EXPECT_GT(after.change_time, before.attributes.change_time);
  EXPECT_GT((co_await read_attributes(kRootInode)).modification_time, root_before.modification_time);
}

SIMULATION_TEST_F(Operations, HardLinksAreLimited) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "0");
  for (size_t index = 1; index < kMaxLinkCount; ++index) {
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await names->link(kRoot, file_id, kRootInode, std::to_string(index)));
    CO_ASSERT_EQ(reply.attributes.link_count, index + 1);
  }
  EXPECT_ERROR(co_await names->link(kRoot, file_id, kRootInode, "excess"), ErrorCode::kTooManyLinks);
  EXPECT_ERROR(co_await names->link(kRoot, kRootInode, kRootInode, "directory"), ErrorCode::kNotPermitted);
}

SIMULATION_TEST_F(Operations, ExtendedAttributesHaveConditionsAndLimits) {
  CO_ASSERT_OK(co_await start());
  const InodeId id = co_await create_file(kRootInode, "file");
  EXPECT_ERROR(co_await names->get_xattr(kRoot, id, "user.a"), ErrorCode::kNoAttribute);
  EXPECT_ERROR(co_await names->set_xattr(kRoot, id, "user.a", "x", XattrCondition::kReplace),
               ErrorCode::kNoAttribute);
  CO_ASSERT_OK(co_await names->set_xattr(kRoot, id, "user.a", "", XattrCondition::kCreate));
  EXPECT_ERROR(co_await names->set_xattr(kRoot, id, "user.a", "x", XattrCondition::kCreate),
               ErrorCode::kAlreadyExists);
  EXPECT_ERROR(co_await names->set_xattr(kRoot, id, "system.posix_acl_access", "x"), ErrorCode::kUnsupported);
  CO_ASSERT_OK(co_await names->set_xattr(kRoot, id, "trusted.b", "secret"));
  CO_ASSERT_ASSIGN(const std::string value, co_await names->get_xattr(kRoot, id, "user.a"));
  EXPECT_EQ(value, "");
  CO_ASSERT_ASSIGN(const auto visible_names, co_await names->list_xattrs({.user_id = 5}, id));
  EXPECT_THAT(visible_names, testing::ElementsAre("user.a"));
  EXPECT_ERROR(co_await names->set_xattr({.user_id = 5}, id, "user.a", "x"), ErrorCode::kPermissionDenied);

  const std::string large_value(kMaxXattrValueSize, 'x');
  EXPECT_ERROR(co_await names->set_xattr(kRoot, id, "user.a", large_value + "x"), ErrorCode::kTooLarge);
  for (size_t index = 1; index < kMaxXattrTotalSize / kMaxXattrValueSize; ++index) {
    CO_ASSERT_OK(co_await names->set_xattr(kRoot, id, fmt::format("user.{}", index), large_value));
  }
  EXPECT_ERROR(co_await names->set_xattr(kRoot, id, "user.a", large_value), ErrorCode::kNoSpace);
  CO_ASSERT_OK(co_await names->set_xattr(kRoot, id, "user.1", std::nullopt));
  EXPECT_OK(co_await names->set_xattr(kRoot, id, "user.a", large_value));
}

SIMULATION_TEST_F(Operations, PathsFollowSymbolicLinksAndDots) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const Attributes inner, co_await make_directories(*names, kRoot, "/a//b/", 0755));
  const InodeId file_id = co_await create_file(inner.inode_id, "file");
  for (const auto& [name, target] : std::map<std::string, std::string>{
           {"relative", "a/b"}, {"absolute", "/relative/file"}, {"loop", "loop"}, {"dangling", "a/new"}}) {
    CO_ASSERT_OK(co_await names->make_symlink(kRoot, kRootInode, name, target));
  }
  for (const char* path : {"a/b/file", "/../a/./b/../b/file", "/absolute", "/relative/../b/file"}) {
    CO_ASSERT_ASSIGN(const InodeReply reply, co_await resolve_path(*names, kRoot, path));
    EXPECT_EQ(reply.attributes.inode_id, file_id) << path;
  }
  CO_ASSERT_ASSIGN(InodeReply reply,
                   co_await resolve_path(*names, kRoot, "/relative", SymlinkMode::kNoFollow));
  EXPECT_EQ(reply.symlink_target, "a/b");
  CO_ASSERT_ASSIGN(reply, co_await resolve_path(*names, kRoot, "/relative/", SymlinkMode::kNoFollow));
  EXPECT_EQ(reply.attributes.inode_id, inner.inode_id);
  EXPECT_ERROR(co_await resolve_path(*names, kRoot, "/loop"), ErrorCode::kSymlinkLoop);
  EXPECT_ERROR(co_await resolve_path(*names, kRoot, "/absolute/"), ErrorCode::kNotDirectory);
  EXPECT_ERROR(co_await resolve_path(*names, kRoot, "/absolute/.."), ErrorCode::kNotDirectory);
  EXPECT_ERROR(co_await resolve_path(*names, kRoot, "/dangling"), ErrorCode::kNotFound);
  CO_ASSERT_ASSIGN(const Link link,
                   co_await resolve_parent(*names, kRoot, "/dangling", SymlinkMode::kFollow));
  EXPECT_EQ(link, (Link{inner.parent_id, "new"}));
  EXPECT_ERROR(co_await resolve_parent(*names, kRoot, "/a/.."), ErrorCode::kInvalidArgument);
  CO_ASSERT_ASSIGN(const Attributes created,
                   co_await make_directories(*names, kRoot, "/relative/../c", 0755));
  EXPECT_EQ(created.parent_id, inner.parent_id);
  EXPECT_ERROR(co_await make_directories(*names, kRoot, "/absolute", 0755), ErrorCode::kNotDirectory);
}

SIMULATION_TEST_F(Operations, RemovesAWideAndDeepTree) {
  CO_ASSERT_OK(co_await start());
  const InodeId top_id = co_await create_directory(kRootInode, "top");
  std::multiset<std::string> expected_paths{"/top"};
  InodeId deep_id = top_id;
  std::string deep_path = "/top";
  for (int index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    co_await create_file(co_await create_directory(top_id, name), "file");
    deep_id = co_await create_directory(deep_id, "deep");
    expected_paths.insert({"/top/" + name, "/top/" + name + "/file", deep_path += "/deep"});
  }
  CO_ASSERT_OK(co_await names->make_symlink(kRoot, top_id, "symlink", "/"));
  expected_paths.insert("/top/symlink");
  std::multiset<std::string> removed_paths;
  const auto add_path = [&](const std::string& path, const Status& status) {
    EXPECT_OK(status);
    removed_paths.insert(path.empty() ? "/top" : "/top/" + path);
  };
  EXPECT_OK(co_await remove_tree(client->caller, kRoot, {kRootInode, "top"}, top_id,
                                 {.report_result = add_path, .should_report_successes = true}));
  EXPECT_EQ(removed_paths, expected_paths);
  CO_ASSERT_ASSIGN(const CheckNamespaceReply report, co_await names->check_namespace());
  EXPECT_EQ(report.inode_count, 1);
  EXPECT_EQ(report.entry_count, 0);
}

Task<> move_to_root(NamespaceClient* names, const TreeEntry& found) {
  EXPECT_EQ(found.entry.name, "directory");
  EXPECT_OK(
      co_await names->rename(kRoot, {found.directory_id, found.entry.name}, {kRootInode, found.entry.name}));
}

SIMULATION_TEST_F(Operations, WalkSkipsADirectoryThatLeftTheTreeAfterItWasListed) {
  CO_ASSERT_OK(co_await start());
  const InodeId top_id = co_await create_directory(kRootInode, "top");
  co_await create_file(co_await create_directory(top_id, "directory"), "file");
  std::vector<ErrorCode> error_codes;
  co_await walk_tree(*names, kRoot, top_id, "/top",
                     {.visit_entry = std::bind_front(move_to_root, &*names),
                      .report_error = [&](const std::string& /*path*/,
                                          const Error& error) { error_codes.push_back(error.code); },
                      .should_skip_moved_directories = true});
  EXPECT_EQ(error_codes, std::vector{ErrorCode::kConflict});
}

}  // namespace
}  // namespace ridge
