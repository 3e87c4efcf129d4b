#include "meta/namespace/ancestor_copies.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/namespace.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxCopyCount = 16384;
// A coordinator validates while its participants hold locks, for which a fetch may wait.
constexpr Duration kFetchTimeout = 1s;

bool may_search(const Caller& caller, const Permissions& permissions) {
  const Attributes directory{.type = FileType::kDirectory,
                             .mode = permissions.mode,
                             .user_id = permissions.user_id,
                             .group_id = permissions.group_id,
                             .acl_entries = permissions.acl_entries};
  return check_access(caller, directory, kExecuteAccess).has_value();
}

}  // namespace

bool AncestorCopies::is_local(InodeId directory_id) const {
  return get_shard_id(directory_id) == services_.shard.get_id();
}

const DirectoryCopy* AncestorCopies::find_copy(InodeId directory_id) const {
  const auto slot = slots_.find(directory_id);
  return slot != slots_.end() && slot->second->copy ? &*slot->second->copy : nullptr;
}

// A shard does not watch its own directories. Their copies only record that the entry was confirmed.
const DirectoryCopy* AncestorCopies::find_current_copy(Transaction& transaction, InodeId directory_id) {
  const DirectoryCopy* copy = find_copy(directory_id);
  if (copy == nullptr || !is_local(directory_id)) return copy;
  const Result<DirectoryCopy> current = read_directory_copy(services_.shard, transaction, directory_id);
  if (!current || current->link != copy->link) {
    slots_.erase(directory_id);
    return nullptr;
  }
  slots_[directory_id]->copy->permissions = current->permissions;
  return copy;
}

bool AncestorCopies::is_path_loaded(std::span<const PathStep> path) const {
  return std::ranges::all_of(path, [this](const PathStep& step) { return find_copy(step.directory_id); });
}

Task<> AncestorCopies::load_path(std::span<const PathStep> path) {
  if (path.size() > kMaxPathStepCount) co_return;
  if (slots_.size() + path.size() > kMaxCopyCount) slots_.clear();
  std::vector<std::shared_ptr<Slot>> slots;
  for (const PathStep& step : path) {
    const auto [entry, is_new] = slots_.try_emplace(step.directory_id);
    if (is_new) entry->second = std::make_shared<Slot>();
    slots.push_back(entry->second);
    if (is_new) tasks_.spawn(fill_slot(step.directory_id, slots.back()));
  }
  for (const std::shared_ptr<Slot>& slot : slots) co_await slot->fetch_finished.wait();
}

Task<> AncestorCopies::load_long_path(std::span<const PathStep> path) {
  while (!path.empty()) {
    const auto part = path.first(std::min(path.size(), kMaxPathStepCount));
    path = path.subspan(part.size());
    if (!is_path_loaded(part)) co_await load_path(part);
  }
}

Task<> AncestorCopies::fill_slot(InodeId directory_id, std::shared_ptr<Slot> slot) {
  std::optional<Result<DirectoryCopy>> copy = co_await with_timeout(kFetchTimeout, fetch_copy(directory_id));
  if (copy && *copy) {
    slot->copy = std::move(**copy);
  } else if (const auto entry = slots_.find(directory_id); entry != slots_.end() && entry->second == slot) {
    slots_.erase(entry);
  }
  slot->fetch_finished.set();
}

Task<Result<DirectoryCopy>> AncestorCopies::fetch_copy(InodeId directory_id) {
  Shard& shard = services_.shard;
  const ShardId owner_id = get_shard_id(directory_id);
  if (owner_id == kRootShard || to_integer(owner_id) > services_.shard_count)
    co_return make_error(ErrorCode::kInvalidArgument, "directory_id {} is on no shard", directory_id);
  Result<DirectoryCopy> copy;
  if (is_local(directory_id)) {
    copy = read_directory_copy(shard, *BackgroundTransaction(shard.get_leadership()), directory_id);
  } else {
    copy = co_await shard.get_connection().call_shard(owner_id,
                                                      WatchDirectoryRequest{directory_id, shard.get_id()});
  }
  if (!copy || directory_id == kRootInode || RIDGE_IS_BUG_PLANTED("ancestor-copy-trusts-link"))
    co_return copy;
  // After an override, a directory can record a name that has no entry, or that names another inode.
  Plan plan;
  RIDGE_CO_ASSIGN(const InspectEntryReply parent, co_await inspect_entry(services_, plan, copy->link));
  if (parent.entry.inode_id == directory_id) co_return copy;
  co_return make_error(ErrorCode::kConflict, "directory inode {} has lost its entry", directory_id);
}

Status AncestorCopies::validate_path(RequestContext& context, std::span<const PathStep> path) {
  InodeId parent_id{};
  for (const PathStep& step : path) {
    const DirectoryCopy* copy = find_current_copy(context.transaction, step.directory_id);
    const auto has_link = [&] {
      if (step.name.empty()) return !context.caller.is_user_key || step.directory_id == kRootInode;
      return copy->link.directory_id == parent_id && copy->link.name == step.name;
    };
    if (copy == nullptr || !has_link() || !may_search(context.caller, copy->permissions) ||
        step.permissions.value_or(copy->permissions) != copy->permissions) {
      RIDGE_RECORD_BRANCH("assumed path refused");
      return make_error(ErrorCode::kStalePath, "the path through directory inode {} is not confirmed",
                        step.directory_id);
    }
    parent_id = step.directory_id;
  }
  RIDGE_RECORD_BRANCH("assumed path confirmed");
  return {};
}

uint64_t AncestorCopies::get_entry_token(Transaction& transaction, InodeId directory_id) const {
  return is_local(directory_id) ? services_.shard.get_lifecycle().load_entry_token(transaction, directory_id)
                                : slots_.at(directory_id)->copy.value().entry_token;
}

Task<Result<EmptyReply>> AncestorCopies::handle_invalidate(const Identity& identity,
                                                           InvalidateDirectoryRequest request) {
  co_return co_await services_.shard.run_read<EmptyReply>(identity, {}, InodeId{}, [&](RequestContext&) {
    slots_.erase(request.directory_id);
    services_.shard.get_leadership().mark_transaction_as_write();
    return EmptyReply{};
  });
}

}  // namespace ridge
