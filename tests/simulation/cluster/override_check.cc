#include "simulation/cluster/override_check.h"

#include <fcntl.h>

#include "admin/cluster_admin.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/trash_workload.h"
#include "simulation/cluster/workload.h"
#include "support/restored_cluster.h"

namespace ridge {
namespace {

constexpr char kSurvivorName[] = "meta-2";
constexpr std::array kOtherNodeNames{"meta-0", "meta-1"};
constexpr char kOldDirectoryName[] = "before-rename";
constexpr char kNewDirectoryName[] = "after-rename";
constexpr Duration kRepairTimeout = 3min;

// No name is used twice.
struct Name {
  Link link;
  InodeId inode_id{};
  bool is_removed = false;  // An unlink has started in the history that the clients see now.
  bool was_opened = false;  // After the override.
};

class OverrideCheck {
 public:
  explicit OverrideCheck(Simulator& simulator) : cluster_(simulator, draw_options()) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = false;
    CO_ASSERT_OK(co_await cluster_.start());
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_OK(co_await create_files());
    CO_ASSERT_OK(co_await change_names());
    CO_ASSERT_OK(co_await wait_for_resync(client_->get_connection()));
    co_await sleep_for(2s);
    get_hooks().has_injected_fault = true;
    cluster_.get_host(kSurvivorName).kill();
    CO_ASSERT_OK(co_await change_names());
    CO_ASSERT_OK(co_await client_->get_namespace().rename({}, {kRootInode, kOldDirectoryName},
                                                          {kRootInode, kNewDirectoryName}));
    co_await sleep_for(2s);
    for (Name& name : names_) name.is_removed = false;
    co_await override_shards();
    TaskGroup tasks;
    tasks.spawn(restart_nodes());
    for (Name& name : names_) tasks.spawn(use_name(name));
    for (OpenFile& file : open_files_) tasks.spawn(close_file(std::move(file)));
    co_await tasks.join();
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after an override";
    co_await sleep_for(kRepairTimeout);
    if (get_hooks().has_default_trash) {
      CO_ASSERT_OK(co_await purge_trash(*client_, "/"));
    }
    for (const Name& name : names_) co_await check_name(name);
    for (const char* name : {kOldDirectoryName, kNewDirectoryName}) co_await check_assumed_path(name);
  }

 private:
  static SimulatedClusterOptions draw_options() {
    SimulatedClusterOptions options{.thread_count = 1, .shard_count = draw_integer(2, 4)};
    options.meta.shard.partition_entry_count = draw_value({4, 8, 2048, 2048});
    options.meta.shard.session_timeout = 8s;
    options.meta.shard.orphan_retention = 32s;
    options.has_trash = get_hooks().has_default_trash;
    return options;
  }

  Link draw_new_link() { return {draw_element(directory_ids_), fmt::format("file-{}", names_.size())}; }

  Task<Status> create_files() {
    RIDGE_CO_ASSIGN(renamed_directory_id_, co_await create_directory(*client_, kOldDirectoryName));
    for (int index = 0; index < 4; ++index) {
      RIDGE_CO_ASSIGN(directory_ids_.emplace_back(),
                      co_await create_directory(*client_, fmt::format("directory-{}", index)));
    }
    for (int index = 0; index < 12; ++index) {
      const Link link = draw_new_link();
      RIDGE_CO_ASSIGN(const Attributes file, co_await client_->put_file({}, link, ByteChain()));
      names_.push_back({link, file.inode_id});
    }
    co_return {};
  }

  Task<Status> change_names() {
    NamespaceClient& names = client_->get_namespace();
    for (int index = 0; index < 12; ++index) {
      Name& name = draw_element(names_);
      if (name.is_removed) continue;
      const Link link = draw_new_link();
      if (draw_boolean(0.25)) {
        RIDGE_CO_ASSIGN(OpenFile file, co_await client_->open_file({}, name.link, O_RDONLY));
        open_files_.push_back(std::move(file));
        RIDGE_CO_TRY(co_await names.unlink({}, name.link.directory_id, name.link.name));
        name.is_removed = true;
        continue;
      }
      name.is_removed = draw_boolean(0.7);
      if (name.is_removed) {
        RIDGE_CO_TRY(co_await names.rename({}, name.link, link));
      } else {
        RIDGE_CO_TRY(co_await names.link({}, name.inode_id, link.directory_id, link.name));
      }
      names_.push_back({link, name.inode_id});
    }
    co_return {};
  }

