#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/global_options.h"
#include "cli/output.h"

namespace ridge {

// The two spellings of a file in output.
struct FileName {
  std::string_view path;  // For JSON.
  std::string_view text;  // For text.
};

// Prints and counts the per-file results of a command.
class FileReport {
 public:
  struct Options {
    bool is_json = false;
    bool is_dry_run = false;
    bool is_quiet = false;  // Successes have no line of text.
  };

  FileReport(Output& output, Options options) : output_(output), options_(options) {}

  // `fields` are further members of the JSON object.
  void add_success(FileName name, std::string_view description, Json fields = Json::object());
  // kRefused and kAlreadyExists are refusals. The other codes are errors.
  void add_failure(FileName name, const Error& error, const Json& fields = Json::object());
  // For a command that changes nothing: prints `object` or `line`.
  void add_object(const Json& object, std::string_view line);
  // Counts files that need no output, or whose output the command has written itself.
  void count_success(uint64_t file_count = 1) { success_count_ += file_count; }
  void count_bytes(uint64_t byte_count) { byte_count_ += byte_count; }

  uint64_t get_result_count() const { return success_count_ + refusal_count_ + error_count_; }
  bool has_failures() const { return refusal_count_ + error_count_ > 0; }
  // Returns text such as "39998 done, 2 refused, 0 failed".
  std::string format_counts() const;
  std::string format_progress() const;
  // Prints the counts on stderr, unless the only result is a failure that is already there.
  void print_summary() const;

 private:
  void write_result(FileName name, const char* result, std::string_view reason, Json fields);

  Output& output_;
  Options options_;
  TimePoint start_time_ = get_time();
  uint64_t success_count_ = 0;
  uint64_t refusal_count_ = 0;
  uint64_t error_count_ = 0;
  uint64_t byte_count_ = 0;
  std::string first_failure_;
};

}  // namespace ridge
