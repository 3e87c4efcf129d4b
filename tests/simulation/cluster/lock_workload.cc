#include <absl/cleanup/cleanup.h>

#include "client/namespace/lock_inheritance.h"
#include "runtime/task_group.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/lock_user_check.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// The size of the file is the counter. Two saved increments of one value show two holders of the lock, or a
// holder that could write after it had lost the lock. The lock also guards a second counter, which may be on
// another shard.
class LockWorkload final : public Workload {
 public:
  explicit LockWorkload(const Scenario& scenario)
      : policy_(draw_policy(scenario)), session_timeout_(scenario.cluster.meta.shard.session_timeout) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(link_.directory_id, co_await create_directory(client, "lock", policy_));
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, link_, ByteChain()));
    inode_id_ = attributes.inode_id;
    RIDGE_CO_ASSIGN(const InodeId directory_id, co_await create_directory(client, "guarded", policy_));
    RIDGE_CO_ASSIGN(const Attributes guarded,
                    co_await client.put_file({}, {directory_id, link_.name}, ByteChain()));
    guarded_inode_id_ = guarded.inode_id;
    RIDGE_CO_ASSIGN(const Attributes shared,
                    co_await client.put_file({}, {directory_id, "shared"}, ByteChain()));
    shared_inode_id_ = shared.inode_id;
    RIDGE_CO_ASSIGN(user_directory_id_, co_await create_directory(client, "lock-users", policy_));
    RIDGE_CO_TRY(co_await client.get_namespace().set_attributes({}, user_directory_id_, {.mode = 0777}));
    RIDGE_CO_ASSIGN(const Attributes ranges,
                    co_await client.put_file({}, {directory_id, "ranges"}, ByteChain()));
    range_inode_id_ = ranges.inode_id;
    co_return {};
  }

  // Each client holds a shared lock while it runs, and tests for those of the others.
  Task<> run_background_task(Client& client) override {
    NamespaceClient& names = client.get_namespace();
    FileLock lock{.mode = LockMode::kShared, .owner_id = ++owner_count_};
    const absl::Cleanup end_holder = [&] {
      names.stop_lock_confirmations();
      ended_holder_ids_.insert(lock.owner_id);
    };
    std::ignore = co_await names.set_lock({}, shared_inode_id_, lock);
    lock.mode = LockMode::kExclusive;
    while (true) {
      co_await sleep_for(get_random_duration(1s, 5s));
      // A lost lock fails the changes of all workloads until its release.
      if ((co_await client.get_shard_caller().check_fences(/*user_id=*/0, inode_id_))
              .has_error_code(ErrorCode::kIo)) {
        std::ignore = co_await names.set_lock({}, shared_inode_id_, {.owner_id = lock.owner_id});
        std::ignore = co_await release_locks(client);
        std::ignore = co_await names.set_lock({}, shared_inode_id_,
                                              {.mode = LockMode::kShared, .owner_id = lock.owner_id});
      }
      const std::set<uint64_t> ended_ids = ended_holder_ids_;
      const auto conflict = co_await names.test_lock({}, shared_inode_id_, lock);
      if (!conflict || !conflict->has_value()) continue;
      EXPECT_FALSE(ended_ids.contains((*conflict)->owner_id)) << "shared lock of an ended client reported";
    }
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(restart_probability_)) {
      const Status status = co_await increment_after_restart(client.get_connection());
      increment_counter(status ? "operation: increment after a restart"
                               : "refusal: increment after a restart");
      co_return;
    }
    if (draw_boolean(user_check_probability_)) {
      const Status status =
          co_await check_lock_users(client, user_directory_id_, range_inode_id_, ++owner_count_);
      increment_counter(status ? "operation: locks of several users" : "refusal: locks of several users");
      co_return;
    }
    const Status status = co_await increment_with_lock(client);
    if (status.has_error_code(ErrorCode::kWouldBlock))
      increment_counter("refusal: locked increment");
    else
      record_outcome("locked increment", status);
  }

  // The locks of closed and crashed clients must be released.
  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    const FileLock lock{.mode = LockMode::kExclusive};
    const std::optional<Status> status =
        co_await with_timeout(1min, client.get_namespace().set_lock({}, inode_id_, lock, true));
    CO_ASSERT_TRUE(status.has_value()) << "no convergence: a lock outlives its client";
    EXPECT_OK(*status);
    EXPECT_OK(co_await client.get_namespace().set_lock({}, inode_id_, {}));
    EXPECT_TRUE(co_await with_timeout(1min, check_lock_order(client.get_namespace())))
        << "lock deadlock: a waiter without a conflict did not get its lock";
  }

 private:
  static uint64_t count_branches(std::string_view name) {
    return get_hooks().counters[fmt::format("branch: {}", name)];
  }

  Task<> take_and_release_lock(NamespaceClient& names, uint64_t owner_id, std::vector<uint64_t>& owner_ids) {
    EXPECT_OK(co_await names.set_lock({}, inode_id_, {.mode = LockMode::kExclusive, .owner_id = owner_id},
                                      /*should_wait=*/true));
    owner_ids.push_back(owner_id);
    EXPECT_OK(co_await names.set_lock({}, inode_id_, {.owner_id = owner_id}));
  }

  // Writers queue behind two readers, and then one reader upgrades. It must get the lock before them.
  Task<> check_lock_order(NamespaceClient& names) {
    constexpr uint64_t kWaiterCount = 4;
    const uint64_t reader_id = ++owner_count_;
    std::vector<uint64_t> expected_ids(kWaiterCount);
    for (uint64_t& owner_id : expected_ids) owner_id = ++owner_count_;
    for (const uint64_t owner_id : {reader_id, expected_ids.front()}) {
      EXPECT_OK(co_await names.set_lock({}, inode_id_, {.mode = LockMode::kShared, .owner_id = owner_id},
                                        /*should_wait=*/true));
    }
    const uint64_t initial_count = count_branches("lock waiter queued");
    std::vector<uint64_t> owner_ids;
    TaskGroup waiters;
    for (uint64_t count = 1; count <= kWaiterCount; ++count) {
      waiters.spawn(take_and_release_lock(names, expected_ids[count % kWaiterCount], owner_ids));
      while (count_branches("lock waiter queued") < initial_count + count) co_await sleep_for(10ms);
    }
    const uint64_t initial_expiry_count = count_branches("lock offer expired");
    EXPECT_OK(co_await names.set_lock({}, inode_id_, {.owner_id = reader_id}));
    co_await waiters.join();
    // A change of the leader, or a late reply to an offer, changes the order.
    if (count_branches("lock waiter queued") != initial_count + kWaiterCount ||
        count_branches("lock offer expired") != initial_expiry_count)
      co_return;
    increment_counter("check: lock order");
    EXPECT_EQ(owner_ids, expected_ids) << "wrong lock order";
  }

  Task<Status> extend_guarded_file(NamespaceClient& names, uint64_t size, Credentials user = {}) {
    RIDGE_CO_TRY(co_await names.set_attributes(user, guarded_inode_id_,
                                               {.size = size + 1, .is_extension_only = true}));
    EXPECT_TRUE(guarded_sizes_.insert(size).second)
        << "two lock holders: both extended the guarded file from " << size;
    co_return {};
  }

  // The holder takes the lock on one mount, and changes the guarded file on the next one at that path.
  Task<Status> increment_after_restart(ClusterConnection& connection) {
    const MountIdentity mount{.location_id = ++owner_count_};
    ShardCaller earlier_caller(connection);
    NamespaceClient earlier_names(earlier_caller);
    earlier_names.set_mount_identity(mount);
    RIDGE_CO_TRY(co_await earlier_names.set_lock({}, inode_id_, {.mode = LockMode::kExclusive}));
    RIDGE_CO_ASSIGN(const InodeReply guarded, co_await earlier_names.get_inode({}, guarded_inode_id_));
    earlier_names.stop_lock_confirmations();
    co_await earlier_caller.close();

    ShardCaller caller(connection);
    NamespaceClient names(caller);
    const LockInheritance inheritance(
        caller, mount.location_id, [](const MountIdentity&) { return true; }, []() -> Task<> { co_return; });
    RIDGE_CO_TRY(co_await extend_guarded_file(names, guarded.attributes.size));
    co_await sleep_for(get_random_duration(0s, session_timeout_ / 2));
    co_return co_await extend_guarded_file(names, guarded.attributes.size + 1);
  }

  Task<Status> increment_size(Client& client, OpenFile& file, Credentials user) {
    NamespaceClient& names = client.get_namespace();
    RIDGE_CO_ASSIGN(const InodeReply guarded, co_await names.get_inode({}, guarded_inode_id_));
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await names.get_inode({}, inode_id_));
    const uint64_t size = reply.attributes.size;
    if (get_hooks().has_injected_fault && draw_boolean(expiry_probability_))
      co_await outlast_session(session_timeout_);
    RIDGE_CO_TRY(co_await extend_guarded_file(names, guarded.attributes.size, user));
    WriteTracker tracker(file.get_inode_id());
    RIDGE_CO_TRY(co_await file.write(size, Bytes::copy_from("x")));
    RIDGE_CO_TRY(tracker.record_result(co_await file.sync()));
    EXPECT_TRUE(incremented_sizes_.insert(size).second) << "two lock holders: both incremented " << size;
    co_return {};
  }

  Task<Status> release_locks(Client& client) {
    std::set<uint64_t>& owner_ids = finished_owner_ids_[client.get_shard_caller().get_session_id()];
    while (!owner_ids.empty()) {
      const uint64_t owner_id = *owner_ids.begin();
      RIDGE_CO_TRY(co_await client.get_namespace().set_lock({}, inode_id_, {.owner_id = owner_id}));
      owner_ids.erase(owner_id);
    }
    co_return {};
  }

  // Each call is a new owner, because a release that failed may still take effect.
  Task<Status> increment_with_lock(Client& client) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, inode_id_, O_RDWR));
    RIDGE_CO_TRY(co_await release_locks(client));
    {
      const FileLock lock{.mode = LockMode::kExclusive, .owner_id = ++owner_count_};
      std::set<uint64_t>& owner_ids = finished_owner_ids_[client.get_shard_caller().get_session_id()];
      // Root has the client's other locks, whose fences must not stand in for this one.
      const Credentials user{.user_id = static_cast<uint32_t>(lock.owner_id % 2), .is_prechecked = true};
      const absl::Cleanup finish_owner = [&] { owner_ids.insert(lock.owner_id); };
      const std::optional<Status> status = co_await with_timeout(
          300ms, client.get_namespace().set_lock(user, inode_id_, lock, draw_boolean(0.5)));
      if (!status && draw_boolean(0.9))
        std::ignore =
            co_await client.get_namespace().wait_for_lock({}, inode_id_, {.owner_id = lock.owner_id});
      RIDGE_CO_TRY(status.value_or(Error{ErrorCode::kWouldBlock}));
      RIDGE_CO_TRY(co_await increment_size(client, file, user));
    }
    co_return co_await release_locks(client);
  }

  Policy policy_;
  Duration session_timeout_;
  double expiry_probability_ = draw_value({0.0, 0.0, 0.1});
  double restart_probability_ = draw_value({0.0, 0.0, 0.05});
  double user_check_probability_ = draw_value({0.0, 0.1, 0.2});
  Link link_{.name = "counter"};
  InodeId inode_id_{};
  InodeId guarded_inode_id_{};
  InodeId shared_inode_id_{};
  InodeId user_directory_id_{};
  InodeId range_inode_id_{};
  uint64_t owner_count_ = 0;
  std::set<uint64_t> ended_holder_ids_;
  std::map<SessionId, std::set<uint64_t>> finished_owner_ids_;  // They may still hold the lock.
  std::set<uint64_t> incremented_sizes_;
  std::set<uint64_t> guarded_sizes_;
};

}  // namespace

std::unique_ptr<Workload> make_lock_workload(SimulatedCluster& /*cluster*/, const Scenario& scenario) {
  return std::make_unique<LockWorkload>(scenario);
}

}  // namespace ridge
