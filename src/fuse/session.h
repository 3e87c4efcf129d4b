#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <thread>

#include "fuse/expiring_value.h"
#include "fuse/mount.h"
#include "fuse/reply_batch.h"
#include "fuse/request_batcher.h"
#include "fuse/request_spinner.h"
#include "layout/ranges.h"
#include "vfs/stream_detector.h"

namespace ridge {

class Dispatcher;

inline constexpr size_t kMaxWriteSize = kMiB;
inline constexpr size_t kRequestBufferSize = kMaxWriteSize + 4 * kKiB;

// Drops the cached pages of `range` through `descriptor`, which is /dev/fuse. It waits for locked pages.
void send_page_invalidation(int descriptor, InodeId inode_id, ByteRange range);

// The connection to the kernel. The destructor unmounts.
class FuseSession {
 public:
  FuseSession() = default;
  FuseSession(const FuseSession&) = delete;
  ~FuseSession();

  Status mount(const MountOptions& options, Dispatcher& dispatcher, WatchdogProcess& watchdog);
  // Calls the operations until the file system is unmounted, and `report_ready` after the kernel's first
  // request.
  Task<Status> serve(std::function<void()> report_ready);

  // False if the mount was detached, moved or covered.
  bool is_at_mount_point() const;
  dev_t get_device_id() const { return device_id_; }
  const std::string& get_mount_point() const { return mount_point_; }
  int get_descriptor() const { return fuse_session_fd(session_); }
  Dispatcher& get_dispatcher() const { return *dispatcher_; }
  // Returns `bytes`, which are part of the request that is being dispatched, in memory that outlives it.
  Bytes keep_request_bytes(std::string_view bytes);
  // Writes the delayed replies, so that each thread that was answered has been woken.
  void flush_replies();

  // Returns false if the kernel does not have the inode.
  bool invalidate_attributes(InodeId inode_id) {
    return fuse_lowlevel_notify_inval_inode(session_, to_integer(inode_id), -1, 0) == 0;
  }
  // The next three are for the event loop of a mount with leases.
  // KernelCache::revoke_attributes().
  void revoke_attributes(uint64_t node_id, TimePoint deadline);
  // The kernel has the next reply when its send function returns.
  void write_next_reply_at_once() { should_write_at_once_ = true; }
  // The same for the reply to a getattr, which gets kLeasedAttributeTimeout unless it arrives after
  // `deadline`.
  void lease_next_attributes(TimePoint deadline) {
    write_next_reply_at_once();
    attribute_timeout_ = lease_words_->renew_value(deadline);
  }
  // Returns a function, for any thread, that drops the cached pages of `range`. It waits for locked pages.
  std::function<void()> prepare_page_invalidation(InodeId inode_id, ByteRange range) const;
  // The same for a function that raises the kernel's size to `size`, which must not be zero.
  std::function<void()> prepare_size_increase(InodeId inode_id, uint64_t size) const;
  // Waits until those functions have ended. Later ones do nothing. A running one would keep the connection
  // open after the unmount, with nobody to answer the request that it waits for.
  Task<> stop_page_invalidations();
  // stop_page_invalidations() waits until each copy is destroyed. Null once it has been called.
  std::shared_ptr<void> get_invalidation_token() const { return invalidation_token_; }

 private:
  struct Callbacks;

  std::function<void()> prepare_notification(std::function<void()> send_notification) const;
  bool delay_reply(uint32_t opcode, std::span<const iovec> message);
  Task<> read_requests(Buffer& buffer);
  // Returns `buffer`, or an empty one if the request has kept it.
  Buffer dispatch_request(const Buffer& buffer, size_t length);

  fuse_session* session_ = nullptr;
  Dispatcher* dispatcher_ = nullptr;
  bool is_mounted_ = false;
  std::string mount_point_;
  dev_t device_id_ = 0;
  int notification_descriptor_ = -1;                                     // The WatchdogProcess owns it.
  std::shared_ptr<char> invalidation_token_ = std::make_shared<char>();  // Each page invalidation shares it.
  std::function<void()> report_ready_;
  std::optional<Status> exit_status_;
  Buffer request_buffer_;
  StreamDetector write_streams_;
  const std::thread::id loop_thread_id_ = std::this_thread::get_id();
  double queue_length_ = 0;  // Of HostLoad, at the last wake-up.
  std::optional<RequestBatcher> batcher_;
  std::optional<ReplyBatch> reply_batch_;  // It exists while `batcher_` does.
  std::optional<RequestSpinner> spinner_;
  std::unique_ptr<ExpiringValue> lease_words_;  // Only with leases.
  char* attribute_timeout_ = nullptr;           // Of the next reply, in `lease_words_`.
  bool should_write_at_once_ = false;
  bool is_initializing_ = true;
  uint64_t init_flags_ = 0;
};

}  // namespace ridge
