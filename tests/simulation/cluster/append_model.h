#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace ridge {

// The checker for a file to which many clients append records. Each record appears at most once, in an order
// that agrees with real time, and stays once it was acknowledged or read.
class AppendModel {
 public:
  using RecordId = uint64_t;

  // `record_size` is at least 20.
  explicit AppendModel(uint64_t record_size) : record_size_(record_size) {}

  RecordId begin_append();
  std::string make_record(RecordId id) const;
  void acknowledge_append(RecordId id);

  // Returns the logical time to pass to check_read().
  uint64_t begin_read() { return ++time_; }
  Status check_read(uint64_t start_time, std::string_view contents);

 private:
  struct Append {
    uint64_t start_time = 0;
    uint64_t end_time = UINT64_MAX;  // By then it had taken effect.
  };

  Result<std::vector<RecordId>> parse_records(std::string_view contents) const;

  uint64_t record_size_;
  uint64_t time_ = 0;
  std::vector<Append> appends_;  // Indexed by id.
  std::vector<RecordId> longest_sequence_;
};

}  // namespace ridge
