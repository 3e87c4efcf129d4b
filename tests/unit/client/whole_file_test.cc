#include "client/namespace/path_resolution.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

using WholeFile = ClientFixture;

// Data in the last 5 bytes of a file, after a hole.
Task<Result<ByteChain>> read_sparse_source(uint64_t file_size, ByteRange range) {
  ByteChain data;
  if (range.end < file_size) co_return data;
  data.append_zeros(range.size() - 5);
  data.append(Bytes::copy_from("final"));
  co_return data;
}

// Enough data for four units at the start of each chunk.
Task<Result<ByteChain>> read_striped_source(ByteRange /*range*/) {
  co_return to_chain(std::string(32 * kKiB, 's'));
}

Task<Result<ByteChain>> read_failing_source(ByteRange range) {
  if (range.begin > 0) co_return Error{ErrorCode::kIo, "the source failed"};
  co_return to_chain(make_random_data(range.size()));
}

SIMULATION_TEST_F(WholeFile, RoundTripsEverySizeClass) {
  CO_ASSERT_OK(co_await start(kParity));
  for (const uint64_t size : {uint64_t{0}, uint64_t{1}, 100 * kKiB, kChunkSize, 2 * kChunkSize + 1}) {
    const std::string data = make_random_data(size);
    const Link link = in_root(std::to_string(size));
    CO_ASSERT_ASSIGN(const Attributes attributes, co_await client->put_file(root_user, link, to_chain(data)));
    EXPECT_EQ(attributes.size, size);
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, link), data));
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, link, {size / 2, size + 9}),
                          data.substr(size / 2)));
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, link, {size + 1, size + 9}), ""));
  }
  EXPECT_OK(co_await client->close());
  EXPECT_OK(co_await wait_until_protected());
  EXPECT_OK(co_await check_consistency());
}

// More files than one grant has blob ids.
SIMULATION_TEST_F(WholeFile, RunsThousandsOfPutsAndGetsByPath) {
  constexpr int kFileCount = 5000;
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await make_directories(client->get_namespace(), root_user, "/a/b", 0755));
  std::vector<Task<Result<Attributes>>> puts;
  std::vector<Task<Result<FileContents>>> gets;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/a/b/{}", index);
    puts.push_back(client->put_file(root_user, path, to_chain(path)));
    gets.push_back(other_client->get_file(root_user, path));
  }
  for (const auto& result : co_await when_all(std::move(puts))) CO_ASSERT_OK(result);
  const auto results = co_await when_all(std::move(gets));
  for (int index = 0; index < kFileCount; ++index) {
    CO_ASSERT_TRUE(has_bytes(results[index], fmt::format("/a/b/{}", index)));
  }
}

SIMULATION_TEST_F(WholeFile, ObeysCreateMode) {
  CO_ASSERT_OK(co_await start());
  const Link link = in_root("a");
  CO_ASSERT_ASSIGN(const Attributes first, co_await client->put_file(root_user, link, to_chain("the first")));
  CO_ASSERT_ASSIGN(const Attributes second, co_await client->put_file(root_user, link, to_chain("second")));
  EXPECT_EQ(second.inode_id, first.inode_id);
  EXPECT_ERROR(
      co_await client->put_file(root_user, link, to_chain("x"), {.create_mode = CreateMode::kExclusive}),
      ErrorCode::kAlreadyExists);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, link), "second"));
  CO_ASSERT_ASSIGN(const Attributes third, co_await client->put_file(root_user, link, to_chain("3"),
                                                                     {.create_mode = CreateMode::kReplace}));
  EXPECT_NE(third.inode_id, first.inode_id);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, link), "3"));
}

Task<Result<InodeId>> make_directory_on_other_shard(NamespaceClient& names) {
  for (int index = 0;; ++index) {
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await names.make_directory({}, kRootInode, std::to_string(index), 0755));
    if (get_shard_id(reply.attributes.inode_id) != get_shard_id(kRootInode))
      co_return reply.attributes.inode_id;
  }
}

