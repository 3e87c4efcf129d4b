#pragma once

// The kernel's inodes, pages and directory entries. The comments name the functions of Linux that are
// modelled.

#include <set>

#include "simulation/kernel/connection.h"
#include "simulation/simulated_clock.h"

namespace ridge::kernel {

struct Entry;

// Pages are never dirty.
struct Inode {
  static constexpr uint64_t kExclusiveLockCount = 1000;

  Semaphore::Awaiter lock_shared() { return lock.acquire(); }
  Semaphore::Awaiter lock_exclusive() { return lock.acquire(kExclusiveLockCount); }
  bool is_directory() const { return attributes.type == FileType::kDirectory; }
  // invalidate_inode_pages2_range(). It waits for each locked page.
  Task<> drop_pages(ByteRange range = kWholeFile);

  NodeId node_id = 0;
  Attributes attributes;
  uint64_t attribute_version = 0;
  TimePoint expiry_time = TimePoint::min();  // Of `attributes`.
  bool has_invalid_times = false;            // The kernel has changed it. Its permissions stay valid.
  uint64_t lookup_count = 0;
  bool is_permanent = false;  // Its entry and attributes need no request.
  bool is_dead = false;       // S_DEAD: an rmdir or rename has removed the directory.
  bool is_resizing = false;   // FUSE_I_SIZE_UNSTABLE.
  Semaphore lock{kExclusiveLockCount};
  std::weak_ptr<Entry> directory_entry;                  // A directory has at most one.
  std::map<uint64_t, std::optional<std::string>> pages;  // By offset. A page without bytes is locked.
  Condition page_unlocked;
};

// A positive dentry.
struct Entry {
  // True also for `other` itself.
  bool is_ancestor_of(const Entry& other) const {
    return this == &other || (other.parent && is_ancestor_of(*other.parent));
  }

  std::shared_ptr<Entry> parent;
  std::string name;
  std::shared_ptr<Inode> inode;
  TimePoint expiry_time = TimePoint::min();
};

class Cache {
 public:
  using EntryKey = std::pair<NodeId, std::string>;
  // As a request's version, it makes the reply's attributes replace any others.
  static constexpr uint64_t kForcedVersion = UINT64_MAX;

  // `clock` is that of the mount's host.
  Cache(Connection& connection, const SimulatedClock& clock);

  // A timeout starts when the caller runs after its reply.
  TimePoint start_timeout(Duration timeout) const {
    return timeout > 0s ? clock_.get_time() + timeout : TimePoint::min();
  }
  bool has_expired(TimePoint expiry_time) const { return clock_.get_time() > expiry_time; }

  const std::shared_ptr<Entry>& get_root() const { return root_; }
  std::shared_ptr<Inode> find_inode(NodeId node_id) const;
  // fuse_iget().
  Task<std::shared_ptr<Inode>> add_inode(const Reply& reply, uint64_t request_version);

  // Read it before a request whose reply has attributes.
  uint64_t get_version() const { return version_; }
  // Makes the kernel discard the attributes of all earlier requests.
  void advance_version(Inode& inode) { inode.attribute_version = ++version_; }
  // fuse_reverse_inval_inode(), without the pages.
  void invalidate_attributes(Inode& inode) {
    advance_version(inode);
    inode.expiry_time = TimePoint::min();
  }
  // fuse_change_attributes().
  Task<> apply_attributes(Inode& inode, const Attributes& attributes, uint64_t request_version,
                          Duration timeout = {});
  // The same without a condition, as for the reply to a setattr.
  Task<> force_attributes(Inode& inode, const Attributes& attributes, Duration timeout = {});
  // fuse_write_update_attr().
  void raise_size(Inode& inode, uint64_t size);

  std::shared_ptr<Entry> find_entry(const Entry& parent, const std::string& name) const;
  // d_splice_alias(). It moves the entry of a directory that has one, and can then fail.
  Result<std::shared_ptr<Entry>> add_entry(const std::shared_ptr<Entry>& parent, const std::string& name,
                                           const std::shared_ptr<Inode>& inode);
  // d_move().
  void move_entry(const std::shared_ptr<Entry>& entry, std::shared_ptr<Entry> parent,
                  const std::string& name);
  // d_invalidate().
  void invalidate_entry(const Entry& entry);
  // Evicts the unused entries below `ancestor`, each with `probability`.
  void evict_entries(const Entry& ancestor, double probability);
  // Sends a forget for each inode without an entry or a user.
  void evict_inodes();

  std::map<EntryKey, TimePoint> absent_names;  // The expiry times of the negative dentries.
  Semaphore rename_mutex{1};
  std::set<EntryKey> running_lookups;  // d_alloc_parallel() admits one for each name.
  Condition lookup_finished;

 private:
  void unhash_entry(const Entry& entry);

  Connection& connection_;
  const SimulatedClock& clock_;
  uint64_t version_ = 0;
  std::shared_ptr<Entry> root_ = std::make_shared<Entry>();
  std::map<NodeId, std::shared_ptr<Inode>> inodes_;
  std::map<EntryKey, std::shared_ptr<Entry>> entries_;
};

}  // namespace ridge::kernel
