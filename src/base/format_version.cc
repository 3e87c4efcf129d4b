#include "base/format_version.h"

namespace ridge {

#ifdef RIDGE_NEXT_RELEASE
const uint32_t kMaxFormatVersion = 7;
#else
const uint32_t kMaxFormatVersion = 6;
#endif

Status check_format_version(std::string_view subject, uint32_t version, uint32_t max_version) {
  if (version <= max_version) return {};
  return make_error(ErrorCode::kProtocol,
                    "{} has format version {}, but this program supports {}; upgrade the program", subject,
                    version, max_version);
}

}  // namespace ridge
