#pragma once

#include <exception>

namespace ridge {

// Receives an exception that has left a Task. If it returns true, the caller of that Task never resumes, so
// the handler must have it cancelled. If it returns false, the process terminates.
using ExceptionHandler = bool (*)(const std::exception& exception);

// Applies to all threads.
void set_exception_handler(ExceptionHandler handler);

}  // namespace ridge
