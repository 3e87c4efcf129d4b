#include "client/namespace/lookup_prefetcher.h"

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr size_t kFileCount = 100;

// `client` has listed the root directory, which `other_client` filled.
class LookupPrefetching : public ClientFixture {
 public:
  Task<Status> create_and_list_files() {
    RIDGE_CO_TRY(co_await start(kTwoMirrors, {.uses_leases = true}));
    for (size_t index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      RIDGE_CO_TRY(co_await other_client->put_file(root_user, in_root(name), to_chain(name)));
    }
    // A shard does not lease what has just changed.
    co_await sleep_for(30s);
    prefetcher.emplace(client->get_namespace(), std::bind_front(&Client::prefetch_file, client.get()));
    for (DirectoryCursor cursor = 0; cursor < kEndCursor;) {
      RIDGE_CO_ASSIGN(const DirectoryPage page,
                      co_await client->get_namespace().read_directory(root_user, kRootInode, cursor, false));
      entries.insert(entries.end(), page.entries.begin(), page.entries.end());
      cursor = page.next_cursor;
    }
    for (const DirectoryEntry& entry : entries) prefetcher->add_entry(kRootInode, entry);
    co_return {};
  }

  bool is_leased(const DirectoryEntry& entry) {
    return client->get_namespace().get_leases().find_inode(root_user, entry.inode_id) != nullptr;
  }

  Task<Result<InodeReply>> look_up_entry(const DirectoryEntry& entry, bool is_reading_files = false) {
    co_return co_await prefetcher->lookup_entry({root_user, is_reading_files}, in_root(entry.name));
  }

  Task<> expect_mostly_leased_lookups() {
    size_t leased_count = 0;
    for (const DirectoryEntry& entry : entries) {
      leased_count += is_leased(entry) ? 1 : 0;
      CO_ASSERT_OK(co_await look_up_entry(entry));
    }
    EXPECT_GE(leased_count, kFileCount - 10);
  }

  std::vector<DirectoryEntry> entries;
  std::optional<LookupPrefetcher> prefetcher;
};

SIMULATION_TEST_F(LookupPrefetching, LookupsInListingOrderAreMostlyLeased) {
  CO_ASSERT_OK(co_await create_and_list_files());
  co_await expect_mostly_leased_lookups();
}

SIMULATION_TEST_F(LookupPrefetching, LookupsInNameOrderAreMostlyLeased) {
  CO_ASSERT_OK(co_await create_and_list_files());
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  co_await expect_mostly_leased_lookups();
}

SIMULATION_TEST_F(LookupPrefetching, LookupsInInodeOrderAreMostlyLeased) {
  CO_ASSERT_OK(co_await create_and_list_files());
  std::ranges::sort(entries, {}, &DirectoryEntry::inode_id);
  co_await expect_mostly_leased_lookups();
}

SIMULATION_TEST_F(LookupPrefetching, LaterDirectoryOfAWalkNeedsOneBatch) {
  CO_ASSERT_OK(co_await create_and_list_files());
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await other_client->get_namespace().make_directory(root_user, kRootInode, "d", 0755));
  const InodeId directory_id = directory.attributes.inode_id;
  for (const DirectoryEntry& entry : entries) {
    CO_ASSERT_OK(co_await other_client->put_file(root_user, Link{directory_id, entry.name}, ByteChain()));
    CO_ASSERT_OK(co_await look_up_entry(entry));
  }
  CO_ASSERT_ASSIGN(const DirectoryPage page,
                   co_await client->get_namespace().read_directory(root_user, directory_id, 0, false));
  for (const DirectoryEntry& entry : page.entries) prefetcher->add_entry(directory_id, entry);
  CO_ASSERT_OK(co_await prefetcher->lookup_entry({root_user}, {directory_id, page.entries.front().name}));
  EXPECT_EQ(std::ranges::count_if(page.entries, std::bind_front(&LookupPrefetching::is_leased, this)),
            kFileCount);
}

SIMULATION_TEST_F(LookupPrefetching, OtherLookupsLeaseOnlyTheirOwnFiles) {
  CO_ASSERT_OK(co_await create_and_list_files());
  for (const size_t index : {0, 50, 30}) CO_ASSERT_OK(co_await look_up_entry(entries[index]));
  EXPECT_EQ(std::ranges::count_if(entries, std::bind_front(&LookupPrefetching::is_leased, this)), 3);
}

SIMULATION_TEST_F(LookupPrefetching, ManyLookupsInAnyOrderLeaseTheDirectory) {
  CO_ASSERT_OK(co_await create_and_list_files());
  for (size_t index = 99; index > 80; --index) CO_ASSERT_OK(co_await look_up_entry(entries[index]));
  co_await sleep_for(100ms);
  EXPECT_TRUE(std::ranges::all_of(entries, std::bind_front(&LookupPrefetching::is_leased, this)));
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  EXPECT_ERROR(co_await client->get_file(root_user, in_root(entries[0].name)), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(LookupPrefetching, LoadsContentsForAReaderButNeverServesOldOnes) {
  CO_ASSERT_OK(co_await create_and_list_files());
  for (size_t index = 99; index > 80; --index)
    CO_ASSERT_OK(co_await look_up_entry(entries[index], /*is_reading_files=*/true));
  co_await sleep_for(100ms);
  CO_ASSERT_OK(co_await other_client->put_file(root_user, in_root(entries[1].name), to_chain("new")));
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root(entries[1].name)), "new"));
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root(entries[0].name)), entries[0].name));
}

}  // namespace
}  // namespace ridge
