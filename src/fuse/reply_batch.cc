#include "fuse/reply_batch.h"

#include <liburing.h>
#include <unistd.h>

#include <algorithm>

namespace ridge {

ReplyBatch::ReplyBatch(int descriptor, bool is_io_uring_enabled)
    : descriptor_(descriptor), should_create_ring_(is_io_uring_enabled) {}

ReplyBatch::~ReplyBatch() {
  flush_replies();
  close_ring();
}

bool ReplyBatch::offer_reply(std::span<const iovec> vectors) {
  size_t size = 0;
  for (const iovec& vector : vectors) size += vector.iov_len;
  if (size > kMaxReplySize) return false;
  if (reply_count_ == kMaxReplyCount) flush_replies();
  Reply& reply = replies_[reply_count_++];
  reply.size = size;
  char* end = reply.bytes.data();
  for (const iovec& vector : vectors)
    end = std::copy_n(static_cast<const char*>(vector.iov_base), vector.iov_len, end);
  if (flusher_.size() == 0) flusher_.spawn(flush_after_pass());
  return true;
}

void ReplyBatch::flush_replies() {
  const std::span replies = std::span(replies_).first(std::exchange(reply_count_, 0));
  if (replies.size() > 1) {
    if (submit_replies(replies)) return;
    close_ring();
  }
  // The kernel refuses the second reply to a request with ENOENT.
  for (const Reply& reply : replies) std::ignore = ::write(descriptor_, reply.bytes.data(), reply.size);
}

// Returns false if a reply may not have been written.
bool ReplyBatch::submit_replies(std::span<const Reply> replies) {
  if (std::exchange(should_create_ring_, false)) {
    ring_ = std::make_unique<io_uring>();
    if (io_uring_queue_init(kMaxReplyCount, ring_.get(), 0) != 0) ring_.reset();
  }
  if (ring_ == nullptr) return false;
  for (const Reply& reply : replies)
    io_uring_prep_write(io_uring_get_sqe(ring_.get()), descriptor_, reply.bytes.data(), reply.size, 0);
  const int submitted_count = io_uring_submit(ring_.get());
  bool are_all_written = submitted_count == std::ssize(replies);
  // The descriptor does not block, so the writes have normally completed during their submission.
  for (int completed_count = 0; completed_count < submitted_count;) {
    io_uring_cqe* completion = nullptr;
    const int status = io_uring_wait_cqe(ring_.get(), &completion);
    if (status == -EINTR) continue;
    if (status != 0) return false;
    are_all_written &= completion->res >= 0 || completion->res == -ENOENT;
    io_uring_cqe_seen(ring_.get(), completion);
    ++completed_count;
  }
  return are_all_written;
}

void ReplyBatch::close_ring() {
  if (ring_ != nullptr) io_uring_queue_exit(ring_.get());
  ring_.reset();
}

Task<> ReplyBatch::flush_after_pass() {
  co_await yield_now();
  flush_replies();
}

}  // namespace ridge
