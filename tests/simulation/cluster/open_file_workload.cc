// Clients open or create a file that is being unlinked and replaced, and keep it open through several
// keep-alives. It must exist until it is closed, unless a session has expired meanwhile and
// either its retention may have ended or the file never had a name.

#include <fcntl.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr const char* kFileName = "file";

uint64_t count_expired_sessions() {
  const auto& counters = get_hooks().counters;
  const auto counter = counters.find("branch: session expired");
  return counter == counters.end() ? 0 : counter->second;
}

// The shard's leaders measure the retention, so the client's clock says nothing about its end.
Duration get_fastest_meta_time() {
  return get_hooks().fastest_meta_clock.get_time(get_simulator().get_scheduler().get_time());
}

class OpenFileWorkload final : public Workload {
 public:
  explicit OpenFileWorkload(const Scenario& scenario)
      : orphan_retention_(scenario.cluster.meta.shard.orphan_retention) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "open-files"));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    record_outcome("unlink open file", co_await client.get_namespace().unlink({}, directory_id_, kFileName));
  }

  Task<> run_background_task(Client& client) override {
    for (TaskGroup holders;; co_await sleep_for(get_random_duration(0s, 500ms)))
      holders.spawn(hold_file(client));
  }

  Task<> check_files(Client& /*client*/, const std::set<InodeId>& /*lost_inode_ids*/) override { co_return; }

 private:
  Task<> hold_file(Client& client) { record_outcome("hold open file", co_await open_and_check_file(client)); }

  Task<Status> open_and_check_file(Client& client) {
    const uint64_t expired_count = count_expired_sessions();
    const Link link{directory_id_, kFileName};
    const Duration retention_end_time = get_fastest_meta_time() + orphan_retention_;
    const bool is_unnamed = draw_boolean(0.3);
    auto open = is_unnamed ? client.create_unnamed_file({}, link)
                           : client.open_file({}, link, draw_value({O_RDONLY, O_RDONLY | O_CREAT}));
    RIDGE_CO_ASSIGN(const OpenFile file, co_await open);
    for (int index = 0; index < 4; ++index, co_await sleep_for(kKeepAliveInterval)) {
      const Result<InodeReply> reply = co_await client.get_namespace().get_inode({}, file.get_inode_id());
      const bool may_be_erased = count_expired_sessions() != expired_count &&
                                 (is_unnamed || get_fastest_meta_time() >= retention_end_time);
      EXPECT_FALSE(reply.has_error_code(ErrorCode::kStaleHandle) && !may_be_erased)
          << "open file erased: inode " << to_integer(file.get_inode_id());
      RIDGE_CO_TRY(reply);
    }
    co_return {};
  }

  Duration orphan_retention_;
  InodeId directory_id_{};
};

}  // namespace

std::unique_ptr<Workload> make_open_file_workload(const Scenario& scenario) {
  return std::make_unique<OpenFileWorkload>(scenario);
}

}  // namespace ridge
