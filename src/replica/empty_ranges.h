#pragma once

#include <map>
#include <string>
#include <string_view>

namespace ridge {

// A bounded cache of key ranges that are known to hold no key, so that a scan need not pass their tombstones
// again.
class EmptyRanges {
 public:
  // Returns the end of the range that contains `key`, or else `key`. It is valid until the next change.
  std::string_view skip_empty_range(std::string_view key) const;
  void add_range(std::string begin, std::string end);
  // Call it for every key that is put.
  void exclude_key(std::string_view key);

 private:
  std::map<std::string, std::string, std::less<>> ends_by_begin_;  // Disjoint.
  // No range has a key in [gap_begin_, gap_end_). Puts arrive sorted, so most fall in the gap of the previous
  // one.
  std::string gap_begin_;
  std::string gap_end_;
};

}  // namespace ridge
