#include "runtime/exception_handler.h"

#include <atomic>

#include "runtime/task.h"

namespace ridge {
namespace {

std::atomic<ExceptionHandler> exception_handler = nullptr;

}  // namespace

void set_exception_handler(ExceptionHandler handler) { exception_handler = handler; }

void task_internal::handle_exception() noexcept {
  try {
    throw;
  } catch (const std::exception& exception) {
    const ExceptionHandler handler = exception_handler;
    if (handler == nullptr || !handler(exception)) std::terminate();
  }
}

}  // namespace ridge
