#include "cli/file_list.h"

#include <utility>

#include "config/small_file.h"

namespace ridge {
namespace {

// Above PATH_MAX, so that an entry that is only slightly too long fails alone.
constexpr size_t kMaxEntryLength = 16384;

}  // namespace

Status FileListParser::parse_block(std::string_view block, std::vector<std::string>& paths) {
  if (block.empty() && !entry_.empty() && requires_final_nul_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "entry {} was skipped: it does not end in a NUL byte, so it may be truncated",
                      entry_number_);
  }
  if (block.empty()) finish_entry(paths);
  while (true) {
    const size_t end = block.find(separator_);
    entry_ += block.substr(0, end);
    if (entry_.find('\0') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} has a NUL byte; pass -0 for NUL separators, or convert UTF-16 to UTF-8",
                        entry_number_);
    }
    if (separator_ == '\n' && entry_.find_first_not_of('\r', entry_.find('\r')) != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} has a carriage return inside; convert CR line ends to LF, or pass -0 with "
                        "NUL separators for a name that has one",
                        entry_number_);
    }
    if (entry_.size() > kMaxEntryLength) {
      return make_error(ErrorCode::kNameTooLong,
                        "entry {} is longer than {} bytes; expected paths separated by {}", entry_number_,
                        kMaxEntryLength, separator_ == '\n' ? "newlines" : "NUL bytes");
    }
    if (end == std::string_view::npos) return {};
    finish_entry(paths);
    block.remove_prefix(end + 1);
  }
}

void FileListParser::finish_entry(std::vector<std::string>& paths) {
  std::string entry = std::exchange(entry_, {});
  if (separator_ == '\n') {
    if (entry.starts_with(kByteOrderMark)) entry.erase(0, kByteOrderMark.size());
    while (entry.ends_with('\r')) entry.pop_back();
    if (entry.find_first_not_of(" \t") == std::string::npos) entry.clear();
  }
  ++entry_number_;
  if (!entry.empty()) paths.push_back(std::move(entry));
}

}  // namespace ridge
