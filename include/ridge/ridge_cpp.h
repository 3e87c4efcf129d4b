// The C++17 interface of RidgeFS: owning wrappers of ridge.h, which has the contracts. A failure throws
// Error.
#pragma once

#include <fcntl.h>

#include <cerrno>
#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "ridge/ridge.h"

namespace ridgefs {

class Error : public std::runtime_error {
 public:
  Error(int error_number, const char* message) : std::runtime_error(message), error_number_(error_number) {}
  // Returns a positive errno value.
  int get_error_number() const { return error_number_; }

 private:
  int error_number_;
};

namespace internal {

inline int64_t check_status(int64_t status) {
  if (status < 0) throw Error(static_cast<int>(-status), ridge_get_error_message());
  return status;
}

template <auto Function>
struct Deleter {
  template <typename T>
  void operator()(T* object) const {
    Function(object);
  }
};

}  // namespace internal

class Result {
 public:
  explicit Result(ridge_result* result) : result_(result) {}

  const ridge_result* operator->() const { return result_.get(); }
  void throw_if_failed() const {
    if (result_->error_number != 0) throw Error(result_->error_number, result_->error_message);
  }
  // Valid for as long as this object.
  std::string_view get_data() const {
    throw_if_failed();
    const void* data = ridge_get_data(result_.get());
    if (data == nullptr) throw std::bad_alloc();
    return {static_cast<const char*>(data), result_->data_size};
  }
  void copy_data(void* destination) const { ridge_copy_data(result_.get(), destination); }

 private:
  std::unique_ptr<ridge_result, internal::Deleter<ridge_free_result>> result_;
};

// These keep pointers to their arguments.
inline ridge_request make_request(ridge_operation operation, const char* path, uint32_t flags = 0) {
  ridge_request request{};
  request.operation = operation;
  request.flags = flags;
  request.path = path;
  return request;
}
inline ridge_request make_put_request(const char* path, std::string_view data, uint32_t flags = 0) {
  ridge_request request = make_request(RIDGE_PUT, path, flags);
  request.data = data.data();
  request.size = data.size();
  return request;
}

// The destructor cancels the unfinished requests.
class Queue {
 public:
  explicit Queue(ridge_queue* queue) : queue_(queue) {}

  void submit(const ridge_request* requests, size_t request_count) {
    internal::check_status(ridge_submit(queue_.get(), requests, request_count));
  }
  void submit(const std::vector<ridge_request>& requests) { submit(requests.data(), requests.size()); }

  // The results include those of failed requests.
  std::vector<Result> wait(size_t result_count,
                           std::chrono::milliseconds timeout = std::chrono::milliseconds(-1)) {
    std::vector<ridge_result*> pointers(result_count);
    std::vector<Result> results;
    results.reserve(result_count);
    pointers.resize(static_cast<size_t>(
        internal::check_status(ridge_wait(queue_.get(), pointers.data(), result_count, timeout.count()))));
    for (ridge_result* pointer : pointers) results.emplace_back(pointer);
    return results;
  }

 private:
  std::unique_ptr<ridge_queue, internal::Deleter<ridge_free_queue>> queue_;
};

// Call close() to learn whether the writes were saved: the destructor closes too, but cannot report a
// failure, so it flags the file; see `ridge lost list`.
class File {
 public:
  explicit File(ridge_file* file) : file_(file) {}

  size_t read(void* buffer, size_t size, uint64_t offset) {
    return static_cast<size_t>(internal::check_status(ridge_read(file_.get(), buffer, size, offset)));
  }
  void write(std::string_view data, uint64_t offset) {
    internal::check_status(ridge_write(file_.get(), data.data(), data.size(), offset));
  }
  void truncate(uint64_t size) { internal::check_status(ridge_truncate(file_.get(), size)); }
  void punch_hole(uint64_t offset, uint64_t size) {
    internal::check_status(ridge_punch_hole(file_.get(), offset, size));
  }
  // Returns nullopt for ENXIO.
  std::optional<uint64_t> seek(uint64_t offset, int whence) {
    const int64_t position = ridge_seek(file_.get(), offset, whence);
    if (position == -ENXIO) return std::nullopt;
    return static_cast<uint64_t>(internal::check_status(position));
  }
  ridge_attributes get_attributes() {
    ridge_attributes attributes{};
    internal::check_status(ridge_get_attributes(file_.get(), &attributes));
    return attributes;
  }
  void sync() { internal::check_status(ridge_sync(file_.get())); }
  void publish() { internal::check_status(ridge_publish(file_.get())); }
  void put_unnamed() { internal::check_status(ridge_put_unnamed(file_.get())); }
  void stop_reporting() { internal::check_status(ridge_stop_reporting(file_.get())); }
  void close() { internal::check_status(ridge_close(file_.release())); }

 private:
  static void close_without_report(ridge_file* file) {
    ridge_stop_reporting(file);
    ridge_close(file);
  }

  std::unique_ptr<ridge_file, internal::Deleter<close_without_report>> file_;
};

// Its files and queues may outlive it.
class Client {
 public:
  explicit Client(const ridge_options& options = {}) {
    ridge_client* client = nullptr;
    internal::check_status(ridge_connect(&options, &client));
    client_.reset(client);
  }

  Result execute(const ridge_request& request) {
    ridge_result* result = nullptr;
    internal::check_status(ridge_execute(client_.get(), &request, &result));
    return Result(result);
  }
  void put(const std::string& path, std::string_view data, uint32_t flags = 0) {
    execute(make_put_request(path.c_str(), data, flags));
  }
  std::string get(const std::string& path) {
    const Result result = execute(make_request(RIDGE_GET, path.c_str()));
    std::string data(result->data_size, '\0');
    result.copy_data(data.data());
    return data;
  }

  Queue create_queue() {
    ridge_queue* queue = nullptr;
    internal::check_status(ridge_create_queue(client_.get(), &queue));
    return Queue(queue);
  }
  File open(const std::string& path, int flags = O_RDONLY, uint32_t mode = 0666,
            int (*should_cancel)(void* context) = nullptr, void* context = nullptr) {
    ridge_file* file = nullptr;
    internal::check_status(
        ridge_open_cancellable(client_.get(), path.c_str(), flags, mode, should_cancel, context, &file));
    return File(file);
  }
  File open_unnamed(const std::string& path, uint32_t mode = 0666) {
    ridge_file* file = nullptr;
    internal::check_status(ridge_open_unnamed(client_.get(), path.c_str(), mode, &file));
    return File(file);
  }

 private:
  std::unique_ptr<ridge_client, internal::Deleter<ridge_disconnect>> client_;
};

}  // namespace ridgefs
