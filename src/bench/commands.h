#pragma once

// What the coordinator of a benchmark and its client processes say to each other.

#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/units.h"
#include "bench/workload.h"

namespace ridge {

enum class Action : uint8_t {
  kPrepare,  // Creates or resolves the directory of the owner's files, for the next action.
  kWrite,
  kVerify,
  kDelete,
  kLookUp,            // Looks up a uniform sample of all files of the set, one at a time.
  kReadContinuously,  // Reads any files of the set, open loop, until the next command arrives.
  kStopReading,       // Has no report of its own.
};

struct Command {
  Action action = Action::kPrepare;
  FileSet files;
  uint32_t owner_index = 0;  // The client whose share of the set it acts on.
  // Bounds on the operations in progress.
  uint32_t max_operation_count = 0;
  uint64_t max_byte_count = 0;
  Duration mean_read_interval{};   // Of kReadContinuously.
  bool allows_lost_files = false;  // kVerify only counts an unreadable file that the cluster reports as lost.
};

// Returns the ranges of a shared file that the owner writes or verifies.
std::vector<ByteRange> list_own_records(const Command& command);

struct Report {
  uint64_t wrong_read_count = 0;
  uint64_t lost_file_count = 0;
  uint64_t error_count = 0;
  std::string first_error;
  std::vector<uint32_t> latencies_us;
  Duration elapsed_time{};  // Until the last client of the slowest host had finished.
};

void merge_report(Report& total, const Report& report);

// Length-prefixed messages over a blocking socket.
class MessageChannel {
 public:
  // Owns `descriptor`.
  explicit MessageChannel(int descriptor);

  template <typename Message>
  Status send_message(const Message& message) {
    return send_frame(encode(message));
  }
  template <typename Message>
  Result<Message> receive_message() {
    RIDGE_ASSIGN(const std::string frame, receive_frame());
    return decode<Message>(frame);
  }

 private:
  using File = std::unique_ptr<FILE, int (*)(FILE*)>;

  Status send_frame(const std::string& frame);
  Result<std::string> receive_frame();

  File input_;
  File output_;
};

}  // namespace ridge
