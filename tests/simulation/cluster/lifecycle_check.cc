#include "simulation/cluster/lifecycle_check.h"

#include "admin/cluster_admin.h"
#include "backup/create.h"
#include "client/client.h"
#include "layout/pools.h"
#include "protocol/file_messages.h"
#include "protocol/lifecycle_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/restored_cluster.h"

namespace ridge {
namespace {

constexpr Duration kConversionDelay = 1s;
constexpr Duration kExpiryDelay = 8s;
constexpr Duration kLongDelay = 60s;  // Far longer than a failover, a lease or a session's timeout.
constexpr Duration kWorkloadTime = 40s;
constexpr Duration kConvergenceTimeout = 300s;
constexpr Geometry kGeometry{2, 1};
constexpr char kBackupPath[] = "/backups/lifecycle";

class LifecycleCheck {
 public:
  explicit LifecycleCheck(Simulator& simulator)
      : cluster_(simulator, {.storage_count = 8,
                             .thread_count = 1,
                             .shard_count = draw_integer(1, 3),
                             .meta = {.root = {.default_pool_name = "flash"},
                                      .files = {.deletion_grace_period = 500ms, .rebalance_interval = 0s}}}) {
  }

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    co_await start_cluster();
    if (testing::Test::HasFailure()) co_return;
    TaskGroup tasks;
    for (size_t index = 0; index < 2; ++index) {
      tasks.spawn(read_due_files(fmt::format("due-{}", index)));
      tasks.spawn(rewrite_file(fmt::format("rewritten-{}", index)));
      tasks.spawn(use_files(fmt::format("used-{}", index)));
      tasks.spawn(move_trees(fmt::format("moved-{}", index)));
      tasks.spawn(return_trees(fmt::format("returned-{}", index)));
    }
    if (draw_boolean(0.5)) tasks.spawn(inject_faults(cluster_.get_storage_names()));
    if (draw_boolean(0.6)) tasks.spawn(inject_faults(cluster_.get_meta_names()));
    if (draw_boolean(0.4)) tasks.spawn(skew_clocks());
    co_await tasks.join();
    if (testing::Test::HasFailure()) co_return;
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    co_await check_cancelled_release();
    if (draw_boolean(0.6)) co_await check_late_read();
    if (draw_boolean(0.3)) co_await check_restore();
    co_await check_convergence();
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(get_names(), client_->get_connection()));
    EXPECT_EQ(report.violations, std::vector<std::string>()) << "fsck";
  }

 private:
  struct File {
    Link link;
    std::string contents;
  };

  NamespaceClient& get_names() { return client_->get_namespace(); }
  bool is_running() const { return get_time() < end_time_ && !testing::Test::HasFailure(); }

  Task<> connect_clients() {
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_ASSIGN(lease_client_, co_await Client::connect({.connection = cluster_.get_connection_options(),
                                                              .uses_leases = true}));
  }

  Task<InodeId> make_directory(InodeId parent_id, std::string name) {
    const Result<InodeReply> reply =
        co_await get_names().make_directory({}, parent_id, std::move(name), 0755);
    EXPECT_OK(reply);
    co_return reply ? reply->attributes.inode_id : kRootInode;
  }

  Task<> set_rule(InodeId directory_id, LifecycleActions actions) {
    CO_ASSERT_OK(co_await client_->get_shard_caller().call_mutation(
        kLifecycleShard, SetLifecycleRuleRequest{{}, directory_id, std::move(actions)}));
  }

