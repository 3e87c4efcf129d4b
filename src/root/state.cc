#include "root/state.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "raft/incarnation.h"
#include "replica/stored_value.h"

namespace ridge {
namespace {

template <typename Record>
auto get_changed_entries(const std::vector<Record>& records, uint64_t known_epoch) {
  std::vector<decltype(Record::info)> entries;
  for (const Record& record : records) {
    if (record.info.epoch > known_epoch) entries.push_back(record.info);
  }
  return entries;
}

}  // namespace

Status check_command_order(uint64_t observed_epoch, uint64_t command_epoch) {
  if (observed_epoch >= command_epoch || RIDGE_IS_BUG_PLANTED("unordered-operator-commands")) return {};
  RIDGE_RECORD_BRANCH("outdated operator command refused");
  return make_error(ErrorCode::kConflict,
                    "the request dates from map epoch {}, and a command of epoch {} supersedes it",
                    observed_epoch, command_epoch);
}

RootState::RootState(Leadership& leadership, const std::optional<ClusterFormat>& format, uint64_t cluster_id)
    : leadership_(leadership) {
  Transaction& transaction = leadership_.begin_transaction();
  if (const std::optional<std::string> header = transaction.get(kRootHeaderKey)) {
    header_ = decode_stored_value<RootHeader>(*header);
    std::apply([&](auto&... tables) { (load_records(transaction, tables), ...); }, tables_);
  } else {
    // Only a map can make a group add a node, so the first leader is an initial node.
    RIDGE_ASSERT(format.has_value());
    create_keys(*format, cluster_id);
    write_changes(transaction);
  }
  leadership_.commit_transaction_without_waiting();
}

const MetaNodeRecord* RootState::find_meta_node(MetaNodeId id) const {
  const auto& nodes = get_records<MetaNodeRecord>();
  const auto node = std::ranges::find(nodes, id, [](const MetaNodeRecord& record) { return record.info.id; });
  return node == nodes.end() ? nullptr : &*node;
}

MetaNodeId RootState::get_next_meta_node_id() const {
  // The incarnation is a time in seconds, and less than one node joins in a second on average.
  return MetaNodeId{std::max(to_integer(get_records<MetaNodeRecord>().back().info.id) + 1,
                             static_cast<uint32_t>(raft::get_incarnation(leadership_.get_term())))};
}

const ServerRecord* RootState::find_server(std::string_view name) const {
  const auto& servers = get_records<ServerRecord>();
  const auto server =
      std::ranges::find_if(servers, [&](const auto& record) { return record.info.name == name; });
  return server == servers.end() ? nullptr : &*server;
}

ClusterMap RootState::get_map_changes(uint64_t known_epoch) const {
  return {.epoch = header_.epoch,
          .cluster_id = header_.cluster_id,
          .meta_thread_count = header_.thread_count,
          .meta_nodes = get_changed_entries(get_records<MetaNodeRecord>(), known_epoch),
          .shards = get_changed_entries(get_records<ShardRecord>(), known_epoch),
          .servers = get_changed_entries(get_records<ServerRecord>(), known_epoch),
          .targets = get_changed_entries(get_records<TargetRecord>(), known_epoch),
          .format_version = header_.format_version,
          .pools = header_.pools};
}

void RootState::put_settings(const ClusterSettings& settings) {
  if (encode(settings) != encode(header_.settings)) has_map_changed_ = true;
  header_.settings = settings;
}

void RootState::put_pool(const PoolInfo& pool) {
  auto entry = std::ranges::find(header_.pools, pool.id, &PoolInfo::id);
  if (entry == header_.pools.end()) entry = header_.pools.emplace(entry);
  has_map_changed_ |= encode(pool) != encode(*entry);
  *entry = pool;
}

void RootState::put_format_version(uint32_t version) {
  header_.format_version = version;
  has_map_changed_ = true;
}

void RootState::erase_replaying_shard(ShardId shard_id) {
  has_map_changed_ |= std::erase(header_.replaying_shard_ids, shard_id) > 0;
}

void RootState::skip_epochs(uint64_t epoch) {
  header_.epoch = epoch + (uint64_t{1} << 20);
  const auto put_records = [this](const auto& records) {
    for (const auto& record : records) put_record(record, true);
  };
  std::apply([&](const auto&... tables) { (put_records(tables), ...); }, tables_);
}

void RootState::put_pause_command(bool is_paused) {
  header_.settings.is_resync_paused = is_paused;
  header_.pause_command_epoch = get_next_epoch();
  has_map_changed_ = true;
}

void RootState::put_value(std::string key, std::string value, bool should_raise_epoch) {
  pending_writes_.emplace_back(std::move(key), std::move(value));
  has_map_changed_ |= should_raise_epoch;
}

Task<uint64_t> RootState::commit() {
  Transaction& transaction = leadership_.begin_transaction();
  // Every change writes the header, so reading it makes this transaction wait for all earlier changes.
  transaction.get(kRootHeaderKey);
  write_changes(transaction);
  const uint64_t epoch = header_.epoch;
  co_await leadership_.commit_transaction();
  co_return epoch;
}

void RootState::commit_without_waiting() {
  if (pending_writes_.empty() && !has_map_changed_) return;
  write_changes(leadership_.begin_transaction());
  leadership_.commit_transaction_without_waiting();
}

void RootState::create_keys(const ClusterFormat& format, uint64_t cluster_id) {
  header_ = {.format_version = kMaxFormatVersion,
             .cluster_id = cluster_id,
             .thread_count = format.thread_count,
             .replica_count = format.replica_count,
             .settings = {.default_policy = get_default_policy(format.domain_count)}};
  header_.is_replica_count_fixed = format.is_replica_count_fixed;
  const ClusterMap map = make_initial_map(format, cluster_id);
  for (const MetaNodeInfo& node : map.meta_nodes) put_record(MetaNodeRecord{node});
  for (const ShardInfo& shard : map.shards) put_record(ShardRecord{shard});
}

template <typename Record>
void RootState::load_records(Transaction& transaction, std::vector<Record>& records) {
  const std::string prefix = make_key(Record::kKeyPrefix);
  transaction.scan(prefix, get_prefix_end(prefix), [&](std::string_view /*key*/, std::string_view value) {
    records.push_back(decode_stored_value<Record>(value));
    return true;
  });
}

void RootState::write_changes(Transaction& transaction) {
  if (pending_writes_.empty() && !has_map_changed_) return;
  if (std::exchange(has_map_changed_, false)) {
    ++header_.epoch;
    epoch_changed_.notify_all();
  }
  for (auto& [key, value] : std::exchange(pending_writes_, {}))
    transaction.put(std::move(key), std::move(value));
  transaction.put(kRootHeaderKey, encode(header_));
}

}  // namespace ridge