// A put reads its source again once it knows that the inode is on another shard.
Task<Result<ByteChain>> rename_at_second_read(NamespaceClient* names, Link link, int* read_count,
                                              ByteRange /*range*/) {
  if (++*read_count == 2) RIDGE_CO_TRY(co_await names->rename({}, link, {link.directory_id, "renamed"}));
  co_return to_chain("new");
}

SIMULATION_TEST_F(WholeFile, KeepsFileOfAnotherShardThatIsRenamedDuringThePut) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = other_client->get_namespace();
  CO_ASSERT_ASSIGN(const InodeId directory_id, co_await make_directory_on_other_shard(names));
  const Link link{directory_id, "a"};
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  CO_ASSERT_OK(co_await names.rename(root_user, in_root("a"), link));
  int read_count = 0;
  const FileSource source{3, std::bind_front(rename_at_second_read, &names, link, &read_count)};
  CO_ASSERT_OK(co_await client->put_file(root_user, link, source));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, link), "new"));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, Link{directory_id, "renamed"}), "old"));
}

SIMULATION_TEST_F(WholeFile, OverwritesFileOfAnotherShard) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_ASSIGN(const InodeId directory_id, co_await make_directory_on_other_shard(names));
  const Link moved_link{directory_id, "a"};
  CO_ASSERT_ASSIGN(const Attributes first,
                   co_await client->put_file(root_user, in_root("a"), to_chain("the first")));
  CO_ASSERT_OK(co_await names.rename(root_user, in_root("a"), moved_link));
  CO_ASSERT_ASSIGN(const Attributes second,
                   co_await client->put_file(root_user, moved_link, to_chain("second")));
  EXPECT_EQ(second.inode_id, first.inode_id);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, moved_link), "second"));
}

SIMULATION_TEST_F(WholeFile, FollowsSymlinksOnlyByPath) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->get_namespace().make_symlink(root_user, kRootInode, "link", "target"));
  EXPECT_ERROR(co_await client->put_file(root_user, in_root("link"), to_chain("x")), ErrorCode::kSymlinkLoop);
  CO_ASSERT_OK(co_await client->put_file(root_user, "/link", to_chain("data")));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/target"), "data"));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/link"), "data"));
  EXPECT_ERROR(co_await client->get_file(root_user, "/"), ErrorCode::kIsDirectory);
  EXPECT_ERROR(co_await client->get_file(root_user, "/target/x"), ErrorCode::kNotDirectory);
  const auto missing = co_await client->put_file(root_user, "/missing/x", to_chain("x"));
  CO_ASSERT_TRUE(missing.has_error_code(ErrorCode::kNotFound));
  EXPECT_THAT(missing.error().message, testing::HasSubstr("/missing/x"));
}

SIMULATION_TEST_F(WholeFile, PathsFollowChangesOfAnotherClient) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = other_client->get_namespace();
  for (const std::string version : {"1", "2"}) {
    CO_ASSERT_OK(co_await make_directories(names, root_user, "/a/b/c", 0755));
    CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a/b/c/f", to_chain(version)));
    // The second get starts from the directories that the first has remembered.
    EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/a/b/c/f"), version));
    EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/a/b/c/f"), version));
    CO_ASSERT_OK(co_await names.rename(root_user, in_root("a"), in_root(version)));
    EXPECT_ERROR(co_await client->get_file(root_user, "/a/b/c/f"), ErrorCode::kNotFound);
  }
  CO_ASSERT_OK(co_await names.make_symlink(root_user, kRootInode, "a", "1"));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/a/b/c/f"), "1"));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/a/b/../../2/b/./c/f"), "2"));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/2/b/c/f"), "2"));
  CO_ASSERT_ASSIGN(const InodeReply directory, co_await resolve_path(names, root_user, "/2/b"));
  CO_ASSERT_OK(
      co_await other_client->set_attributes(root_user, directory.attributes.inode_id, {.mode = 0700}));
  EXPECT_ERROR(co_await client->get_file({.user_id = 7, .group_id = 7}, "/2/b/c/f"),
               ErrorCode::kPermissionDenied);
}

