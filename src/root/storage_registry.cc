#include "root/storage_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "root/disk_presence.h"
#include "root/target_rules.h"

namespace ridge {
namespace {

constexpr size_t kMaxServerTargetCount = 1024;
constexpr uint32_t kMaxReservedTargetCount = 65536;
// The server and failure domain of the reserved target ids.
constexpr char kUnregisteredName[] = "unregistered";

Status validate_request(const RegisterTargetsRequest& request) {
  RIDGE_TRY(validate_node_name(request.server_name));
  RIDGE_TRY(validate_node_name(request.domain_name));
  if (request.targets.empty())
    return make_error(ErrorCode::kInvalidArgument, "a registration needs a target");
  if (request.server_disks.empty())
    return make_error(ErrorCode::kInvalidArgument, "a registration needs server_disks");
  if (std::max(request.targets.size(), request.server_disks.size()) > kMaxServerTargetCount)
    return make_error(ErrorCode::kTooLarge, "a server can have at most {} targets", kMaxServerTargetCount);
  for (const TargetRegistration& target : request.targets) {
    if (std::ranges::count(request.targets, target.disk_id, &TargetRegistration::disk_id) > 1)
      return make_error(ErrorCode::kAlreadyExists, "{} is a copy of another target", target.directory);
  }
  return {};
}

Status check_command(const ChangeServerRequest& request, const TargetRecord& target) {
  RIDGE_TRY(check_command_order(request.observed_epoch, target.command_epoch));
  if (request.action != ServerAction::kRemove ||
      (target.is_drained_by_operator && target.drain_epoch <= request.evacuated_epoch))
    return {};
  return make_error(ErrorCode::kRefused,
                    "{} was not removed: its target {} was enabled or added during the drain, and may hold "
                    "blobs; to remove it, run 'ridge server remove' again",
                    request.server_name, target.info.id);
}

}  // namespace

Task<Result<RegisterTargetsReply>> StorageRegistry::register_targets(const Identity& /*caller*/,
                                                                     RegisterTargetsRequest request) {
  RIDGE_CO_TRY(validate_request(request));
  // A copied configuration or disk must not displace a server that still runs.
  co_await monitor_.refresh_targets(find_displaced_targets(request));
  const Status status = check_registration(request);
  // An empty disk waits for a restore, which must not wait for the disk's predecessor.
  if (status || status.has_error_code(ErrorCode::kBusy)) fail_replaced_targets(request);
  if (!status) {
    co_await state_.commit();
    co_return status.error();
  }
  RegisterTargetsReply reply{.target_ids = apply_registration(request)};
  for (const TargetId id : reply.target_ids)
    std::ranges::copy(state_.get_target(id).unrecorded_blob_ids,
                      std::back_inserter(reply.unrecorded_blob_ids));
  reply.epoch = co_await state_.commit();
  co_return reply;
}

Task<Result<MapEpochReply>> StorageRegistry::change_server(const Identity& /*caller*/,
                                                           ChangeServerRequest request) {
  if (request.action > ServerAction::kDetach)
    co_return make_error(ErrorCode::kInvalidArgument, "server action {} is unknown", request.action);
  const ServerRecord* server = state_.find_server(request.server_name);
  std::vector<TargetId> target_ids;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (server != nullptr && target.info.server_id == server->info.id &&
        (request.target_id == TargetId{} || request.target_id == target.info.id)) {
      target_ids.push_back(target.info.id);
    }
  }
  if (target_ids.empty()) {
    const Error error =
        server == nullptr || request.target_id == TargetId{}
            ? make_error(ErrorCode::kNotFound, "no storage server has the name {:?}", request.server_name)
            : make_error(ErrorCode::kNotFound, "{} has no target {}", request.server_name, request.target_id);
    co_await state_.commit();
    co_return error;
  }
  if (request.action != ServerAction::kDrain && request.action != ServerAction::kEnable)
    co_await monitor_.refresh_targets(target_ids);
  for (const TargetId id : target_ids) {
    const Status status = check_command(request, state_.get_target(id));
    if (status) continue;
    co_await state_.commit();
    co_return status.error();
  }
  for (const TargetId id : target_ids) {
    TargetRecord target = state_.get_target(id);
    if (request.action == ServerAction::kDrain && !target.is_drained_by_operator)
      target.drain_epoch = state_.get_next_epoch();
    apply_server_action(target, request.action, monitor_.get_report(id).is_reachable);
    target.command_epoch = state_.get_next_epoch();
    state_.put_record(std::move(target), true);
  }
  if (request.action == ServerAction::kEnable) {
    state_.commit_without_waiting();
    co_await monitor_.refresh_targets(target_ids);
  }
  pools_.update_groups();
  co_return MapEpochReply{co_await state_.commit()};
}

