#include "base/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "base/allocation_failure.h"

namespace ridge {
namespace {

struct ErrorMapping {
  ErrorCode code;
  int error_number;
};

// Codes without a row map to EIO, and errno values without a row map to kIo. The first match wins.
constexpr auto kErrorMappings = std::to_array<ErrorMapping>({
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kAlreadyExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kTooLarge, EFBIG},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kPermissionDenied, EACCES},
    {ErrorCode::kUnauthenticated, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kRefused, EPERM},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kQuotaExceeded, EDQUOT},
    {ErrorCode::kWouldBlock, EAGAIN},
    {ErrorCode::kInterrupted, EINTR},
    {ErrorCode::kStaleHandle, ESTALE},
    {ErrorCode::kStalePath, ESTALE},
    {ErrorCode::kUnsupported, EOPNOTSUPP},
});

}  // namespace

Error add_context(Error error, std::string_view context) {
  return make_error(error.code, "{}: {}", context, error.message);
}

Error make_system_error(int error_number, std::string_view context) {
  const auto* mapping = std::ranges::find(kErrorMappings, error_number, &ErrorMapping::error_number);
  return make_error(mapping == kErrorMappings.end() ? ErrorCode::kIo : mapping->code, "{}: {}", context,
                    std::generic_category().message(error_number));
}

int get_error_number(ErrorCode code) {
  if (code == kOutOfMemoryCode) return ENOMEM;
  const auto* mapping = std::ranges::find(kErrorMappings, code, &ErrorMapping::code);
  return mapping == kErrorMappings.end() ? EIO : mapping->error_number;
}

}  // namespace ridge
