#include "cli/accounts.h"

#include <grp.h>
#include <pwd.h>

#include "config/quantities.h"

namespace ridge {

Result<uint32_t> parse_user(std::string_view text) {
  if (const Result<uint32_t> user_id = parse_count(text, 0, UINT32_MAX)) return *user_id;
  if (const passwd* account = ::getpwnam(std::string(text).c_str())) return account->pw_uid;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither a uid nor a user of this host", text);
}

std::string get_user_name(uint32_t user_id) {
  const passwd* account = ::getpwuid(user_id);
  return account != nullptr ? account->pw_name : std::to_string(user_id);
}

Result<uint32_t> parse_group(std::string_view text) {
  if (const Result<uint32_t> group_id = parse_count(text, 0, UINT32_MAX)) return *group_id;
  if (const group* account = ::getgrnam(std::string(text).c_str())) return account->gr_gid;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither a gid nor a group of this host", text);
}

std::string get_group_name(uint32_t group_id) {
  const group* account = ::getgrgid(group_id);
  return account != nullptr ? account->gr_name : std::to_string(group_id);
}

}  // namespace ridge
