// Random sequences of every layout change, with resync results that arrive late and out of order, checked
// after each step against the history of the file's contents.

#include <gtest/gtest.h>

#include <algorithm>

#include "layout/health.h"
#include "layout/sources.h"
#include "unit/layout/fake_file.h"

namespace ridge {
namespace {

constexpr uint32_t kTargetCount = 7;

struct Version {
  Cells cells;
  uint64_t size = 0;
};

struct PendingResync {
  FileLayout snapshot;
  ResyncScope scope;
  ResyncResult result;
};

Cells select_cells(const Cells& cells, ChunkIndex index, const RangeList& ranges) {
  Cells selected;
  for (const ByteRange range : ranges) {
    const uint64_t begin = get_chunk_range(index).begin;
    selected.insert(cells.lower_bound((begin + range.begin) / kCellSize),
                    cells.lower_bound((begin + range.end) / kCellSize));
  }
  return selected;
}

class ModelRun {
 public:
  explicit ModelRun(uint64_t seed)
      : disks_(kTargetCount, seed),
        file_(disks_, {.data_mirror_count = 1 + draw_index(3),
                       .geometry = draw_geometry(),
                       .sync_mode = seed % 3 == 0 ? SyncMode::kImmediate : SyncMode::kDelayed}),
        // The largest files have more chunks than one transaction sweeps.
        cell_count_(seed % 16 == 0 ? 640 : 8 + draw_index(16)) {}

  void run() {
    for (int step = 0; step < 120 && !testing::Test::HasFailure(); ++step) {
      const FileLayout old_layout = file_.layout;
      run_step();
      check_immediate_sync(old_layout);
      history_[file_.layout.data_generation] = current_;
      check_file();
    }
    if (!testing::Test::HasFailure()) check_convergence();
  }

 private:
  uint32_t draw_index(uint64_t bound) { return static_cast<uint32_t>(disks_.random() % bound); }
  Geometry draw_geometry() { return std::array<Geometry, 4>{{{}, {}, {2, 1}, {3, 2}}}[draw_index(4)]; }
  MirrorId draw_mirror_id() { return file_.layout.mirrors[draw_index(file_.layout.mirrors.size())].id; }

  void run_step() {
    file_.is_resync_running = draw_index(2) == 0;
    const uint32_t choice = draw_index(100);
    if (choice < 4) return write_tiles();
    if (choice < 6) return replace_contents();
    if (choice < 22) return write_cells();
    if (choice < 28) return truncate_file();
    if (choice < 34) return punch_hole();
    if (choice < 50) return start_resync();
    if (choice < 68) return commit_resync();
    if (choice < 75) return file_.resync();
    if (choice < 79) return void(file_.edit().run_sweeps(1 + draw_index(20)));
    if (choice < 82) return file_.edit().advance_mirrors({});
    if (choice < 92) return change_mirrors();
    if (choice < 94) return split_mirror();
    if (choice < 96) return restore_snapshot();
    file_.set_target_state(TargetId{1 + draw_index(3)},
                           draw_index(2) == 0 ? TargetState::kFailed : TargetState::kUp);
  }

  void write_cells() {
    const bool should_truncate = draw_index(8) == 0;
    Cells cells;
    const uint32_t first_cell = draw_index(cell_count_);
    for (uint32_t count = draw_index(4) == 0 ? cell_count_ : 1 + draw_index(3); count > 0; --count) {
      cells[(first_cell + count) % cell_count_] = ++last_value_;
    }
    apply_write(cells, should_truncate);
  }

  // Fills chunk 0 with separate layers, with resync results of its earlier states pending.
  void write_tiles() {
    for (uint64_t cell = 0; cell < kChunkSize / kCellSize; ++cell) {
      apply_write({{cell, ++last_value_}}, false);
      history_[file_.layout.data_generation] = current_;
      if (draw_index(4) == 0) start_resync();
    }
  }

