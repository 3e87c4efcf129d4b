#include "simulation/cluster/placement_check.h"

#include <set>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "backup/create.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "layout/pools.h"
#include "protocol/file_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/restored_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kGroupSize = 5;
constexpr size_t kFileCount = 24;
constexpr Duration kConvergenceTimeout = 120s;
constexpr char kBackupPath[] = "/backups/placement";

class PlacementCheck {
 public:
  explicit PlacementCheck(Simulator& simulator)
      : cluster_(simulator,
                 {.storage_count = 2 * kGroupSize,
                  .thread_count = 1,
                  .shard_count = 2,
                  .meta = {.root = {.placement_group_size = kGroupSize, .default_pool_name = "flash"},
                           .files = {.deletion_grace_period = 500ms, .rebalance_interval = 0s}}}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    co_await add_servers("disk", 2 * kGroupSize);
    co_await connect_client();
    using Step = Task<> (PlacementCheck::*)();
    std::vector<Step> steps = {&PlacementCheck::check_repair, &PlacementCheck::check_growth,
                               &PlacementCheck::check_faults, &PlacementCheck::check_restore,
                               &PlacementCheck::check_full_pool};
    std::ranges::shuffle(steps, get_runtime().get_random());
    steps.resize(2);
    steps.insert(steps.begin(), &PlacementCheck::check_writes);
    for (const Step step : steps) {
      co_await (this->*step)();
      if (testing::Test::HasFailure()) co_return;
    }
    for (const File& file : files_) {
      CO_ASSERT_ASSIGN(const FileContents contents, co_await client_->get_file({}, file.link));
      EXPECT_TRUE(contents.data.to_string() == file.contents) << "corrupt read of " << file.link.name;
    }
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client_->get_namespace(), get_connection()));
    EXPECT_EQ(report.violations, std::vector<std::string>()) << "fsck";
  }

 private:
  struct File {
    Link link;
    InodeId inode_id{};
    std::string contents;
    std::multiset<PoolId> pool_ids;  // Of its data mirrors.
  };

  ClusterConnection& get_connection() { return client_->get_connection(); }

  Task<> connect_client() {
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
  }

  Task<> add_servers(std::string pool_name, uint32_t count, uint64_t capacity_bytes = kGiB) {
    for (; count > 0; --count) {
      const std::string name = fmt::format("storage-{}", cluster_.get_storage_names().size());
      StorageServerOptions& options = cluster_.get_storage_options(name);
      options.pool_name = pool_name;
      for (TargetOptions& target : options.targets) target.is_rotational = pool_name == "disk";
      options.targets.front().capacity_bytes = capacity_bytes;
      cluster_.start_node(name);
    }
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    if (client_) CO_ASSERT_OK(co_await get_connection().refresh_map());
  }

  // No policy has more than kGroupSize - 1 units in one pool.
  static Policy draw_policy() {
    const PoolId disk = derive_pool_id("disk");
    const std::vector<Policy> policies = {{2},
                                          {1, {2, 1}},
                                          {1, {2, 2}},
                                          {2, {}, {}, {kDefaultPool, disk}},
                                          {2, {2, 1}, {}, {disk, kDefaultPool}}};
    Policy policy = draw_element(policies);
    if (policy.pool_ids.empty() && draw_boolean(0.4)) policy.pool_ids = {disk};
    if (draw_boolean(0.2)) policy.sync_mode = SyncMode::kImmediate;
    return policy;
  }

  static std::multiset<PoolId> list_pools(const Policy& policy) {
    std::multiset<PoolId> pool_ids;
    for (size_t index = 0; index < policy.data_mirror_count; ++index)
      pool_ids.insert(get_policy_pool(policy, index));
    return pool_ids;
  }

  Task<Status> write_file(Policy policy, size_t size) {
    File file{{kRootInode, std::to_string(files_.size())},
              {},
              std::string(size, static_cast<char>('A' + files_.size())),
              list_pools(policy)};
    RIDGE_CO_ASSIGN(const Attributes attributes,
                    co_await client_->put_file({}, file.link, ByteChain(Bytes::copy_from(file.contents)),
                                               {.policy = policy}));
    file.inode_id = attributes.inode_id;
    files_.push_back(std::move(file));
    co_return {};
  }

  // Each new client gets its own write sets.
  Task<> write_files(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      if (index % 4 == 0) co_await connect_client();
      CO_ASSERT_OK(co_await write_file(draw_policy(), draw_value({100, 20'000, 60'000})));
    }
    CO_ASSERT_OK(co_await wait_for_resync(get_connection()));
  }

  Task<> patch_file(File& file) {
    CO_ASSERT_ASSIGN(OpenFile open_file, co_await client_->open_file({}, file.inode_id, O_WRONLY));
    const std::string patch = std::to_string(draw_integer(0, UINT32_MAX));
    const size_t offset = draw_integer(0, 80);
    file.contents.replace(offset, patch.size(), patch);
    CO_ASSERT_OK(co_await open_file.write(offset, Bytes::copy_from(patch)));
    CO_ASSERT_OK(co_await open_file.close());
  }

  Task<> convert_file(File& file, Policy policy) {
    FileAdmin admin(client_->get_shard_caller(), {});
    const TimePoint deadline = get_time() + kConvergenceTimeout;
    Result<bool> result = co_await admin.convert_mirrors(file.inode_id, policy);
    for (; !result && get_time() < deadline; result = co_await admin.convert_mirrors(file.inode_id, policy))
      co_await sleep_for(1s);
    CO_ASSERT_OK(result) << "no convergence of a conversion";
    file.pool_ids = list_pools(policy);
    increment_counter("operation: convert between pools");
  }

  Task<> split_file(File& file) {
    CO_ASSERT_OK(co_await wait_for_resync(get_connection()));
    CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await fetch_layout(file));
    if (file.pool_ids.size() < 2 || !reply.layout->mirrors.back().geometry.has_parity()) co_return;
    const Mirror& mirror = reply.layout->mirrors.front();
    const Link link{kRootInode, std::to_string(files_.size())};
    FileAdmin admin(client_->get_shard_caller(), {});
    const auto split = co_await admin.change_mirrors(
        file.inode_id, {.action = MirrorAction::kSplit, .mirror_id = mirror.id, .new_link = link});
    if (!split) co_return;
    increment_counter("operation: split in a pool");
    file.pool_ids.extract(mirror.pool_id);
    files_.push_back({link, split->new_inode_id, file.contents, {mirror.pool_id}});
  }

  Task<Result<GetLayoutReply>> fetch_layout(const File& file) {
    return client_->get_shard_caller().call_read(
        get_shard_id(file.inode_id),
        GetLayoutRequest{.inode_id = file.inode_id, .end_chunk_index = 1, .chunk_limit = 1});
  }

  // It does not use the product's definition of a displaced blob.
  Task<> check_blobs(const char* context) {
    CO_ASSERT_OK(co_await get_connection().refresh_map());
    for (const File& file : files_) {
      CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await fetch_layout(file));
      const ClusterMap& map = *get_connection().get_map();
      std::multiset<PoolId> pool_ids;
      std::map<std::pair<Generation, PoolId>, PlacementGroupId> group_ids;
      for (const ChunkCopy& copy : reply.chunks.at(0).copies) {
        const PoolId pool_id = find_mirror(*reply.layout, copy.mirror_id)->pool_id;
        pool_ids.insert(pool_id);
        for (const Layer& layer : copy.layers) {
          visit_blobs(layer, [&](const BlobRef& blob) {
            const TargetInfo& target = *map.find_target(blob.target_id);
            EXPECT_EQ(target.pool_id, pool_id) << "wrong pool " << context << ": file " << file.link.name;
            EXPECT_EQ(group_ids.try_emplace({layer.generation, pool_id}, target.group_id).first->second,
                      target.group_id)
                << "divided stripe " << context << ": file " << file.link.name;
          });
        }
      }
      EXPECT_EQ(pool_ids, file.pool_ids)
          << "wrong pool of a mirror " << context << ": file " << file.link.name;
    }
  }

  Task<> wait_for_relocation() {
    const TimePoint deadline = get_time() + kConvergenceTimeout;
    CO_ASSERT_ASSIGN(const WaitResult repair,
                     co_await wait_for_repair(get_connection(), {.deadline = deadline}));
    CO_ASSERT_ASSIGN(const WaitResult resync,
                     co_await wait_for_resync(get_connection(), {.deadline = deadline}));
    EXPECT_EQ(std::max(repair.outcome, resync.outcome), WaitOutcome::kProtected) << "no convergence";
    for (;; co_await sleep_for(1s)) {
      CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(get_connection()));
      if (status.counts.displaced_chunk_count == 0) break;
      CO_ASSERT_TRUE(get_time() < deadline) << "no convergence: chunks stay displaced";
    }
    // Writers and workers avoid a target for some time after its failure.
    co_await sleep_for(10s);
  }

  Task<> change_server(std::string name, ServerAction action) {
    if (action == ServerAction::kFail) cluster_.wipe_node(name);
    CO_ASSERT_OK(co_await send_operator_command(get_connection(), ChangeServerRequest{name, action}));
    CO_ASSERT_ASSIGN(
        const WaitResult result,
        co_await wait_for_repair(get_connection(), {.deadline = get_time() + kConvergenceTimeout}));
    EXPECT_EQ(result.outcome, WaitOutcome::kProtected) << "no convergence of the repair of " << name;
  }

  Task<> check_writes() {
    co_await write_files(kFileCount);
    co_await check_blobs("after writes");
  }

  // A pause stops relocation, which would hide a wrong choice.
  Task<> check_repair() {
    const std::string lost_name = fmt::format("storage-{}", draw_integer(0, 2 * kGroupSize - 1));
    const std::string drained_name =
        fmt::format("storage-{}", draw_integer(2 * kGroupSize, 4 * kGroupSize - 1));
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), true));
    co_await change_server(lost_name, ServerAction::kFail);
    co_await change_server(drained_name, ServerAction::kDrain);
    co_await check_blobs("after repair");
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), false));
    co_await change_server(drained_name, ServerAction::kEnable);
    cluster_.start_node(lost_name);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    co_await wait_for_relocation();
  }

  // The first new servers get blobs in the old groups, and then form a group of their own.
  Task<> check_growth() {
    co_await add_servers("flash", kGroupSize - 1);
    co_await write_files(8);
    co_await add_servers("flash", 1);
    if (draw_boolean(0.5)) co_await crash_node(draw_element(cluster_.get_meta_names()));
    co_await wait_for_relocation();
    co_await check_blobs("in a new group");

    co_await add_servers("flash", kGroupSize);
    co_await wait_for_relocation();
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), true));
    CO_ASSERT_ASSIGN(const RebalanceResult result, co_await rebalance_targets(get_connection()));
    increment_counter("check: bytes rebalanced with groups", result.moved_bytes);
    co_await check_blobs("after rebalancing");
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), false));
  }

  Task<> crash_node(std::string name) {
    cluster_.get_host(name).crash();
    co_await sleep_for(get_random_duration(0s, 12s));
    cluster_.start_node(name);
  }

  Task<> inject_faults(bool is_metadata, bool& should_stop) {
    while (!should_stop) {
      co_await crash_node(
          draw_element(is_metadata ? cluster_.get_meta_names() : cluster_.get_storage_names()));
      co_await sleep_for(get_random_duration(is_metadata ? 5s : 0s, 8s));
    }
  }

  Task<> check_faults() {
    bool should_stop = false;
    TaskGroup faults;
    for (const bool is_metadata : {true, false, false, false})
      faults.spawn(inject_faults(is_metadata, should_stop));
    for (int step = 0; step < 30 && !testing::Test::HasFailure(); ++step) {
      co_await sleep_for(get_random_duration(0s, 1s));
      File& file = draw_element(files_);
      const uint32_t choice = draw_integer(0, 3);
      if (choice == 0) EXPECT_OK(co_await write_file(draw_policy(), 60'000));
      if (choice == 1) co_await patch_file(file);
      if (choice == 2) co_await convert_file(file, draw_policy());
      if (choice == 3) co_await split_file(file);
    }
    should_stop = true;
    co_await faults.join();
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    co_await wait_for_relocation();
    co_await check_blobs("after faults");
  }

  // The backup lacks two pools, whose servers then register in any order.
  Task<> check_restore() {
    CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
    CO_ASSERT_OK(co_await create_backup(get_connection(), kBackupPath));
    for (const char* pool_name : {"archive", "scratch"}) {
      co_await add_servers(pool_name, 3);
      co_await convert_file(draw_element(files_), {1, {2, 1}, {}, {derive_pool_id(pool_name)}});
    }
    co_await wait_for_relocation();
    client_.reset();
    co_await restore_metadata(cluster_, {kBackupPath});
    for (const std::string& name : cluster_.get_storage_names()) {
      cluster_.get_host(name).kill();
      cluster_.start_node(name);
    }
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after a restore";
    co_await connect_client();
    co_await wait_for_relocation();
    co_await check_blobs("after a restore");
  }

  Task<> check_full_pool() {
    const std::string lost_name = fmt::format("storage-{}", cluster_.get_storage_names().size());
    co_await add_servers("small", 3, 4 * kMiB);
    const Policy policy{
        2, {}, draw_value({SyncMode::kDelayed, SyncMode::kImmediate}), {derive_pool_id("small")}};
    const size_t old_file_count = files_.size();
    Status status;
    while (status && files_.size() < old_file_count + 20) status = co_await write_file(policy, 400'000);
    EXPECT_ERROR(status, ErrorCode::kNoSpace) << "overflow of a full pool";
    co_await wait_for_relocation();
    co_await check_blobs("in a full pool");
    co_await change_server(lost_name, ServerAction::kFail);
    cluster_.get_storage_options(lost_name).targets.front().capacity_bytes = kGiB;
    cluster_.start_node(lost_name);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    co_await wait_for_relocation();
    co_await check_blobs("after the repair of a full pool");
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
  std::deque<File> files_;
};

}  // namespace

Task<> check_pools_and_groups(Simulator& simulator) { co_await PlacementCheck(simulator).run_check(); }

}  // namespace ridge