  Task<> override_shards() {
    for (const char* name : kOtherNodeNames) cluster_.get_host(name).kill();
    cluster_.start_node(kSurvivorName);
    co_await sleep_for(2s);
    const uint32_t shard_count = cluster_.get_connection().get_map()->get_shard_count();
    for (uint32_t count = draw_integer(1, shard_count - 1); count > 0; --count)
      overridden_shard_ids_.insert(ShardId{draw_integer(1, shard_count)});
    for (const ShardId shard_id : overridden_shard_ids_) {
      CO_ASSERT_OK(co_await force_sole_voter(cluster_, kSurvivorName, shard_id));
    }
    co_await sleep_for(2s);
    for (const char* name : kOtherNodeNames) cluster_.start_node(name);
  }

  Task<> restart_nodes() {
    for (uint32_t count = draw_integer(0, 2); count > 0; --count) {
      co_await sleep_for(get_random_duration(0s, 5s));
      const std::string& name = draw_element(cluster_.get_meta_names());
      cluster_.get_host(name).crash();
      increment_counter("fault: crash after an override");
      co_await sleep_for(get_random_duration(0s, 5s));
      cluster_.start_node(name);
    }
  }

  Task<> close_file(OpenFile file) {
    co_await sleep_for(get_random_duration(0s, 10s));
    std::ignore = co_await file.close();
  }

  Task<> use_name(Name& name) {
    co_await sleep_for(get_random_duration(0s, 8s));
    if (draw_boolean(0.3)) co_return;
    if (draw_boolean(0.5)) {
      name.is_removed = true;
      std::ignore = co_await client_->get_namespace().unlink({}, name.link.directory_id, name.link.name);
      co_return;
    }
    const Result<OpenFile> file =
        co_await client_->open_file({}, name.link, draw_value({O_RDONLY, O_RDONLY | O_CREAT}));
    name.was_opened = file && file->get_inode_id() == name.inode_id;
  }

  Task<> check_name(const Name& name) {
    const Result<InodeReply> entry =
        co_await client_->get_namespace().lookup_entry({}, name.link.directory_id, name.link.name);
    if (!entry.has_error_code(ErrorCode::kNotFound) && !entry.has_error_code(ErrorCode::kStaleHandle))
      CO_ASSERT_OK(entry) << "no convergence after an override";
    const bool has_entry = entry && entry->attributes.inode_id == name.inode_id;
    const ShardId shard_id = get_shard_id(name.inode_id);
    const Result<GetLinksReply> inode =
        co_await client_->get_connection().call_shard(shard_id, GetLinksRequest{.inode_id = name.inode_id});
    const std::string description = fmt::format("{} of inode {}", name.link.name, name.inode_id);
    if (name.was_opened) EXPECT_TRUE(has_entry) << "wrong names: the override removed " << description;
    if (inode.has_error_code(ErrorCode::kStaleHandle)) {
      // Another shard deletes its file with the last name that it records, even if an override has restored
      // an entry that no client has seen.
      EXPECT_FALSE(has_entry && (name.was_opened || overridden_shard_ids_.contains(shard_id)))
          << "data loss after an override: " << description;
      co_return;
    }
    CO_ASSERT_OK(inode) << "no convergence after an override";
    EXPECT_FALSE(inode->links.empty()) << "leak after an override: " << description;
    if (!has_entry) co_return;
    increment_counter("check: name after an override");
    EXPECT_EQ(std::ranges::count(inode->links, name.link), 1) << "wrong names: unrecorded " << description;
  }

  // The override may have discarded half of the rename. A cached path is valid only if a lookup would find
  // it.
  Task<> check_assumed_path(std::string name) {
    NamespaceClient& names = client_->get_namespace();
    const Credentials user{.assumed_path = {{kRootInode}, {renamed_directory_id_, name}}};
    const Result<InodeReply> reply = co_await names.lookup_entry(user, renamed_directory_id_, "absent");
    if (reply.has_error_code(ErrorCode::kStalePath)) co_return;
    EXPECT_ERROR(reply, ErrorCode::kNotFound);
    EXPECT_OK(co_await names.lookup_entry({}, kRootInode, name)) << "stale path: through " << name;
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
  std::vector<InodeId> directory_ids_;
  InodeId renamed_directory_id_{};
  std::deque<Name> names_;
  std::vector<OpenFile> open_files_;
  std::set<ShardId> overridden_shard_ids_;
};

}  // namespace

Task<> check_override(Simulator& simulator) { co_await OverrideCheck(simulator).run_check(); }

}  // namespace ridge
