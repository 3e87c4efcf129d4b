// Random writes, mirror commands and server losses, checked against the contents of each generation.

#include <map>

#include "simulation/files/file_cluster.h"
#include "support/seeds.h"

namespace ridge {
namespace {

constexpr int kStepCount = 150;
constexpr size_t kMaxFileCount = 10;
constexpr size_t kMaxWriteSize = 200'000;

uint64_t draw_below(uint64_t end) { return get_runtime().get_random()() % end; }

struct ModelFile : TestFile {
  std::map<Generation, std::string> history;
};

class ModelRun : FileCluster {
 public:
  Task<> run() {
    co_await start_cluster({.storage_count = 8, .shard_count = 2, .meta = {.files = {.max_layer_count = 8}}});
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      if (files_.size() < 3) co_await create_file();
      co_await run_step(files_[draw_below(files_.size())]);
      if (draw_below(4) == 0) co_await sleep_for(get_random_duration(0s, 3s));
    }
    co_await set_paused(false);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    for (const ModelFile& file : files_) co_await check_mirrors(file);
    co_await expect_clean_check();
    for (const ModelFile& file : files_) co_await remove_file(file);
    co_await sleep_for(100s);
    EXPECT_EQ((co_await get_status()).counts, FileCounts());
    EXPECT_EQ((co_await get_disk_totals()).blob_count, 0);
  }

 private:
  std::string make_name() { return "file" + std::to_string(name_count_++); }

  Task<FileLayout> get_layout(const TestFile& file) {
    co_return *(co_await client->get_namespace().get_inode({}, file.id, {.access = kReadAccess}))
        .value()
        .layout;
  }

  Task<> record_generation(ModelFile& file) {
    const Generation generation = (co_await get_layout(file)).data_generation;
    file.history[generation] = file.contents;
  }

  Task<> create_file() {
    Policy policy =
        std::array{kTwoMirrors, kThreeMirrors, kParityPolicy, kTwoMirrorsWithParity}[draw_below(4)];
    if (draw_below(5) == 0) policy.sync_mode = SyncMode::kImmediate;
    files_.push_back({co_await put_file(make_name(), draw_below(kMaxWriteSize), policy), {{0, ""}}});
    co_await record_generation(files_.back());
  }

  Task<> change_contents(ModelFile& file) {
    // Some changes straddle the boundary of the first two chunks.
    const uint64_t offset = draw_below(12) == 0 ? kChunkSize - draw_below(1000) : draw_below(kMaxWriteSize);
    const uint64_t size = 1 + draw_below(draw_below(2) == 0 ? 2000 : kMaxWriteSize);
    const uint64_t choice = draw_below(8);
    if (choice < 2)
      co_await overwrite_file(file, size);
    else if (choice < 6)
      co_await write_range(file, offset, size);
    else if (choice < 7)
      co_await truncate_file(file, offset);
    else
      co_await punch_hole(file, {offset, offset + size});
    co_await record_generation(file);
  }

  Task<> remove_mirror(ModelFile& file, uint32_t mirror_id) {
    const bool is_split = files_.size() < kMaxFileCount && draw_below(2) == 0;
    const std::string name = make_name();
    const auto reply =
        co_await (is_split ? split_mirror(file, mirror_id, name) : delete_mirror(file, mirror_id));
    if (!reply) {
      EXPECT_ERROR(reply, ErrorCode::kRefused);
      EXPECT_ERROR(co_await read_file(name), ErrorCode::kNotFound);
      co_return;
    }
    const FileLayout& layout = reply->previous_layout;
    EXPECT_TRUE(std::ranges::any_of(layout.mirrors, [&](const Mirror& mirror) {
      return mirror.id != MirrorId{mirror_id} && mirror.kind == MirrorKind::kData && !mirror.is_nosync &&
             mirror.generation == file.history.rbegin()->first;
    }));
    if (!is_split) co_return;
    const Generation generation = find_mirror(layout, MirrorId{mirror_id})->generation;
    const std::string contents = file.history.at(generation);
    files_.push_back({{name, reply->new_inode_id, contents}, {{0, ""}, {generation, contents}}});
    // A stale mirror may have lost blobs that nothing could rebuild.
    co_await replace_lost_files({});
  }

