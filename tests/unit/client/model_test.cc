// Random operations of two clients on one file, compared with a string, while resync runs.

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class FileModelTest : public ClientFixture {
 public:
  Task<> run_operations(Policy policy, bool should_inject_faults) {
    CO_ASSERT_OK(co_await start(policy, {.write_buffer_bytes = 2 * kMiB, .unavailable_timeout = 120s}));
    for (Client* owner : {client.get(), other_client.get()}) {
      CO_ASSERT_ASSIGN(OpenFile file, co_await owner->open_file(root_user, "/a", O_RDWR | O_CREAT));
      files_.push_back(std::move(file));
    }
    TaskGroup faults;
    if (should_inject_faults) faults.spawn(restart_random_nodes());
    for (int step = 0; step < 250; ++step) {
      co_await run_operation();
      CO_ASSERT_FALSE(testing::Test::HasFailure()) << "step " << step;
      CO_ASSERT_EQ(files_[active_index_].get_cached_attributes().size, model_.size()) << "step " << step;
      if (draw_below(10) == 0) co_await sleep_for(get_random_duration(0s, 3s));
    }
    is_finished_ = true;
    co_await faults.join();
    CO_ASSERT_OK(co_await files_[active_index_].close());
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    CO_ASSERT_OK(co_await wait_until_protected());
    EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, "/a"), model_));
    EXPECT_OK(co_await check_consistency());
  }

 private:
  static uint64_t draw_below(uint64_t limit) { return get_runtime().get_random()() % limit; }
  static uint64_t draw_size() { return 1 + draw_below(draw_below(8) == 0 ? 600'000 : 3000); }
  // Clusters near chunk boundaries, so that operations overlap and cross them.
  static uint64_t draw_offset() {
    const uint64_t radius = draw_below(2) == 0 ? 5000 : 400'000;
    return std::max(draw_below(3) * kChunkSize + draw_below(2 * radius), radius) - radius;
  }

  Task<> restart_random_nodes() {
    while (!is_finished_) {
      const auto& names = draw_below(3) == 0 ? cluster.get_meta_names() : cluster.get_storage_names();
      const std::string name = names[draw_below(names.size())];
      cluster.get_host(name).crash();
      co_await sleep_for(get_random_duration(0s, 5s));
      cluster.start_node(name);
      CO_ASSERT_OK(co_await cluster.wait_until_ready());
      co_await sleep_for(get_random_duration(0s, 2s));
    }
  }

  Task<> run_operation() {
    OpenFile& file = files_[active_index_];
    const uint64_t offset = draw_offset();
    const uint64_t size = draw_size();
    const uint64_t choice = draw_below(100);
    if (choice < 35) {
      const std::string data = make_random_data(size);
      model_.resize(std::max(model_.size(), offset + size));
      model_.replace(offset, size, data);
      EXPECT_OK(co_await file.write(offset, to_chain(data)));
    } else if (choice < 45) {
      const std::string data = make_random_data(size);
      model_ += data;
      EXPECT_OK(co_await file.append(to_chain(data)));
    } else if (choice < 50) {
      model_.resize(offset);
      EXPECT_OK(co_await file.truncate(offset));
    } else if (choice < 55) {
      const ByteRange hole = intersect_range({offset, offset + size}, {0, model_.size()});
      if (!hole.empty()) model_.replace(hole.begin, hole.size(), hole.size(), '\0');
      EXPECT_OK(co_await file.punch_hole({offset, offset + size}));
    } else if (choice < 85) {
      for (uint64_t position = offset; position < offset + 3 * size; position += size)
        co_await check_read(position, size);
    } else if (choice < 88) {
      co_await check_seek(offset);
    } else if (choice < 90) {
      model_.clear();
      Client& owner = active_index_ == 0 ? *client : *other_client;
      CO_ASSERT_ASSIGN(file, co_await owner.open_file(root_user, "/a", O_RDWR | O_TRUNC));
    } else {
      CO_ASSERT_OK(co_await file.sync());
      active_index_ = 1 - active_index_;
      co_await check_read(offset, size);
      Client& owner = active_index_ == 0 ? *client : *other_client;
      CO_ASSERT_ASSIGN(InodeReply reply,
                       co_await owner.get_namespace().get_inode(root_user, file.get_inode_id()));
      owner.apply_buffered_writes(reply.attributes);
    }
  }

  Task<> check_read(uint64_t offset, uint64_t size) {
    const std::string_view expected = std::string_view(model_).substr(std::min(offset, model_.size()), size);
    EXPECT_TRUE(has_bytes(co_await files_[active_index_].read(offset, size), expected))
        << "offset " << offset << ", size " << size;
  }

  // Zeros may count as data, but a hole holds only zeros.
  Task<> check_seek(uint64_t offset) {
    CO_ASSERT_ASSIGN(const auto data_offset, co_await files_[active_index_].seek(offset, SeekTarget::kData));
    CO_ASSERT_ASSIGN(const auto hole_offset, co_await files_[active_index_].seek(offset, SeekTarget::kHole));
    EXPECT_LE(data_offset.value_or(UINT64_MAX), model_.find_first_not_of('\0', offset));
    CO_ASSERT_EQ(hole_offset.has_value(), offset < model_.size());
    if (!hole_offset) co_return;
    EXPECT_EQ(std::min(data_offset.value_or(UINT64_MAX), *hole_offset), offset);
    EXPECT_TRUE(*hole_offset == model_.size() || model_.at(*hole_offset) == '\0');
  }

  std::vector<OpenFile> files_;
  size_t active_index_ = 0;
  std::string model_;
  bool is_finished_ = false;
};

SIMULATION_TEST_F(FileModelTest, MatchesWithTwoMirrors) { co_await run_operations(kTwoMirrors, false); }

SIMULATION_TEST_F(FileModelTest, MatchesWithParity) { co_await run_operations(kParity, false); }

SIMULATION_TEST_F(FileModelTest, MatchesWithImmediateSync) {
  co_await run_operations({.data_mirror_count = 2, .geometry = {2, 1}, .sync_mode = SyncMode::kImmediate},
                          false);
}

SIMULATION_TEST_F(FileModelTest, MatchesWhileNodesCrash) { co_await run_operations(kParity, true); }

}  // namespace
}  // namespace ridge
