#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/kernel/thread.h"

namespace ridge::kernel {

Task<Result<Reply>> Thread::wait_for_reply(NodeId node_id, Connection::StartFunction start) {
  if (draw_boolean(0.002)) kernel_.cache.evict_entries(*kernel_.cache.get_root(), 0.5);
  Reply reply =
      co_await kernel_.connection.send_request({nullptr, node_id, id_, user_id_, user_id_}, std::move(start));
  is_preempted_ = true;
  co_await sleep_for(kernel_.draw_wake_up_delay());
  is_preempted_ = false;
  last_error_number_ = reply.error_number;
  if (reply.error_number == ENOSYS) co_return Error{ErrorCode::kUnsupported, "the mount's reply is ENOSYS"};
  if (reply.error_number != 0) co_return make_system_error(reply.error_number, "the mount's reply");
  co_return reply;
}

// fuse_do_getattr(). The caller gets the reply's attributes even if the kernel discards them.
Task<Result<Attributes>> Thread::fetch_attributes(Inode& inode, bool has_handle) {
  const uint64_t version = kernel_.cache.get_version();
  RIDGE_CO_ASSIGN(const Reply reply, co_await send_request(inode, &Dispatcher::start_getattr, has_handle));
  co_await kernel_.cache.apply_attributes(inode, reply.attributes, version, reply.attribute_timeout);
  co_return reply.attributes;
}

// fuse_update_get_attr().
Task<Result<Attributes>> Thread::update_attributes(Inode& inode, bool has_handle) {
  if (inode.has_invalid_times || kernel_.cache.has_expired(inode.expiry_time))
    co_return co_await fetch_attributes(inode, has_handle);
  increment_counter("kernel: cached attributes");
  co_return inode.attributes;
}

bool Thread::may_use_cache(const Name& name, TimePoint expiry_time) const {
  if (name.needs_lookup || is_retry_ || kernel_.cache.has_expired(expiry_time)) return false;
  increment_counter("kernel: cached name");
  return true;
}

bool Thread::is_cached_as_absent(const Name& name) const {
  const auto entry = kernel_.cache.absent_names.find({name.parent->inode->node_id, name.name});
  return entry != kernel_.cache.absent_names.end() && may_use_cache(name, entry->second);
}

// fuse_permission(). It uses the cached attributes, which can be those of another reply.
Task<Status> Thread::check_permission(Inode& inode, uint32_t mask) {
  const bool is_cached = inode.is_permanent || !kernel_.cache.has_expired(inode.expiry_time);
  if (!is_cached) RIDGE_CO_TRY(co_await fetch_attributes(inode));
  const Attributes& attributes = inode.attributes;
  const int shift = attributes.user_id == user_id_ ? 6 : attributes.group_id == user_id_ ? 3 : 0;
  if (user_id_ == 0 || (attributes.mode >> shift & mask) == mask) co_return {};
  co_return make_system_error(EACCES, "the kernel's check");
}

// fuse_dentry_revalidate(). ENOMEM and EINTR fail the call. Any other error only invalidates the entry.
Task<Result<std::shared_ptr<Entry>>> Thread::revalidate_entry(const Name& name) {
  std::shared_ptr<Entry> entry = kernel_.cache.find_entry(*name.parent, name.name);
  if (!entry || entry->inode->is_permanent || may_use_cache(name, entry->expiry_time)) co_return entry;
  const uint64_t version = kernel_.cache.get_version();
  const Result<Reply> reply =
      co_await send_request(*name.parent->inode, &Dispatcher::start_lookup, name.name.c_str());
  if (last_error_number_ == ENOMEM || last_error_number_ == EINTR) co_return reply.error();
  EXPECT_TRUE(last_error_number_ != EIO && last_error_number_ != EACCES)
      << "a failed lookup invalidates the entry " << name.name << ": " << reply.error().message;
  if (reply && reply->node_id == entry->inode->node_id) {
    co_await kernel_.cache.add_inode(*reply, version);
    entry->expiry_time = kernel_.cache.start_timeout(reply->name_timeout);
    co_return entry;
  }
  if (reply && reply->node_id != 0) kernel_.connection.send_forget(reply->node_id, 1);
  kernel_.cache.invalidate_entry(*entry);
  entry.reset();
  kernel_.cache.evict_inodes();
  co_return entry;
}

Task<Result<std::shared_ptr<Entry>>> Thread::add_entry(const Name& name, const Reply& reply,
                                                       uint64_t request_version) {
  const std::shared_ptr<Inode> inode = co_await kernel_.cache.add_inode(reply, request_version);
  RIDGE_CO_ASSIGN(auto entry, kernel_.cache.add_entry(name.parent, name.name, inode));
  entry->expiry_time = kernel_.cache.start_timeout(reply.name_timeout);
  if (request_version == Cache::kForcedVersion) name.parent->inode->has_invalid_times = true;
  co_return entry;
}

// fuse_lookup().
Task<Result<std::shared_ptr<Entry>>> Thread::send_lookup(const Name& name) {
  Cache& cache = kernel_.cache;
  if (name.parent->inode->is_dead || is_cached_as_absent(name)) co_return std::shared_ptr<Entry>();
  cache.absent_names.erase({name.parent->inode->node_id, name.name});
  const auto lookup = cache.running_lookups.emplace(name.parent->inode->node_id, name.name).first;
  const absl::Cleanup finish_lookup = [&] {
    cache.running_lookups.erase(lookup);
    cache.lookup_finished.notify_all();
  };
  const uint64_t version = cache.get_version();
  const Result<Reply> reply =
      co_await send_request(*name.parent->inode, &Dispatcher::start_lookup, name.name.c_str());
  if (reply.has_error_code(ErrorCode::kNotFound)) co_return std::shared_ptr<Entry>();
  RIDGE_CO_TRY(reply);
  if (reply->node_id == 0) {
    cache.absent_names[*lookup] = cache.start_timeout(reply->name_timeout);
    co_return std::shared_ptr<Entry>();
  }
  co_return co_await add_entry(name, *reply, version);
}

// __lookup_slow().
Task<Result<std::shared_ptr<Entry>>> Thread::look_up_locked(const Name& name) {
  Cache& cache = kernel_.cache;
  while (true) {
    while (cache.running_lookups.contains({name.parent->inode->node_id, name.name}))
      co_await cache.lookup_finished.wait();
    if (!cache.find_entry(*name.parent, name.name)) co_return co_await send_lookup(name);
    RIDGE_CO_ASSIGN(std::shared_ptr<Entry> entry, co_await revalidate_entry(name));
    if (entry) co_return entry;
  }
}

// walk_component().
Task<Result<std::shared_ptr<Entry>>> Thread::look_up_name(const Name& name) {
  if (name.name.empty() || name.name == ".") co_return name.parent;
  if (name.name == "..") co_return name.parent->parent ? name.parent->parent : name.parent;
  if (is_cached_as_absent(name)) co_return make_system_error(ENOENT, name.name);
  RIDGE_CO_ASSIGN(std::shared_ptr<Entry> entry, co_await revalidate_entry(name));
  if (entry) co_return entry;
  const Semaphore::Permit lock = co_await name.parent->inode->lock_shared();
  RIDGE_CO_ASSIGN(entry, co_await look_up_locked(name));
  if (!entry) co_return make_system_error(ENOENT, name.name);
  co_return entry;
}

// link_path_walk().
Task<Result<Thread::Name>> Thread::walk_to_parent(const std::string& path) {
  Name name{get_start_entry(path)};
  for (const std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
       const std::string& component : components) {
    RIDGE_CO_ASSIGN(name.parent, co_await look_up_name(name));
    if (!name.parent->inode->is_directory()) co_return make_system_error(ENOTDIR, name.name);
    RIDGE_CO_TRY(co_await check_permission(*name.parent->inode, X_OK));
    name.name = component;
  }
  co_return name;
}

// filename_parentat(). It matters only for a call with two paths.
Task<Result<Thread::Name>> Thread::walk_to_parent_with_retry(const std::string& path) {
  Result<Name> name = co_await walk_to_parent(path);
  if (!name.has_error_code(ErrorCode::kStaleHandle)) co_return name;
  const bool was_retry = std::exchange(is_retry_, true);
  name = co_await walk_to_parent(path);
  is_retry_ = was_retry;
  co_return name;
}

Task<Result<std::shared_ptr<Entry>>> Thread::walk_path(const std::string& path) {
  RIDGE_CO_ASSIGN(const Name name, co_await walk_to_parent(path));
  co_return co_await look_up_name(name);
}

}  // namespace ridge::kernel