// Counts round trips in virtual time, on a network whose latency far exceeds every other delay.
SIMULATION_TEST_F(WholeFile, RoundTripsDoNotGrowWithPathDepth) {
  constexpr Duration kRoundTrip = 20ms;
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await make_directories(client->get_namespace(), root_user, "/a/b/c/d/e", 0755));
  CO_ASSERT_OK(co_await client->put_file(root_user, "/a/b/c/d/e/f", to_chain("data")));
  CO_ASSERT_OK(co_await wait_until_protected());
  CO_ASSERT_ASSIGN(const Link link, co_await client->resolve_link(root_user, "/a/b/c/d/e/f"));
  // Opens the connections to both mirrors, and gives the shard its copies of the ancestors.
  for (int index = 0; index < 20; ++index) CO_ASSERT_OK(co_await client->get_file(root_user, "/a/b/c/d/e/f"));
  simulator.get_network().set_latency({kRoundTrip / 2, kRoundTrip / 2});

  // A metadata read takes two: one to the leader, and one from it to its followers.
  TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await client->get_file(root_user, link));
  EXPECT_LE((get_time() - start_time) / kRoundTrip, 3);
  start_time = get_time();
  CO_ASSERT_OK(co_await client->get_file(root_user, "/a/b/c/d/e/f"));
  EXPECT_LE((get_time() - start_time) / kRoundTrip, 3);
}

SIMULATION_TEST_F(WholeFile, FailedSourceChangesNothing) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  EXPECT_ERROR(
      co_await client->put_file(root_user, in_root("a"), FileSource{2 * kChunkSize, read_failing_source}),
      ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("a")), "old"));
}

SIMULATION_TEST_F(WholeFile, StreamsSourceThatIsTooLargeForOneCommit) {
  constexpr uint64_t kSize = kTiB + 100;
  CO_ASSERT_OK(co_await start());
  const WallTime time(123456789s);
  const FileSource source{kSize, std::bind_front(read_sparse_source, kSize)};
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client->put_file(root_user, in_root("a"), source, {.modification_time = time}));
  EXPECT_EQ(attributes.size, kSize);
  EXPECT_EQ(attributes.modification_time, time);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("a"), {kSize - 5, kSize}), "final"));
  EXPECT_ERROR(co_await client->get_file(root_user, in_root("a")), ErrorCode::kTooLarge);
}

Task<Result<ByteChain>> read_one_byte(Duration delay, Semaphore* mutex, ByteRange /*range*/) {
  const Semaphore::Permit permit = co_await mutex->acquire();
  co_await sleep_for(delay);
  co_return to_chain("x");
}

SIMULATION_TEST_F(WholeFile, SlowPutStaysBelowTheGrantLimit) {
  CO_ASSERT_OK(co_await start());
  Semaphore mutex(1);
  const FileSource source{(kMaxOpenGrantsPerSession + 20) * kChunkSize,
                          std::bind_front(read_one_byte, 12s, &mutex)};
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), source));
}

SIMULATION_TEST_F(WholeFile, OversizedPutKeepsLayoutAndMetadata) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = client->get_namespace();
  const PutOptions options{.mode = 0640, .policy = Policy{.data_mirror_count = 2, .geometry = {2, 1}}};
  CO_ASSERT_ASSIGN(const Attributes old_file,
                   co_await client->put_file(root_user, in_root("a"), to_chain("old"), options));
  CO_ASSERT_OK(co_await names.set_attributes(root_user, old_file.inode_id, {.user_id = 7, .group_id = 8}));
  CO_ASSERT_OK(co_await names.set_xattr(root_user, old_file.inode_id, "user.run", "7"));
  const FileSource source{33 * kGiB + 100, std::bind_front(read_sparse_source, 33 * kGiB + 100)};
  CO_ASSERT_ASSIGN(const Attributes file, co_await client->put_file(root_user, in_root("a"), source));
  EXPECT_EQ(std::tuple(file.mode, file.user_id, file.group_id), std::tuple(0640U, 7U, 8U));
  CO_ASSERT_OK(co_await names.get_xattr(root_user, file.inode_id, "user.run"));
  CO_ASSERT_ASSIGN(const InodeReply reply,
                   co_await names.get_inode(root_user, file.inode_id, {.access = kReadAccess}));
  EXPECT_EQ(reply.layout->mirrors.size(), 4);
  EXPECT_EQ(file.inode_id, old_file.inode_id);
}