  void apply_write(const Cells& cells, bool should_truncate) {
    const bool is_immediate = file_.layout.sync_mode == SyncMode::kImmediate;
    const Status status = file_.write(cells, should_truncate, is_immediate || draw_index(4) == 0);
    if (status.has_error_code(ErrorCode::kRefused)) return;
    ASSERT_TRUE(status);
    if (should_truncate) current_ = {};
    for (const auto& [cell, value] : cells) current_.cells[cell] = value;
    current_.size = std::max(current_.size, (cells.rbegin()->first + 1) * kCellSize);
  }

  void truncate_file() {
    current_.size = draw_index(cell_count_) * kCellSize;
    ASSERT_TRUE(file_.edit().truncate(current_.size));
    current_.cells.erase(current_.cells.lower_bound(current_.size / kCellSize), current_.cells.end());
  }

  void punch_hole() {
    const uint64_t first_cell = draw_index(cell_count_);
    const uint64_t end_cell = first_cell + draw_index(cell_count_);
    ASSERT_TRUE(file_.edit().punch_hole({first_cell * kCellSize, end_cell * kCellSize}));
    current_.cells.erase(current_.cells.lower_bound(first_cell), current_.cells.lower_bound(end_cell));
  }

  void start_resync() {
    const std::vector<Chunk> chunks = file_.get_normalized_chunks();
    ResyncScope scope{.is_repair_only = draw_index(8) == 0};
    if (draw_index(4) == 0) scope.only_mirror_ids = {draw_mirror_id()};
    if (chunks.empty() || !validate_resync_scope(file_.layout, scope)) return;
    Chunk chunk = chunks[draw_index(chunks.size())];
    FileLayout snapshot = file_.layout;
    if (!chunk.candidate_copies.empty() && draw_index(2) == 0) {
      chunk = get_candidate_version(chunk);
      snapshot.data_generation = 0;
    }
    const ResyncPlan plan = plan_resync(file_.layout, chunk, disks_.map, scope);
    if (!plan.empty()) pending_.push_back({snapshot, scope, disks_.run_plan(chunk, plan)});
  }

  void commit_resync() {
    if (pending_.empty()) return;
    std::swap(pending_[draw_index(pending_.size())], pending_.back());
    ASSERT_TRUE(
        file_.edit().apply_resync(pending_.back().snapshot, pending_.back().scope, pending_.back().result));
    pending_.pop_back();
  }

  Status try_mirror_change() {
    const uint32_t choice = draw_index(5);
    if (choice == 0)
      return file_.edit().add_data_mirrors(file_.layout.mirrors.size() < 4 ? 1 : 0, draw_geometry());
    if (choice == 1) return file_.edit().add_parity_mirror(draw_mirror_id(), {2, 1});
    if (choice == 2) return file_.edit().delete_mirror(draw_mirror_id(), {});
    return file_.edit().set_mirror_flags(
        draw_mirror_id(), {.is_nosync = draw_index(3) == 0, .is_preferred = draw_index(2) == 0});
  }

  void change_mirrors() {
    const FileLayout old_layout = file_.layout;
    const auto old_chunks = file_.store.chunks;
    if (const Status status = try_mirror_change(); !status) {
      EXPECT_EQ(status.error().code, ErrorCode::kRefused);
      EXPECT_TRUE(file_.layout == old_layout && file_.store.chunks == old_chunks);
    }
  }

