#include "simulation/cluster/lock_user_check.h"

#include "base/format_version.h"
#include "client/namespace/tree_jobs.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

const Credentials kLockUser{.user_id = 1, .is_prechecked = true};
const Credentials kDelegate{.user_id = 2, .is_prechecked = true};
const Credentials kIndependentUser{.user_id = 3, .is_prechecked = true};

class LockUserCheck {
 public:
  LockUserCheck(Client& client, InodeId directory_id, InodeId locked_id, uint64_t owner_id)
      : other_names_(client.get_namespace()),
        caller_(client.get_connection()),
        directory_id_(directory_id),
        locked_id_(locked_id),
        owner_id_(owner_id),
        has_user_key_(client.get_role() == Role::kUser) {}

  Task<Status> run_check() {
    const Link link{directory_id_, fmt::format("tree-{}", owner_id_)};
    RIDGE_CO_ASSIGN(const InodeReply tree,
                    co_await names_.make_directory({}, directory_id_, link.name, 0777));
    const InodeId tree_id = tree.attributes.inode_id;
    RIDGE_CO_TRY(co_await names_.make_symlink({}, tree_id, "entry", "target"));
    RIDGE_CO_TRY(co_await names_.set_lock(kLockUser, locked_id_, make_lock(0)));
    RIDGE_CO_TRY(co_await names_.set_lock(kIndependentUser, locked_id_, make_lock(1)));
    caller_.get_lock_fences().add_delegate(kDelegate.user_id, kLockUser.user_id);
    // The job changes nothing before its first poll.
    const TreeJobObserver observer{.report_result = [](const std::string&, const Status&) {},
                                   .report_progress = [this](uint64_t) { return lose_lock(); }};
    RIDGE_CO_TRY(co_await remove_tree(caller_, kLockUser, link, tree_id, observer));
    if (!is_lock_lost_) co_return {};
    increment_counter("check: users of a lost lock");
    const auto entry = co_await other_names_.lookup({}, tree_id, "entry");
    EXPECT_FALSE(entry.has_error_code(ErrorCode::kNotFound) || entry.has_error_code(ErrorCode::kStaleHandle))
        << "change after a lost lock: by a tree job";
    EXPECT_FALSE(co_await change_directory(kLockUser)) << "change after a lost lock: by its user";
    EXPECT_FALSE(co_await change_directory(kDelegate)) << "change after a lost lock: by a delegate";
    // All locks of a user key belong to one user.
    if (has_user_key_) co_return {};
    EXPECT_FALSE((co_await change_directory(kIndependentUser)).has_error_code(ErrorCode::kIo))
        << "independent user fenced";
    co_return {};
  }

 private:
  FileLock make_lock(uint64_t index) const {
    const uint64_t offset = 2 * owner_id_ + index;
    return {
        .mode = LockMode::kExclusive, .owner_id = offset, .begin_offset = offset, .end_offset = offset + 1};
  }

  Task<Result<InodeReply>> change_directory(Credentials user) {
    return names_.set_attributes(std::move(user), directory_id_, {.mode = 0777});
  }

  // Only its first call acts. The session may resume before the lock is lost.
  Task<bool> lose_lock() {
    if (std::exchange(has_ended_session_, true)) co_return true;
    const CloseSessionRequest request{{.session_id = caller_.get_session_id()}};
    std::ignore = co_await caller_.get_connection().call_shard(get_shard_id(locked_id_), request);
    const auto conflict = co_await other_names_.test_lock({}, locked_id_, make_lock(0));
    is_lock_lost_ = conflict && !conflict->has_value();
    co_return true;
  }

  NamespaceClient& other_names_;
  ShardCaller caller_;
  NamespaceClient names_{caller_};
  const InodeId directory_id_;
  const InodeId locked_id_;
  const uint64_t owner_id_;
  const bool has_user_key_;
  bool has_ended_session_ = false;
  bool is_lock_lost_ = false;
};

}  // namespace

Task<Status> check_lock_users(Client& client, InodeId directory_id, InodeId locked_id, uint64_t owner_id) {
  if (!is_feature_enabled(Feature::kFormatVersion6, client.get_connection().get_map()->format_version))
    co_return {};
  co_return co_await LockUserCheck(client, directory_id, locked_id, owner_id).run_check();
}

}  // namespace ridge
