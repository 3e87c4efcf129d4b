#include "runtime/real/disk_queue.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <liburing.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/assertion.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

// The largest ring that fits in two pages, which count against the locked-memory limit of the user.
constexpr uint32_t kSubmissionQueueSize = 64;
constexpr uint32_t kCompletionQueueSize = 2 * kSubmissionQueueSize;
// With this many bytes pending, one thread that submits or copies them would limit a fast device.
constexpr uint64_t kParallelTransferBytes = 6 * kMiB;
constexpr uint32_t kParallelThreadCount = 6;
constexpr Duration kRetryDelay = 10ms;
constexpr int kMaxRetryCount = 100;

using IoVectors = absl::InlinedVector<iovec, 4>;

IoVectors make_io_vectors(const ByteChain& memory) {
  IoVectors vectors;
  for (const Bytes& slice : memory.get_slices())
    vectors.push_back({const_cast<char*>(slice.data()), slice.size()});
  return vectors;
}

int64_t execute_blocking(const DiskTransfer& transfer) {
  const IoVectors vectors = make_io_vectors(transfer.memory);
  const ssize_t length = (transfer.is_write ? ::pwritev2 : ::preadv2)(
      transfer.file->get(), vectors.data(), static_cast<int>(vectors.size()),
      static_cast<off_t>(transfer.offset), transfer.flags);
  return length < 0 ? -errno : length;
}

}  // namespace

class DiskQueue::Ring {
 public:
  static Result<std::unique_ptr<Ring>> create() {
    io_uring ring{};
    if (const int status = io_uring_queue_init(kSubmissionQueueSize, &ring, 0); status < 0) {
      return make_system_error(-status, "io_uring_setup");
    }
    auto result = std::make_unique<Ring>(ring);
    RIDGE_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(ring.ring_fd));
    result->tasks_.spawn(result->receive_completions(std::move(watcher)));
    return result;
  }

  explicit Ring(const io_uring& ring) : ring_(ring) {}

  ~Ring() {
    tasks_.cancel_all();
    while (in_flight_count_ > 0) {
      io_uring_submit_and_wait(&ring_, 1);
      complete_operations();
    }
    io_uring_queue_exit(&ring_);
  }

  Task<int64_t> execute(DiskTransfer transfer) {
    const auto operation = std::make_shared<Operation>();
    operation->permit = co_await completion_slots_.acquire();
    operation->vectors = make_io_vectors(transfer.memory);
    operation->transfer = std::move(transfer);
    io_uring_sqe* entry = nullptr;
    while ((entry = io_uring_get_sqe(&ring_)) == nullptr) {
      if (io_uring_submit(&ring_) <= 0) co_await sleep_for(kSubmitRetryDelay);
    }
    io_uring_prep_rw(operation->transfer.is_write ? IORING_OP_WRITEV : IORING_OP_READV, entry,
                     operation->transfer.file->get(), operation->vectors.data(), operation->vectors.size(),
                     operation->transfer.offset);
    entry->rw_flags = operation->transfer.flags;
    // An inline submission blocks this thread while the device's queue is full, for seconds under a burst.
    // See journal/005-overload.md.
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    io_uring_sqe_set_data(entry, operation.get());
    operation->kernel_reference = operation;
    ++in_flight_count_;
    co_await operation->finished.wait();
    co_return operation->result;
  }

  void submit_queued_operations() {
    if (io_uring_sq_ready(&ring_) == 0) return;
    io_uring_submit(&ring_);
    complete_operations();
    // The kernel was out of memory. The loop calls this function again after the timer has woken it.
    if (io_uring_sq_ready(&ring_) > 0 && tasks_.size() == 1) tasks_.spawn(wait_for_retry());
  }

  void set_max_worker_count(uint32_t max_worker_count) {
    std::array<uint32_t, 2> counts = {max_worker_count, max_worker_count};
    io_uring_register_iowq_max_workers(&ring_, counts.data());
  }

 private:
  static constexpr Duration kSubmitRetryDelay = 1ms;

  struct Operation {
    Semaphore::Permit permit;
    DiskTransfer transfer;
    IoVectors vectors;
    int64_t result = 0;
    Event finished;
    std::shared_ptr<Operation> kernel_reference;
  };

  static Task<> wait_for_retry() { co_await sleep_for(kSubmitRetryDelay); }

  Task<> receive_completions(DescriptorWatcher watcher) {
    while (true) {
      co_await watcher.wait_readable();
      complete_operations();
    }
  }

  void complete_operations() {
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      const auto operation =
          std::move(static_cast<Operation*>(io_uring_cqe_get_data(completion))->kernel_reference);
      operation->result = completion->res;
      operation->finished.set();
      io_uring_cqe_seen(&ring_, completion);
      --in_flight_count_;
    }
  }

  io_uring ring_;
  Semaphore completion_slots_{kCompletionQueueSize};
  size_t in_flight_count_ = 0;
  TaskGroup tasks_;
};

DiskQueue::DiskQueue(bool is_io_uring_enabled, KernelWorkerLimit& worker_limit)
    : should_create_ring_(is_io_uring_enabled), worker_limit_(worker_limit) {}

DiskQueue::~DiskQueue() = default;

void DiskQueue::create_ring() {
  Result<std::unique_ptr<Ring>> ring = Ring::create();
  if (!ring) return spdlog::info("disk I/O uses helper threads: {}", ring.error().message);
  ring_ = std::move(*ring);
  // Each transfer of the other rings may occupy a worker for ever.
  raise_max_thread_count(1 + worker_limit_.ring_count++ * kCompletionQueueSize);
}

Task<int64_t> DiskQueue::execute(DiskTransfer transfer) {
  if (std::exchange(should_create_ring_, false)) create_ring();
  pending_bytes_ += transfer.memory.size();
  const absl::Cleanup finish = [&] { pending_bytes_ -= transfer.memory.size(); };
  if (pending_bytes_ >= kParallelTransferBytes) raise_max_thread_count(kParallelThreadCount);
  for (int retry_count = 0;; ++retry_count) {
    auto attempt = ring_ ? ring_->execute(transfer)
                         : thread_pool_.run([transfer] { return execute_blocking(transfer); });
    const int64_t result = co_await attempt;
    // These errors do not come from the device, and the retry repeats the whole transfer. io_uring gives
    // ECANCELED if it cannot start a worker thread.
    if ((result != -EINTR && result != -EAGAIN && result != -ENOMEM && result != -ECANCELED) ||
        retry_count == kMaxRetryCount)
      co_return result;
    co_await sleep_for(kRetryDelay);
  }
}

void DiskQueue::submit_queued_transfers() {
  if (ring_) ring_->submit_queued_operations();
}

void DiskQueue::raise_max_thread_count(uint32_t max_thread_count) {
  if (!ring_) return thread_pool_.raise_max_thread_count(max_thread_count);
  if (max_thread_count <= worker_limit_.worker_count) return;
  worker_limit_.worker_count = max_thread_count;
  ring_->set_max_worker_count(max_thread_count);
}

}  // namespace ridge
