#include "storage/witness.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace ridge::storage {
namespace {

constexpr std::string_view kFileName = "witness";
// All metadata threads share one write.
constexpr Duration kMinWriteInterval = 1s;

// Returns the element of the sorted `elements` that has the key of `element`, which it inserts if need be.
template <typename Element, typename GetKey>
Element& find_or_insert(std::vector<Element>& elements, const Element& element, GetKey get_key) {
  const auto key = std::invoke(get_key, element);
  const auto iterator = std::ranges::lower_bound(elements, key, {}, get_key);
  if (iterator != elements.end() && std::invoke(get_key, *iterator) == key) return *iterator;
  return *elements.insert(iterator, element);
}

}  // namespace

Witness::Witness(const TargetDirectory& directory)
    : directory_(directory), file_(directory, kFileName, [this] { return encode(contents_); }) {}

Task<> Witness::load_file() { contents_ = co_await ListFile::read_contents<Contents>(directory_, kFileName); }

void Witness::start_service(RpcServer& server, TargetId target_id) {
  service_.emplace(server, get_witness_route(target_id));
  service_->add_handler(this, &Witness::record_sequence);
}

Task<Result<RecordDiskSequenceRequest::Reply>> Witness::record_sequence(const Identity& /*caller*/,
                                                                        RecordDiskSequenceRequest request) {
  uint64_t sequence = 0;
  if (request.node_id != MetaNodeId{}) {
    ThreadSequence& thread = find_or_insert(
        contents_.threads, {request.node_id, request.thread_index},
        [](const ThreadSequence& entry) { return std::pair(entry.node_id, entry.thread_index); });
    raise_value(thread.sequence, request.sequence);
    sequence = thread.sequence;
  }
  if (request.progress) record_progress(*request.progress, request.should_replace_progress);
  for (const auto& [shard_id, incarnation] : request.incarnations) {
    GroupIncarnation& group = find_or_insert(contents_.incarnations, {shard_id}, &GroupIncarnation::shard_id);
    raise_value(group.incarnation, incarnation);
  }
  if (has_changes_ && write_task_.size() == 0) write_task_.spawn(write_changes());
  co_return RecordDiskSequenceRequest::Reply{sequence,
                                             contents_.incarnations,
                                             contents_.groups,
                                             {current_shard_ids_.begin(), current_shard_ids_.end()}};
}

void Witness::record_progress(const GroupProgress& progress, bool should_replace) {
  current_shard_ids_.insert(progress.shard_id);
  GroupProgress& stored = find_or_insert(contents_.groups, {progress.shard_id}, &GroupProgress::shard_id);
  should_replace &= progress.incarnation != stored.incarnation;
  if (!should_replace && progress.get_rank() <= stored.get_rank()) return;
  // A change of the voters, or the first record of a sole voter, does not wait for the next periodic write.
  if (progress.configuration_epoch != stored.configuration_epoch ||
      progress.sole_voter_id != stored.sole_voter_id)
    file_.request_write();
  else
    has_changes_ = true;
  stored = progress;
}

Status Witness::check_map(const ClusterMap& map) const {
  for (const GroupProgress& group : contents_.groups) {
    if (to_integer(group.shard_id) >= map.shards.size()) continue;
    const ShardInfo& shard = map.shards[to_integer(group.shard_id)];
    if (shard.replicas.size() == 1 && shard.epoch < group.configuration_epoch) {
      return make_error(ErrorCode::kRefused,
                        "the map has the voters of group {} as of epoch {}, but they changed at epoch {}",
                        shard.id, shard.epoch, group.configuration_epoch);
    }
  }
  return {};
}

void Witness::raise_value(uint64_t& stored_value, uint64_t value) {
  has_changes_ |= value > stored_value;
  stored_value = std::max(stored_value, value);
}

Task<> Witness::write_changes() {
  for (; std::exchange(has_changes_, false); co_await sleep_for(kMinWriteInterval)) file_.request_write();
}

}  // namespace ridge::storage