Task<Result<RecordDamageReply>> StorageRegistry::record_damage(const Identity& /*caller*/,
                                                               RecordDamageRequest request) {
  if (to_integer(request.target_id) - 1 >= state_.get_records<TargetRecord>().size())
    co_return make_error(ErrorCode::kInvalidArgument, "target {} does not exist", request.target_id);
  co_await monitor_.refresh_targets(std::vector{request.target_id});
  const RecordDamageReply reply{state_.get_target(request.target_id).unrecorded_blob_ids};
  co_await state_.commit();
  co_return reply;
}

Task<Result<MapEpochReply>> StorageRegistry::report_restored_targets(const Identity& /*caller*/,
                                                                     ReportRestoredTargetsRequest request) {
  if (is_unclaimed(TargetId{request.target_count})) reserve_target_ids(request.target_count);
  if (!request.is_finished ||
      std::ranges::count(state_.get_header().replaying_shard_ids, request.shard_id) == 0)
    co_return MapEpochReply{co_await state_.commit()};

  std::vector<TargetId>& target_ids = request.evacuated_target_ids;
  std::erase_if(target_ids,
                [&](TargetId id) { return id == TargetId{} || id >= state_.get_next_id<TargetRecord>(); });
  state_.commit_without_waiting();
  co_await monitor_.refresh_targets(target_ids);
  for (const TargetId id : target_ids) {
    TargetRecord target = state_.get_target(id);
    if (!monitor_.get_report(id).is_reachable) mark_target_failed(target);
    state_.put_record(std::move(target));
  }
  state_.erase_replaying_shard(request.shard_id);
  if (state_.get_header().replaying_shard_ids.empty()) {
    // No registration could replace these, because their servers are unknown. Their disks may still return.
    for (TargetRecord target : state_.get_records<TargetRecord>()) {
      if (is_unclaimed(target.info.id)) mark_target_failed(target);
      if (target.is_removed) declare_target_lost(target);  // The restore suspended this for the replays.
      state_.put_record(std::move(target));
    }
  }
  co_return MapEpochReply{co_await state_.commit()};
}

bool StorageRegistry::is_unclaimed(TargetId id) const {
  if (!state_.get_header().is_restored || id == TargetId{}) return false;
  const TargetId next_id = state_.get_next_id<TargetRecord>();
  return id < next_id ? state_.get_target(id).disk_id == 0
                      : to_integer(id) - to_integer(next_id) < kMaxReservedTargetCount;
}

void StorageRegistry::reserve_target_ids(uint32_t target_count) {
  if (state_.get_records<TargetRecord>().size() >= target_count) return;
  const DomainId domain_id = get_domain_id(kUnregisteredName);
  if (state_.find_server(kUnregisteredName) == nullptr) {
    state_.put_record(ServerRecord{{.id = state_.get_next_id<ServerRecord>(),
                                    .name = kUnregisteredName,
                                    .domain_id = domain_id,
                                    .domain_name = kUnregisteredName,
                                    .max_format_version = kMaxFormatVersion}});
  }
  while (state_.get_records<TargetRecord>().size() < target_count) {
    const TargetId id = state_.get_next_id<TargetRecord>();
    // A metadata node fails every probe, so the failure delay runs.
    state_.put_record(
        TargetRecord{.info = {.id = id,
                              .server_id = state_.find_server(kUnregisteredName)->info.id,
                              .domain_id = domain_id,
                              .address = state_.get_records<MetaNodeRecord>().front().info.address,
                              .state = TargetState::kDown},
                     .domain_name = kUnregisteredName});
    monitor_.watch_target(id);
  }
}

// A new server takes over the entry of the reserved ids if that has no other target.
ServerId StorageRegistry::select_server_id(const RegisterTargetsRequest& request) const {
  if (const ServerRecord* server = state_.find_server(request.server_name)) return server->info.id;
  const ServerRecord* server = state_.find_server(kUnregisteredName);
  const auto stays_reserved = [&](const TargetRecord& target) {
    return target.info.server_id == server->info.id &&
           std::ranges::count(request.targets, target.info.id, &TargetRegistration::id) == 0;
  };
  if (server == nullptr || std::ranges::any_of(state_.get_records<TargetRecord>(), stays_reserved))
    return state_.get_next_id<ServerRecord>();
  return server->info.id;
}

const TargetRecord* StorageRegistry::find_disk(uint64_t disk_id) const {
  const auto& targets = state_.get_records<TargetRecord>();
  const auto target = std::ranges::find(targets, disk_id, &TargetRecord::disk_id);
  return target == targets.end() ? nullptr : &*target;
}

std::vector<TargetId> StorageRegistry::find_displaced_targets(const RegisterTargetsRequest& request) const {
  const ServerRecord* server = state_.find_server(request.server_name);
  const auto is_displaced = [&](const TargetRecord& target) {
    if (has_disk(request.targets, target.disk_id)) return target.info.address != request.address;
    return server != nullptr && target.info.server_id == server->info.id &&
           (is_disk_gone(target, request.server_disks) ||
            std::ranges::count(request.server_disks, target.directory, &TargetRegistration::directory) == 0 ||
            std::ranges::count(request.targets, target.directory, &TargetRegistration::directory) > 0);
  };
  std::vector<TargetId> ids;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (!target.info.is_declared_lost && is_displaced(target)) ids.push_back(target.info.id);
  }
  return ids;
}

Status StorageRegistry::check_registration(const RegisterTargetsRequest& request) {
  RIDGE_TRY(
      check_format_version("the cluster", state_.get_header().format_version, request.max_format_version));
  for (const TargetId id : find_displaced_targets(request)) {
    if (!monitor_.get_report(id).is_reachable) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "target {} is being served at {} by a server with the same name or a copy of the same "
                      "disk; give each server its own name and empty directories",
                      id, format_address(state_.get_target(id).info.address));
  }
  for (const TargetRegistration& registration : request.targets) {
    const TargetRecord* target = find_disk(registration.disk_id);
    RIDGE_TRY(pools_.check_pool(request.pool_name, target));
    if (target == nullptr && is_unclaimed(registration.id)) continue;
    if (target == nullptr && registration.id == TargetId{})
      RIDGE_TRY(check_disks_are_mounted(request, registration));
    if (target == nullptr && registration.id == TargetId{} &&
        !state_.get_header().replaying_shard_ids.empty()) {
      return make_error(ErrorCode::kBusy,
                        "{} is empty, and gets a target id only once every shard has a leader after the "
                        "restore or override",
                        registration.directory);
    }
    if (registration.id != TargetId{} && (target == nullptr || target->info.id != registration.id)) {
      // The next incarnation accepts it, and must not wait for the disk that it has replaced.
      const bool is_pending = is_incarnation_pending_ && is_incarnation_pending_();
      return make_error(
          is_pending ? ErrorCode::kBusy : ErrorCode::kRefused,
          "{} holds target {}, which the cluster map does not have; it is newer than the metadata",
          registration.directory, registration.id);
    }
    if (target != nullptr && target->info.domain_id != get_domain_id(request.domain_name)) {
      return make_error(ErrorCode::kRefused,
                        "{} holds blobs that were placed for another failure domain than {}; restore the "
                        "former domain, or drain the target and empty its directory",
                        registration.directory, request.domain_name);
    }
  }
  return {};
}

