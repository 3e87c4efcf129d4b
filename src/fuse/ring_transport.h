#pragma once

// An experiment: FUSE over io_uring (Linux 6.14). It has a fixed number of entries for each CPU, so that many
// waiting requests stall the others, and it replies only on the loop's thread.

#include <absl/container/flat_hash_map.h>
#include <liburing.h>
#include <linux/fuse.h>
#include <sys/sysinfo.h>

#include <cstring>
#include <deque>

#include "base/assertion.h"
#include "runtime/real/real_runtime.h"

namespace ridge {

class RingTransport {
 public:
  static constexpr uint64_t kInitFlag = uint64_t{1} << 41;

  RingTransport(int descriptor, std::function<void(char*, size_t)> dispatch)
      : descriptor_(descriptor), dispatch_(std::move(dispatch)) {
    RIDGE_ASSERT(io_uring_queue_init(1024, &ring_, IORING_SETUP_SQE128) == 0, "io_uring_queue_init failed");
    for (int index = 0; index < get_nprocs_conf() * kQueueDepth; ++index) {
      Entry& entry = entries_.emplace_back();
      entry.queue_id = index / kQueueDepth;
      entry.vectors = {{{&entry.header, sizeof(entry.header)}, {entry.get_payload(), kMiB}}};
      queue_command(entry, 1);
    }
    io_uring_submit(&ring_);
    tasks_.spawn(receive_requests());
    tasks_.spawn(submit_replies());
  }
  ~RingTransport() {
    tasks_.cancel_all();
    io_uring_queue_exit(&ring_);
  }

  // Returns false if the request did not come from the ring.
  bool send_reply(const iovec* vectors, int count) {
    auto request = requests_.extract(static_cast<fuse_out_header*>(vectors[0].iov_base)->unique);
    if (request.empty()) return false;
    Entry& entry = *request.mapped();
    std::memcpy(entry.header.common.data(), vectors[0].iov_base, vectors[0].iov_len);
    entry.header.payload_size = 0;
    for (const iovec& vector : std::span(vectors + 1, count - 1)) {
      std::memcpy(entry.get_payload() + entry.header.payload_size, vector.iov_base, vector.iov_len);
      entry.header.payload_size += vector.iov_len;
    }
    queue_command(entry, 2);
    reply_queued_.notify_all();
    return true;
  }

 private:
  static constexpr int kQueueDepth = 8;
  struct Entry {
    char* get_payload() const { return buffer.data() + 4 * kKiB; }

    struct {
      std::array<char, 128> common, operation;
      uint64_t flags, commit_id;
      uint32_t payload_size, padding;
      uint64_t reserved;
    } header{};
    Buffer buffer{kMiB + 4 * kKiB};
    std::array<iovec, 2> vectors{};
    uint64_t queue_id = 0;
  };

  void queue_command(Entry& entry, uint32_t command) {
    io_uring_sqe* submission = io_uring_get_sqe(&ring_);
    std::memset(submission, 0, 128);
    io_uring_prep_rw(IORING_OP_URING_CMD, submission, descriptor_, entry.vectors.data(), 2, command);
    io_uring_sqe_set_data(submission, &entry);
    const std::array<uint64_t, 3> arguments = {0, entry.header.commit_id, entry.queue_id};
    std::memcpy(reinterpret_cast<char*>(submission) + 48, arguments.data(), sizeof(arguments));
  }

  Task<> submit_replies() {
    while (true) {
      co_await reply_queued_.wait();
      io_uring_submit(&ring_);
    }
  }

  Task<> receive_requests() {
    Result<DescriptorWatcher> watcher = DescriptorWatcher::create(ring_.ring_fd);
    for (io_uring_cqe* completion = nullptr;; co_await watcher->wait_readable()) {
      while (io_uring_peek_cqe(&ring_, &completion) == 0) {
        Entry& entry = *static_cast<Entry*>(io_uring_cqe_get_data(completion));
        if (completion->res < 0) co_return;
        io_uring_cqe_seen(&ring_, completion);
        const auto& header = *reinterpret_cast<fuse_in_header*>(entry.header.common.data());
        const size_t prefix_size = header.len - entry.header.payload_size;
        char* request = entry.get_payload() - prefix_size;
        std::memcpy(request, &header, sizeof(header));
        std::memcpy(request + sizeof(header), entry.header.operation.data(), prefix_size - sizeof(header));
        requests_[header.unique] = &entry;
        dispatch_(request, header.len);
      }
    }
  }

  int descriptor_;
  std::function<void(char*, size_t)> dispatch_;
  io_uring ring_{};
  std::deque<Entry> entries_;
  absl::flat_hash_map<uint64_t, Entry*> requests_;
  Condition reply_queued_;
  TaskGroup tasks_;
};

}  // namespace ridge
