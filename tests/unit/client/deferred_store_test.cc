// The kernel writes dirty pages back during a truncation if the caller of that truncation was killed.

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class DeferredStores : public ClientFixture {
 public:
  // Truncates "0123456789" to 4 bytes as `user_id`, and meanwhile writes back stores on both sides of that
  // size. Returns the contents that another client reads after a flush that began during the truncation.
  Task<Result<FileContents>> store_during_truncation(uint32_t user_id) {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await client->put_file(root_user, "/a", to_chain("0123456789")));
    RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file(root_user, "/a", O_RDWR));
    RIDGE_CO_TRY(co_await client->set_attributes(root_user, file.get_inode_id(), {.mode = 0644}));
    TaskGroup tasks;
    tasks.spawn(store_result(client->set_attributes({.user_id = user_id}, file.get_inode_id(), {.size = 4}),
                             truncation, &truncation_finished));
    RIDGE_CO_TRY(co_await file.write(3, to_chain("xx"), WriteSource::kMapping));
    RIDGE_CO_TRY(co_await file.write(8, to_chain("y"), WriteSource::kMapping));
    EXPECT_FALSE(truncation.has_value());
    co_await file.flush();
    EXPECT_TRUE(truncation.has_value());
    co_return co_await other_client->get_file(root_user, "/a");
  }

  std::optional<Result<Attributes>> truncation;
  Event truncation_finished;
};

SIMULATION_TEST_F(DeferredStores, AreDiscardedIfTheTruncationCommits) {
  EXPECT_TRUE(has_bytes(co_await store_during_truncation(/*user_id=*/0), "012x"));
  EXPECT_OK(truncation.value());
}

SIMULATION_TEST_F(DeferredStores, AreSavedIfTheTruncationFails) {
  EXPECT_TRUE(has_bytes(co_await store_during_truncation(/*user_id=*/1001), "012xx567y9"));
  EXPECT_ERROR(truncation.value(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridge
