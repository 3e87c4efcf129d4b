#pragma once

#include <sys/uio.h>

#include <array>
#include <memory>
#include <span>

#include "runtime/task_group.h"

struct io_uring;  // NOLINT(readability-identifier-naming)

namespace ridge {

// Collects the small replies of one pass of the event loop, and writes them with one system call. On a host
// without idle CPUs, each reply would otherwise let its caller preempt the mount, which then handles the next
// request with cold caches (journal/682-batched-replies.md). For the kernel, a collected reply is like one
// whose caller has not run yet.
class ReplyBatch {
 public:
  static constexpr size_t kMaxReplySize = 256;
  static constexpr size_t kMaxReplyCount = 16;

  // `descriptor` is /dev/fuse, and must outlive this object. Without io_uring each reply is one write(2).
  explicit ReplyBatch(int descriptor, bool is_io_uring_enabled = true);
  ReplyBatch(const ReplyBatch&) = delete;
  ~ReplyBatch();

  // The reply is written after the coroutines that are ready now. Returns false if it is too large.
  bool offer_reply(std::span<const iovec> vectors);
  void flush_replies();

 private:
  struct Reply {
    size_t size = 0;
    std::array<char, kMaxReplySize> bytes;
  };

  bool submit_replies(std::span<const Reply> replies);
  void close_ring();
  Task<> flush_after_pass();

  const int descriptor_;
  bool should_create_ring_;
  std::unique_ptr<io_uring> ring_;
  size_t reply_count_ = 0;
  TaskGroup flusher_;
  std::array<Reply, kMaxReplyCount> replies_{};
};

}  // namespace ridge
