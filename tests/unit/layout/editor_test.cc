#include <gmock/gmock.h>

#include "layout/health.h"
#include "layout/replacements.h"
#include "unit/layout/fake_file.h"

namespace ridge {
namespace {

using testing::HasSubstr;

class Editor : public testing::Test {
 protected:
  // Returns a protected file of one whole chunk.
  FakeFile make_file(const Policy& policy) {
    FakeFile file(disks, policy);
    EXPECT_TRUE(file.write({{0, 1}, {1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}, {6, 1}, {7, 1}}));
    file.resync();
    EXPECT_TRUE(is_file_protected(file.layout));
    return file;
  }

  static const Layer& get_top_layer(FakeFile& file, uint32_t mirror_id) {
    return find_copy(file.store.chunks.at(0), MirrorId{mirror_id})->layers.back();
  }

  FakeDisks disks{10, 1};
};

TEST_F(Editor, ReportsFaultToleranceOfEachLayout) {
  EXPECT_EQ(make_file({.data_mirror_count = 2}).get_fault_tolerance(), 1);
  EXPECT_EQ(make_file({.geometry = {8, 2}}).get_fault_tolerance(), 2);
  EXPECT_EQ(make_file({.data_mirror_count = 2, .geometry = {3, 2}}).get_fault_tolerance(), 5);
  // Both stripes span the same ten domains, so any three failures can hit both copies of a unit.
  EXPECT_EQ(make_file({.data_mirror_count = 2, .geometry = {8, 2}}).get_fault_tolerance(), 2);
}

// Release 0.5.0 changes the mirrors without update_replacements().
TEST_F(Editor, MirrorChangeByAnOlderReleaseEndsAConversion) {
  FakeFile file = make_file({.data_mirror_count = 2});
  const std::vector<MirrorId> replaced_ids{MirrorId{1}, MirrorId{2}};
  ASSERT_TRUE(file.edit().add_data_mirrors(2, {}, kDefaultPool, replaced_ids));
  file.resync();
  ASSERT_TRUE(has_unfinished_conversion(file.layout));
  for (size_t index = 0; index < file.layout.mirrors.size(); ++index) {
    FileLayout layout = file.layout;
    layout.mirrors[index].is_nosync = true;
    EXPECT_FALSE(has_unfinished_conversion(layout)) << index;
    layout.mirrors.erase(layout.mirrors.begin() + static_cast<ptrdiff_t>(index));
    EXPECT_FALSE(has_unfinished_conversion(layout)) << index;
  }
  remove_mirror(file.layout, MirrorId{1});
  EXPECT_TRUE(has_unfinished_conversion(file.layout));
}

TEST_F(Editor, SnapshotIncludesAPendingHolePunch) {
  constexpr uint64_t kLastCell = uint64_t{200} * 8;
  Cells cells{{kLastCell + 1, 1}};
  for (uint64_t cell = 0; cell <= kLastCell; cell += 8) cells[cell] = 1;
  // The truncation changes either all chunks that the punch has yet to visit, or only the last.
  for (const uint64_t size : {uint64_t{0}, kLastCell * kCellSize}) {
    FakeFile file(disks, {.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate});
    ASSERT_TRUE(file.write(cells, false, true));
    ASSERT_TRUE(file.edit().punch_hole({0, (kLastCell + 1) * kCellSize}));
    file.edit().set_truncating_session(SessionId{1});
    ASSERT_TRUE(file.edit().truncate(size));
    ASSERT_TRUE(file.edit().restore_retained_snapshot());
    file.resync();
    EXPECT_EQ(file.read_mirror(MirrorId{1}), (Cells{{kLastCell + 1, 1}}));
    EXPECT_TRUE(is_file_protected(file.layout));
  }
}

TEST_F(Editor, DrainMovesTheBlobsOfTheCandidateSnapshot) {
  FakeFile file(disks, {.data_mirror_count = 2});
  ASSERT_TRUE(file.write({{0, 1}}));
  const TargetId target_id = get_top_layer(file, 1).units.front().target_id;
  disks.map.targets[to_integer(target_id) - 1].is_draining = true;
  file.is_resync_running = true;
  ASSERT_TRUE(file.write({{0, 2}}));
  ASSERT_TRUE(file.layout.candidate_snapshot);
  EXPECT_EQ(file.layout.chunk_counts.needing_repair, 1);
  file.resync({.is_repair_only = true});
  EXPECT_FALSE(
      has_blob(file.store.chunks.at(0), [&](const BlobRef& blob) { return blob.target_id == target_id; }));
}

TEST_F(Editor, RefusesToDeleteTheOnlyFreshDataMirror) {
  FakeFile file = make_file({.data_mirror_count = 2, .geometry = {2, 1}});
  ASSERT_TRUE(file.write({{0, 2}}));
  file.resync({.only_mirror_ids = {MirrorId{3}}});
  ASSERT_EQ(file.get_state(3), MirrorState::kInSync);
  EXPECT_THAT(file.edit().delete_mirror(MirrorId{1}, {}).error().message,
              HasSubstr("only in-sync data mirror"));
  file.resync();
  EXPECT_THAT(file.edit().delete_mirror(MirrorId{1}, std::array{MirrorId{2}}).error().message,
              HasSubstr("confirmed"));
  EXPECT_TRUE(file.edit().delete_mirror(MirrorId{1}, {}));
  EXPECT_EQ(find_mirror(file.layout, MirrorId{3}), nullptr);
}

TEST_F(Editor, ParityStaysStaleWhenOnlyItsSourceIsResynced) {
  FakeFile file = make_file({.data_mirror_count = 2, .geometry = {2, 1}});
  ASSERT_TRUE(file.write({{0, 2}}));
  EXPECT_FALSE(validate_resync_scope(file.layout, {.only_mirror_ids = {MirrorId{4}}}));
  file.resync({.only_mirror_ids = {MirrorId{2}}});
  EXPECT_EQ(file.get_state(2), MirrorState::kInSync);
  EXPECT_EQ(file.get_state(4), MirrorState::kStale);
  EXPECT_FALSE(get_top_layer(file, 2).parity);
}

TEST_F(Editor, LosesOnlyTheBytesOfALostPatchAndRestoresOnRequest) {
  FakeFile file = make_file({.data_mirror_count = 2});
  const Cells protected_cells = file.read_mirror(MirrorId{1});
  const TargetId mirror_target_id = get_top_layer(file, 2).units.front().target_id;
  disks.map.targets[to_integer(mirror_target_id) - 1].state = TargetState::kDown;
  ASSERT_TRUE(file.write({{3, 2}}));
  file.set_target_state(mirror_target_id, TargetState::kUp);
  for (const BlobRef& blob : list_mirror_blobs(file.store.chunks.at(0), MirrorId{1})) {
    file.set_target_state(blob.target_id, TargetState::kFailed);
  }
  EXPECT_EQ(file.layout.chunk_counts.lost, 1);
  EXPECT_EQ(find_lost_ranges(file.store.chunks.at(0), disks.map),
            (RangeList{{3 * kCellSize, 4 * kCellSize}}));

  // The bytes that the write did not touch are repaired.
  file.resync();
  EXPECT_FALSE(is_blob_lost(list_mirror_blobs(file.store.chunks.at(0), MirrorId{1}).front(), disks.map));
  ASSERT_TRUE(file.edit().restore_retained_snapshot());
  EXPECT_EQ(file.read_mirror(MirrorId{1}), protected_cells);
  EXPECT_TRUE(is_file_protected(file.layout));
}

TEST_F(Editor, RepairsAPatchedCopyWhoseLostUnitHasNoExactSource) {
  FakeFile file(disks, {.geometry = {2, 1}});
  ASSERT_TRUE(file.write({{0, 1}, {1, 1}}));
  ASSERT_TRUE(file.edit().truncate(kCellSize));
  file.set_target_state(get_top_layer(file, 1).units.back().target_id, TargetState::kFailed);
  ASSERT_EQ(file.layout.chunk_counts.degraded, 1);
  file.resync({.is_repair_only = true});
  EXPECT_EQ(file.layout.chunk_counts.needing_repair, 0);
}

TEST_F(Editor, KeepsTheSnapshotWhileATruncatingWriterIsOpen) {
  FakeFile file = make_file({.data_mirror_count = 2});
  file.edit().set_truncating_session(SessionId{7});
  ASSERT_TRUE(file.edit().truncate(0));
  file.resync();
  EXPECT_EQ(list_blobs(file.store.chunks.at(0)).size(), 2);
  file.edit().set_truncating_session({});
  EXPECT_TRUE(file.store.chunks.empty());
}

TEST_F(Editor, MirrorStaysStaleUntilALongTruncationHasVisitedEveryChunk) {
  FakeFile file(disks, {.data_mirror_count = 2});
  Cells cells;
  for (ChunkIndex index = 0; index < 100; ++index) cells[index * kChunkSize / kCellSize] = 1;
  ASSERT_TRUE(file.write(cells));
  file.resync();
  ASSERT_TRUE(file.edit().truncate(0));
  EXPECT_EQ(file.read_mirror(MirrorId{1}), Cells());
  for (const Chunk& chunk : file.store.scan_chunks(0, 100, 100)) {
    const ResyncPlan plan = plan_resync(file.layout, chunk, disks.map, {});
    if (!plan.empty())
      ASSERT_TRUE(file.edit().apply_resync(FileLayout(file.layout), {}, disks.run_plan(chunk, plan)));
  }
  EXPECT_EQ(file.get_state(2), MirrorState::kStale);
  file.resync();
  EXPECT_TRUE(file.store.chunks.empty());
}

TEST_F(Editor, ShiftsAnAppendUnlessItCrossesAChunkBoundary) {
  FakeFile file(disks, {});
  const auto append = [&] {
    return file.edit().apply_write(
        {.chunks = {disks.make_write({{0, 1}, {1, 1}}, {})}, .assumed_append_offset = 0});
  };
  ASSERT_TRUE(file.edit().truncate(7 * kCellSize));
  EXPECT_TRUE(append().has_error_code(ErrorCode::kConflict));
  ASSERT_TRUE(file.edit().truncate(kChunkSize + 5));
  ASSERT_TRUE(append());
  EXPECT_EQ(get_current_copy(file.store.chunks.at(1)).data_ranges, (RangeList{{5, 5 + 2 * kCellSize}}));
}

TEST_F(Editor, AcceptsAFoldThatDropsIncompleteParityOfANosyncMirror) {
  FakeFile file(disks, {.geometry = {2, 1}});
  ASSERT_TRUE(file.write({{0, 1}, {1, 1}, {2, 1}, {3, 1}}));
  // Only this layer has parity, and it hides enough bytes to require a fold.
  ASSERT_TRUE(file.write({{0, 2}, {1, 2}, {2, 2}}, false, true));
  ASSERT_TRUE(get_top_layer(file, 1).parity);
  ASSERT_TRUE(file.edit().set_mirror_flags(MirrorId{2}, {.is_nosync = true}));
  ASSERT_FALSE(plan_resync(file.layout, file.get_normalized_chunks().front(), disks.map, {}).empty());
  file.resync();
  EXPECT_FALSE(get_queue_class(file.layout));
  EXPECT_TRUE(is_copy_folded(get_current_copy(file.store.chunks.at(0))));
  EXPECT_EQ(file.read_mirror(MirrorId{1}), (Cells{{0, 2}, {1, 2}, {2, 2}, {3, 1}}));
}

TEST_F(Editor, DoesNotFoldForSpaceBesideANosyncCopy) {
  for (const bool is_nosync : {false, true}) {
    FakeFile file = make_file({.data_mirror_count = 2});
    ASSERT_TRUE(file.write({{0, 2}}));
    file.resync();
    ASSERT_TRUE(file.edit().set_mirror_flags(MirrorId{2}, {.is_nosync = is_nosync}));
    ClusterMap full_map = disks.map;
    for (TargetInfo& target : full_map.targets) {
      target.capacity_bytes = 1000 * kChunkSize;
      target.available_bytes = 10 * kChunkSize;
    }
    EXPECT_EQ(plan_resync(file.layout, file.get_normalized_chunks().front(), full_map, {}).empty(),
              is_nosync);
  }
}

TEST_F(Editor, RefusesMalformedWrites) {
  FakeFile file(disks, {});
  const std::vector<void (*)(ChunkWrite&)> defects = {
      [](ChunkWrite& write) { write.layer.unit_size = 0; },
      [](ChunkWrite& write) { write.layer.units.clear(); },
      [](ChunkWrite& write) { write.layer.ranges = {{kChunkSize, kChunkSize + kCellSize}}; },
      [](ChunkWrite& write) { write.layer.units.front().target_id = TargetId{99}; },
      [](ChunkWrite& write) { write.layer.parity = {.unit_set_id = 1, .units = write.layer.units}; },
      [](ChunkWrite& write) { write.index = UINT64_MAX; }};
  for (const auto add_defect : defects) {
    ChunkWrite write = disks.make_write({{0, 1}}, {});
    add_defect(write);
    EXPECT_FALSE(file.edit().apply_write({.chunks = {write}}));
    EXPECT_EQ(file.layout, make_file_layout({}));
  }
}

TEST(Policy, DefaultsFollowTheDomainCountAndCanBePlaced) {
  EXPECT_EQ(get_default_policy(1), Policy{});
  EXPECT_EQ(get_default_policy(6), Policy{.data_mirror_count = 2});
  EXPECT_EQ(get_default_policy(10), (Policy{.geometry = {4, 2}}));
  EXPECT_EQ(get_default_policy(11), (Policy{.geometry = {8, 2}}));
  EXPECT_EQ(get_default_policy(100), (Policy{.geometry = {8, 3}}));
  EXPECT_TRUE(validate_policy({.geometry = {8, 2}}, 9).has_error_code(ErrorCode::kRefused));
  // On 3 domains, two such mirrors can leave both data units of the third only the same domain.
  EXPECT_TRUE(
      validate_policy({.data_mirror_count = 3, .geometry = {2, 1}}, 3).has_error_code(ErrorCode::kRefused));
  EXPECT_TRUE(validate_policy({.data_mirror_count = 3, .geometry = {2, 1}}, 4));
  EXPECT_TRUE(validate_policy({.data_mirror_count = 2, .geometry = {2, 1}}, 3));
  for (const char* text : {"8", "8+0", "0+1", "33+2", "8+5", "a+b", "-8+2"})
    EXPECT_FALSE(parse_geometry(text)) << text;
}

TEST(Restore, OfManyChunksStoresFewInOneStep) {
  FakeDisks disks(4, 1);
  FakeFile file(disks, {.data_mirror_count = 2});
  Cells old_cells;
  Cells new_cells;
  for (ChunkIndex index = 0; index < 500; ++index) {
    old_cells[index * kChunkSize / kCellSize] = 1;
    new_cells[index * kChunkSize / kCellSize] = 2;
  }
  ASSERT_TRUE(file.write(old_cells));
  file.resync();
  ASSERT_TRUE(file.write(new_cells));
  const Chunk last_chunk = file.store.chunks.rbegin()->second;
  ASSERT_TRUE(file.edit().restore_retained_snapshot());
  EXPECT_TRUE(file.store.chunks.rbegin()->second == last_chunk);
  EXPECT_EQ(file.read_mirror(MirrorId{1}), old_cells);
  file.resync();
  EXPECT_TRUE(is_file_protected(file.layout));
  EXPECT_EQ(file.read_mirror(MirrorId{2}), old_cells);
}

TEST(Restore, StoresFewChunksInOneStepIfThePrimaryMirrorIsNewer) {
  FakeDisks disks(4, 1);
  FakeFile file(disks, {.data_mirror_count = 2});
  Cells old_cells;
  Cells new_cells;
  for (ChunkIndex index = 0; index < 500; ++index) {
    old_cells[index * kChunkSize / kCellSize] = 1;
    new_cells[index * kChunkSize / kCellSize] = 2;
  }
  ASSERT_TRUE(file.write(old_cells));
  file.resync();
  file.edit().set_truncating_session(SessionId{1});
  ASSERT_TRUE(file.write(new_cells));
  ASSERT_TRUE(file.edit().add_data_mirrors(1, {}));
  file.resync();
  ASSERT_TRUE(file.edit().set_mirror_flags(MirrorId{3}, {.is_preferred = true}));
  ASSERT_TRUE(file.write(new_cells));
  ASSERT_EQ(get_primary_mirror(file.layout).id, MirrorId{3});
  const Chunk last_chunk = file.store.chunks.rbegin()->second;
  ASSERT_TRUE(file.edit().restore_retained_snapshot());
  EXPECT_TRUE(file.store.chunks.rbegin()->second == last_chunk);
  EXPECT_EQ(file.read_mirror(get_primary_mirror(file.layout).id), old_cells);
  old_cells.rbegin()->second = 3;
  ASSERT_TRUE(file.write({*old_cells.rbegin()}));
  file.resync();
  EXPECT_TRUE(is_file_protected(file.layout));
  EXPECT_EQ(file.read_mirror(MirrorId{3}), old_cells);
}

}  // namespace
}  // namespace ridge
