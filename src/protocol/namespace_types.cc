#include "protocol/namespace_types.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

namespace ridge {
namespace {

// Indexed by FileType.
constexpr std::array<uint32_t, 7> kTypeBits = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                               S_IFSOCK, S_IFCHR, S_IFBLK};

}  // namespace

uint32_t get_stat_mode(FileType type, uint32_t mode) {
  return (to_integer(type) < kTypeBits.size() ? kTypeBits[to_integer(type)] : 0) | (mode & ALLPERMS);
}

uint32_t remove_set_id_bits(uint32_t mode, bool is_root_or_group_member) {
  const bool keeps_group_bit = is_root_or_group_member && (mode & S_IXGRP) == 0;
  return mode & ~(keeps_group_bit ? uint32_t{S_ISUID} : uint32_t{S_ISUID | S_ISGID});
}

std::optional<FileType> get_file_type(uint32_t stat_mode) {
  const auto* const bits = std::ranges::find(kTypeBits, stat_mode & S_IFMT);
  if (bits == kTypeBits.end()) return std::nullopt;
  return static_cast<FileType>(bits - kTypeBits.begin());
}

Status validate_name(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "a name of {} bytes is longer than the limit of {}",
                      name.size(), kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos ||
      name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a valid file name", quote_name(name));
  }
  return {};
}

std::string quote_name(std::string_view name) {
  return "'" + absl::Utf8SafeCEscape({name.data(), name.size()}) + "'";
}

Error make_not_found_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound, "no such file or directory: {}", quote_name(name));
}

}  // namespace ridge
