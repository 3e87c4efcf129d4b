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
  // With `requires_final_nul`, a NUL-separated list fails at a last entry without its NUL.
  explicit FileListParser(bool is_nul_separated, bool requires_final_nul = false)
      : separator_(is_nul_separated ? '\0' : '\n'),
        requires_final_nul_(is_nul_separated && requires_final_nul) {}

  // Appends the entries that `block` completes to `paths`. An empty block marks the end of the input. Fails
  // if an entry is longer than any path, or the separator is evidently another one.
  Status parse_block(std::string_view block, std::vector<std::string>& paths);

 private:
  void finish_entry(std::vector<std::string>& paths);

  char separator_;
  bool requires_final_nul_;
  std::string entry_;
  uint64_t entry_number_ = 1;
};

}  // namespace ridge
