#include "cluster/load_reporter.h"

#include "cluster/connection.h"

namespace ridge {
namespace {

constexpr Duration kReportInterval = 2s;
constexpr Duration kReportTimeout = 500ms;

}  // namespace

Load measure_request(TimePoint start_time, uint64_t read_bytes, uint64_t written_bytes) {
  return {1, read_bytes, written_bytes, static_cast<uint64_t>((get_time() - start_time) / 1us)};
}

LoadReporter::LoadReporter(ClusterConnection& connection, std::string client_name, uint32_t user_id)
    : connection_(connection),
      client_name_(std::move(client_name)),
      flow_id_{user_id, static_cast<uint64_t>(get_runtime().get_wall_time().time_since_epoch().count())} {}

void LoadReporter::add_load(const LoadOwner& owner, const Load& load) {
  if (load.read_bytes + load.written_bytes > 0) flow_id_.user_id = owner.user_id;
  if (pending_loads_.size() < kMaxReportedLoadCount || pending_loads_.contains(owner))
    pending_loads_[owner] += load;
  if (tasks_.size() == 0) tasks_.spawn(send_reports());
}

Task<> LoadReporter::send_reports() {
  while (!pending_loads_.empty()) {
    co_await sleep_for(kReportInterval);
    co_await send_report();
  }
}

Task<> LoadReporter::send_report() {
  ReportLoadRequest request{client_name_};
  for (const auto& [owner, load] : std::exchange(pending_loads_, {}))
    request.entries.push_back({owner, load});
  if (!request.entries.empty())
    co_await with_timeout(kReportTimeout, connection_.call_shard(kRootShard, request));
}

}  // namespace ridge
