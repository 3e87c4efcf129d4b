#include "vfs/rename_races.h"

#include "base/simulation_hooks.h"

namespace ridge {

void RenameRaceDetector::record_leased_name(InodeId inode_id, NodeId parent_id, const Link& link) {
  const KernelNames& kernel_names = kernel_leases_.get_names();
  if (rotation_number_ < kernel_names.get_first_recent_number()) {
    tables_ = {std::make_shared<NameTable>(), tables_.front()};
    rotation_number_ = kernel_names.get_last_number();
  }
  tables_.front()->parent_numbers[parent_id] = kernel_names.get_last_number();
  auto& names = tables_.front()->names[inode_id];
  auto* const name = std::ranges::find(names, link, &LeasedName::link);
  (name == names.end() ? names.emplace_back(LeasedName{link}) : *name).number =
      kernel_names.get_last_number();
}

std::vector<Link> RenameRaceDetector::LeasedNames::list_links(InodeId inode_id) const {
  std::vector<Link> links;
  for (const auto& table : tables) {
    if (!table || !table->names.contains(inode_id)) continue;
    for (const LeasedName& name : table->names.at(inode_id)) {
      if (name.number >= min_number) links.push_back(name.link);
    }
  }
  return links;
}

absl::btree_set<NodeId> RenameRaceDetector::LeasedNames::list_parents(
    absl::FunctionRef<bool(NodeId)> filter) const {
  absl::btree_set<NodeId> node_ids;
  for (const auto& table : tables) {
    if (!table) continue;
    for (const auto& [node_id, number] : table->parent_numbers) {
      if (number >= min_number && filter(node_id)) node_ids.insert(node_id);
    }
  }
  return node_ids;
}

RenameRaceDetector::LeasedNames RenameRaceDetector::get_leased_names(pid_t thread_id) const {
  const auto lookups = lookups_.find(thread_id);
  return {tables_, std::max(kernel_leases_.get_names().get_first_recent_number(),
                            lookups == lookups_.end() ? 0 : lookups->second.min_name_number)};
}

// mkdir(2) is not repeated after ESTALE. With this wait, only a call that overlaps the other rename gets one.
Task<> RenameRaceDetector::prepare_permission_check(pid_t thread_id) {
  const KernelNames& kernel_names = kernel_leases_.get_names();
  if (kernel_names.get_first_recent_number() > kernel_names.get_last_number()) co_return;
  if (const std::shared_ptr<Event> expired = kernel_names.find_recalled_names_expiry();
      expired && co_await inspector_.may_rename(thread_id))
    co_await expired->wait();
  get_lookups(thread_id).min_name_number = kernel_names.get_first_live_number();
}

// A rename between two names of one file does nothing.
Task<bool> RenameRaceDetector::is_other_name(Link link, const Attributes& attributes) {
  if (attributes.type == FileType::kDirectory || attributes.link_count <= 1) co_return false;
  const Result<InodeReply> entry =
      co_await names_.lookup_entry({.is_prechecked = true}, link.directory_id, link.name);
  co_return entry && entry->attributes.inode_id == attributes.inode_id;
}

Error RenameRaceDetector::refuse_lookup(pid_t thread_id) {
  RIDGE_RECORD_BRANCH("lookup refused for a possible rename race");
  kernel_leases_.suspend_directory_caching();
  get_lookups(thread_id).last.is_refused = true;
  return {ErrorCode::kStaleHandle, "another client may have moved the source of a rename"};
}

Task<Status> RenameRaceDetector::check_lookup(pid_t thread_id, const Link& link,
                                              const Result<InodeReply>& reply, LeasedNames leased_names) {
  ThreadLookups& lookups = get_lookups(thread_id);
  // The kernel repeats a lookup that has invalidated a cached name.
  const bool is_refused = lookups.last.link == link && lookups.last.is_refused;
  if (lookups.last.link != link) lookups.previous = std::move(lookups.last);
  lookups.last = {link, reply ? std::optional(reply->attributes.inode_id) : std::nullopt, get_time()};
  if (!reply || RIDGE_IS_BUG_PLANTED("rename-race-not-detected")) co_return {};
  const Attributes& attributes = reply->attributes;
  if (is_refused) co_return refuse_lookup(thread_id);

  std::vector<Link> sources = leased_names.list_links(attributes.inode_id);
  std::erase(sources, link);
  if (RIDGE_IS_BUG_PLANTED("rename-of-leased-name-wins-twice")) sources.clear();
  if (lookups.previous.inode_id == attributes.inode_id) {
    if (!kernel_leases_.may_have_cached_directory(link.directory_id, lookups.previous.time)) {
      if (co_await is_other_name(lookups.previous.link, attributes)) co_return {};
      co_return Error{ErrorCode::kNotFound, "another client has moved the source of the rename"};
    }
    sources.push_back(lookups.previous.link);
  }
  if (sources.empty() || !co_await inspector_.may_rename(thread_id)) co_return {};
  for (Link& source : sources) {
    if (!co_await is_other_name(std::move(source), attributes)) co_return refuse_lookup(thread_id);
  }
  co_return {};
}

// Any running thread may be between the two lookups of a rename, so its entry is never evicted.
RenameRaceDetector::ThreadLookups& RenameRaceDetector::get_lookups(pid_t thread_id) {
  constexpr size_t kMinSweepInterval = 1024;
  if (lookups_.size() >= max_thread_count_) {
    absl::erase_if(lookups_, [this](const auto& entry) { return inspector_.has_thread_ended(entry.first); });
    max_thread_count_ = 2 * lookups_.size() + kMinSweepInterval;
  }
  return lookups_[thread_id];
}

}  // namespace ridge
