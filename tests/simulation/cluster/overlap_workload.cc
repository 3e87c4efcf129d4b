// Each operation overlaps two commands on a file or directory of its own. Neither may undo the other.

#include <fcntl.h>

#include "admin/file_admin.h"
#include "admin/layout_fetcher.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

class OverlapWorkload final : public Workload {
 public:
  explicit OverlapWorkload(const Scenario& scenario)
      : max_delay_(10 * (scenario.network_latency.maximum + scenario.disk_conditions.latency.maximum)) {}

  Task<Status> create_files(Client& client) override {
    for (size_t index = 0; index < directory_ids_.size(); ++index) {
      RIDGE_CO_ASSIGN(directory_ids_[index],
                      co_await create_directory(client, fmt::format("overlap-{}", index), Policy{2}));
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    const Link link{draw_element(directory_ids_), std::to_string(++operation_count_)};
    if (operation_count_ > kMaxOperationCount) co_return;
    if (draw_boolean(0.5))
      record_outcome("rename during a put", co_await rename_during_put(client, link));
    else if (draw_boolean(0.5))
      record_outcome("overlapping policy changes", co_await change_policy_twice(client, link));
    else
      record_outcome("mirror deletion after O_TRUNC",
                     co_await delete_mirrors_of_truncated_file(client, link));
  }

  Task<> check_files(Client& /*client*/, const std::set<InodeId>& /*lost_inode_ids*/) override { co_return; }

 private:
  // The final checks read every file that the operations leave.
  static constexpr uint32_t kMaxOperationCount = 8;

  Task<Result<ByteChain>> read_source(ByteRange /*range*/) const {
    co_await sleep_for(get_random_duration(0s, max_delay_));
    co_return ByteChain(Bytes::copy_from("new"));
  }

  Task<> put_new_contents(Client& client, Link link) const {
    const FileSource source{3, std::bind_front(&OverlapWorkload::read_source, this)};
    const Result<Attributes> attributes = co_await client.put_file({}, link, source);
    if (!attributes) record_outcome("put beside a rename", attributes.error());
  }

  Task<Status> rename_during_put(Client& client, Link link) const {
    NamespaceClient& names = client.get_namespace();
    const Link first_link{draw_element(directory_ids_), link.name + "-first"};
    RIDGE_CO_ASSIGN(const Attributes file, co_await client.put_file({}, first_link, ByteChain()));
    RIDGE_CO_TRY(co_await names.rename({}, first_link, link));
    TaskGroup put;
    put.spawn(put_new_contents(client, link));
    co_await sleep_for(get_random_duration(0s, 2 * max_delay_));
    RIDGE_CO_TRY(co_await names.rename({}, link, {link.directory_id, link.name + "-renamed"}));
    RIDGE_CO_ASSIGN(const InodeReply old_reply, co_await names.get_inode({}, file.inode_id));
    co_await put.join();
    RIDGE_CO_ASSIGN(const InodeReply new_reply, co_await names.get_inode({}, file.inode_id));
    EXPECT_EQ(new_reply.attributes.size, old_reply.attributes.size)
        << "data loss: a put overwrote a renamed file";
    co_return {};
  }

  static Task<Status> change_policy_twice(Client& client, Link link) {
    NamespaceClient& names = client.get_namespace();
    RIDGE_CO_ASSIGN(InodeReply reply, co_await names.make_directory({}, link.directory_id, link.name, 0755));
    const InodeId inode_id = reply.attributes.inode_id;
    const AttributeChange mirror_change{.policy = Policy{3}, .should_keep_sync_mode = true};
    const AttributeChange mode_change{
        .policy = Policy{.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate},
        .should_keep_mirrors = true};
    std::vector<Task<Result<InodeReply>>> changes;
    changes.push_back(names.set_attributes({}, inode_id, mirror_change));
    changes.push_back(names.set_attributes({}, inode_id, mode_change));
    for (const Result<InodeReply>& result : co_await when_all(std::move(changes))) RIDGE_CO_TRY(result);
    RIDGE_CO_ASSIGN(reply, co_await names.get_inode({}, inode_id));
    const Policy expected_policy{.data_mirror_count = 3, .sync_mode = SyncMode::kImmediate};
    EXPECT_TRUE(reply.attributes.policy == expected_policy) << "lost update of a policy";
    co_return {};
  }

  static Task<Result<FileLayout>> fetch_layout(Client& client, InodeId inode_id) {
    RIDGE_CO_ASSIGN(const auto page,
                    co_await LayoutFetcher(client.get_shard_caller(), {}).fetch_page(inode_id, 0, 1));
    co_return page.layout.value();
  }

  static Task<Status> delete_mirrors_of_truncated_file(Client& client, Link link) {
    FileAdmin admin(client.get_shard_caller(), {});
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, link, Bytes::copy_from("old")));
    const InodeId inode_id = attributes.inode_id;
    RIDGE_CO_TRY(co_await admin.wait_for_resync(inode_id, get_time() + 1s));
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, link, O_WRONLY | O_TRUNC));
    RIDGE_CO_TRY(co_await file.sync());
    RIDGE_CO_TRY(
        co_await admin.change_mirrors(inode_id, {.action = MirrorAction::kAddDataMirrors, .count = 1}));
    RIDGE_CO_TRY(co_await admin.wait_for_resync(inode_id, get_time() + 1s));
    RIDGE_CO_ASSIGN(const FileLayout old_layout, co_await fetch_layout(client, inode_id));
    for (const MirrorId mirror_id : {MirrorId{1}, MirrorId{2}}) {
      const auto reply =
          co_await admin.change_mirrors(inode_id, {.action = MirrorAction::kDelete, .mirror_id = mirror_id});
      if (!reply.has_error_code(ErrorCode::kRefused)) RIDGE_CO_TRY(reply);
    }
    RIDGE_CO_ASSIGN(const FileLayout new_layout, co_await fetch_layout(client, inode_id));
    if (old_layout.retained_snapshot && new_layout.truncating_session_id != SessionId{}) {
      increment_counter("check: contents retained after O_TRUNC");
      EXPECT_TRUE(new_layout.retained_snapshot.has_value())
          << "last copy: the contents from before O_TRUNC were deleted";
    }
    RIDGE_CO_TRY(co_await file.close());
    co_return {};
  }

  const Duration max_delay_;
  std::array<InodeId, 3> directory_ids_{};
  uint32_t operation_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_overlap_workload(const Scenario& scenario) {
  return std::make_unique<OverlapWorkload>(scenario);
}

}  // namespace ridge
