#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ridge {

// Splits the input of --files-from into paths, incrementally. Empty entries are skipped. With newline
// separators, blank lines, a UTF-8 byte order mark and a carriage return at the end of a line are dropped.
class FileListParser {
 public:
  explicit FileListParser(bool is_nul_separated) : separator_(is_nul_separated ? '\0' : '\n') {}

  // Appends the entries that `block` completes to `paths`. An empty block marks the end of the input. Fails
  // if an entry is longer than any path, or the separator is evidently the other one.
  Status parse_block(std::string_view block, std::vector<std::string>& paths);

 private:
  void finish_entry(std::vector<std::string>& paths);

  char separator_;
  std::string entry_;
  uint64_t entry_number_ = 1;
};

}  // namespace ridge
