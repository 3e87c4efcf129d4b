// A client creates a job, and then it and all mounts rename that to the same name. At most one may succeed.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

class RenameRaceWorkload final : public MountWorkload {
 public:
  RenameRaceWorkload(const Scenario& scenario, bool is_for_leases)
      : max_delay_(30 * scenario.network_latency.maximum), is_for_leases_(is_for_leases) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "jobs"));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.3)) record_outcome("create and take a job", co_await create_and_take_job(client));
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& /*mount*/) override {
    if (!co_await job_created_.wait_for(100ms)) co_return;
    const uint64_t job_id = created_job_id_;
    const std::string directory = is_for_leases_ ? fmt::format("jobs/{}", job_id) : "jobs";
    const std::string path = fmt::format("{}/new-{}", directory, job_id);
    for (uint32_t count = is_for_leases_ ? draw_integer(0, 3) : 0; count > 0; --count)
      std::ignore = co_await thread.stat(path);
    co_await sleep_for(get_random_duration(0s, max_delay_));
    const Status status = co_await thread.rename(path, fmt::format("{}/taken-{}", directory, job_id));
    if (status) record_winner(job_id);
    record_outcome("mount: take a job", status);
  }

 private:
  Task<Status> create_and_take_job(Client& client) {
    const uint64_t job_id = job_count_++;
    Link link{directory_id_, fmt::format("new-{}", job_id)};
    if (is_for_leases_) {
      // A directory that has just lost a name gets no lease on the others.
      RIDGE_CO_ASSIGN(const InodeReply directory, co_await client.get_namespace().make_directory(
                                                      {}, directory_id_, std::to_string(job_id), 0755));
      link.directory_id = directory.attributes.inode_id;
    }
    CreateRequest request{.directory_id = link.directory_id,
                          .name = link.name,
                          .type = draw_value({FileType::kRegular, FileType::kDirectory}),
                          .mode = 0755};
    RIDGE_CO_TRY(co_await client.get_namespace().create(std::move(request)));
    created_job_id_ = job_id;
    job_created_.notify_all();
    co_await sleep_for(get_random_duration(0s, 2 * max_delay_));
    RIDGE_CO_TRY(co_await client.get_namespace().rename(
        {}, link, {link.directory_id, fmt::format("taken-{}", job_id)}));
    record_winner(job_id);
    co_return {};
  }

  void record_winner(uint64_t job_id) {
    EXPECT_TRUE(taken_job_ids_.insert(job_id).second) << "two winners of one rename: job " << job_id;
  }

  Duration max_delay_;
  bool is_for_leases_;
  InodeId directory_id_{};
  uint64_t job_count_ = 0;
  uint64_t created_job_id_ = 0;
  Condition job_created_;
  std::set<uint64_t> taken_job_ids_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_rename_workload(const Scenario& scenario, bool is_for_leases) {
  return std::make_unique<RenameRaceWorkload>(scenario, is_for_leases);
}

}  // namespace ridge
