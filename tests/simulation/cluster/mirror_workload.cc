#include <spdlog/spdlog.h>

#include "simulation/cluster/conversion_workload.h"
#include "simulation/cluster/file_workload.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mirror_checks.h"

namespace ridge {
namespace {

// One command on the layout that a file had just before.
struct MirrorCommand {
  Client& client;
  FileAdmin& admin;
  SharedFile& file;
  uint64_t start_time = 0;
  InodeId inode_id{};
  FileLayout layout;
  Mirror mirror;  // A random one of `layout`.
};

struct SplitFile {
  SharedFile* source = nullptr;
  Link link;
  InodeId source_inode_id{};
  Generation generation = 0;
  uint64_t start_time = 0;  // Zero if the mirror was not current.
};

Task<Status> append_to_chain(ByteChain& chain, ByteChain data) {
  chain.append(data);
  co_return {};
}

bool has_other_copy(const FileLayout& layout, MirrorId mirror_id) {
  return std::ranges::any_of(layout.mirrors, [&](const Mirror& mirror) {
    return mirror.id != mirror_id && mirror.kind == MirrorKind::kData && !mirror.is_nosync &&
           mirror.generation == layout.data_generation;
  });
}

class MirrorWorkload final : public Workload {
 public:
  MirrorWorkload(const Scenario& scenario, FileWorkload& files) : scenario_(scenario), files_(files) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(split_directory_id_, co_await create_directory(client, "split"));
    co_return co_await conversions_->create_files(client);
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.1)) co_return co_await conversions_->run_operation(client);
    const Operation& operation = kOperations[mix_.draw_index()];
    SharedFile& file = files_.draw_file();
    if (!operation.keeps_mirrors && file.is_frozen()) co_return;
    record_outcome(operation.name, co_await run_command(client, file, operation));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    co_await conversions_->check_files(client, lost_inode_ids);
    for (const SplitFile& split : split_files_) {
      CO_ASSERT_ASSIGN(const InodeId inode_id, co_await look_up_inode(client, split.link));
      if (lost_inode_ids.contains(inode_id)) continue;
      EXPECT_OK(co_await read_split_file(client, split)) << "hidden loss: " << split.link.name;
    }
  }

 private:
  struct Operation {
    const char* name;
    Task<Status> (MirrorWorkload::*run)(MirrorCommand&);
    bool keeps_mirrors;
  };

  Task<Status> run_command(Client& client, SharedFile& file, const Operation& operation) {
    FileAdmin admin(client.get_shard_caller(), {});
    MirrorCommand command{client, admin, file, file.model.begin_read()};
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await client.get_namespace().lookup({}, file.link.directory_id, file.link.name,
                                                           {.access = kReadAccess}));
    command.inode_id = reply.attributes.inode_id;
    command.layout = reply.layout.value();
    command.mirror = draw_element(command.layout.mirrors);
    spdlog::debug("{} of {} (inode {}) starts, with mirror {}", operation.name, file.model.get_path(),
                  command.inode_id, command.mirror.id);
    if (operation.keeps_mirrors) co_return co_await (this->*operation.run)(command);
    file.claim.reset();
    file.immediate_tolerance = 0;
    ++file.started_mirror_change_count;
    ++file.pending_mirror_change_count;
    const Status status = co_await (this->*operation.run)(command);
    if (status || status.has_error_code(ErrorCode::kRefused)) --file.pending_mirror_change_count;
    co_return status;
  }

  static Task<Result<ChangeMirrorsReply>> change_mirrors(MirrorCommand& command, MirrorChange change) {
    change.mirror_id = command.mirror.id;
    RIDGE_CO_ASSIGN(ChangeMirrorsReply reply,
                    co_await command.admin.change_mirrors(command.inode_id, change));
    const FileLayout& layout = reply.previous_layout;
    EXPECT_GE(layout.layout_version, command.layout.layout_version)
        << "stale read: the layout of a mirror command";
    if (change.action == MirrorAction::kDelete || change.action == MirrorAction::kSplit ||
        change.flags.is_nosync == true) {
      EXPECT_TRUE(has_other_copy(layout, change.mirror_id))
          << "last copy: mirror " << to_integer(change.mirror_id) << " of " << command.file.model.get_path();
    }
    co_return reply;
  }

  Task<Status> extend_file(MirrorCommand& command) {
    const MirrorAction action =
        draw_value({MirrorAction::kAddDataMirrors, MirrorAction::kExtendToTotal, MirrorAction::kAddParity});
    const Geometry geometry = action == MirrorAction::kAddParity ? Geometry{2, draw_integer(1, 2)}
                                                                 : draw_policy(scenario_).geometry;
    const uint32_t count = action == MirrorAction::kExtendToTotal ? draw_integer(2, 3) : 1;
    RIDGE_CO_TRY(co_await change_mirrors(command, {.action = action, .count = count, .geometry = geometry}));
    co_return {};
  }

  // NOLINTBEGIN(readability-convert-member-functions-to-static): kOperations holds member pointers.
  Task<Status> set_flags(MirrorCommand& command) {
    MirrorChange change{.action = draw_boolean(0.8) ? MirrorAction::kSetFlags : MirrorAction::kSetSyncMode,
                        .sync_mode = draw_value({SyncMode::kDelayed, SyncMode::kImmediate})};
    if (change.action == MirrorAction::kSetFlags)
      (draw_boolean(0.6) ? change.flags.is_nosync : change.flags.is_preferred) = draw_boolean(0.5);
    RIDGE_CO_TRY(co_await change_mirrors(command, change));
    co_return {};
  }

  Task<Status> delete_mirror(MirrorCommand& command) {
    RIDGE_CO_TRY(co_await change_mirrors(command, {.action = MirrorAction::kDelete}));
    co_return co_await restore_redundancy(command);
  }

  Task<Status> resync_mirrors(MirrorCommand& command) {
    return command.admin.resync_mirrors(command.inode_id, {draw_integer(0, 1), command.mirror.id});
  }

  Task<Status> read_mirror(MirrorCommand& command) {
    if (command.mirror.kind != MirrorKind::kData) co_return Error{ErrorCode::kRefused, "a parity mirror"};
    ByteChain data;
    RIDGE_CO_TRY(co_await command.admin.read_mirror(command.inode_id, command.mirror.id, false,
                                                    std::bind_front(append_to_chain, std::ref(data))));
    // The command does not return the generation, so the snapshot gets a unique one.
    EXPECT_OK(command.file.model.check_read(command.start_time, {{InodeId{}, command.start_time, data}}));
    co_return {};
  }

  Task<Status> verify_mirrors(MirrorCommand& command) {
    return compare_mirrors(command.client, command.inode_id);
  }
  // NOLINTEND(readability-convert-member-functions-to-static)

  Task<Status> split_mirror(MirrorCommand& command) {
    const Link link{draw_value({split_directory_id_, command.file.link.directory_id}),
                    fmt::format("split-{}", split_count_++)};
    get_hooks().split_source_ids[link.name] = command.inode_id;
    RIDGE_CO_ASSIGN(const ChangeMirrorsReply reply,
                    co_await change_mirrors(command, {.action = MirrorAction::kSplit, .new_link = link}));
    const Generation generation = find_mirror(reply.previous_layout, command.mirror.id)->generation;
    const bool was_current = generation == reply.previous_layout.data_generation;
    if (!was_current) increment_counter("check: split of a stale mirror");
    const SplitFile split{&command.file, link, command.inode_id, generation,
                          was_current ? command.start_time : 0};
    split_files_.push_back(split);
    RIDGE_CO_TRY(co_await read_split_file(command.client, split));
    co_return co_await restore_redundancy(command);
  }

  Task<Status> convert_mirrors(MirrorCommand& command) {
    RIDGE_CO_TRY(co_await command.admin.convert_mirrors(command.inode_id, draw_policy(scenario_)));
    co_return {};
  }

  // Without it, the removals would soon leave nothing to remove.
  static Task<Status> restore_redundancy(MirrorCommand& command) {
    if (draw_boolean(0.7))
      RIDGE_CO_TRY(co_await change_mirrors(command, {.action = MirrorAction::kExtendToTotal, .count = 2}));
    co_return {};
  }

  static Task<Status> read_split_file(Client& client, SplitFile split) {
    RIDGE_CO_ASSIGN(auto snapshot, co_await read_snapshot(client, split.link));
    EXPECT_TRUE(snapshot) << "wrong names: " << split.link.name << " is missing";
    if (!snapshot) co_return {};
    snapshot->inode_id = split.source_inode_id;
    snapshot->generation = split.generation;
    EXPECT_OK(split.source->model.check_read(split.start_time, snapshot)) << split.link.name;
    co_return {};
  }

  static constexpr Operation kOperations[] = {{"mirror extend", &MirrorWorkload::extend_file},
                                              {"mirror set", &MirrorWorkload::set_flags},
                                              {"mirror delete", &MirrorWorkload::delete_mirror},
                                              {"mirror split", &MirrorWorkload::split_mirror},
                                              {"mirror convert", &MirrorWorkload::convert_mirrors},
                                              {"mirror resync", &MirrorWorkload::resync_mirrors, true},
                                              {"mirror read", &MirrorWorkload::read_mirror, true},
                                              {"mirror verify", &MirrorWorkload::verify_mirrors, true}};

  const Scenario& scenario_;
  FileWorkload& files_;
  // The other commands may leave a file without redundancy, so it has a file of its own.
  std::unique_ptr<Workload> conversions_ = make_conversion_workload(scenario_);
  RandomMix mix_{std::size(kOperations)};
  InodeId split_directory_id_{};
  std::vector<SplitFile> split_files_;
  uint64_t split_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_mirror_workload(const Scenario& scenario, FileWorkload& files) {
  return std::make_unique<MirrorWorkload>(scenario, files);
}

}  // namespace ridge
