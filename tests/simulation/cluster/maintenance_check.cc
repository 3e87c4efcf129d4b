#include "simulation/cluster/maintenance_check.h"

#include "admin/cluster_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "layout/health.h"
#include "protocol/file_messages.h"
#include "protocol/maintenance_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

constexpr Duration kFailureDelay = 40s;
constexpr Duration kMaintenanceDuration = 180s;
// Covers the verdict that a server is down, and a repair. It is less than kFailureDelay.
constexpr Duration kRepairTime = 25s;
// Covers the time without a leader of the root group.
constexpr Duration kMaxExtension = 40s;
constexpr size_t kFileCount = 24;
constexpr Policy kPolicies[] = {{1, {2, 2}}, {1, {2, 2}}, {3}, {2}, {1, {3, 1}}};

class MaintenanceCheck {
 public:
  explicit MaintenanceCheck(Simulator& simulator)
      : cluster_(simulator, {.storage_count = 12,
                             .servers_per_domain = 2,
                             .thread_count = 1,
                             .shard_count = 2,
                             .meta = {.root = {.failure_delay = kFailureDelay}}}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    ClusterConnection& connection = client_->get_connection();
    for (size_t index = 0; index < kFileCount; ++index) co_await write_file();
    CO_ASSERT_OK(co_await wait_for_resync(connection));
    for (File& file : files_) {
      CO_ASSERT_ASSIGN(file.initial, co_await fetch_layout(file));
    }

    const std::string domain_name = cluster_.get_domain_name(draw_element(cluster_.get_storage_names()));
    rack_names_ = cluster_.list_domain_servers(domain_name);
    const TimePoint end_time = get_time() + kMaintenanceDuration;
    CO_ASSERT_OK(co_await send_operator_command(
        connection, SetMaintenanceRequest{.domain_name = domain_name, .duration = kMaintenanceDuration}));
    // A registration keeps the maintenance.
    cluster_.get_host(rack_names_.front()).kill();
    cluster_.start_node(rack_names_.front());
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    for (const std::string& name : rack_names_) cluster_.get_host(name).crash();

    for (uint32_t count = draw_integer(0, 3); count > 0; --count) co_await fail_over_root();
    co_await sleep_for(kRepairTime);
    co_await check_redundancy();
    co_await check_redundant_stripes_are_unchanged();

    std::string other_name = rack_names_.front();
    while (std::ranges::count(rack_names_, other_name) > 0)
      other_name = draw_element(cluster_.get_storage_names());
    for (size_t index = 0; index < kFileCount / 4; ++index) co_await write_file();
    CO_ASSERT_OK(co_await wait_for_resync(connection));
    cluster_.wipe_node(other_name);
    co_await sleep_for(kRepairTime);
    co_await check_redundancy();

    co_await sleep_until(end_time - 1s);
    co_await check_rack_state(TargetState::kDown, "rebuild during maintenance");
    co_await sleep_for(kMaxExtension);
    co_await check_rack_state(TargetState::kFailed, "maintenance did not expire");
    CO_ASSERT_ASSIGN(const WaitResult repair,
                     co_await wait_for_repair(connection, {.deadline = get_time() + 60s}));
    EXPECT_EQ(repair.outcome, WaitOutcome::kProtected) << "no convergence after maintenance";
    for (const File& file : files_) {
      CO_ASSERT_ASSIGN(const FileContents contents, co_await client_->get_file({}, file.link));
      EXPECT_EQ(contents.data.to_string(), file.contents) << "corrupt read after maintenance";
    }
  }

 private:
  struct File {
    Link link;
    InodeId inode_id{};
    std::string contents;
    GetLayoutReply initial;  // From before the maintenance.
  };

  // Some files get a patch, so that their layers are on different servers.
  Task<> write_file() {
    File& file = files_.emplace_back(Link{kRootInode, std::to_string(files_.size())});
    file.contents.assign(draw_value({100, 200'000}), static_cast<char>('A' + files_.size()));
    CO_ASSERT_ASSIGN(const Attributes attributes,
                     co_await client_->put_file({}, file.link, ByteChain(Bytes::copy_from(file.contents)),
                                                {.policy = draw_element(kPolicies)}));
    file.inode_id = attributes.inode_id;
    if (draw_boolean(0.7)) co_return;
    CO_ASSERT_ASSIGN(OpenFile open_file, co_await client_->open_file({}, file.inode_id, O_WRONLY));
    file.contents.replace(10, 5, "patch");
    CO_ASSERT_OK(co_await open_file.write(10, Bytes::copy_from("patch")));
    CO_ASSERT_OK(co_await open_file.close());
  }

  Task<Result<GetLayoutReply>> fetch_layout(const File& file) {
    return client_->get_shard_caller().call_read(
        get_shard_id(file.inode_id),
        GetLayoutRequest{.inode_id = file.inode_id, .end_chunk_index = 1, .chunk_limit = 1});
  }

  Task<> fail_over_root() {
    co_await sleep_for(get_random_duration(0s, 5s));
    cluster_.get_host(draw_element(cluster_.get_meta_names()))
        .get_clock()
        .jump_wall_time(get_random_duration(-1000h, 1000h));
    CO_ASSERT_ASSIGN(const std::string name, co_await cluster_.find_leader_name(kRootShard));
    increment_counter("fault: root failover during maintenance");
    cluster_.get_host(name).crash();
    co_await sleep_for(get_random_duration(0s, 5s));
    cluster_.start_node(name);
  }

  Task<> check_redundancy() {
    CO_ASSERT_OK(co_await client_->get_connection().refresh_map());
    for (const File& file : files_) {
      CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await fetch_layout(file));
      EXPECT_GT(assess_layout(reply).fault_tolerance, 0U)
          << "no redundancy during maintenance: file " << file.link.name;
    }
  }

  Task<> check_redundant_stripes_are_unchanged() {
    for (const File& file : files_) {
      if (assess_layout(file.initial).fault_tolerance == 0) continue;
      increment_counter("check: stripe kept during maintenance");
      CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await fetch_layout(file));
      EXPECT_EQ(reply.layout->layout_version, file.initial.layout->layout_version)
          << "rebuild during maintenance: file " << file.link.name;
    }
  }

  Task<> check_rack_state(TargetState expected_state, const char* failure) {
    CO_ASSERT_OK(co_await client_->get_connection().refresh_map());
    const ClusterMap& map = *client_->get_connection().get_map();
    for (const TargetInfo& target : map.targets) {
      if (std::ranges::count(rack_names_, get_server_name(map, target.id)) > 0)
        EXPECT_EQ(target.state, expected_state) << failure;
    }
  }

  ChunkHealth assess_layout(const GetLayoutReply& reply) const {
    return assess_chunk(*reply.layout, reply.chunks.at(0), *client_->get_connection().get_map());
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
  std::deque<File> files_;
  std::vector<std::string> rack_names_;
};

}  // namespace

Task<> check_maintenance(Simulator& simulator) { co_await MaintenanceCheck(simulator).run_check(); }

}  // namespace ridge
