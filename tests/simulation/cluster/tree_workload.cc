// A client builds a private tree, measures it, waits for it beside renames, and removes it with a job.
// Meanwhile it may move a directory out of the tree, or cancel the job. What remains after either must never
// be removed, nor what is created after the client has abandoned the job.

#include <deque>

#include "admin/tree_wait.h"
#include "client/namespace/tree_jobs.h"
#include "client/namespace/tree_walk.h"
#include "meta/jobs/job_messages.h"
#include "simulation/cluster/fenced_removal.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr size_t kMaxTreeCount = 5;

struct TestTree {
  Link link;
  std::vector<InodeId> directory_ids;  // The root, its subdirectory "0", and others.
  TreeTotals totals;
  std::vector<Link> kept_links;
};

class TreeWorkload final : public Workload {
 public:
  explicit TreeWorkload(SimulatedCluster& cluster) : cluster_(cluster) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(parent_id_, co_await create_directory(client, "trees"));
    RIDGE_CO_ASSIGN(outside_id_, co_await create_directory(client, "outside-trees"));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (trees_.size() == kMaxTreeCount || !draw_boolean(0.4)) co_return;
    TestTree& tree = trees_.emplace_back(Link{parent_id_, make_name()});
    Status status = co_await build_tree(client, tree);
    if (status) status = co_await check_totals(client, tree);
    if (status && draw_boolean(0.6)) status = co_await check_wait(client, tree);
    if (status) status = co_await run_removal(client, tree);
    record_outcome("tree job", status);
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    NamespaceClient& names = client.get_namespace();
    for (const TestTree& tree : trees_) {
      for (const Link& link : tree.kept_links) {
        increment_counter("check: entry that a tree job must keep");
        EXPECT_OK(co_await names.lookup({}, link.directory_id, link.name)) << "data loss by a tree job";
      }
    }
    // No job may change what the later checks read.
    EXPECT_OK(co_await remove_tree(client.get_shard_caller(), {}, {kRootInode, "trees"}, parent_id_,
                                   {expect_no_failure}));
  }

 private:
  std::string make_name() { return fmt::format("entry-{}", name_count_++); }

  static Task<Result<ByteChain>> read_hole(ByteRange /*range*/) { co_return ByteChain(); }

  // Some files have their inode on another shard, or a second name.
  Task<Status> add_file(Client& client, TestTree& tree) {
    NamespaceClient& names = client.get_namespace();
    const Link link{draw_element(tree.directory_ids), make_name()};
    const Link first_link = draw_boolean(0.25) ? Link{outside_id_, link.name} : link;
    const uint64_t size = draw_integer(0, 9000);
    RIDGE_CO_ASSIGN(const Attributes file,
                    co_await client.put_file({}, first_link, FileSource{size, read_hole}));
    tree.totals.add_saturated({1, size});
    if (first_link == link) {
      if (draw_boolean(0.1))
        RIDGE_CO_TRY(co_await names.link({}, file.inode_id, draw_element(tree.directory_ids), make_name()));
    } else if (draw_boolean(0.6)) {
      RIDGE_CO_TRY(co_await names.rename({}, first_link, link));
    } else {
      tree.kept_links.push_back(first_link);
      RIDGE_CO_TRY(co_await names.link({}, file.inode_id, link.directory_id, link.name));
    }
    co_return {};
  }

  Task<Status> build_tree(Client& client, TestTree& tree) {
    for (Link link = tree.link; tree.directory_ids.size() < 4;
         link = {draw_element(tree.directory_ids), std::to_string(tree.directory_ids.size() - 1)}) {
      RIDGE_CO_ASSIGN(const InodeReply directory,
                      co_await client.get_namespace().make_directory({}, link.directory_id, link.name, 0755));
      tree.directory_ids.push_back(directory.attributes.inode_id);
    }
    if (client.get_role() == Role::kAdmin && draw_boolean(0.5)) {
      RIDGE_CO_TRY(co_await client.get_shard_caller().call_mutation(
          kQuotaShard, SetQuotaRequest{.tree_id = tree.directory_ids.front()}));
    }
    std::vector<Task<Status>> additions;
    for (uint32_t count = draw_integer(2, 14); count > 0; --count)
      additions.push_back(add_file(client, tree));
    for (const Status& status : co_await when_all(std::move(additions))) RIDGE_CO_TRY(status);
    co_return {};
  }

  static void expect_no_failure(const std::string& path, const Status& status) {
    EXPECT_OK(status) << "wrong result of a tree job for '" << path << "'";
  }

  // The result of a job expires sooner on a fast clock.
  template <typename Value>
  static Result<Value> allow_expiry(Result<Value> result) {
    if (!result.has_error_code(ErrorCode::kSessionExpired)) return result;
    return Error{ErrorCode::kTimeout, result.error().message};
  }

  static Task<Status> check_totals(Client& client, const TestTree& tree) {
    RIDGE_CO_ASSIGN(const TreeTotals totals,
                    allow_expiry(co_await measure_tree(client.get_shard_caller(), {},
                                                       tree.directory_ids.front(), {expect_no_failure})));
    increment_counter("check: totals of a tree");
    EXPECT_EQ(totals.file_count, tree.totals.file_count) << "wrong totals";
    EXPECT_EQ(totals.logical_bytes, tree.totals.logical_bytes) << "wrong totals";
    co_return {};
  }

  Task<Status> rename_repeatedly(Client& client, std::vector<InodeId> directory_ids, Link link,
                                 const bool& should_stop) {
    while (!should_stop) {
      const Link new_link{draw_element(directory_ids), make_name()};
      RIDGE_CO_TRY(co_await client.get_namespace().rename({}, std::exchange(link, new_link), new_link));
    }
    co_return {};
  }

  // The tree gets one file with data. A wait must report it unless it has a second mirror in sync.
  Task<Status> check_wait(Client& client, const TestTree& tree) {
    NamespaceClient& names = client.get_namespace();
    // A wait walks a new directory if the cluster has a few unprotected files.
    std::vector<InodeId> directory_ids = draw_boolean(0.7) ? std::vector<InodeId>() : tree.directory_ids;
    while (directory_ids.size() < 2) {
      RIDGE_CO_ASSIGN(const InodeReply directory,
                      co_await names.make_directory(
                          {}, directory_ids.empty() ? tree.directory_ids.front() : directory_ids.front(),
                          make_name(), 0755));
      directory_ids.push_back(directory.attributes.inode_id);
    }
    const Link link{draw_element(directory_ids), make_name()};
    RIDGE_CO_TRY(co_await client.set_attributes({}, link.directory_id, {.policy = Policy{1}}));
    RIDGE_CO_ASSIGN(const Attributes file, co_await client.put_file({}, link, Bytes::copy_from("contents")));
    FileAdmin admin(client.get_shard_caller(), {});
    const bool has_mirror = draw_boolean(0.5);
    if (has_mirror)
      RIDGE_CO_TRY(co_await admin.change_mirrors(file.inode_id,
                                                 {.action = MirrorAction::kAddDataMirrors, .count = 1}));
    bool should_stop = draw_boolean(0.3);
    std::optional<Status> rename_status;
    TaskGroup tasks;
    tasks.spawn(store_result(rename_repeatedly(client, directory_ids, link, should_stop), rename_status));
    bool is_reported = false;
    const Status status = co_await wait_for_tree(
        names, client.get_connection(), admin,
        {directory_ids.front(),
         {},
         client.get_connection().get_map(),
         get_time() + 500ms,
         [&](const std::string& /*path*/, const Result<WaitOutcome>& /*outcome*/) { is_reported = true; }});
    should_stop = true;
    Result<LayoutReport> report = LayoutReport();
    if (status && !is_reported) report = co_await admin.describe_layout(file.inode_id);
    co_await tasks.join();
    RIDGE_CO_TRY(status);
    RIDGE_CO_TRY(report);
    increment_counter("check: wait for a tree");
    EXPECT_TRUE(is_reported || (has_mirror && !has_stale_mirror(report->layout)))
        << "unsafe answer of a wait for the tree " << tree.link.name;
    co_return *rename_status;
  }

  static Task<> keep_entry(TestTree& tree, const TreeEntry& found) {
    tree.kept_links.push_back({found.directory_id, found.entry.name});
    co_return;
  }

  // No job may remove what is below `directory_id` from now on.
  Task<Status> keep_contents(Client& client, TestTree& tree, InodeId directory_id) {
    co_await walk_tree(client.get_namespace(), {}, directory_id, "",
                       {.visit_entry = std::bind_front(keep_entry, std::ref(tree)),
                        .report_error = [](const std::string& /*path*/, const Error& /*error*/) {}});
    const Link link{directory_id, make_name()};
    RIDGE_CO_TRY(co_await client.get_namespace().make_symlink({}, directory_id, link.name, "target"));
    tree.kept_links.push_back(link);
    co_return {};
  }

  Task<Status> move_directory_out(Client& client, TestTree& tree) {
    co_await sleep_for(get_random_duration(0ms, draw_value<Duration>({2ms, 20ms, 200ms})));
    RIDGE_CO_TRY(
        co_await client.get_namespace().rename({}, {tree.directory_ids[0], "0"}, {outside_id_, make_name()}));
    increment_counter("check: directory moved out of a tree job");
    co_return co_await keep_contents(client, tree, tree.directory_ids[1]);
  }

  // Returns the job's id after a few polls.
  static Task<Result<uint64_t>> start_removal(Client& client, const TestTree& tree) {
    const InodeId root_id = tree.directory_ids.front();
    const ShardId shard_id = get_shard_id(root_id);
    RIDGE_CO_ASSIGN(const auto job,
                    co_await client.get_shard_caller().call_mutation(
                        shard_id, StartTreeJobRequest{{}, root_id, TreeJobKind::kRemove, tree.link}));
    PollTreeJobRequest poll{.job_id = job.job_id};
    for (uint32_t count = draw_integer(0, 5); count > 0; --count) {
      RIDGE_CO_ASSIGN(const auto reply,
                      allow_expiry(co_await client.get_connection().call_shard(shard_id, poll)));
      poll.run_id = reply.progress.run_id;
      poll.challenge = reply.challenge;
    }
    co_return job.job_id;
  }

  // Afterwards it repeats a step of the job, as a network could after a long delay.
  Task<Status> cancel_removal(Client& client, TestTree& tree) {
    const InodeId root_id = tree.directory_ids.front();
    const ShardId shard_id = get_shard_id(root_id);
    RIDGE_CO_ASSIGN(const uint64_t job_id, co_await start_removal(client, tree));
    for (PollTreeJobReply reply; !reply.is_finished;) {
      RIDGE_CO_ASSIGN(reply, co_await client.get_connection().call_shard(
                                 shard_id, PollTreeJobRequest{.job_id = job_id, .should_cancel = true}));
    }
    RIDGE_CO_TRY(co_await keep_contents(client, tree, root_id));
    RIDGE_CO_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                           cluster_.get_connection_options({.role = Role::kServer})));
    const Credentials credentials{.assumed_path = {{parent_id_}, {root_id, tree.link.name}}};
    std::ignore = co_await server->call_shard(
        shard_id,
        VisitTreePageRequest{{shard_id, job_id, TreeJobKind::kRemove, false, credentials, root_id}});
    co_return {};
  }

  // The client stops polling, as a killed command does, and then uses the tree again.
  Task<Status> abandon_removal(Client& client, TestTree& tree) {
    RIDGE_CO_TRY(co_await start_removal(client, tree));
    for (const InodeId directory_id : tree.directory_ids) {
      const Link link{directory_id, make_name()};
      if (!co_await client.get_namespace().make_symlink({}, directory_id, link.name, "target")) continue;
      increment_counter("check: entry created after its tree job was abandoned");
      tree.kept_links.push_back(link);
    }
    co_return {};
  }

  Task<Status> run_removal(Client& client, TestTree& tree) {
    if (draw_boolean(0.3)) co_return co_await cancel_removal(client, tree);
    if (draw_boolean(0.3)) co_return co_await abandon_removal(client, tree);
    std::optional<Status> move_status;
    TaskGroup tasks;
    if (draw_boolean(0.6)) tasks.spawn(store_result(move_directory_out(client, tree), move_status));
    const Status status = allow_expiry(
        co_await remove_tree_unless_fenced(client.get_shard_caller(), tree.link, tree.directory_ids.front(),
                                           {expect_no_failure, {}, draw_boolean(0.5)}));
    co_await tasks.join();
    RIDGE_CO_TRY(status);
    EXPECT_FALSE(co_await client.get_namespace().lookup({}, parent_id_, tree.link.name))
        << "stale read: a removed tree exists";
    co_return move_status.value_or(Status());
  }

  SimulatedCluster& cluster_;
  InodeId parent_id_{};
  InodeId outside_id_{};
  std::deque<TestTree> trees_;
  uint64_t name_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_tree_workload(SimulatedCluster& cluster) {
  return std::make_unique<TreeWorkload>(cluster);
}

}  // namespace ridge
