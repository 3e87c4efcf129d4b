#include "client/namespace/file_watcher.h"

#include "protocol/watch_messages.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

// `other_client` watches the file "a", and caches its size as the kernel does. `client` changes it.
class FileWatching : public ClientFixture {
 public:
  Task<Status> start_watching() {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await client->put_file(root_user, in_root("a"), ByteChain()));
    watcher.emplace(other_client->get_namespace(), other_client->get_shard_caller(),
                    std::bind_front(&FileWatching::update_cached_size, this));
    RIDGE_CO_ASSIGN(watched_file, co_await other_client->open_file(root_user, in_root("a"), O_RDONLY));
    inode_id = watched_file->get_inode_id();
    RIDGE_CO_TRY(co_await watcher->add_file(inode_id, 0));
    co_return {};
  }

  Task<> update_cached_size(InodeId changed_id) {
    co_await sleep_for(handler_delay);
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await other_client->get_namespace().get_inode({}, changed_id));
    cached_size = reply.attributes.size;
  }

  Task<Result<Attributes>> put_bytes(size_t size) {
    return client->put_file(root_user, in_root("a"), to_chain(make_random_data(size)));
  }

  Task<bool> is_watched() {
    co_return (co_await client->get_namespace().get_inode(root_user, inode_id))->is_watched;
  }

  InodeId inode_id{};
  uint64_t cached_size = 0;
  Duration handler_delay = 200ms;
  std::optional<OpenFile> watched_file;
  std::optional<FileWatcher> watcher;
};

SIMULATION_TEST_F(FileWatching, EveryKindOfSaveWaitsForTheHandler) {
  CO_ASSERT_OK(co_await start_watching());
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_EQ(cached_size, 1U);
  CO_ASSERT_OK(co_await client->set_attributes(root_user, inode_id, {.size = 2}));
  EXPECT_EQ(cached_size, 2U);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, inode_id, O_WRONLY | O_TRUNC));
  EXPECT_EQ(cached_size, 0U);
  CO_ASSERT_OK(co_await file.write(0, to_chain("abc")));
  CO_ASSERT_OK(co_await file.sync());
  EXPECT_EQ(cached_size, 3U);
  CO_ASSERT_OK(co_await file.append(to_chain("d")));
  co_await sleep_for(ClientOptions().write_back_delay + 2 * handler_delay);
  EXPECT_EQ(cached_size, 4U);
  CO_ASSERT_OK(co_await file.truncate(5));
  EXPECT_EQ(std::exchange(cached_size, 0), 5U);
  CO_ASSERT_OK(co_await file.punch_hole({0, 2}));
  EXPECT_EQ(cached_size, 5U);
}

SIMULATION_TEST_F(FileWatching, PutThroughANameOnAnotherShardWaitsForTheHandler) {
  CO_ASSERT_OK(co_await start_watching());
  NamespaceClient& names = client->get_namespace();
  InodeId directory_id = kRootInode;
  for (int index = 0; get_shard_id(directory_id) == get_shard_id(inode_id); ++index) {
    CO_ASSERT_LT(index, 100);
    CO_ASSERT_ASSIGN(const InodeReply directory,
                     co_await names.make_directory(root_user, kRootInode, std::to_string(index), 0755));
    directory_id = directory.attributes.inode_id;
  }
  CO_ASSERT_OK(co_await names.link(root_user, inode_id, directory_id, "b"));
  CO_ASSERT_OK(co_await client->put_file(root_user, Link{directory_id, "b"}, to_chain("abc")));
  EXPECT_EQ(cached_size, 3U);
}

SIMULATION_TEST_F(FileWatching, SavesWaitForTheHandlerAcrossFailovers) {
  CO_ASSERT_OK(co_await start_watching());
  for (uint64_t size = 1; size <= 12; size += 3) {
    CO_ASSERT_ASSIGN(const std::string leader_name,
                     co_await cluster.find_leader_name(get_shard_id(inode_id)));
    cluster.get_host(leader_name).crash();
    for (const uint64_t new_size : {size, size + 1, size + 2}) {
      CO_ASSERT_OK(co_await put_bytes(new_size));
      EXPECT_EQ(cached_size, new_size);
    }
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
}

SIMULATION_TEST_F(FileWatching, SilentWatcherDelaysOneSaveAndCatchesUp) {
  CO_ASSERT_OK(co_await start_watching());
  handler_delay = 3 * kWatchAcknowledgementTimeout;
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_FALSE(co_await is_watched());
  CO_ASSERT_OK(co_await put_bytes(2));
  EXPECT_EQ(cached_size, 0U);
  co_await sleep_for(std::exchange(handler_delay, 200ms));
  EXPECT_EQ(cached_size, 2U);
  CO_ASSERT_OK(co_await put_bytes(3));
  EXPECT_EQ(cached_size, 3U);
}

SIMULATION_TEST_F(FileWatching, WatchLastsWhileAFileIsWatched) {
  CO_ASSERT_OK(co_await start_watching());
  co_await sleep_for(90s);
  EXPECT_TRUE(co_await is_watched());
  watcher->remove_file(inode_id);
  co_await sleep_for(90s);
  EXPECT_FALSE(co_await is_watched());
  CO_ASSERT_ASSIGN(const bool may_have_changed,
                   co_await watcher->add_file(inode_id, watcher->get_event_count()));
  EXPECT_TRUE(may_have_changed);
  CO_ASSERT_OK(co_await put_bytes(1));
  EXPECT_EQ(cached_size, 1U);
}

SIMULATION_TEST_F(FileWatching, ReportsAChangeBetweenTheOpenAndTheWatch) {
  CO_ASSERT_OK(co_await start_watching());
  for (const bool should_change : {false, true}) {
    watcher->remove_file(inode_id);
    const uint64_t event_count = watcher->get_event_count();
    if (should_change) CO_ASSERT_OK(co_await put_bytes(1));
    CO_ASSERT_ASSIGN(const bool may_have_changed, co_await watcher->add_file(inode_id, event_count));
    EXPECT_EQ(may_have_changed, should_change);
  }
}

}  // namespace
}  // namespace ridge
