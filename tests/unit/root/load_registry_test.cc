#include "root/load_registry.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

SIMULATION_TEST(LoadRegistry, BoundsItsRowsAndForgetsIdleOnes) {
  LoadRegistry registry;
  const Identity caller{.role = Role::kMount};
  const Identity admin{.role = Role::kAdmin};
  for (size_t index = 0; index < LoadRegistry::kMaxRowCount + 9; ++index)
    CO_ASSERT_OK(
        co_await registry.add_report(caller, {"host", {{{7, std::to_string(index)}, {.request_count = 1}}}}));
  CO_ASSERT_ASSIGN(GetLoadRequest::Reply reply, co_await registry.get_load(admin, {UINT32_MAX}));
  const auto get_rows = [&](LoadDimension dimension) { return reply.tables.at(to_integer(dimension)).rows; };
  EXPECT_EQ(get_rows(LoadDimension::kUser).at(0).name, "7");
  EXPECT_EQ(get_rows(LoadDimension::kJob).size(), LoadRegistry::kMaxRowCount);
  EXPECT_EQ(get_rows(LoadDimension::kJob).at(0).name, "");
  EXPECT_EQ(get_rows(LoadDimension::kJob).at(0).recent.request_count, 10);

  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(reply, co_await registry.get_load(admin, {1}));
  EXPECT_EQ(get_rows(LoadDimension::kJob).at(0).recent.request_count, 0);
  EXPECT_EQ(get_rows(LoadDimension::kJob).at(0).total.request_count, 10);
  co_await sleep_for(11min);
  CO_ASSERT_ASSIGN(reply, co_await registry.get_load(admin, {1}));
  EXPECT_TRUE(get_rows(LoadDimension::kJob).empty());
}

SIMULATION_TEST(LoadRegistry, AUserKeyLeavesRowsForOthers) {
  LoadRegistry registry;
  for (size_t index = 0; index < LoadRegistry::kMaxRowCount; ++index)
    CO_ASSERT_OK(co_await registry.add_report(
        {.role = Role::kUser, .user_id = 7}, {"host", {{{0, std::to_string(index)}, {.request_count = 1}}}}));
  CO_ASSERT_OK(co_await registry.add_report({.role = Role::kUser, .user_id = 8},
                                            {"host", {{{0, "other"}, {.request_count = 1}}}}));
  CO_ASSERT_ASSIGN(const GetLoadRequest::Reply reply,
                   co_await registry.get_load({.role = Role::kAdmin}, {UINT32_MAX}));
  EXPECT_EQ(reply.tables.at(to_integer(LoadDimension::kUser)).rows.at(0).name, "7");
  EXPECT_EQ(
      std::ranges::count(reply.tables.at(to_integer(LoadDimension::kJob)).rows, "other", &LoadRow::name), 1);
}

SIMULATION_TEST(LoadRegistry, ManyUserKeysLeaveRowsForOthers) {
  LoadRegistry registry;
  const auto report_job = [&](const Identity& caller, const std::string& job_id) {
    return registry.add_report(caller, {"host", {{{0, job_id}, {.request_count = 1}}}});
  };
  for (uint32_t index = 0; index < 3 * LoadRegistry::kMaxRowCount; ++index)
    CO_ASSERT_OK(co_await report_job({.role = Role::kUser, .user_id = index % 20}, std::to_string(index)));
  CO_ASSERT_OK(co_await report_job({.role = Role::kUser, .user_id = 99}, "user"));
  CO_ASSERT_OK(co_await report_job({.role = Role::kMount}, "mount"));
  CO_ASSERT_ASSIGN(const GetLoadRequest::Reply reply,
                   co_await registry.get_load({.role = Role::kAdmin}, {UINT32_MAX}));
  const std::vector<LoadRow>& rows = reply.tables.at(to_integer(LoadDimension::kJob)).rows;
  EXPECT_EQ(std::ranges::count(rows, "user", &LoadRow::name), 1);
  EXPECT_EQ(std::ranges::count(rows, "mount", &LoadRow::name), 1);
  EXPECT_LE(rows.size(), LoadRegistry::kMaxRowCount + 3);
}

}  // namespace
}  // namespace ridge
