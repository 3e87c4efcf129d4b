#pragma once

#include <fmt/core.h>

#include <boost/system/result.hpp>
#include <cstdint>
#include <string>
#include <utility>

namespace ridge {

// The values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  kInternal = 0,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kNotDirectory,
  kIsDirectory,
  kNotEmpty,
  kNameTooLong,
  kSymlinkLoop,
  kTooManyLinks,
  kTooLarge,          // A size or count is past a stated limit.
  kNoAttribute,       // The extended attribute does not exist.
  kPermissionDenied,  // EACCES.
  kNotPermitted,      // EPERM.
  kUnauthenticated,   // Wrong key, revoked key or wrong cluster. A retry cannot succeed.
  kNoSpace,
  kWouldBlock,   // A lock is held by another owner.
  kInterrupted,  // The caller cancelled the operation.
  kStaleHandle,  // The inode no longer exists.
  kUnsupported,
  kRefused,          // A layout rule forbids the change. Nothing was changed.
  kConflict,         // The condition of a conditional change no longer holds. Nothing was changed.
  kBusy,             // Backpressure. Nothing was changed; retry later.
  kNotLeader,        // Ask another replica. The request may or may not have taken effect.
  kSessionExpired,   // The shard no longer knows the session.
  kGrantClosed,      // The blob ids can no longer be committed; write the blobs again with new ids.
  kTimeout,          // The request may or may not have taken effect.
  kUnreachable,      // The request may or may not have taken effect.
  kProtocol,         // A malformed message or an unknown format version.
  kIo,               // A system call failed.
  kCorrupt,          // A checksum does not match.
  kDataUnavailable,  // No reachable blob holds the current bytes.
  kWrongShard,       // The name belongs to another partition of its directory. Nothing was changed.
  kQuotaExceeded,    // EDQUOT. Nothing was changed.
  kStalePath,        // A cached directory of the path may be outdated. Nothing was changed.
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  // Names the object, the values and, where possible, the remedy. Lower case, no final period.
  std::string message;
};

// A value or an Error, with the interface of boost::system::result: test it, then use * or ->.
template <typename T>
struct [[nodiscard]] Result : boost::system::result<T, Error> {
  using boost::system::result<T, Error>::result;

  bool has_error_code(ErrorCode code) const { return this->has_error() && this->error().code == code; }
};

// `return {};` and `co_return {};` report success.
using Status = Result<void>;

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns `error` with the message "<context>: <message>".
Error add_context(Error error, std::string_view context);

// Returns the error for a failed system call, with the message "<context>: <strerror>".
Error make_system_error(int error_number, std::string_view context);

// Returns the errno value that reports `code` to an application.
int get_error_number(ErrorCode code);

}  // namespace ridge

#define RIDGE_CONCATENATE_TOKENS(left, right) left##right
#define RIDGE_CONCATENATE(left, right) RIDGE_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define RIDGE_TRY_WITH(return_keyword, ...)                              \
  do {                                                                   \
    if (auto&& ridge_status = (__VA_ARGS__); !ridge_status) [[unlikely]] \
      return_keyword ridge_status.error();                               \
  } while (false)
#define RIDGE_ASSIGN_WITH(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                 \
  if (!result) [[unlikely]]                                    \
    return_keyword result.error();                             \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Evaluates a Result and returns its error from the calling function (TRY) or coroutine (CO_TRY).
#define RIDGE_TRY(...) RIDGE_TRY_WITH(return, __VA_ARGS__)
#define RIDGE_CO_TRY(...) RIDGE_TRY_WITH(co_return, __VA_ARGS__)

// The same, and moves the value into `target`: RIDGE_CO_ASSIGN(auto reply, co_await call());
#define RIDGE_ASSIGN(target, ...) \
  RIDGE_ASSIGN_WITH(return, RIDGE_CONCATENATE(ridge_result_, __LINE__), target, __VA_ARGS__)
#define RIDGE_CO_ASSIGN(target, ...) \
  RIDGE_ASSIGN_WITH(co_return, RIDGE_CONCATENATE(ridge_result_, __LINE__), target, __VA_ARGS__)