  void split_mirror() {
    const MirrorId mirror_id = draw_mirror_id();
    if (!file_.edit().check_mirror_split(mirror_id, {})) return;
    FakeFile new_file(disks_, {});
    new_file.layout = make_split_layout(file_.layout, mirror_id);
    const ChunkTransfer transfer{.source_layout = file_.layout, .split_mirror_id = mirror_id};
    std::vector<Chunk> chunks = file_.store.scan_chunks(0, UINT64_MAX, SIZE_MAX);
    std::erase_if(chunks, [&](const Chunk& chunk) { return !transfer.releases_copy(chunk, nullptr); });
    ASSERT_TRUE(file_.edit().delete_mirror(mirror_id, {}));
    while (has_sweep(file_.layout, Sweep::Kind::kRecheck)) file_.edit().run_sweeps(SIZE_MAX);
    new_file.edit().receive_chunks(transfer, std::move(chunks), /*is_last=*/true);
    const Version& expected = history_.at(new_file.layout.data_generation);
    EXPECT_EQ(new_file.read_mirror(MirrorId{1}), expected.cells);
    EXPECT_EQ(new_file.layout.size, expected.size);
    check_structure(new_file);
    const std::set<BlobId> kept_blob_ids = list_blob_ids(file_);
    for (const BlobId blob_id : list_blob_ids(new_file)) EXPECT_FALSE(kept_blob_ids.contains(blob_id));
  }

  // Background work goes on between the steps of the transfer.
  void replace_contents() {
    FakeFile staging_file(disks_, {});
    staging_file.layout = make_staging_layout(file_.layout);
    Cells cells;
    for (uint32_t count = draw_index(cell_count_); count > 0; --count) {
      const uint32_t cell = draw_index(cell_count_);
      cells[cell] = ++last_value_;
      if (!staging_file.write({{cell, last_value_}}, false, file_.layout.sync_mode == SyncMode::kImmediate))
        return;
      if (draw_index(cell_count_) < 2) staging_file.resync();
    }
    if (file_.layout.sync_mode == SyncMode::kDelayed && draw_index(2) == 0) change_mirrors();
    const Status status = file_.edit().begin_replacement(staging_file.layout);
    if (file_.layout.sync_mode != staging_file.layout.sync_mode &&
        status.has_error_code(ErrorCode::kConflict))
      return;
    ASSERT_TRUE(status);
    current_ = {cells, staging_file.layout.size};
    const ChunkTransfer transfer{.source_layout = staging_file.layout};
    for (const auto& [index, chunk] : staging_file.store.chunks) {
      if (draw_index(4) == 0) start_resync();
      if (draw_index(4) == 0) commit_resync();
      if (draw_index(4) == 0) file_.edit().run_sweeps(1 + draw_index(4));
      file_.edit().receive_chunks(transfer, {chunk}, /*is_last=*/false);
    }
    file_.edit().receive_chunks(transfer, {}, /*is_last=*/true);
  }

  void restore_snapshot() {
    const std::optional<RetainedSnapshot> snapshot = file_.layout.retained_snapshot;
    if (file_.edit().restore_retained_snapshot()) current_ = history_.at(snapshot->generation);
  }

  static std::set<BlobId> list_blob_ids(const FakeFile& file) {
    std::set<BlobId> blob_ids;
    for (const auto& [index, chunk] : file.store.chunks) {
      for (const SizedBlob& blob : list_blobs(chunk)) blob_ids.insert(blob.blob.blob_id);
    }
    return blob_ids;
  }

  void check_structure(FakeFile& file) {
    const std::vector<Chunk> chunks = file.store.scan_chunks(0, UINT64_MAX, SIZE_MAX);
    const Status status = check_layout_invariants(file.layout, chunks, disks_.map);
    EXPECT_TRUE(status) << status.error().message;
    for (const Chunk& chunk : chunks) {
      visit_layers(chunk, [&](const Layer& layer) { EXPECT_TRUE(disks_.has_matching_parity(layer)); });
    }
  }

  void check_immediate_sync(const FileLayout& old_layout) const {
    for (const Mirror& mirror : file_.layout.mirrors) {
      const Mirror* old_mirror = find_mirror(old_layout, mirror.id);
      if (old_layout.sync_mode == SyncMode::kImmediate && old_mirror != nullptr &&
          get_mirror_state(old_layout, *old_mirror) == MirrorState::kInSync) {
        EXPECT_NE(get_mirror_state(file_.layout, mirror), MirrorState::kStale);
      }
    }
  }

