#include <gmock/gmock.h>

#include "unit/layout/fake_file.h"

namespace ridge {
namespace {

// Three cells, so that the unit sizes are rounded.
Cells make_cells(uint32_t value) { return {{0, value}, {1, value}, {2, value}}; }

// Returns a geometry of at most `max_width` units. A third have no parity.
Geometry draw_geometry(std::mt19937_64& random, uint32_t max_width) {
  if (random() % 3 == 0) return {};
  return {static_cast<uint32_t>(1 + random() % (max_width - 1)), 1};
}

// The change may be refused.
void apply_random_change(FakeFile& file) {
  std::mt19937_64& random = file.disks.random;
  const uint32_t domain_count = count_usable_domains(file.disks.map);
  const MirrorId mirror_id = file.layout.mirrors[random() % file.layout.mirrors.size()].id;
  switch (random() % 6) {
    case 0:
      std::ignore = file.edit().delete_mirror(mirror_id, {});
      break;
    case 1:
      std::ignore = file.edit().add_parity_mirror(mirror_id, draw_geometry(random, domain_count));
      break;
    case 2:
      EXPECT_TRUE(file.write(make_cells(2), random() % 2 == 0));
      break;
    case 3:
      if (domain_count > std::max(3U, get_required_domain_count(file.layout)) &&
          file.get_fault_tolerance() > 0)
        file.set_target_state(TargetId{domain_count}, TargetState::kFailed);
      break;
    default:
      std::ignore = file.edit().add_data_mirrors(1, draw_geometry(random, domain_count));
  }
}

TEST(Placement, EveryAcceptedLayoutBecomesSynchronized) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    FakeDisks disks(3 + seed % 10, seed);
    FakeFile file(disks, {.data_mirror_count = 2});
    ASSERT_TRUE(file.write(make_cells(1)));
    for (int step = 0; step < 20; ++step) {
      file.resync();
      ASSERT_FALSE(get_queue_class(file.layout)) << "seed " << seed << ", step " << step;
      apply_random_change(file);
    }
  }
}

TEST(Placement, StripesThatOccupyEveryDomainMoveForAnUnstripedMirror) {
  FakeDisks disks(11, 1);
  FakeFile file(disks, {.data_mirror_count = 3, .geometry = {8, 2}});
  ASSERT_TRUE(file.write(make_cells(1)));
  file.resync();
  ASSERT_TRUE(file.edit().add_data_mirrors(3, {}));
  EXPECT_TRUE(plan_resync(file.layout, file.get_normalized_chunks().front(), disks.map, {}).is_atomic);
  file.resync();
  EXPECT_TRUE(is_file_protected(file.layout));
  EXPECT_EQ(file.read_mirror(MirrorId{7}), make_cells(1));
}

TEST(Placement, ParityStaysIfItsUnstripedSourceCouldNotBePlaced) {
  FakeDisks disks(4, 1);
  FakeFile file(disks, {.data_mirror_count = 3, .geometry = {3, 1}});
  EXPECT_TRUE(file.edit().delete_mirror(MirrorId{4}, {}));
  EXPECT_TRUE(file.edit().delete_mirror(MirrorId{5}, {}).has_error_code(ErrorCode::kRefused));
  EXPECT_TRUE(file.edit().delete_mirror(MirrorId{2}, {}));
}

TEST(Placement, PrefersTheDomainsOfOtherLayersToThoseOfTheSameBytes) {
  const std::vector<TargetInfo> targets = {{.id = TargetId{1}, .domain_id = DomainId{1}},
                                           {.id = TargetId{2}, .domain_id = DomainId{2}}};
  ChunkPlacement placement;
  placement.add_unit({MirrorId{1}, 2, {{0, 10}}}, {.domain_id = DomainId{1}});
  placement.add_unit({MirrorId{1}, 1, {{20, 30}}}, {.domain_id = DomainId{2}});
  const UnitSlot slot{MirrorId{2}, 2, {{10, 20}}};
  const auto matches = placement.match_targets({&slot, 1}, {&targets.front(), &targets.back()});
  ASSERT_TRUE(matches.has_value());
  EXPECT_EQ(matches->front()->domain_id, DomainId{2});
}

// The only domain that the other mirrors do not use holds the same bytes in the mirror with nosync.
TEST(Placement, MirrorWithNosyncOccupiesItsDomain) {
  FakeDisks disks(5, 1);
  FakeFile file(disks, {.data_mirror_count = 1});
  ASSERT_TRUE(file.write(make_cells(1)));
  for (const Geometry geometry : {Geometry{2, 2}, Geometry{}}) {
    ASSERT_TRUE(file.edit().add_data_mirrors(1, geometry));
    file.resync();
  }
  ASSERT_TRUE(is_file_protected(file.layout));
  ASSERT_TRUE(file.edit().set_mirror_flags(MirrorId{1}, {.is_nosync = true}));
  file.resync();
  EXPECT_TRUE(is_file_protected(file.layout));
}

TEST(Placement, DrainMovesTheBlobsOfBothSnapshots) {
  FakeDisks disks(8, 1);
  FakeFile file(disks, {.data_mirror_count = 2});
  ASSERT_TRUE(file.write(make_cells(1)));
  file.resync();
  ASSERT_TRUE(file.write(make_cells(2)));
  file.is_resync_running = true;
  ASSERT_TRUE(file.write(make_cells(3)));
  const Chunk& chunk = file.store.chunks.at(0);
  visit_blobs(chunk, [&](const BlobRef& blob) {
    disks.map.targets[to_integer(blob.target_id) - 1].is_draining = true;
  });
  file.edit().recheck_chunk(0);
  file.resync({.is_repair_only = true});
  EXPECT_FALSE(chunk.retained_copies.empty() || chunk.candidate_copies.empty());
  EXPECT_FALSE(has_blob(
      chunk, [&](const BlobRef& blob) { return disks.map.find_target(blob.target_id)->is_draining; }));
}

}  // namespace
}  // namespace ridge