std::vector<const TargetRecord*> StorageRegistry::list_absent_targets(
    const RegisterTargetsRequest& request) const {
  const ServerRecord* server = state_.find_server(request.server_name);
  std::vector<const TargetRecord*> targets;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (server != nullptr && target.info.server_id == server->info.id && !target.info.is_declared_lost &&
        !has_disk(request.server_disks, target.disk_id))
      targets.push_back(&target);
  }
  return targets;
}

Status StorageRegistry::check_disks_are_mounted(const RegisterTargetsRequest& request,
                                                const TargetRegistration& new_disk) const {
  for (const TargetRecord* target : list_absent_targets(request)) {
    if (!is_mounted_above(new_disk.mount_point, target->mount_point)) continue;
    return make_error(
        ErrorCode::kNotFound,
        "{0} is empty and on the file system at {1}, while the disk of target {2}, last mounted at {3}, is "
        "absent; mount the disk, or run 'ridge server fail {4} --target {2}' if it is gone",
        new_disk.directory, new_disk.mount_point, target->info.id, target->mount_point, request.server_name);
  }
  return {};
}

void StorageRegistry::fail_replaced_targets(const RegisterTargetsRequest& request) {
  for (const TargetRecord* absent_target : list_absent_targets(request)) {
    if (!is_disk_gone(*absent_target, request.server_disks)) continue;
    TargetRecord target = *absent_target;
    spdlog::warn("target {} of {} is failed: each directory of its server holds another disk", target.info.id,
                 request.server_name);
    declare_target_lost(target);
    state_.put_record(std::move(target));
  }
}

std::vector<TargetId> StorageRegistry::apply_registration(const RegisterTargetsRequest& request) {
  // The ids of a disk that was added after a restored backup may follow ids that no disk has claimed yet.
  const TargetId next_id = state_.get_next_id<TargetRecord>();
  const TargetId last_id = std::ranges::max(request.targets, {}, &TargetRegistration::id).id;
  if (last_id > next_id || (last_id == next_id && request.targets.size() > 1))
    reserve_target_ids(to_integer(last_id));
  const ServerInfo server{.id = select_server_id(request),
                          .name = request.server_name,
                          .domain_id = get_domain_id(request.domain_name),
                          .domain_name = request.domain_name,
                          .max_format_version = request.max_format_version};
  const ServerRecord* known_server = state_.find_server(request.server_name);
  ServerRecord record = known_server != nullptr ? *known_server : ServerRecord();
  record.info = server;
  state_.put_record(std::move(record));

  const PoolId pool_id = pools_.add_pool(request.pool_name);
  const PlacementGroupId group_id =
      pools_.select_group({.server_id = server.id, .domain_id = server.domain_id, .pool_id = pool_id});
  std::vector<TargetId> ids;
  for (const TargetRegistration& registration : request.targets) {
    TargetRecord target{.info = {.id = state_.get_next_id<TargetRecord>(),
                                 .domain_id = server.domain_id,
                                 .state = TargetState::kDown,
                                 .pool_id = pool_id},
                        .disk_id = registration.disk_id};
    if (registration.id != TargetId{}) target.info.id = registration.id;
    if (const TargetRecord* known_target = find_disk(registration.disk_id)) target = *known_target;
    target.info.server_id = server.id;
    target.info.address = request.address;
    target.info.group_id = group_id;
    target.info.is_rotational = request.is_rotational;
    target.directory = registration.directory;
    target.mount_point = registration.mount_point;
    target.domain_name = request.domain_name;
    ids.push_back(target.info.id);
    state_.put_record(std::move(target));
    monitor_.watch_target(ids.back());
  }
  pools_.update_groups();
  return ids;
}

DomainId StorageRegistry::get_domain_id(std::string_view domain_name) const {
  // Targets keep their domain for good, unlike servers.
  DomainId max_id{};
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (target.domain_name == domain_name) return target.info.domain_id;
    max_id = std::max(max_id, target.info.domain_id);
  }
  return DomainId{to_integer(max_id) + 1};
}

}  // namespace ridge
