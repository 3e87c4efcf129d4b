// Clients fill a tree whose directories are on several shards, and it must never pass its limits. They also
// move files and directories between trees whose quotas come and go. At the end, all usage must equal that of
// a walk.

#include <map>

#include "admin/usage.h"
#include "client/namespace/tree_walk.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr Usage kLimit{30'000, 16};
constexpr Duration kSessionExpiryTimeout = 18s;

class QuotaWorkload final : public Workload {
 public:
  explicit QuotaWorkload(const Scenario& scenario)
      : orphan_retention_(scenario.cluster.meta.shard.orphan_retention) {}

  Task<Status> create_files(Client& client) override {
    for (const char* name : {"limited", "tree-a", "tree-b"}) {
      RIDGE_CO_ASSIGN(const InodeId tree_id, co_await create_directory(client, name));
      std::vector<InodeId>& directory_ids = limited_ids_.empty() ? limited_ids_ : movable_ids_;
      directory_ids.push_back(tree_id);
      for (int count = 0; count < 2; ++count) {
        RIDGE_CO_ASSIGN(const InodeReply reply,
                        co_await client.get_namespace().make_directory(
                            {}, tree_id, fmt::format("d{}", directory_ids.size()), 0755));
        directory_ids.push_back(reply.attributes.inode_id);
      }
    }
    for (const InodeId directory_id : movable_ids_)
      RIDGE_CO_TRY(co_await put_file(client, {directory_id, "0"}));
    RIDGE_CO_TRY(co_await set_quota(client, {.tree_id = movable_ids_.front()}));
    co_return co_await set_quota(client, {{}, limited_ids_.front(), kLimit.byte_count, kLimit.file_count});
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.7)) {
      record_outcome("change between quota trees", co_await change_movable_trees(client));
      co_return;
    }
    std::vector<Task<Status>> changes;
    while (changes.size() < 4) changes.push_back(change_file(client, draw_link(limited_ids_)));
    for (const Status& status : co_await when_all(std::move(changes))) {
      if (status.has_error_code(ErrorCode::kQuotaExceeded))
        increment_counter("refusal: quota exceeded");
      else
        record_outcome("change under a quota", status);
    }
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    for (const auto* directory_ids : {&limited_ids_, &movable_ids_}) {
      for (const InodeId tree_id : *directory_ids) {
        Usage expected;
        co_await walk_tree(
            client.get_namespace(), {}, tree_id, "",
            {.visit_entry = std::bind_front(count_entry, std::ref(client), std::ref(expected)),
             .report_error = [](const std::string& path,
                                const Error& error) { ADD_FAILURE() << path << ": " << error.message; },
             .should_include_attributes = true});
        TreeReport report;
        // A file that grew after its unlink counts until the sessions that may have it open have expired,
        // and `orphan_retention` has passed after that.
        for (const TimePoint deadline = get_time() + kSessionExpiryTimeout + orphan_retention_;;
             co_await sleep_for(1s)) {
          CO_ASSERT_ASSIGN(report, co_await get_tree_report(client.get_connection(), {}, tree_id));
          if (report.usage.byte_count <= expected.byte_count ||
              report.usage.file_count != expected.file_count || get_time() > deadline)
            break;
        }
        EXPECT_EQ(report.usage.byte_count, expected.byte_count) << "wrong usage";
        EXPECT_EQ(report.usage.file_count, expected.file_count) << "wrong usage";
        if (tree_id != limited_ids_.front()) continue;
        EXPECT_LE(expected.byte_count, kLimit.byte_count) << "quota overshoot";
        EXPECT_LE(expected.file_count, kLimit.file_count) << "quota overshoot";
      }
    }
  }

 private:
  static Task<> count_entry(Client& client, Usage& usage, const TreeEntry& found) {
    const InodeId inode_id = found.entry.inode_id;
    CO_ASSERT_ASSIGN(const GetLinksReply reply,
                     co_await client.get_connection().call_shard(get_shard_id(inode_id),
                                                                 GetLinksRequest{.inode_id = inode_id}));
    if (reply.links.front() == Link{found.directory_id, found.entry.name})
      usage += {found.entry.attributes->size, 1};
  }

  static Link draw_link(const std::vector<InodeId>& directory_ids) {
    return {draw_element(directory_ids), std::to_string(draw_integer(0, 5))};
  }

  static Task<Status> set_quota(Client& client, SetQuotaRequest request) {
    const auto reply = co_await client.get_shard_caller().call_mutation(kQuotaShard, std::move(request));
    if (!reply.has_error_code(ErrorCode::kPermissionDenied))
      RIDGE_CO_TRY(reply);  // Some clients have user keys.
    co_return {};
  }

  // The files are holes, so that no fault can make them lost.
  static Task<Result<ByteChain>> read_hole(ByteRange /*range*/) { co_return ByteChain(); }

  static Task<Status> put_file(Client& client, Link link) {
    RIDGE_CO_TRY(co_await client.put_file({}, std::move(link),
                                          FileSource{draw_value({0U, 700U, 3000U, 9000U}), read_hole}));
    co_return {};
  }

  static Task<Status> change_file(Client& client, Link link) {
    if (draw_boolean(0.7)) co_return co_await put_file(client, link);
    NamespaceClient& names = client.get_namespace();
    if (draw_boolean(0.3)) co_return co_await names.unlink({}, link.directory_id, link.name);
    RIDGE_CO_ASSIGN(const InodeReply file, co_await names.lookup({}, link.directory_id, link.name));
    RIDGE_CO_TRY(co_await client.set_attributes(
        {}, file.attributes.inode_id, {.user_id = draw_integer(0, 3), .size = draw_integer(0, 9000)}));
    co_return {};
  }

  Task<Status> move_directory(NamespaceClient& names) {
    const uint32_t index = draw_value({1U, 2U, 4U, 5U});
    const std::string name = fmt::format("d{}", index);
    RIDGE_CO_ASSIGN(const InodeReply directory, co_await names.get_inode({}, movable_ids_[index]));
    const Status status =
        co_await names.rename({}, {directory.attributes.parent_id, name}, {draw_element(movable_ids_), name});
    // The destination may be inside the directory.
    co_return status.has_error_code(ErrorCode::kInvalidArgument) ? Status() : status;
  }

  Task<Status> change_movable_trees(Client& client) {
    NamespaceClient& names = client.get_namespace();
    const Link link = draw_link(movable_ids_);
    if (draw_boolean(0.3)) co_return co_await move_directory(names);
    if (draw_boolean(0.1))
      co_return co_await set_quota(client,
                                   {.tree_id = link.directory_id, .should_remove = draw_boolean(0.3)});
    if (draw_boolean(0.4)) co_return co_await change_file(client, link);
    if (draw_boolean(0.5)) co_return co_await names.rename({}, link, draw_link(movable_ids_));
    RIDGE_CO_ASSIGN(const InodeReply file, co_await names.lookup({}, link.directory_id, link.name));
    const Link new_link = draw_link(movable_ids_);
    RIDGE_CO_TRY(
        co_await names.link({}, file.attributes.inode_id, new_link.directory_id, new_link.name, true));
    co_return {};
  }

  Duration orphan_retention_;
  // Each has the top of a tree first.
  std::vector<InodeId> limited_ids_;
  std::vector<InodeId> movable_ids_;
};

}  // namespace

std::unique_ptr<Workload> make_quota_workload(const Scenario& scenario) {
  return std::make_unique<QuotaWorkload>(scenario);
}

}  // namespace ridge
