// The functions of ridge.h that run requests on paths.

#include <condition_variable>
#include <deque>
#include <mutex>

#include "api/boundary.h"
#include "api/path_request.h"

using namespace ridge;

struct ridge_queue {
  // Bounds the number of unfinished requests, by charging each this much besides its data.
  static constexpr uint64_t kRequestOverheadBytes = 16 * kKiB;
  // Requests are handed to the loop thread in groups, so that it starts while the rest are still being
  // copied.
  static constexpr uint64_t kGroupBytes = 8 * kMiB;

  using RequestGroup = std::vector<std::unique_ptr<PathRequest>>;

  static uint64_t get_charged_bytes(const PathRequest& request) {
    return request.get_input_bytes() + kRequestOverheadBytes;
  }

  void start_group(RequestGroup group, uint64_t charged_bytes) {
    std::unique_lock lock(mutex);
    space_released.wait(lock, [this] { return unfinished_bytes <= thread->get_write_buffer_bytes(); });
    unfinished_bytes += charged_bytes;
    lock.unlock();
    thread->post([this, group = std::move(group)]() mutable {
      for (std::unique_ptr<PathRequest>& request : group) tasks.spawn(run_request(std::move(request)));
    });
  }

  Task<> run_request(std::unique_ptr<PathRequest> request) {
    const uint64_t charged_bytes = get_charged_bytes(*request);
    co_await request->execute(*thread);
    const std::scoped_lock lock(mutex);
    results.push_back(std::move(request));
    unfinished_bytes -= charged_bytes;
    if (unfinished_bytes <= thread->get_write_buffer_bytes()) space_released.notify_all();
    if (unfinished_bytes == 0 || results.size() >= awaited_result_count) {
      awaited_result_count = SIZE_MAX;
      results_added.notify_all();
    }
  }

  Task<Status> cancel_requests() {
    tasks.cancel_all();
    co_return {};
  }

  const std::shared_ptr<ClientThread> thread;
  std::mutex mutex;
  std::condition_variable space_released;
  std::condition_variable results_added;
  uint64_t unfinished_bytes = 0;
  size_t awaited_result_count = SIZE_MAX;  // The least that a waiting thread needs.
  std::deque<std::unique_ptr<PathRequest>> results;
  TaskGroup tasks;  // For the loop thread only.
};

namespace {

constexpr int64_t kMaxWaitMs = int64_t{100} * 365 * 24 * 3600 * 1000;

void release_unused_data(std::span<const ridge_request> requests) {
  for (const ridge_request& request : requests) {
    if (request.release_data != nullptr) request.release_data(request.release_context);
  }
}

Task<Status> execute_request(ClientThread& thread, PathRequest& request) {
  co_await request.execute(thread);
  co_return {};
}

}  // namespace

int ridge_execute(ridge_client* client, const ridge_request* request, ridge_result** result) {
  if (result != nullptr) *result = nullptr;
  if (request == nullptr) return report_null_argument("request");
  std::unique_ptr<PathRequest> owned_request;
  const int status = call_with_object(client, [&] {
    owned_request = std::make_unique<PathRequest>(*request, get_umask_for_requests({request, 1}));
    (void)client->thread->run_task([&] { return execute_request(*client->thread, *owned_request); });
    if (owned_request->error_number == 0) return 0;
    return report_failure(owned_request->error_number, owned_request->error_message);
  });
  if (!owned_request) release_unused_data({request, 1});
  if (status == 0 && result != nullptr) *result = owned_request.release();
  return status;
}

int ridge_put(ridge_client* client, const char* path, const void* data, size_t size) {
  const ridge_request request{.operation = RIDGE_PUT, .path = path, .size = size, .data = data};
  return ridge_execute(client, &request, nullptr);
}

int ridge_get(ridge_client* client, const char* path, ridge_result** result) {
  const ridge_request request{.operation = RIDGE_GET, .path = path};
  return ridge_execute(client, &request, result);
}

void ridge_copy_data(const ridge_result* result, void* destination) {
  static_cast<const PathRequest*>(result)->get_output().copy_to(static_cast<char*>(destination));
}

const void* ridge_get_data(ridge_result* result) {
  const void* data = nullptr;
  catch_exceptions([&] {
    data = static_cast<PathRequest*>(result)->get_joined_output().data();
    return 0;
  });
  return data;
}

void ridge_free_result(ridge_result* result) { delete static_cast<PathRequest*>(result); }

int ridge_create_queue(ridge_client* client, ridge_queue** queue) {
  return call_with_object(client, [&] {
    if (queue == nullptr) return report_null_argument("queue");
    *queue = new ridge_queue{client->thread};
    return 0;
  });
}

int ridge_submit(ridge_queue* queue, const ridge_request* requests, size_t request_count) {
  if (requests == nullptr && request_count > 0) return report_null_argument("requests");
  std::span<const ridge_request> remaining(requests, request_count);
  const int status = call_with_object(queue, [&] {
    const uint32_t umask = get_umask_for_requests(remaining);
    while (!remaining.empty()) {
      ridge_queue::RequestGroup group;
      uint64_t charged_bytes = 0;
      while (!remaining.empty() && charged_bytes < ridge_queue::kGroupBytes) {
        auto request = std::make_unique<PathRequest>(remaining.front(), umask);
        remaining = remaining.subspan(1);
        charged_bytes += ridge_queue::get_charged_bytes(*request);
        group.push_back(std::move(request));
      }
      queue->start_group(std::move(group), charged_bytes);
    }
    return 0;
  });
  release_unused_data(remaining);
  return status;
}

int64_t ridge_wait(ridge_queue* queue, ridge_result** results, size_t capacity, int64_t timeout_ms) {
  return call_with_object(queue, [&]() -> int64_t {
    if (results == nullptr && capacity > 0) return report_null_argument("results");
    const std::chrono::milliseconds timeout(timeout_ms < 0 ? kMaxWaitMs : std::min(timeout_ms, kMaxWaitMs));
    std::unique_lock lock(queue->mutex);
    queue->results_added.wait_for(lock, timeout, [&] {
      if (queue->unfinished_bytes == 0 || queue->results.size() >= capacity) return true;
      queue->awaited_result_count = std::min(queue->awaited_result_count, capacity);
      return false;
    });
    size_t result_count = 0;
    for (; result_count < capacity && !queue->results.empty(); queue->results.pop_front()) {
      results[result_count++] = queue->results.front().release();
    }
    return static_cast<int64_t>(result_count);
  });
}

void ridge_free_queue(ridge_queue* queue) {
  if (queue == nullptr || !queue->thread->is_running()) return;
  catch_exceptions([queue] {
    (void)queue->thread->run_task([queue] { return queue->cancel_requests(); });
    delete queue;
    return 0;
  });
}
