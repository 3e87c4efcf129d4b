// A client creates a job, and then it and all mounts rename that to the same name. At most one may succeed.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

class RenameRaceWorkload final : public MountWorkload {
 public:
  explicit RenameRaceWorkload(const Scenario& scenario) : max_delay_(30 * scenario.network_latency.maximum) {}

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
    co_await sleep_for(get_random_duration(0s, max_delay_));
    const Status status =
        co_await thread.rename(fmt::format("jobs/new-{}", job_id), fmt::format("jobs/taken-{}", job_id));
    if (status) record_winner(job_id);
    record_outcome("mount: take a job", status);
  }

 private:
  Task<Status> create_and_take_job(Client& client) {
    const uint64_t job_id = job_count_++;
    const Link link{directory_id_, fmt::format("new-{}", job_id)};
    CreateRequest request{.directory_id = directory_id_,
                          .name = link.name,
                          .type = draw_value({FileType::kRegular, FileType::kDirectory}),
                          .mode = 0755};
    RIDGE_CO_TRY(co_await client.get_namespace().create(std::move(request)));
    created_job_id_ = job_id;
    job_created_.notify_all();
    co_await sleep_for(get_random_duration(0s, 2 * max_delay_));
    RIDGE_CO_TRY(
        co_await client.get_namespace().rename({}, link, {directory_id_, fmt::format("taken-{}", job_id)}));
    record_winner(job_id);
    co_return {};
  }

  void record_winner(uint64_t job_id) {
    EXPECT_TRUE(taken_job_ids_.insert(job_id).second) << "two winners of one rename: job " << job_id;
  }

  Duration max_delay_;
  InodeId directory_id_{};
  uint64_t job_count_ = 0;
  uint64_t created_job_id_ = 0;
  Condition job_created_;
  std::set<uint64_t> taken_job_ids_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_rename_workload(const Scenario& scenario) {
  return std::make_unique<RenameRaceWorkload>(scenario);
}

}  // namespace ridge
