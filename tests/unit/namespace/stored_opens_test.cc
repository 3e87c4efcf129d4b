#include "meta/namespace/stored_opens.h"

#include "base/format_version.h"
#include "protocol/session_messages.h"
#include "support/memory_leadership.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr auto kPackingVersion = static_cast<uint32_t>(Feature::kFormatVersion6);

struct StoredOpensTest {
  using StateMap = std::map<StoredOpens::Open, OpenState>;

  void restart_leader() {
    opens.emplace(
        leadership, [this] { return format_version; },
        [this](SessionId session_id, InodeId inode_id) {
          const auto state = states.find({session_id, inode_id});
          return state == states.end() ? OpenState::kClosed : state->second;
        });
  }

  void open_file(StoredOpens::Open open, OpenState state) {
    states[open] = std::max(states[open], state);
    opens->store_open(leadership.begin_transaction(), open.first, open.second, state);
  }

  StateMap load_states() {
    restart_leader();
    const auto list = opens->list_opens();
    return {list.begin(), list.end()};
  }

  MemoryLeadership leadership;
  uint32_t format_version = kPackingVersion;
  StateMap states;
  std::optional<StoredOpens> opens;
};

SIMULATION_TEST_F(StoredOpensTest, ConsecutiveFilesShareKeysFromFormatVersion6) {
  for (const auto [version, key_count] : {std::pair(kMinFormatVersion, 128), {kPackingVersion, 2}}) {
    format_version = version;
    restart_leader();
    for (uint64_t id = 1024; id < 1024 + 128; ++id)
      open_file({SessionId{1}, InodeId{id}}, OpenState::kWritable);
    EXPECT_EQ(leadership.values.size(), key_count);
    states.clear();
    co_await sleep_for(2 * kKeepAliveInterval);
    EXPECT_EQ(leadership.values.size(), 0);
  }
}

SIMULATION_TEST_F(StoredOpensTest, NextLeaderLoadsExactStatesAcrossVersionChanges) {
  auto& random = get_runtime().get_random();
  restart_leader();
  for (int step = 0; step < 500; ++step) {
    if (random() % 4 == 0) format_version = random() % 2 == 0 ? kMinFormatVersion : kPackingVersion;
    for (uint64_t count = random() % 20; count > 0; --count) {
      open_file({SessionId{1 + random() % 2}, InodeId{60 + random() % 72}},
                random() % 2 == 0 ? OpenState::kReadOnly : OpenState::kWritable);
    }
    if (random() % 2 == 0) {
      std::erase_if(states, [&](const auto& /*entry*/) { return random() % 2 == 0; });
      for (auto& [open, state] : states) state = random() % 2 == 0 ? OpenState::kReadOnly : state;
      co_await sleep_for(2 * kKeepAliveInterval);
    }
    if (random() % 2 == 0) CO_ASSERT_TRUE(load_states() == states);
  }
}

}  // namespace
}  // namespace ridge
