// Each slot is a directory in the middle of a path. It is closed to other users, moved away and replaced, in
// that order. A call by path must see at least the phase that any client had reached before it started.

#include "client/namespace/path_resolution.h"
#include "runtime/task_group.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr size_t kSlotCount = 4;
constexpr int kConcurrentCallCount = 20;
const Credentials kOtherUser{.user_id = 7, .group_id = 7};

enum class Phase : uint8_t { kOriginal, kClosed, kMoved, kReplaced };

struct Tree {
  InodeId top_id{};
  InodeId leaf_id{};
};

struct Slot {
  std::string name;
  Tree original;
  Tree replacement;
  bool is_closed_by_acl = false;
  Phase phase = Phase::kOriginal;  // It is known to have been reached.
};

class PathWorkload final : public Workload {
 public:
  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "paths"));
    RIDGE_CO_ASSIGN(retired_directory_id_, co_await create_directory(client, "retired-paths"));
    RIDGE_CO_TRY(co_await client.set_attributes({}, directory_id_, {.mode = 0755}));
    for (size_t index = 0; index < kSlotCount; ++index) {
      Slot& slot = slots_[index];
      slot.name = fmt::format("slot-{}", index);
      slot.is_closed_by_acl = index % 2 == 1;
      RIDGE_CO_ASSIGN(slot.original, co_await create_tree(client.get_namespace(), slot.name));
      RIDGE_CO_ASSIGN(slot.replacement, co_await create_tree(client.get_namespace(), "new-" + slot.name));
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    NamespaceClient& names = client.get_namespace();
    Slot& slot = draw_element(slots_);
    TaskGroup calls;
    if (slot.phase != Phase::kReplaced && draw_boolean(0.7)) {
      calls.spawn(repeat_calls(client, slot));
      co_await sleep_for(get_random_duration(0ms, 20ms));
      record_outcome("change ancestor", co_await advance_phase(names, slot));
    }
    record_outcome("look up path", co_await look_up_path(client, slot));
    record_outcome("create by path", co_await create_by_path(client, slot));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    for (Slot& slot : slots_) {
      EXPECT_OK(co_await look_up_path(client, slot));
      EXPECT_OK(co_await advance_phase(client.get_namespace(), slot));
      EXPECT_OK(co_await look_up_path(client, slot));
    }
  }

 private:
  Task<Result<Tree>> create_tree(NamespaceClient& names, std::string name) const {
    RIDGE_CO_ASSIGN(const InodeReply top, co_await names.make_directory({}, directory_id_, name, 0755));
    RIDGE_CO_ASSIGN(const InodeReply leaf,
                    co_await names.make_directory({}, top.attributes.inode_id, "leaf", 0777));
    RIDGE_CO_TRY(co_await names.make_symlink({}, leaf.attributes.inode_id, "marker", name));
    co_return Tree{top.attributes.inode_id, leaf.attributes.inode_id};
  }

  // A repeated or late attempt of each change has no effect.
  Task<Status> advance_phase(NamespaceClient& names, Slot& slot) const {
    const Phase phase = slot.phase;
    if (phase == Phase::kReplaced) co_return {};
    const Link link{directory_id_, slot.name};
    if (phase == Phase::kOriginal) {
      // The ACL leaves the mode as it is.
      const Acl acl{0755, {{AclTag::kUser, kOtherUser.user_id}, {.access = kReadAccess | kExecuteAccess}}};
      const AttributeChange change = slot.is_closed_by_acl
                                         ? AttributeChange{.access_acl = encode_acl_xattr(acl)}
                                         : AttributeChange{.mode = 0700};
      RIDGE_CO_TRY(co_await names.set_attributes({}, slot.original.top_id, change));
    } else {
      const bool is_move = phase == Phase::kClosed;
      const Link source = is_move ? link : Link{directory_id_, "new-" + slot.name};
      const Link destination = is_move ? Link{retired_directory_id_, slot.name} : link;
      const Status status = co_await names.rename({}, source, destination, RenameMode::kNoReplace);
      if (!status.has_error_code(ErrorCode::kNotFound) && !status.has_error_code(ErrorCode::kAlreadyExists))
        RIDGE_CO_TRY(status);
    }
    slot.phase = std::max(slot.phase, static_cast<Phase>(static_cast<int>(phase) + 1));
    co_return {};
  }

  // `leaf_id` is the directory that a call by `user`, which started in `start_phase`, has reached.
  static Status check_result(Slot& slot, Phase start_phase, const Credentials& user,
                             const Result<InodeId>& leaf_id) {
    Phase phase = Phase::kMoved;
    if (leaf_id) {
      phase = *leaf_id == slot.original.leaf_id ? Phase::kOriginal : Phase::kReplaced;
    } else if (leaf_id.has_error_code(ErrorCode::kPermissionDenied)) {
      phase = Phase::kClosed;
    } else if (!leaf_id.has_error_code(ErrorCode::kNotFound)) {
      return leaf_id.error();
    }
    const Phase latest_phase = user.user_id == 0 ? std::max(phase, Phase::kClosed) : phase;
    EXPECT_GE(latest_phase, start_phase) << "stale path: through " << slot.name << " as uid " << user.user_id;
    slot.phase = std::max(slot.phase, phase);
    return {};
  }

  // A user key acts as its own user, which is root.
  static Credentials draw_user(const Client& client) {
    return client.get_role() == Role::kUser || draw_boolean(0.3) ? Credentials{} : kOtherUser;
  }

  static Task<Status> look_up_path(Client& client, Slot& slot) {
    const Phase start_phase = slot.phase;
    const Credentials user = draw_user(client);
    NamespaceClient& names = client.get_namespace();
    const Result<InodeReply> marker = co_await resolve_path(
        names, user, fmt::format("/paths/{}/leaf/marker", slot.name), SymlinkMode::kNoFollow);
    if (!marker) co_return check_result(slot, start_phase, user, marker.error());
    const Tree& tree = marker->symlink_target == slot.name ? slot.original : slot.replacement;
    co_return check_result(slot, start_phase, user, tree.leaf_id);
  }

  Task<Status> create_by_path(Client& client, Slot& slot) {
    const Phase start_phase = slot.phase;
    const Credentials user = draw_user(client);
    NamespaceClient& names = client.get_namespace();
    const std::string path = fmt::format("/paths/{}/leaf/link-{}", slot.name, name_count_++);
    InodeId leaf_id{};
    const auto create = [&](const Credentials& credentials, const Link& link) {
      leaf_id = link.directory_id;
      return names.make_symlink(credentials, link.directory_id, link.name, "target");
    };
    const auto reply = co_await run_on_assumed_link<InodeReply>(names, user, path, create);
    if (!reply) co_return {};
    co_return check_result(slot, start_phase, user, *reply ? Result<InodeId>(leaf_id) : reply->error());
  }

  // The shards then fetch their copies while the change invalidates them.
  static Task<> repeat_calls(Client& client, Slot& slot) {
    TaskGroup calls;
    for (int index = 0; index < kConcurrentCallCount; ++index) {
      calls.spawn(record_lookup(client, slot));
      co_await sleep_for(get_random_duration(0ms, 4ms));
    }
    co_await calls.join();
  }

  static Task<> record_lookup(Client& client, Slot& slot) {
    record_outcome("look up path", co_await look_up_path(client, slot));
  }

  InodeId directory_id_{};
  InodeId retired_directory_id_{};
  std::array<Slot, kSlotCount> slots_;
  uint64_t name_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_path_workload() { return std::make_unique<PathWorkload>(); }

}  // namespace ridge