  Task<> change_mirrors(ModelFile& file) {
    const FileLayout layout = co_await get_layout(file);
    const MirrorId mirror_id = layout.mirrors[draw_below(layout.mirrors.size())].id;
    const uint64_t choice = draw_below(8);
    if (choice < 3) co_return co_await remove_mirror(file, to_integer(mirror_id));
    if (choice == 3) {
      const Status status = co_await admin->resync_mirrors(file.id, {draw_below(2), mirror_id});
      if (!status) EXPECT_ERROR(status, ErrorCode::kRefused);
      co_return;
    }
    MirrorChange change{.action = choice < 6 ? MirrorAction::kSetFlags : MirrorAction::kAddParity,
                        .mirror_id = mirror_id,
                        .count = 3,
                        .geometry = {2, 1}};
    (draw_below(2) == 0 ? change.flags.is_nosync : change.flags.is_preferred) = draw_below(2) == 0;
    if (choice == 7) change.action = MirrorAction::kExtendToTotal;
    if (choice == 7 && draw_below(2) == 0) change.geometry = {};
    const auto reply = co_await admin->change_mirrors(file.id, change);
    if (!reply) EXPECT_ERROR(reply, ErrorCode::kRefused);
  }

  // Each file must be readable or listed. Listed files get new contents.
  Task<> replace_lost_files(std::set<InodeId> tolerant_ids) {
    EXPECT_NE(co_await wait_for_repair(), WaitOutcome::kPending);
    const std::vector<LostFile> lost_files = co_await list_lost_files();
    EXPECT_EQ((co_await get_status()).counts.lost_file_count, lost_files.size());
    for (ModelFile& file : files_) {
      if (std::ranges::count(lost_files, file.id, &LostFile::inode_id) == 0) {
        co_await expect_contents(file);
        continue;
      }
      EXPECT_FALSE(tolerant_ids.contains(file.id)) << file.name;
      EXPECT_ERROR(co_await read_file(file.name), ErrorCode::kDataUnavailable);
      const std::optional<RetainedSnapshot> snapshot = (co_await get_layout(file)).retained_snapshot;
      if (draw_below(2) == 0 && co_await admin->restore_file(file.id)) {
        file.contents = file.history.at(snapshot.value().generation);
      } else {
        co_await overwrite_file(file, 1000);
      }
      co_await record_generation(file);
      co_await expect_contents(file);
    }
  }

  Task<> replace_server() {
    std::set<InodeId> tolerant_ids;
    for (const ModelFile& file : files_) {
      if ((co_await describe_layout(file)).fault_tolerance > 0) tolerant_ids.insert(file.id);
    }
    const std::string name = cluster->get_storage_names()[draw_below(cluster->get_storage_names().size())];
    cluster->wipe_node(name);
    cluster->start_node(name);
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    co_await replace_lost_files(tolerant_ids);
  }

  Task<> check_mirrors(const ModelFile& file) {
    const LayoutReport report = co_await describe_layout(file);
    for (const MirrorReport& entry : report.mirrors) {
      EXPECT_NE(entry.state, MirrorState::kStale);
      if (entry.mirror.kind != MirrorKind::kData || !entry.is_current) continue;
      CO_ASSERT_ASSIGN(const std::string contents, co_await read_mirror(file, to_integer(entry.mirror.id)));
      EXPECT_TRUE(contents == file.contents) << file.name << " mirror " << to_integer(entry.mirror.id);
    }
    EXPECT_THAT((co_await admin->verify_mirrors(file.id)).value().findings, testing::IsEmpty());
  }

  Task<> run_step(ModelFile& file) {
    const uint64_t choice = draw_below(100);
    if (choice < 40)
      co_await change_contents(file);
    else if (choice < 72)
      co_await change_mirrors(file);
    else if (choice < 80)
      co_await expect_contents(file);
    else if (choice < 88)
      co_await set_paused(draw_below(2) == 0);
    else if (choice < 93)
      co_await replace_server();
    else if (choice < 95)
      co_await restart_leader();
    else if (choice < 97)
      co_await create_file();
    else
      co_await expect_clean_check();
  }

  std::deque<ModelFile> files_;
  int name_count_ = 0;
};

Task<> run_model(Simulator& /*simulator*/) { co_await ModelRun().run(); }

TEST(FileModel, RandomOperationsAgreeWithTheModel) {
  for (const uint64_t seed : list_test_seeds(4)) run_simulation(run_model, seed);
}

}  // namespace
}  // namespace ridge