  void check_retained_snapshot() const {
    const std::optional<RetainedSnapshot>& snapshot = file_.layout.retained_snapshot;
    if (!snapshot) return;
    for (const MirrorId mirror_id : snapshot->mirror_ids) {
      Cells cells;
      for (Chunk& chunk : file_.get_normalized_chunks()) {
        if (chunk.generation > snapshot->generation) chunk.copies = chunk.retained_copies;
        if (const ChunkCopy* copy = find_copy(chunk, mirror_id))
          cells.merge(disks_.read_copy(chunk.index, *copy));
      }
      EXPECT_EQ(cells, history_.at(snapshot->generation).cells)
          << "retained mirror " << to_integer(mirror_id);
    }
  }

  void check_file() {
    check_structure(file_);
    check_retained_snapshot();
    EXPECT_EQ(file_.layout.size, current_.size);
    for (const Mirror& mirror : file_.layout.mirrors) {
      if (mirror.kind != MirrorKind::kData || mirror.newest_chunk_generation > mirror.generation) continue;
      EXPECT_EQ(file_.read_mirror(mirror.id), history_.at(mirror.generation).cells)
          << "mirror " << to_integer(mirror.id);
      EXPECT_EQ(mirror.size, history_.at(mirror.generation).size);
    }
    for (const Chunk& chunk : file_.get_normalized_chunks()) {
      for (const SourceGroup& group : group_by_sources(chunk, {{0, kChunkSize}})) {
        for (const ChunkCopy* copy : group.copies) {
          EXPECT_EQ(disks_.read_copy(chunk.index, *copy, group.ranges),
                    select_cells(current_.cells, chunk.index, group.ranges));
        }
      }
    }
    // A blob that was dropped may already be deleted, so it must never be referenced again.
    const std::set<BlobId> blob_ids = list_blob_ids(file_);
    for (const BlobId blob_id : blob_ids)
      EXPECT_TRUE(seen_blob_ids_.insert(blob_id).second || live_blob_ids_.contains(blob_id));
    live_blob_ids_ = blob_ids;
    if (!file_.store.chunks.empty()) check_fault_tolerance(file_.get_normalized_chunks().front());
  }

  // Compares the reported tolerance with every combination of failed domains.
  void check_fault_tolerance(const Chunk& chunk) {
    const uint32_t tolerance = assess_chunk(file_.layout, chunk, disks_.map).fault_tolerance;
    for (uint32_t failed_set = 1; failed_set < 1U << kTargetCount; ++failed_set) {
      if (std::popcount(failed_set) != static_cast<int>(tolerance)) continue;
      ClusterMap map = disks_.map;
      for (uint32_t index = 0; index < kTargetCount; ++index) {
        if ((failed_set >> index & 1) != 0) map.targets[index].state = TargetState::kFailed;
      }
      EXPECT_TRUE(find_lost_ranges(chunk, map).empty());
    }
  }

  void check_convergence() {
    for (uint32_t id = 1; id <= 3; ++id) file_.set_target_state(TargetId{id}, TargetState::kUp);
    file_.resync();
    check_file();
    EXPECT_TRUE(is_file_synchronized(file_.layout));
    EXPECT_EQ(get_queue_class(file_.layout), std::nullopt);
    EXPECT_GE(file_.get_fault_tolerance(), has_redundancy(file_.layout) ? 1 : 0);
    for (const auto& [index, chunk] : file_.store.chunks)
      EXPECT_TRUE(chunk.retained_copies.empty() && chunk.candidate_copies.empty());
  }

  FakeDisks disks_;
  FakeFile file_;
  uint32_t cell_count_;
  uint32_t last_value_ = 0;
  Version current_;
  std::map<Generation, Version> history_{{0, {}}};
  std::vector<PendingResync> pending_;
  std::set<BlobId> seen_blob_ids_;
  std::set<BlobId> live_blob_ids_;
};

TEST(LayoutModel, RandomChangesMatchTheHistory) {
  for (uint64_t seed = 1; seed <= 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun(seed).run();
  }
}

}  // namespace
}  // namespace ridge
