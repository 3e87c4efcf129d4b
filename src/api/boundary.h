#pragma once

// What the functions of ridge.h share.

#include <memory>
#include <new>
#include <string>
#include <system_error>

#include "api/client_thread.h"
#include "ridge/ridge.h"

struct ridge_client {
  std::shared_ptr<ridge::ClientThread> thread;
};

namespace ridge {

// Sets the calling thread's error message, and returns the negated errno value.
int report_failure(int error_number, std::string_view message) noexcept;
inline int report_failure(const Error& error) {
  return report_failure(get_error_number(error.code), error.message);
}
inline int report_status(const Status& status) { return status ? 0 : report_failure(status.error()); }
int report_null_argument(std::string_view name);
int report_stopped_library() noexcept;
int report_inherited_client() noexcept;

// Returns `function()`, with exceptions converted to failures.
template <typename Function>
auto catch_exceptions(Function function) noexcept -> decltype(function()) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return report_failure(ENOMEM, "out of memory");
  } catch (const std::exception& exception) {
    return report_failure(EIO, exception.what());
  }
}

// The same, if `object` (a client, file or queue) is usable in this process.
template <typename Object, typename Function>
auto call_with_object(Object* object, Function function) noexcept -> decltype(function()) {
  if (object == nullptr) return report_failure(EBADF, "the client, file or queue is NULL or closed");
  if (object->thread->is_inherited()) return report_inherited_client();
  if (ClientThread::have_all_stopped()) return report_stopped_library();
  return catch_exceptions(std::move(function));
}

// Removes the prefix "ridge:".
std::string parse_path(std::string_view path);
ridge_attributes export_attributes(const Attributes& attributes);

}  // namespace ridge