SIMULATION_TEST_F(WholeFile, OversizedPutKeepsOpenDescriptors) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  const FileSource source{33 * kGiB + 100, std::bind_front(read_sparse_source, 33 * kGiB + 100)};
  CO_ASSERT_ASSIGN(OpenFile file, co_await other_client->open_file(root_user, in_root("a"), O_RDWR));
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), source));
  CO_ASSERT_ASSIGN(const ByteChain tail, co_await file.read(33 * kGiB, 1000));
  EXPECT_EQ(tail.size(), 100);
  CO_ASSERT_OK(co_await file.write(0, to_chain("new")));
  CO_ASSERT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("a"), {0, 3}), "new"));
}

SIMULATION_TEST_F(WholeFile, OversizedPutKeepsHardLinks) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const Attributes file,
                   co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  CO_ASSERT_OK(co_await client->get_namespace().link(root_user, file.inode_id, kRootInode, "b"));
  const FileSource source{33 * kGiB + 100, std::bind_front(read_sparse_source, 33 * kGiB + 100)};
  CO_ASSERT_ASSIGN(const Attributes result, co_await client->put_file(root_user, in_root("a"), source));
  EXPECT_EQ(result.inode_id, file.inode_id);
  CO_ASSERT_ASSIGN(const FileContents contents,
                   co_await other_client->get_file(root_user, in_root("b"), {0, 3}));
  EXPECT_EQ(contents.attributes.size, source.size);
}

SIMULATION_TEST_F(WholeFile, CountsOptionalRedundancyAgainstTheBlobLimitOfACommit) {
  // Each chunk has up to 24 blobs.
  CO_ASSERT_OK(co_await start({.data_mirror_count = 4, .geometry = {4, 2}}));
  constexpr uint64_t kLastOffset = (kMaxCommitChunkCount - 1) * kChunkSize;
  const FileSource source{kLastOffset + kChunkSize, read_striped_source};
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), source));
  EXPECT_TRUE(has_bytes(
      co_await other_client->get_file(root_user, in_root("a"), {kLastOffset, kLastOffset + 3}), "sss"));
}

SIMULATION_TEST_F(WholeFile, UnnamedFileAppearsOnlyWhenPublished) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->create_unnamed_file(root_user, in_root("a")));
  CO_ASSERT_OK(co_await file.write(0, to_chain("new ")));
  CO_ASSERT_OK(co_await file.sync());
  co_await sleep_for(90s);
  CO_ASSERT_OK(co_await file.write(4, to_chain("data")));
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "old"));
  CO_ASSERT_OK(co_await file.publish());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "new data"));
}

// Expected to fail: the end of a session deletes its unnamed files.
SIMULATION_TEST_F(WholeFile, DISABLED_UnnamedFileOutlastsAPause) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->create_unnamed_file(root_user, in_root("a")));
  CO_ASSERT_OK(co_await file.write(0, to_chain("data")));
  CO_ASSERT_OK(co_await file.sync());
  for (const std::string& name : cluster.get_meta_names()) get_simulator().get_network().block("test", name);
  co_await sleep_for(45s);
  for (const std::string& name : cluster.get_meta_names())
    get_simulator().get_network().unblock("test", name);
  EXPECT_OK(co_await file.publish()) << "the pause has deleted the upload";
}

SIMULATION_TEST_F(WholeFile, AdoptsChangedPolicy) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("x")));
  const Policy policy{.data_mirror_count = 2, .geometry = {2, 1}, .sync_mode = SyncMode::kImmediate};
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, kRootInode, {.policy = policy}));
  // The first of these puts has the old policy as its hint.
  for (const char* name : {"b", "c"}) {
    CO_ASSERT_ASSIGN(const Attributes attributes,
                     co_await client->put_file(root_user, in_root(name), to_chain(make_random_data(kMiB))));
    CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_layout(attributes.inode_id));
    EXPECT_EQ(reply.layout->mirrors.size(), 4);
    EXPECT_TRUE(is_file_protected(*reply.layout));
  }
}

}  // namespace
}  // namespace ridge
