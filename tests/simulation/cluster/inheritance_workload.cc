// A client changes the policy of a private tree as `ridge policy set -r` does, while it creates and moves
// directories in that tree. Afterwards every directory must have the policy.

#include "admin/moved_files.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr size_t kMaxTreeCount = 3;
constexpr uint32_t kNewMirrorCount = 2;

class PolicyChange {
 public:
  explicit PolicyChange(Client& client) : client_(client) {}

  Task<Status> run(InodeId parent_id, std::string name) {
    RIDGE_CO_ASSIGN(const InodeReply root, co_await names_.make_directory({}, parent_id, name, 0755));
    directory_ids_ = {root.attributes.inode_id};
    // The walk reaches the last directory of this chain long after the root.
    while (directory_ids_.size() < 4) RIDGE_CO_TRY(co_await add_directory(directory_ids_.back()));
    std::vector<Task<Status>> tasks;
    tasks.push_back(move_directory(directory_ids_[2], "3"));
    for (size_t count = 0; count < 4; ++count) tasks.push_back(add_directory_later());
    tasks.push_back(change_tree());
    for (const Status& status : co_await when_all(std::move(tasks))) RIDGE_CO_TRY(status);
    // The log of moves is searched by age.
    if (get_hooks().counters.contains("fault: skew-clock")) co_return {};
    increment_counter("check: policy of a changing tree");
    for (const InodeId inode_id : directory_ids_) {
      RIDGE_CO_ASSIGN(const InodeReply directory, co_await names_.get_inode({}, inode_id));
      EXPECT_EQ(directory.attributes.policy, Policy{kNewMirrorCount})
          << "omitted directory " << to_integer(inode_id);
    }
    co_return {};
  }

 private:
  static Duration draw_delay() { return get_random_duration(0ms, draw_value<Duration>({1ms, 5ms, 25ms})); }

  Task<Status> add_directory(InodeId parent_id) {
    RIDGE_CO_ASSIGN(const InodeReply directory,
                    co_await names_.make_directory({}, parent_id, std::to_string(++name_count_), 0755));
    directory_ids_.push_back(directory.attributes.inode_id);
    co_return {};
  }

  Task<Status> add_directory_later() {
    co_await sleep_for(draw_delay());
    co_return co_await add_directory(draw_element(directory_ids_));
  }

  Task<Status> move_directory(InodeId parent_id, std::string name) {
    co_await sleep_for(draw_delay());
    co_return co_await names_.rename({}, {parent_id, name}, {directory_ids_.front(), name});
  }

  Task<Result<bool>> set_policy(InodeId inode_id) {
    RIDGE_CO_ASSIGN(const InodeReply directory, co_await names_.get_inode({}, inode_id));
    RIDGE_CO_TRY(co_await client_.set_attributes({}, inode_id, {.policy = Policy{kNewMirrorCount}}));
    co_return directory.attributes.policy != Policy{kNewMirrorCount};
  }

  Task<> visit_directory(DirectoryWalk& walk, InodeId inode_id) {
    walk.visited_ids.insert_id(inode_id);
    if (const Result<bool> result = co_await set_policy(inode_id); !result) walk_status_ = result.error();
  }

  Task<Status> change_tree() {
    DirectoryWalk walk{.root_id = directory_ids_.front(),
                       .start_time = get_time(),
                       .update_directory = std::bind_front(&PolicyChange::set_policy, this)};
    co_await visit_directory(walk, walk.root_id);
    co_await walk_tree(
        names_, {}, walk.root_id, "",
        {.visit_entry = [&](const TreeEntry& found) { return visit_directory(walk, found.entry.inode_id); },
         .report_error = [this](const std::string& /*path*/, const Error& error) { walk_status_ = error; }});
    RIDGE_CO_TRY(walk_status_);
    const Status status =
        co_await update_moved_directories(names_, client_.get_connection(), std::move(walk));
    // Only failovers can keep it from finishing.
    co_return status.has_error_code(ErrorCode::kConflict) ? Error{ErrorCode::kTimeout, status.error().message}
                                                          : status;
  }

  Client& client_;
  NamespaceClient& names_ = client_.get_namespace();
  std::vector<InodeId> directory_ids_;
  uint64_t name_count_ = 0;
  Status walk_status_;
};

class InheritanceWorkload final : public Workload {
 public:
  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(parent_id_, co_await create_directory(client, "inheritance", Policy{1}));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (tree_count_ == kMaxTreeCount) co_return;
    record_outcome("policy of a tree",
                   co_await PolicyChange(client).run(parent_id_, std::to_string(++tree_count_)));
  }

  Task<> check_files(Client& /*client*/, const std::set<InodeId>& /*lost_inode_ids*/) override { co_return; }

 private:
  InodeId parent_id_{};
  size_t tree_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_inheritance_workload() { return std::make_unique<InheritanceWorkload>(); }

}  // namespace ridge