  Task<> write_file(File& file) {
    file.contents = std::to_string(draw_integer(0, UINT32_MAX));
    file.contents.resize(draw_value({100, 40'000}), file.contents.back());
    CO_ASSERT_OK(co_await client_->put_file({}, file.link, ByteChain(Bytes::copy_from(file.contents)),
                                            {.policy = Policy{2}}));
  }

  // /converted has a conversion, /expiring an expiry, and /expiring/kept a conversion instead.
  Task<> start_cluster() {
    for (uint32_t index = 0; index < 8; ++index)
      cluster_.get_storage_options(fmt::format("storage-{}", index)).pool_name = index < 4 ? "flash" : "disk";
    CO_ASSERT_OK(co_await cluster_.start());
    if (draw_boolean(0.5)) {
      for (const std::string& name : cluster_.get_meta_names())
        cluster_.get_host(name).get_disk().set_conditions({.latency = {5ms, 15ms}});
    }
    co_await connect_clients();
    converted_id_ = co_await make_directory(kRootInode, "converted");
    expiring_id_ = co_await make_directory(kRootInode, "expiring");
    kept_id_ = co_await make_directory(expiring_id_, "kept");
    for (const InodeId directory_id : {converted_id_, kept_id_})
      co_await write_file(converted_files_.emplace_back(File{{directory_id, "older"}}));
    co_await write_file(unused_file_ = {{expiring_id_, "unused"}});
    const LifecycleConversion conversion{kConversionDelay, {1, kGeometry, {}, {derive_pool_id("disk")}}};
    co_await set_rule(kept_id_, {conversion});
    co_await set_rule(converted_id_, {conversion});
    co_await set_rule(expiring_id_,
                      {draw_boolean(0.5) ? std::optional(conversion) : std::nullopt, kExpiryDelay});
    end_time_ = get_time() + kWorkloadTime;
  }

  Task<Result<FileLayout>> fetch_layout(const Link& link) {
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await get_names().lookup({}, link.directory_id, link.name, {.access = kReadAccess}));
    co_return reply.layout.value();
  }

  Task<> check_contents(const File& file) {
    Result<FileContents> contents = co_await client_->get_file({}, file.link);
    for (const TimePoint deadline = get_time() + 60s; !contents && get_time() < deadline;
         co_await sleep_for(1s))
      contents = co_await client_->get_file({}, file.link);
    CO_ASSERT_OK(contents) << "data loss of " << file.link.name;
    EXPECT_TRUE(contents->data.to_string() == file.contents) << "stale read of " << file.link.name;
  }

  // Each write begins at about the time at which the rule releases the first flash mirror.
  Task<> rewrite_file(std::string name) {
    for (int index = 0; is_running(); ++index) {
      File& file = converted_files_.emplace_back(File{{converted_id_, fmt::format("{}-{}", name, index)}});
      co_await write_file(file);
      for (bool is_releasable = false; !is_releasable && is_running(); co_await sleep_for(2ms)) {
        CO_ASSERT_ASSIGN(const FileLayout layout, co_await fetch_layout(file.link));
        is_releasable = layout.mirrors.back().kind == MirrorKind::kParity && is_file_synchronized(layout);
      }
      co_await sleep_for(get_random_duration(0ms, 20ms));
      co_await write_file(file);
      increment_counter("operation: rewrite beside a release");
      co_await sleep_for(100ms);
      co_await check_contents(file);
    }
  }

  // Returns false if the file has expired.
  Task<bool> use_file(const File& file, Client& client, TimePoint& use_time) {
    const TimePoint start_time = get_time();
    if (draw_boolean(0.5))
      std::ignore = co_await client.get_namespace().lookup({}, file.link.directory_id, file.link.name);
    const Result<FileContents> contents = co_await client.get_file({}, file.link);
    if (contents) {
      EXPECT_TRUE(contents->data.to_string() == file.contents) << "stale read of " << file.link.name;
      use_time = start_time;
    }
    co_return !contents.has_error_code(ErrorCode::kNotFound);
  }

  Task<> hold_file_open(const File& file, Client& client, TimePoint& use_time) {
    Result<OpenFile> open_file = co_await client.open_file({}, file.link, O_RDONLY);
    if (!open_file) co_return;
    co_await sleep_for(get_random_duration(0s, 2 * kExpiryDelay));
    EXPECT_OK(co_await get_names().lookup({}, file.link.directory_id, file.link.name))
        << "early expiry of an open file";
    use_time = get_time();
    EXPECT_OK(co_await open_file->close());
    increment_counter("operation: file kept open under an expiry");
  }

  // Reads each file at intervals near the rule's delay, until it expires.
  Task<> use_files(std::string name) {
    for (int index = 0; is_running(); ++index) {
      File file{{expiring_id_, fmt::format("{}-{}", name, index)}};
      TimePoint use_time = get_time();
      co_await write_file(file);
      Client& client = draw_boolean(0.5) ? *lease_client_ : *client_;
      if (draw_boolean(0.2)) co_await hold_file_open(file, client, use_time);
      do {
        if (!is_running()) co_return;
        co_await sleep_for(get_random_duration(0s, kExpiryDelay + 3s));
      } while (co_await use_file(file, client, use_time));
      increment_counter("check: expiry after the last use");
      EXPECT_GE(get_time() - use_time, kExpiryDelay) << "early expiry of " << file.link.name;
    }
  }

  // The files come from the root's shard, so their expiry may span shards. Each is read near its due time.
  Task<> read_due_files(std::string name) {
    for (int index = 0; is_running(); ++index) {
      const InodeId directory_id = co_await make_directory(expiring_id_, fmt::format("{}-{}", name, index));
      TaskGroup reads;
      for (size_t count = 0; count < 24; ++count)
        reads.spawn(read_due_file({directory_id, fmt::format("{}-{}-{}", name, index, count)}));
      co_await reads.join();
    }
  }

  Task<> read_due_file(Link link) {
    CO_ASSERT_ASSIGN(const Attributes file,
                     co_await client_->put_file({}, Link{kRootInode, link.name}, ByteChain()));
    CO_ASSERT_OK(co_await get_names().rename({}, {kRootInode, link.name}, link));
    co_await sleep_for(kExpiryDelay + get_random_duration(800ms, 1500ms));
    const TimePoint use_time = get_time();
    const Result<InodeReply> reply =
        co_await get_names().get_inode({}, file.inode_id, {.access = kReadAccess, .chunk_limit = 1});
    if (!reply || reply->attributes.link_count == 0) co_return;
    co_await sleep_for(1s);
    const Result<InodeReply> entry = co_await get_names().lookup({}, link.directory_id, link.name);
    EXPECT_TRUE(entry || get_time() >= use_time + kExpiryDelay) << "early expiry beside a read";
  }

  Task<std::deque<File>> write_files(InodeId directory_id) {
    std::deque<File> files;
    TaskGroup writes;
    for (size_t index = 0; index < 12; ++index)
      writes.spawn(write_file(files.emplace_back(File{{directory_id, std::to_string(index)}})));
    co_await writes.join();
    co_return files;
  }

  // For a directory of write_files().
  Task<> wait_for_first_expiry(InodeId directory_id) {
    co_await sleep_for(kExpiryDelay - 1s);
    while (is_running()) {
      const Result<DirectoryPage> page = co_await get_names().read_directory({}, directory_id, 0, false, 100);
      if (page && page->entries.size() < 12) break;
      co_await sleep_for(3ms);
    }
  }

  // A tree enters /expiring, and leaves it at about the time at which its files are due.
  Task<> move_trees(std::string name) {
    for (int index = 0; is_running(); ++index) {
      const std::string tree_name = fmt::format("{}-{}", name, index);
      const InodeId directory_id =
          co_await make_directory(co_await make_directory(kRootInode, tree_name), "inner");
      std::deque<File> files = co_await write_files(directory_id);
      co_await sleep_for(get_random_duration(0s, 2s));
      InodeId parent_id = kRootInode;
      const TimePoint entry_time = get_time();
      if (draw_boolean(0.7)) {
        CO_ASSERT_OK(co_await get_names().rename({}, {parent_id, tree_name}, {expiring_id_, tree_name}));
        parent_id = expiring_id_;
        co_await wait_for_first_expiry(directory_id);
      }
      CO_ASSERT_OK(co_await get_names().rename({}, {parent_id, tree_name}, {kept_id_, tree_name}));
      for (File& file : files) {
        const auto reply = co_await get_names().lookup({}, directory_id, file.link.name);
        if (reply) converted_files_.push_back(std::move(file));
        EXPECT_TRUE(reply || get_time() - entry_time >= kExpiryDelay) << "early expiry in " << tree_name;
      }
      increment_counter("operation: tree moved between rules");
    }
  }

  // A tree leaves /expiring and returns, at any time until its files are due.
  Task<> return_trees(std::string name) {
    for (int index = 0; is_running(); ++index) {
      const Link inner_link{expiring_id_, fmt::format("{}-{}", name, index)};
      const Link outer_link{draw_value({kRootInode, kept_id_}), inner_link.name};
      const InodeId directory_id =
          co_await make_directory(co_await make_directory(expiring_id_, inner_link.name), "inner");
      const std::deque<File> files = co_await write_files(directory_id);
      co_await sleep_for(get_random_duration(2s, kExpiryDelay + 2s));
      CO_ASSERT_OK(co_await get_names().rename({}, inner_link, outer_link));
      std::vector<Link> remaining_links;
      for (const File& file : files) {
        if (co_await get_names().lookup({}, directory_id, file.link.name))
          remaining_links.push_back(file.link);
      }
      if (draw_boolean(0.5)) co_await sleep_for(get_random_duration(0s, 3s));
      const TimePoint entry_time = get_time();
      CO_ASSERT_OK(co_await get_names().rename({}, outer_link, inner_link));
      co_await sleep_for(kExpiryDelay - 1s);
      for (const Link& link : remaining_links) {
        const Result<InodeReply> reply = co_await get_names().lookup({}, directory_id, link.name);
        EXPECT_TRUE(reply || get_time() - entry_time >= kExpiryDelay)
            << "early expiry in " << inner_link.name;
      }
      increment_counter("operation: tree returned to its rule");
    }
  }

  // The file leaves its rule while the deletion of a mirror waits for paused storage servers.
  Task<> check_cancelled_release() {
    const InodeId rule_directory_id = co_await make_directory(kRootInode, "cancelled");
    File file{{co_await make_directory(rule_directory_id, "tree"), "cancelled-file"}};
    co_await write_file(file);
    co_await sleep_for(3s);
    for (const std::string& name : cluster_.get_storage_names()) cluster_.get_host(name).pause();
    co_await set_rule(rule_directory_id, {LifecycleConversion{0s, Policy{1}}});
    co_await sleep_for(2s);
    if (draw_boolean(0.25)) {
      EXPECT_OK(co_await client_->get_shard_caller().call_mutation(
          kLifecycleShard, SetLifecycleRuleRequest{{}, rule_directory_id}));
    } else if (draw_boolean(0.33)) {
      co_await set_rule(rule_directory_id, {LifecycleConversion{0s, Policy{2}}});
    } else if (draw_boolean(0.5)) {
      EXPECT_OK(co_await get_names().rename({}, {rule_directory_id, "tree"}, {kRootInode, "cancelled-tree"}));
    } else {
      EXPECT_OK(co_await get_names().rename({}, file.link, {kRootInode, file.link.name}));
      file.link.directory_id = kRootInode;
    }
    const Result<FileLayout> old_layout = co_await fetch_layout(file.link);
    for (const std::string& name : cluster_.get_storage_names()) cluster_.get_host(name).resume();
    CO_ASSERT_OK(old_layout);
    co_await sleep_for(5s);
    CO_ASSERT_ASSIGN(const FileLayout layout, co_await fetch_layout(file.link));
    EXPECT_GE(layout.mirrors.size(), old_layout->mirrors.size()) << "mirror deleted without a rule";
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
  }

  Task<> inject_faults(std::vector<std::string> names) {
    for (co_await sleep_for(get_random_duration(0s, 8s)); is_running();
         co_await sleep_for(get_random_duration(2s, 10s))) {
      const std::string name = draw_element(names);
      const bool is_pause = draw_boolean(0.3);
      is_pause ? cluster_.get_host(name).pause() : cluster_.get_host(name).crash();
      co_await sleep_for(get_random_duration(0s, 5s));
      is_pause ? cluster_.get_host(name).resume() : cluster_.start_node(name);
    }
  }

  Task<> skew_clocks() {
    for (; is_running(); co_await sleep_for(get_random_duration(0s, 6s))) {
      cluster_.get_host(draw_element(cluster_.get_meta_names()))
          .get_clock()
          .jump_wall_time(draw_value({-1000h, -1h, 1h, 10h}));
    }
  }

  Task<File> write_nearly_due_file(std::string directory_name) {
    File file{{co_await make_directory(kRootInode, std::move(directory_name)), "file"}};
    co_await set_rule(file.link.directory_id, {.expiry_delay = kLongDelay});
    co_await write_file(file);
    co_await sleep_for(kLongDelay - 5s);
    co_return file;
  }

  // The file's leader may crash just after the only read.
  Task<> check_late_read() {
    const File file = co_await write_nearly_due_file("late");
    CO_ASSERT_ASSIGN(const std::string name,
                     co_await cluster_.find_leader_name(get_shard_id(file.link.directory_id)));
    TimePoint use_time = TimePoint::min();
    co_await use_file(file, draw_boolean(0.5) ? *lease_client_ : *client_, use_time);
    if (draw_boolean(0.5)) {
      cluster_.get_host(name).crash();
      cluster_.start_node(name);
    }
    co_await wait_for_expiry(file);
    EXPECT_TRUE(get_time() >= use_time + kLongDelay) << "early expiry after a late read";
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
  }

  // The backup does not have the last use of a file that it shows as nearly due.
  Task<> check_restore() {
    CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
    const File file = co_await write_nearly_due_file("restored");
    CO_ASSERT_OK(co_await create_backup(client_->get_connection(), kBackupPath));
    TimePoint use_time = TimePoint::min();
    co_await use_file(file, *client_, use_time);
    client_.reset();
    lease_client_.reset();
    co_await restore_metadata(cluster_, {kBackupPath});
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after a restore";
    co_await connect_clients();
    co_await wait_for_expiry(file);
    EXPECT_TRUE(get_time() >= use_time + kLongDelay) << "early expiry after a restore";
    increment_counter("check: rules after a restore");
  }

  Task<> wait_for_expiry(const File& file) {
    const TimePoint deadline = get_time() + kConvergenceTimeout;
    while (!(co_await lease_client_->get_namespace().lookup({}, file.link.directory_id, file.link.name))
                .has_error_code(ErrorCode::kNotFound)) {
      CO_ASSERT_TRUE(get_time() < deadline) << "no convergence: " << file.link.name << " does not expire";
      co_await sleep_for(200ms);
    }
  }

  Task<> check_convergence() {
    co_await wait_for_expiry(unused_file_);
    const TimePoint deadline = get_time() + kConvergenceTimeout;
    for (const File& file : converted_files_) {
      for (;; co_await sleep_for(1s)) {
        const Result<FileLayout> layout = co_await fetch_layout(file.link);
        CO_ASSERT_OK(layout) << "early expiry of a file that no rule expires";
        if (layout->mirrors.size() == 2 && layout->mirrors.front().pool_id == derive_pool_id("disk") &&
            layout->mirrors.back().geometry == kGeometry)
          break;
        CO_ASSERT_TRUE(get_time() < deadline) << "no convergence of the conversion of " << file.link.name;
      }
      co_await check_contents(file);
    }
    for (;; co_await sleep_for(1s)) {
      CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(client_->get_connection()));
      if (status.lifecycle_counts.unconverted_file_count + status.lifecycle_counts.failing_file_count == 0)
        break;
      CO_ASSERT_TRUE(get_time() < deadline) << "no convergence of the rules' counts";
    }
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Client> lease_client_;
  InodeId converted_id_{};
  InodeId expiring_id_{};
  InodeId kept_id_{};
  TimePoint end_time_;
  File unused_file_;
  std::deque<File> converted_files_;  // No rule may expire them.
};

}  // namespace

Task<> check_lifecycle_rules(Simulator& simulator) { co_await LifecycleCheck(simulator).run_check(); }

}  // namespace ridge
