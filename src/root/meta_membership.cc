#include "root/meta_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "root/disk_presence.h"
#include "root/probing.h"
#include "root/replica_placement.h"

namespace ridge {
namespace {

size_t count_member_nodes(const RootState& state) {
  return std::ranges::count_if(state.get_records<MetaNodeRecord>(),
                               [](const MetaNodeRecord& node) { return !node.info.is_removed; });
}

}  // namespace

MetaMembership::MetaMembership(RootState& state, RpcClient& client, Address leader_address,
                               const RootOptions& options)
    : state_(state), client_(client), leader_address_(std::move(leader_address)), options_(options) {
  for (const MetaNodeRecord& node : state_.get_records<MetaNodeRecord>())
    tasks_.spawn(monitor_node(node.info.id));
}

Task<Result<RegisterMetaNodeReply>> MetaMembership::register_node(const Identity& /*caller*/,
                                                                  RegisterMetaNodeRequest request) {
  RIDGE_CO_TRY(validate_node_name(request.name));
  RIDGE_CO_TRY(validate_meta_address(request.address, state_.get_header().thread_count));
  const MetaNodeRecord* record = state_.find_meta_node(request.id);
  if (request.id == MetaNodeId{} ? request.join_nonce == 0
                                 : record == nullptr && !may_have_unknown_id(request)) {
    co_await state_.commit();
    co_return make_error(ErrorCode::kRefused, "the cluster map has no metadata node with id {}", request.id);
  }
  if (record != nullptr && record->is_removed_by_operator)
    co_return RegisterMetaNodeReply{co_await state_.commit(), request.id};

  std::vector<MetaNodeId> displaced_ids = find_predecessors(request);
  if (record != nullptr) displaced_ids.push_back(request.id);
  for (const MetaNodeId id : displaced_ids) {
    const MetaNodeInfo node = state_.get_meta_node(id).info;
    // A delayed request of a replaced node must not displace its successor at the same address.
    if (id == request.id && node.address == request.address) continue;
    // The earlier address of the requester may still reach it.
    if (!co_await probe_node(id, id == request.id ? std::optional(request.address) : std::nullopt)) continue;
    co_return make_error(ErrorCode::kAlreadyExists, "the metadata node {} is already running at {}",
                         node.name, format_address(node.address));
  }
  if (request.id == MetaNodeId{}) RIDGE_CO_TRY(check_disk_is_mounted(request));
  RIDGE_CO_TRY(
      check_format_version("the cluster", state_.get_header().format_version, request.max_format_version));
  const MetaNodeId id = apply_registration(request);
  co_return RegisterMetaNodeReply{co_await state_.commit(), id};
}

Task<Result<MapEpochReply>> MetaMembership::remove_node(const Identity& /*caller*/,
                                                        RemoveMetaNodeRequest request) {
  const Status status = apply_removal(request);
  const uint64_t epoch = co_await state_.commit();
  RIDGE_CO_TRY(status);
  co_return MapEpochReply{epoch};
}

bool MetaMembership::may_have_unknown_id(const RegisterMetaNodeRequest& request) const {
  // A restore numbers the nodes anew, so one that kept its disk has another id than the map gives it.
  return state_.get_header().is_overridden ||
         (state_.get_header().is_restored && !find_predecessors(request).empty());
}

MetaNodeId MetaMembership::find_registered_id(const RegisterMetaNodeRequest& request) const {
  if (request.id != MetaNodeId{}) return request.id;
  const auto& nodes = state_.get_records<MetaNodeRecord>();
  const auto node = std::ranges::find(nodes, request.join_nonce, &MetaNodeRecord::join_nonce);
  return node == nodes.end() ? MetaNodeId{} : node->info.id;
}

std::vector<MetaNodeId> MetaMembership::find_predecessors(const RegisterMetaNodeRequest& request) const {
  const MetaNodeId own_id = find_registered_id(request);
  std::vector<MetaNodeId> ids;
  for (const MetaNodeRecord& record : state_.get_records<MetaNodeRecord>()) {
    const MetaNodeInfo& node = record.info;
    if (node.id != own_id && !node.is_removed &&
        (node.name == request.name || node.address == request.address))
      ids.push_back(node.id);
  }
  return ids;
}

Status MetaMembership::check_disk_is_mounted(const RegisterMetaNodeRequest& request) const {
  for (const MetaNodeId id : find_predecessors(request)) {
    const MetaNodeRecord& node = state_.get_meta_node(id);
    if (node.data_directory != request.data_directory ||
        !is_mounted_above(request.mount_point, node.mount_point))
      continue;
    return make_error(ErrorCode::kNotFound,
                      "{} is empty and on the file system at {}, but the disk of {} was mounted at {}; mount "
                      "that disk or its replacement, or configure another data_directory",
                      request.data_directory, request.mount_point, node.info.name, node.mount_point);
  }
  return {};
}

MetaNodeId MetaMembership::apply_registration(const RegisterMetaNodeRequest& request) {
  const MetaNodeId known_id = find_registered_id(request);
  const MetaNodeId id = known_id != MetaNodeId{} ? known_id : state_.get_next_meta_node_id();
  // Only the initial nodes have the nonce zero.
  MetaNodeRecord node{.info = {.id = id, .address = request.address, .is_up = true},
                      .join_nonce = std::max<uint64_t>(request.join_nonce, 1)};
  const MetaNodeRecord* record = state_.find_meta_node(id);
  if (record != nullptr) node = *record;
  if (node.is_removed_by_operator) return id;
  const bool is_joining = record == nullptr || node.info.is_removed;
  const bool has_moved = node.info.address != request.address;
  const std::vector<MetaNodeId> predecessors = find_predecessors(request);
  node.info.name = request.name;
  node.info.address = request.address;
  node.info.max_format_version = request.max_format_version;
  node.data_directory = request.data_directory;
  node.mount_point = request.mount_point;
  // A node that was replaced and returns with its old disk is in turn its successor's replacement.
  node.info.is_removed = false;
  if (is_joining) {
    node.is_evicted = false;
    node.join_epoch = state_.get_next_epoch();
  }
  state_.put_record(std::move(node));

  for (const MetaNodeId old_id : predecessors) replace_node(old_id, id);
  if (is_joining || !predecessors.empty()) {
    spdlog::info("metadata node {} joins with id {}", request.name, id);
    place_replicas();
  }
  // Groups act only on a member list with a new epoch.
  for (const ShardRecord& shard : state_.get_records<ShardRecord>()) {
    if (has_moved && std::ranges::count(shard.info.replicas, id) > 0) state_.put_record(shard, true);
  }
  tasks_.spawn(monitor_node(id));
  return id;
}

Status MetaMembership::apply_removal(const RemoveMetaNodeRequest& request) {
  const std::string& name = request.name;
  const auto& nodes = state_.get_records<MetaNodeRecord>();
  const auto has_name = [&](const MetaNodeRecord& node) { return node.info.name == name; };
  if (std::ranges::none_of(nodes, has_name))
    return make_error(ErrorCode::kNotFound, "no metadata node has the name {:?}", name);
  const auto found =
      std::ranges::find_if(nodes, [&](const auto& node) { return has_name(node) && !node.info.is_removed; });
  if (found == nodes.end()) return {};
  RIDGE_TRY(check_command_order(request.observed_epoch, found->join_epoch));
  std::vector<MetaNodeId> remaining_nodes = get_eligible_nodes();
  std::erase(remaining_nodes, found->info.id);
  // place_replicas() also counts the evicted nodes. Removing one of those needs no further node.
  const size_t node_count = found->is_evicted ? remaining_nodes.size() : count_member_nodes(state_) - 1;
  const size_t replica_count = std::min<size_t>(count_placed_replicas(), get_replica_count(node_count));
  if (remaining_nodes.size() < replica_count) {
    return make_error(ErrorCode::kRefused,
                      "removing {} would leave {} metadata nodes for {} replicas; add a node first, or "
                      "remove those that are down",
                      name, remaining_nodes.size(), replica_count);
  }
  MetaNodeRecord node = *found;
  node.info.is_removed = true;
  node.is_removed_by_operator = true;
  state_.put_record(std::move(node));
  place_replicas();
  return {};
}

void MetaMembership::replace_node(MetaNodeId old_id, MetaNodeId new_id) {
  MetaNodeRecord old_node = state_.get_meta_node(old_id);
  old_node.info.is_up = false;
  old_node.info.is_removed = true;
  state_.put_record(std::move(old_node));
  for (ShardRecord shard : state_.get_records<ShardRecord>()) {
    if (std::ranges::count(shard.info.replicas, new_id) > 0) continue;
    std::ranges::replace(shard.info.replicas, old_id, new_id);
    state_.put_record(std::move(shard));
  }
}

size_t MetaMembership::count_placed_replicas() const {
  return state_.get_records<ShardRecord>().front().info.replicas.size();
}

uint32_t MetaMembership::get_replica_count(size_t node_count) const {
  const RootHeader& header = state_.get_header();
  // Format version 1 lacks the flag. There, a count that is not the default for the initial nodes was chosen.
  const size_t initial_node_count =
      std::ranges::count(state_.get_records<MetaNodeRecord>(), 0, &MetaNodeRecord::join_nonce);
  const bool is_fixed =
      header.is_replica_count_fixed || header.replica_count != get_default_replica_count(initial_node_count);
  return is_fixed ? header.replica_count : get_default_replica_count(node_count);
}

void MetaMembership::place_replicas() {
  PlacementGoal goal{get_eligible_nodes(), get_replica_count(count_member_nodes(state_)),
                     state_.get_header().thread_count};
  if (goal.eligible_nodes.empty()) return;
  std::ranges::copy_if(goal.eligible_nodes, std::back_inserter(goal.down_nodes),
                       [this](MetaNodeId id) { return !state_.get_meta_node(id).info.is_up; });
  ReplicaLists lists;
  for (const ShardRecord& shard : state_.get_records<ShardRecord>()) lists.push_back(shard.info.replicas);
  lists = plan_replicas(std::move(lists), goal);
  for (uint32_t index = 0; index < lists.size(); ++index)
    state_.put_record(ShardRecord{{.id = ShardId{index}, .replicas = std::move(lists[index])}});
}

std::vector<MetaNodeId> MetaMembership::get_eligible_nodes() const {
  std::vector<MetaNodeId> ids;
  for (const MetaNodeRecord& node : state_.get_records<MetaNodeRecord>()) {
    if (!node.info.is_removed && !node.is_evicted) ids.push_back(node.info.id);
  }
  return ids;
}

Task<Result<ProbeMetaThreadRequest::Reply>> MetaMembership::probe_thread(Address address) {
  if (!is_feature_enabled(Feature::kFormatVersion6, state_.get_header().format_version)) {
    RIDGE_CO_ASSIGN(GetReplicaStatusReply status,
                    co_await client_.call(address, kNodeRoute, GetReplicaStatusRequest{}, kProbeCallOptions));
    co_return ProbeMetaThreadRequest::Reply{std::move(status), std::move(address)};
  }
  co_return co_await client_.call(address, kNodeRoute, ProbeMetaThreadRequest{leader_address_},
                                  kProbeCallOptions);
}

Task<Result<MetaDiskState>> MetaMembership::probe_node(MetaNodeId id,
                                                       std::optional<Address> excluded_address) {
  MetaDiskState disk_state{};
  const Address address = state_.get_meta_node(id).info.address;
  for (uint32_t index = 0; index < state_.get_header().thread_count; ++index) {
    RIDGE_CO_ASSIGN(const auto probe, co_await probe_thread(get_thread_address(address, index)));
    if (index == 0 && probe.address == excluded_address)
      co_return make_error(ErrorCode::kNotFound, "it has moved to {}", format_address(probe.address));
    const GetReplicaStatusReply& reply = probe.status;
    if (reply.node_id != id)
      co_return make_error(ErrorCode::kNotFound, "node {} has its address", reply.node_id);
    const Duration write_age = reply.groups.empty() ? Duration{} : reply.groups.front().log_write_age;
    if (write_age > options_.disk_timeout)
      co_return make_error(ErrorCode::kIo, "a write of its log has been pending for {} s", write_age / 1s);
    disk_state = std::max(disk_state, reply.disk_state);
  }
  co_return disk_state;
}

Task<> MetaMembership::monitor_node(MetaNodeId id) {
  if (!monitored_ids_.insert(id).second) co_return;
  uint32_t failed_probe_count = 0;
  TimePoint verdict_time;
  while (!state_.get_meta_node(id).info.is_removed || state_.get_meta_node(id).info.is_up) {
    co_await sleep_for(draw_probe_delay(failed_probe_count > 0));
    const Result<MetaDiskState> status = co_await probe_node(id);
    if (status.has_error_code(ErrorCode::kBusy)) continue;
    failed_probe_count = status ? 0 : failed_probe_count + 1;
    if (failed_probe_count == kFailedProbeLimit) verdict_time = get_time();
    if (!status && failed_probe_count < kFailedProbeLimit) continue;

    MetaNodeRecord node = state_.get_meta_node(id);
    if (node.info.is_up && !status) spdlog::warn("{} is down: {}", node.info.name, status.error().message);
    const bool has_returned = !node.info.is_up && status;
    if (has_returned) spdlog::info("{} is up", node.info.name);
    const bool was_evicted = node.is_evicted;
    node.info.is_up = status.has_value();
    node.info.disk_state = status ? *status : MetaDiskState::kNormal;
    node.is_evicted = !status && (was_evicted || get_time() - verdict_time >= options_.meta_failure_delay);
    state_.put_record(node);
    const size_t eligible_count = get_eligible_nodes().size();
    const bool lacks_replicas =
        count_placed_replicas() < std::min<size_t>(eligible_count, get_replica_count(eligible_count));
    if (node.is_evicted != was_evicted || lacks_replicas || has_returned) place_replicas();
    state_.commit_without_waiting();
  }
  monitored_ids_.erase(id);
}

}  // namespace ridge
