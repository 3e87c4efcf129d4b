// Each operation removes a tree whose file has two names and mirrors that resync has not finished, and purges
// one of the names. The other must be restorable with its contents, at once or after the faults, and no
// restore may pass a quota.

#include "simulation/cluster/trash_workload.h"

#include <fcntl.h>

#include "admin/file_admin.h"
#include "admin/trash_walker.h"
#include "client/namespace/path_resolution.h"
#include "client/namespace/tree_jobs.h"
#include "protocol/quota_messages.h"
#include "simulation/cluster/fenced_removal.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

constexpr uint32_t kLimitedUserId = 6000;
constexpr size_t kMaxTreeCount = 12;
constexpr uint64_t kMaxSmallTargetBytes = 4 * kMiB;

void expect_removal(const std::string& path, const Status& status) { EXPECT_OK(status) << path; }

Task<bool> record_first_error(Status& first_status, const std::string& /*path*/,
                              const TrashListing* /*entry*/, Status status) {
  if (first_status) first_status = std::move(status);
  co_return true;
}

Task<Status> apply_action(Client& client, TrashAction action, std::string path) {
  Status status;
  RIDGE_CO_TRY(co_await walk_trash(
      client, std::move(path),
      {action, {}, WallTime::min(), false, std::bind_front(record_first_error, std::ref(status))}));
  co_return status;
}

