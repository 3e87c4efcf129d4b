#include "root/service.h"

#include <algorithm>

#include "root/meta_membership.h"
#include "root/storage_registry.h"
#include "root/target_rules.h"

namespace ridge {
namespace {

constexpr Duration kMaxLongPollDuration = 60s;

class RootService final : public LeaderService {
 public:
  RootService(Leadership& leadership, RpcServer& server, RpcClient& client,
              const std::optional<ClusterFormat>& format, uint64_t cluster_id, const RootOptions& options)
      : state_(leadership, format, cluster_id),
        monitor_(state_, client, options),
        registry_(state_, monitor_),
        membership_(state_, client, options),
        service_(server, get_route(kRootShard)) {
    service_.add_handler<GetMapRequest>(this, &RootService::get_map);
    service_.add_handler<GetClusterStatusRequest>(this, &RootService::get_cluster_status);
    service_.add_handler<SetResyncPausedRequest>(this, &RootService::set_resync_paused);
    service_.add_handler<StartScrubRequest>(this, &RootService::start_scrub);
    service_.add_handler<RegisterTargetsRequest>(&registry_, &StorageRegistry::register_targets);
    service_.add_handler<ChangeServerRequest>(&registry_, &StorageRegistry::change_server);
    service_.add_handler<RegisterMetaNodeRequest>(&membership_, &MetaMembership::register_node);
    service_.add_handler<RemoveMetaNodeRequest>(&membership_, &MetaMembership::remove_node);
  }

  void flush_deferred_writes(Transaction& /*transaction*/) override {}

 private:
  Task<Result<GetMapReply>> get_map(const Identity& /*caller*/, GetMapRequest request) {
    const TimePoint deadline = get_time() + std::clamp(request.max_wait, Duration{}, kMaxLongPollDuration);
    while (state_.get_header().epoch <= request.known_epoch && get_time() < deadline)
      co_await state_.wait_for_new_epoch(deadline);
    GetMapReply reply{state_.get_map_changes(request.known_epoch), state_.get_header().settings};
    co_await state_.commit();
    co_return reply;
  }

  Task<Result<GetClusterStatusReply>> get_cluster_status(const Identity& /*caller*/,
                                                         GetClusterStatusRequest request) {
    const std::vector<TargetRecord>& targets = state_.get_records<TargetRecord>();
    std::vector<TargetId> outdated_ids;
    for (const TargetRecord& target : targets) {
      // Just after a failover there are no figures yet.
      if (target.info.state == TargetState::kUp &&
          (request.should_refresh || !monitor_.was_probed(target.info.id)))
        outdated_ids.push_back(target.info.id);
    }
    co_await monitor_.refresh_targets(std::move(outdated_ids));
    GetClusterStatusReply reply{.map = state_.get_map_changes(0),
                                .settings = state_.get_header().settings,
                                .is_mass_outage = is_mass_outage(targets)};
    for (const TargetRecord& target : targets) reply.targets.push_back(monitor_.get_report(target.info.id));
    co_await state_.commit();
    co_return reply;
  }

  Task<Result<MapEpochReply>> set_resync_paused(const Identity& /*caller*/, SetResyncPausedRequest request) {
    ClusterSettings settings = state_.get_header().settings;
    settings.is_resync_paused = request.is_paused;
    state_.put_settings(settings);
    co_return MapEpochReply{co_await state_.commit()};
  }

  Task<Result<StartScrubReply>> start_scrub(const Identity& /*caller*/, StartScrubRequest /*request*/) {
    ClusterSettings settings = state_.get_header().settings;
    ++settings.scrub_sequence;
    state_.put_settings(settings);
    co_await state_.commit();
    co_return StartScrubReply{settings.scrub_sequence};
  }

  RootState state_;
  StorageMonitor monitor_;
  StorageRegistry registry_;
  MetaMembership membership_;
  RpcService service_;
};

}  // namespace

std::unique_ptr<LeaderService> create_root_service(Leadership& leadership, RpcServer& server,
                                                   RpcClient& client,
                                                   const std::optional<ClusterFormat>& format,
                                                   uint64_t cluster_id, const RootOptions& options) {
  return std::make_unique<RootService>(leadership, server, client, format, cluster_id, options);
}

}  // namespace ridge
