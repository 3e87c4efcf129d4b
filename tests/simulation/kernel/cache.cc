#include "simulation/kernel/cache.h"

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge::kernel {

Task<> Inode::drop_pages(ByteRange range) {
  uint64_t offset = range.begin - range.begin % ::getpagesize();
  for (auto page = pages.lower_bound(offset); page != pages.end() && page->first < range.end;
       page = pages.lower_bound(offset)) {
    offset = page->first;
    if (page->second) {
      pages.erase(page);
      ++offset;
    } else {
      co_await page_unlocked.wait();
    }
  }
}

Cache::Cache(Connection& connection, const SimulatedClock& clock) : connection_(connection), clock_(clock) {
  root_->inode = inodes_[kRootNodeId] = std::make_shared<Inode>();
  root_->inode->node_id = kRootNodeId;
  root_->inode->attributes.type = FileType::kDirectory;
}

std::shared_ptr<Inode> Cache::find_inode(NodeId node_id) const {
  const auto entry = inodes_.find(node_id);
  return entry == inodes_.end() ? nullptr : entry->second;
}

Task<std::shared_ptr<Inode>> Cache::add_inode(const Reply& reply, uint64_t request_version) {
  std::shared_ptr<Inode> inode = find_inode(reply.node_id);
  if (!inode) inode = inodes_[reply.node_id] = std::make_shared<Inode>();
  inode->node_id = reply.node_id;
  inode->is_permanent = reply.is_permanent;
  ++inode->lookup_count;
  co_await apply_attributes(*inode, reply.attributes, request_version);
  co_return inode;
}

Task<> Cache::apply_attributes(Inode& inode, const Attributes& attributes, uint64_t request_version,
                               Duration timeout) {
  if (inode.attribute_version > request_version || inode.is_resizing)
    co_return increment_counter("kernel: discarded attributes");
  co_await force_attributes(inode, attributes, timeout);
}

Task<> Cache::force_attributes(Inode& inode, const Attributes& attributes, Duration timeout) {
  advance_version(inode);
  inode.expiry_time = start_timeout(timeout);
  inode.has_invalid_times = false;
  if (std::exchange(inode.attributes, attributes).size != attributes.size) co_await inode.drop_pages();
}

void Cache::raise_size(Inode& inode, uint64_t size) {
  advance_version(inode);
  inode.has_invalid_times = true;
  inode.attributes.size = std::max(inode.attributes.size, size);
}

std::shared_ptr<Entry> Cache::find_entry(const Entry& parent, const std::string& name) const {
  const auto entry = entries_.find({parent.inode->node_id, name});
  return entry == entries_.end() ? nullptr : entry->second;
}

Result<std::shared_ptr<Entry>> Cache::add_entry(const std::shared_ptr<Entry>& parent, const std::string& name,
                                                const std::shared_ptr<Inode>& inode) {
  std::shared_ptr<Entry> entry = inode->directory_entry.lock();
  if (!entry) {
    entry = std::make_shared<Entry>(parent, name, inode);
    if (inode->is_directory()) inode->directory_entry = entry;
  } else if (entry->is_ancestor_of(*parent)) {
    return make_system_error(ELOOP, "a directory is below itself");
  } else if (entry->parent != parent) {
    if (rename_mutex.get_available_count() == 0 || entry->parent->inode->lock.get_available_count() == 0)
      return make_system_error(ESTALE, "the move of a directory's entry needs a lock that is taken");
    increment_counter("kernel: moved directory entry");
  }
  move_entry(entry, parent, name);
  return entry;
}

void Cache::move_entry(const std::shared_ptr<Entry>& entry, std::shared_ptr<Entry> parent,
                       const std::string& name) {
  unhash_entry(*entry);
  entry->parent = std::move(parent);
  entry->name = name;
  absent_names.erase({entry->parent->inode->node_id, name});
  entries_[{entry->parent->inode->node_id, name}] = entry;
}

void Cache::unhash_entry(const Entry& entry) {
  if (find_entry(*entry.parent, entry.name).get() == &entry)
    entries_.erase({entry.parent->inode->node_id, entry.name});
}

void Cache::invalidate_entry(const Entry& entry) {
  unhash_entry(entry);
  evict_entries(entry, 1);
}

// The mount pins its hidden directory, which is the only permanent entry.
void Cache::evict_entries(const Entry& ancestor, double probability) {
  const auto should_evict = [&](const auto& item) {
    return item.second.use_count() == 1 && !item.second->inode->is_permanent &&
           ancestor.is_ancestor_of(*item.second) && draw_boolean(probability);
  };
  while (std::erase_if(entries_, should_evict) > 0) {
  }
}

void Cache::evict_inodes() {
  std::erase_if(inodes_, [this](const auto& item) {
    if (item.second.use_count() > 1) return false;
    std::erase_if(absent_names, [&](const auto& name) { return name.first.first == item.first; });
    connection_.send_forget(item.first, item.second->lookup_count);
    return true;
  });
}

}  // namespace ridge::kernel