class TrashWorkload final : public Workload {
 public:
  explicit TrashWorkload(const Scenario& scenario) : scenario_(scenario) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(root_id_, co_await create_directory(client, "trash", Policy{2}));
    ShardCaller& caller = client.get_shard_caller();
    RIDGE_CO_TRY(co_await caller.call_mutation(get_shard_id(root_id_),
                                               SetTrashRetentionRequest{{}, root_id_, kMaxTrashRetention}));
    RIDGE_CO_TRY(co_await caller.call_mutation(
        kQuotaShard, SetQuotaRequest{.file_limit = 1, .owner = QuotaKey{QuotaKind::kUser, kLimitedUserId}}));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (tree_count_ < kMaxTreeCount && draw_boolean(0.6))
      co_return record_outcome("removal into the trash", co_await remove_and_restore_tree(client));
    const Status status = co_await cycle_limited_file(client);
    if (status.has_error_code(ErrorCode::kQuotaExceeded) || status.has_error_code(ErrorCode::kAlreadyExists))
      increment_counter("refusal: restore under a quota");
    else
      record_outcome("restore under a quota", status);
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    for (const auto& [name, inode_id] : removed_file_ids_) {
      const std::string path = fmt::format("/trash/{}/kept", name);
      const Status restore_status = co_await apply_action(client, TrashAction::kRestore, path);
      const bool is_reported_lost = restore_status.has_error_code(ErrorCode::kDataUnavailable);
      if (!is_reported_lost) {
        CO_ASSERT_OK(restore_status);
      }
      const Result<InodeReply> file = co_await resolve_path(client.get_namespace(), {}, path);
      if (file.has_error_code(ErrorCode::kNotFound) &&
          get_hooks().counters.contains("branch: trash purged for space")) {
        EXPECT_TRUE(get_hooks().counters.contains("fault: full-disk") || has_exceeded_trash_limit())
            << "data loss in the trash: " << path;
        continue;
      }
      CO_ASSERT_OK(file) << "data loss in the trash: " << path;
      EXPECT_EQ(file->attributes.inode_id, inode_id);
      EXPECT_EQ(file->attributes.link_count, 1);
      increment_counter("check: restored from the trash");
      CO_ASSERT_ASSIGN(const LayoutReport report,
                       co_await FileAdmin(client.get_shard_caller(), {}).describe_layout(inode_id));
      if (report.layout.chunk_counts.lost > 0) {
        EXPECT_TRUE(get_hooks().has_injected_fault) << "data loss in the trash: " << path;
        continue;
      }
      EXPECT_FALSE(is_reported_lost) << "the restore reported an intact file as lost: " << path;
      CO_ASSERT_ASSIGN(OpenFile handle, co_await client.open_file({}, inode_id, O_RDONLY));
      CO_ASSERT_ASSIGN(const ByteChain contents, co_await handle.read(0, 100));
      EXPECT_EQ(contents.to_string(), name) << "corrupt read after a restore from the trash";
      EXPECT_OK(co_await handle.close());
    }
    CO_ASSERT_ASSIGN(const TreeReport report,
                     co_await client.get_connection().call_shard(
                         kQuotaShard, GetOwnerQuotaRequest{{QuotaKind::kUser, kLimitedUserId}}));
    EXPECT_LE(report.usage.file_count, 1) << "quota overshoot by a restore";
    // The later checks expect each blob to belong to a file with a name.
    CO_ASSERT_OK(co_await remove_tree(client.get_shard_caller(), {}, {kRootInode, "trash"}, root_id_,
                                      {expect_removal}));
    CO_ASSERT_OK(co_await purge_trash(client, "/trash"));
  }

 private:
  // The trash can store a tenth of the pool only if the targets are small and it also receives the files of
  // the other workloads. In any other run, a purge for the limit is a bug.
  bool has_exceeded_trash_limit() const {
    return scenario_.cluster.has_trash && scenario_.cluster.target.capacity_bytes <= kMaxSmallTargetBytes &&
           get_hooks().counters.contains("branch: trash over its limit");
  }

  Task<Status> remove_and_restore_tree(Client& client) {
    NamespaceClient& names = client.get_namespace();
    const std::string name = fmt::format("tree-{}", tree_count_++);
    RIDGE_CO_ASSIGN(const InodeReply directory, co_await names.make_directory({}, root_id_, name, 0755));
    const InodeId directory_id = directory.attributes.inode_id;
    // A file stays on the shard of its first name.
    const Link first_link{draw_boolean(0.5) ? root_id_ : directory_id, name + "-purged"};
    RIDGE_CO_ASSIGN(const Attributes file, co_await client.put_file({}, first_link, Bytes::copy_from(name)));
    RIDGE_CO_TRY(co_await names.link({}, file.inode_id, directory_id, "kept"));
    FileAdmin admin(client.get_shard_caller(), {});
    if (draw_boolean(0.5))
      RIDGE_CO_TRY(
          co_await admin.change_mirrors(file.inode_id, {.action = MirrorAction::kExtendToTotal, .count = 3}));
    RIDGE_CO_TRY(co_await names.unlink({}, first_link.directory_id, first_link.name));
    if (draw_boolean(0.5)) {
      RIDGE_CO_TRY(co_await names.unlink({}, directory_id, "kept"));
      RIDGE_CO_TRY(co_await names.remove_directory({}, root_id_, name));
    } else {
      RIDGE_CO_TRY(co_await remove_tree_unless_fenced(client.get_shard_caller(), {root_id_, name},
                                                      directory_id, {expect_removal}));
    }
    removed_file_ids_[name] = file.inode_id;
    co_await sleep_for(get_random_duration(0s, 3s));
    RIDGE_CO_TRY(co_await apply_action(
        client, TrashAction::kPurge,
        fmt::format("/trash/{}/{}", first_link.directory_id == root_id_ ? "." : name, first_link.name)));
    if (draw_boolean(0.3))
      RIDGE_CO_TRY(co_await apply_action(client, TrashAction::kRestore, fmt::format("/trash/{}/kept", name)));
    co_return {};
  }

  // The user may have one file, so the restore must fail while it has another.
  Task<Status> cycle_limited_file(Client& client) {
    const Credentials user{.user_id = kLimitedUserId, .is_prechecked = true};
    const std::string name = fmt::format("limited-{}", draw_integer(0, 1));
    const std::string other_name = name == "limited-0" ? "limited-1" : "limited-0";
    std::ignore = co_await client.get_namespace().unlink({}, root_id_, name);
    std::ignore = co_await client.get_namespace().make_symlink(user, root_id_, other_name, "target");
    RIDGE_CO_TRY(co_await apply_action(client, TrashAction::kRestore, "/trash/" + name));
    co_return {};
  }

  const Scenario& scenario_;
  InodeId root_id_{};
  size_t tree_count_ = 0;
  std::map<std::string, InodeId> removed_file_ids_;  // By the name of the tree.
};

}  // namespace

Task<Status> purge_trash(Client& client, std::string path) {
  return apply_action(client, TrashAction::kPurge, std::move(path));
}

std::unique_ptr<Workload> make_trash_workload(const Scenario& scenario) {
  return std::make_unique<TrashWorkload>(scenario);
}

}  // namespace ridge
