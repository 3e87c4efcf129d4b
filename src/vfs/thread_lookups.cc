#include "vfs/thread_lookups.h"

namespace ridge {

void ThreadLookups::record_lookup(pid_t thread_id, const NodeLink& link, Directory directory) {
  Thread& thread = threads_.find_or_insert(thread_id);
  // The kernel repeats a lookup that has invalidated a cached name.
  if (thread.last.link != link) thread.previous = std::exchange(thread.last, {link});
  thread.last.directory = directory;
}

std::optional<ThreadLookups::Directory> ThreadLookups::find_lookup(pid_t thread_id,
                                                                   const NodeLink& link) const {
  const Thread* thread = threads_.find(thread_id);
  if (thread == nullptr) return std::nullopt;
  for (const Lookup* lookup : {&thread->last, &thread->previous}) {
    if (lookup->link == link) return lookup->directory;
  }
  return std::nullopt;
}

bool ThreadLookups::is_last_result(pid_t thread_id, NodeId node_id) const {
  const Thread* thread = threads_.find(thread_id);
  return thread != nullptr && thread->last.directory.node_id == node_id;
}

bool ThreadLookups::repeats_previous_result(pid_t thread_id, InodeId inode_id) const {
  const Thread* thread = threads_.find(thread_id);
  return thread != nullptr && thread->previous.link.name == thread->last.link.name &&
         thread->previous.directory.inode_id == inode_id;
}

void ThreadLookups::mark_refused_target(pid_t thread_id, NodeLink link, Directory directory) {
  threads_.find_or_insert(thread_id).refused_target = {std::move(link), directory};
}

std::optional<ThreadLookups::Directory> ThreadLookups::find_refused_target(pid_t thread_id,
                                                                           const NodeLink& link) const {
  const Thread* thread = threads_.find(thread_id);
  if (thread == nullptr || thread->refused_target.link != link) return std::nullopt;
  return thread->refused_target.directory;
}

}  // namespace ridge
