#include <gmock/gmock.h>

#include "layout/health.h"
#include "unit/layout/fake_file.h"

namespace ridge {
namespace {

class OmittedBytes : public testing::Test {
 protected:
  ChunkWrite make_write(ChunkIndex index, RangeList ranges, bool has_copy) {
    ChunkWrite write = disks.make_write({{0, 1}}, {});
    write.index = index;
    write.layer.unit_size = count_bytes(ranges);
    write.layer.ranges = std::move(ranges);
    if (has_copy) EXPECT_TRUE(disks.add_redundancy(file.layout, write));
    return write;
  }

  void write_ranges(RangeList ranges, bool has_copy) {
    ASSERT_TRUE(file.edit().apply_write({.chunks = {make_write(0, std::move(ranges), has_copy)}}));
  }

  // Stores what format version 3 could hold: both mirrors are current, and mirror 2 lacks [100, 150).
  void store_incomplete_mirror() {
    ASSERT_TRUE(file.edit().truncate(150));
    write_ranges({{0, 100}}, true);
    ChunkCopy& copy = *find_copy(file.store.chunks.at(0), MirrorId{1});
    copy.data_ranges = copy.layers.front().ranges = {{0, 150}};
    copy.layers.front().unit_size = 150;
    complete_target_id = copy.layers.front().units.front().target_id;
  }

  Status check_invariants() {
    return check_layout_invariants(file.layout, file.store.scan_chunks(0, 2, 2), disks.map);
  }

  RangeList get_data_ranges(uint32_t mirror_id) {
    return find_copy(file.store.chunks.at(0), MirrorId{mirror_id})->data_ranges;
  }

  FakeDisks disks{10, 1};
  FakeFile file{disks, {.data_mirror_count = 2}};
  TargetId complete_target_id{};
};

TEST_F(OmittedBytes, AppendWhosePiecesMoveIntoOneChunkConflicts) {
  ASSERT_TRUE(file.edit().truncate(kChunkSize));
  const FileWrite write{
      .chunks = {make_write(0, {{kChunkSize - 100, kChunkSize}}, true), make_write(1, {{0, 50}}, false)},
      .assumed_append_offset = kChunkSize - 100};
  EXPECT_TRUE(file.edit().apply_write(write).has_error_code(ErrorCode::kConflict));
  EXPECT_EQ(file.layout.size, kChunkSize);
}

TEST_F(OmittedBytes, AreReportedAndRepairedAlsoWhileResyncIsPaused) {
  store_incomplete_mirror();
  const Status status = check_invariants();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("mirror 2 lacks bytes [100, 150)"));
  file.edit().recheck_chunk(0);
  EXPECT_FALSE(is_file_protected(file.layout));
  file.resync({.is_repair_only = true});
  EXPECT_TRUE(is_file_protected(file.layout));
  EXPECT_TRUE(check_invariants());
  EXPECT_EQ(get_data_ranges(2), (RangeList{{0, 150}}));
}

TEST_F(OmittedBytes, AreLostWithTheCompleteMirror) {
  store_incomplete_mirror();
  file.set_target_state(complete_target_id, TargetState::kFailed);
  EXPECT_EQ(file.layout.chunk_counts.lost, 1);
  EXPECT_EQ(find_lost_ranges(file.get_normalized_chunks().front(), disks.map), (RangeList{{100, 150}}));
}

TEST_F(OmittedBytes, AreRepairedInAMirrorThatHasBecomeStale) {
  store_incomplete_mirror();
  write_ranges({{150, 200}}, false);
  file.resync();
  EXPECT_TRUE(is_file_protected(file.layout));
  EXPECT_EQ(get_data_ranges(2), (RangeList{{0, 200}}));
}

TEST_F(OmittedBytes, AreMarkedByTheTransactionThatCommitsAnIncompleteCopy) {
  write_ranges({{0, 150}}, false);
  Layer layer = make_write(0, {{0, 100}}, false).layer;
  layer.generation = 1;
  const ResyncResult result{.chunk_generation = 1, .copies = {{MirrorId{2}, layer, true}}};
  ASSERT_TRUE(file.edit().apply_resync(FileLayout(file.layout), {}, result));
  EXPECT_EQ(file.layout.chunk_counts.degraded, 1);
  EXPECT_EQ(file.get_fault_tolerance(), 0);
}

TEST_F(OmittedBytes, DoNotIncludeThePaddingOfAFold) {
  write_ranges({{0, 50'000}, {50'100, 50'200}}, false);
  file.resync();
  file.store.chunks.at(0).padded_generation = 0;
  EXPECT_TRUE(check_invariants());
  // The layer with the hole is pruned, and the one with the padding stays.
  write_ranges({{0, 50'000}, {50'100, 50'200}}, true);
  EXPECT_TRUE(check_invariants());
  EXPECT_EQ(file.get_fault_tolerance(), 1);
}

TEST_F(OmittedBytes, AreNeverMarkedInRandomStridedFiles) {
  const auto draw_index = [&](uint64_t bound) { return disks.random() % bound; };
  for (int run = 0; run < 3000; ++run) {
    file.layout = make_file_layout({.data_mirror_count = 3});
    file.store.chunks.clear();
    std::vector<std::pair<ResyncScope, ResyncResult>> results;
    for (int step = 0; step < 80; ++step) {
      const MirrorId mirror_id{static_cast<uint32_t>(1 + draw_index(3))};
      const uint64_t offset = 1500 * draw_index(8);
      file.is_resync_running = draw_index(2) == 0;
      if (const uint64_t choice = draw_index(20); choice < 5) {
        RangeList ranges{{offset, offset + 1500}};
        for (uint64_t begin = offset; begin < 12'000; begin += 1500 * (1 + draw_index(4)))
          append_range(ranges, {begin, begin + 1500});
        write_ranges(ranges, draw_index(2) == 0);
      } else if (choice < 7) {
        ASSERT_TRUE(file.edit().punch_hole({offset, offset + 1500}));
      } else if (choice == 7) {
        std::ignore = file.edit().set_mirror_flags(mirror_id, {draw_index(3) == 0, draw_index(2) == 0});
      } else if (choice == 8) {
        std::ignore = file.edit().restore_retained_snapshot();
      } else if (choice < 15 && !file.store.chunks.empty()) {
        const ResyncScope scope{.only_mirror_ids = std::vector(draw_index(2), mirror_id),
                                .should_fold = draw_index(4) == 0};
        const Chunk chunk = file.get_normalized_chunks().front();
        ResyncResult result = disks.run_plan(chunk, plan_resync(file.layout, chunk, disks.map, scope));
        std::erase_if(result.copies, [&](const CopyResult& /*copy*/) { return draw_index(5) == 0; });
        results.emplace_back(scope, std::move(result));
      } else if (!results.empty()) {
        std::swap(results[draw_index(results.size())], results.back());
        ASSERT_TRUE(file.edit().apply_resync({}, results.back().first, results.back().second));
        results.pop_back();
      }
      ASSERT_TRUE(std::ranges::none_of(file.get_normalized_chunks(), has_unsaved_layer))
          << "run " << run << ", step " << step;
    }
  }
}

}  // namespace
}  // namespace ridge
