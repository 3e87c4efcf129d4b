#pragma once

#include <functional>
#include <string>

#include "base/codec.h"
#include "runtime/task_group.h"
#include "storage/target_directory.h"

namespace ridge::storage {

// A checksummed file of a target that holds one struct of any size, and is replaced in the background.
class ListFile {
 public:
  // `encode_contents` returns the present struct, encoded.
  ListFile(const TargetDirectory& directory, std::string_view name,
           std::function<std::string()> encode_contents)
      : directory_(directory), name_(name), encode_contents_(std::move(encode_contents)) {}

  // Returns an empty struct if the file is missing or unreadable.
  template <typename Contents>
  static Task<Contents> read_contents(const TargetDirectory& directory, std::string_view name) {
    const std::string payload = co_await read_payload(directory, name);
    Result<Contents> contents = decode<Contents>(payload);
    co_return contents ? std::move(*contents) : Contents{};
  }

  // Call it after each change of the struct. A failed write is repeated.
  void request_write();
  // True until a write that started after the last request_write() has succeeded or failed.
  bool is_write_pending() const { return attempted_version_ < version_; }
  // Waits for such a write.
  Task<> wait_for_write();
  // True once such a write has succeeded.
  bool is_up_to_date() const { return stored_version_ == version_; }
  // Counts the calls of request_write().
  uint64_t get_version() const { return version_; }
  uint64_t get_stored_version() const { return stored_version_; }

 private:
  static Task<std::string> read_payload(const TargetDirectory& directory, std::string_view name);
  Task<> run_writes();

  const TargetDirectory& directory_;
  std::string name_;
  std::function<std::string()> encode_contents_;
  uint64_t version_ = 0;
  uint64_t attempted_version_ = 0;
  uint64_t stored_version_ = 0;
  Condition write_finished_;
  TaskGroup write_task_;
};

}  // namespace ridge::storage
