#include "vfs/pending_creates.h"

#include <fcntl.h>

namespace ridge {
namespace {

// The change cannot be undone, and costs a lone writer one more request for each file.
constexpr uint64_t kMinConcurrentCreateCount = 4;
// No open follows if the caller is killed, or if it called mknod(2) and could not be inspected. The
// intervals are counted, so that a pause of the mount does not end the wait.
constexpr Duration kOpenWaitInterval = 1s;
constexpr int kMaxOpenWaitCount = 30;

}  // namespace

bool PendingCreates::record_create(InodeId directory_id, pid_t thread_id) {
  const LastCreate* last = last_creates_.find(directory_id);
  if (last != nullptr && last->thread_id != thread_id && !last->handle.expired()) ++concurrent_create_count_;
  return concurrent_create_count_ >= kMinConcurrentCreateCount;
}

void PendingCreates::record_handle(InodeId directory_id, pid_t thread_id, std::weak_ptr<void> handle) {
  last_creates_.insert(directory_id, {thread_id, std::move(handle)});
}

void PendingCreates::add_create(InodeId inode_id, Caller caller, std::optional<int> flags,
                                uint64_t recall_count, Task<Result<OpenFile>> task, WriteBatchers* batchers) {
  tasks_.spawn(run_create({inode_id, caller}, std::make_shared<Create>(flags, recall_count, batchers),
                          std::move(task)));
}

Task<> PendingCreates::run_create(Key key, std::shared_ptr<Create> create, Task<Result<OpenFile>> task) {
  creates_[key] = create;
  create->file.emplace(co_await task);
  create->finished.set();
  for (int wait_count = 0; wait_count < kMaxOpenWaitCount || create->request_count > 0;) {
    if (co_await create->taken.wait_until(get_time() + kOpenWaitInterval)) co_return;
    if (create->request_count == 0) ++wait_count;
  }
  if (const auto entry = creates_.find(key); entry != creates_.end() && entry->second == create)
    creates_.erase(entry);
}

std::shared_ptr<PendingCreates::Create> PendingCreates::find_running_create(InodeId inode_id) const {
  const auto entry = creates_.lower_bound({inode_id, Caller{}});
  return entry != creates_.end() && entry->first.first == inode_id && !entry->second->file ? entry->second
                                                                                           : nullptr;
}

const PendingCreates::Create* PendingCreates::find_create(InodeId inode_id, Caller caller) const {
  const auto entry = creates_.find({inode_id, caller});
  return entry == creates_.end() ? nullptr : entry->second.get();
}

std::shared_ptr<PendingCreates::Create> PendingCreates::take_create(InodeId inode_id, Caller caller,
                                                                    int flags) {
  auto entry = creates_.extract({inode_id, caller});
  if (entry.empty()) return nullptr;
  Create& create = *entry.mapped();
  create.taken.set();
  return ((create.flags.value_or(flags) ^ flags) & O_ACCMODE) == 0 ? std::move(entry.mapped()) : nullptr;
}

}  // namespace ridge
