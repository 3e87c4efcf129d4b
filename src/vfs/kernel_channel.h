#pragma once

#include <sys/types.h>

#include <span>

#include "admin/usage.h"
#include "protocol/namespace_types.h"
#include "runtime/task.h"
#include "vfs/directory_nodes.h"

namespace ridge {

// How long the kernel uses a reply that a lease covers.
inline constexpr Duration kLeasedNameTimeout = 100ms;
inline constexpr Duration kLeasedAttributeTimeout = 300ms;
// From the check of a lease to the last moment at which the reply to a getattr may have that timeout.
inline constexpr Duration kLeasedReplyDelay = 50ms;
// The shard must wait this long after that check. The rest is for a caller that is preempted after its reply.
inline constexpr Duration kMinLeaseGraceTime = 800ms;

// Identifies a request to its KernelChannel, until the reply.
using RequestHandle = void*;

// The header of a request.
struct KernelRequest {
  RequestHandle handle = nullptr;
  NodeId node_id = 0;   // For a request on a name, that of the directory.
  pid_t thread_id = 0;  // Zero without a caller, and for a caller in another PID namespace.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t umask = 0;      // Only in a request that creates an inode.
  uint64_t writer_id = 0;  // The lock owner of a write.
};

// An open file description, in a request or in the reply to its open.
struct FileInfo {
  int flags = 0;  // Those of open(2).
  uint64_t handle_id = 0;
  uint64_t lock_owner_id = 0;
  // These three are only in replies.
  bool should_keep_pages = false;
  bool should_skip_flush = false;
  bool uses_direct_io = false;
};

struct EntryReply {
  const Attributes& attributes;
  NodeId node_id = to_integer(attributes.inode_id);
  uint32_t generation = 0;
  // Otherwise the name and the attributes expire at once, because a paused or partitioned mount could not
  // invalidate them.
  bool is_permanent = false;
  bool is_name_leased = false;  // The name, but not the attributes, gets kLeasedNameTimeout.
};

class InterruptHandler {
 public:
  // The caller has got a signal. It must not send the reply before it returns.
  virtual void handle_interrupt() = 0;

 protected:
  ~InterruptHandler() = default;
};

// Carries the replies to the kernel. Each request gets exactly one. The functions that return a bool return
// false if the kernel did not get the reply. The caller's thread applies a reply whenever it next runs.
class KernelChannel {
 public:
  virtual ~KernelChannel() = default;

  // It calls `handler` at once if the request is already interrupted. Null removes the handler.
  virtual void set_interrupt_handler(RequestHandle request, InterruptHandler* handler) = 0;

  // An `error_number` of zero is success.
  virtual bool send_status(RequestHandle request, int error_number) = 0;
  // They expire at once.
  virtual bool send_attributes(RequestHandle request, const Attributes& attributes) = 0;
  // They get kLeasedAttributeTimeout only if the kernel receives the reply by `deadline`.
  virtual bool send_leased_attributes(RequestHandle request, const Attributes& attributes,
                                      TimePoint deadline) = 0;
  virtual bool send_entry(RequestHandle request, const EntryReply& entry) = 0;
  // For a lookup. The name is absent for kLeasedNameTimeout.
  virtual bool send_leased_absence(RequestHandle request) = 0;
  virtual bool send_opened_file(RequestHandle request, const FileInfo& info) = 0;
  virtual bool send_created_file(RequestHandle request, const Attributes& attributes,
                                 const FileInfo& info) = 0;
  virtual bool send_symlink_target(RequestHandle request, const std::string& target) = 0;
  virtual bool send_written_size(RequestHandle request, size_t size) = 0;
  virtual bool send_offset(RequestHandle request, uint64_t offset) = 0;
  // Its mode is kUnlocked if no lock conflicts.
  virtual bool send_lock(RequestHandle request, const FileLock& lock) = 0;
  virtual bool send_space(RequestHandle request, const SpaceReport& report) = 0;
  virtual bool send_xattr_size(RequestHandle request, size_t size) = 0;
  // For extended attributes, and for the output of encode_directory_entry().
  virtual bool send_bytes(RequestHandle request, std::string_view bytes) = 0;
  // For a read. run_bulk_work() may call it.
  virtual void send_data(RequestHandle request, const ByteChain& data) = 0;

  // These two are for a reply that can wait for locked pages, and so for the event loop.
  virtual Task<> send_data_from_helper(RequestHandle request, ByteChain data) = 0;
  virtual void send_status_from_helper(RequestHandle request, int error_number) = 0;

  // Returns the size of the entry, and stores it only if `output` has that size.
  virtual size_t encode_directory_entry(std::span<char> output, const std::string& name, InodeId inode_id,
                                        FileType type, off_t next_offset) = 0;
};

}  // namespace ridge
