#pragma once

// The files of the benchmark. Sizes and contents are functions of a seed, so any process can verify any file.

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "layout/policy.h"
#include "layout/ranges.h"

namespace ridge {

enum class Workload : uint8_t { kSmall, kLarge, kRewrite, kShared, kSteady, kMetadata };

// One burst. File i belongs to client i % client_count.
struct FileSet {
  std::string path;  // Of its directory.
  uint64_t seed = 0;
  uint32_t client_count = 0;
  bool is_single_directory = false;  // Otherwise each client has its own subdirectory.
  // The large files come first, then the small ones, then those of `fixed_file_size`.
  uint64_t large_file_count = 0;
  uint64_t small_file_count = 0;
  uint64_t fixed_size_file_count = 0;
  uint64_t fixed_file_size = 0;
  // If not zero, the set is instead one file, in which record i belongs to client i % client_count.
  uint64_t shared_file_size = 0;
  uint64_t record_size = 0;
  bool uses_rename = false;   // A whole file is written under a temporary name, and then renamed.
  bool is_rewritten = false;  // The files have their second version.
};

uint64_t get_file_count(const FileSet& files);
uint64_t get_file_size(const FileSet& files, uint64_t file_index);
std::string get_directory_path(const FileSet& files, uint32_t client_index);
std::string get_file_path(const FileSet& files, uint64_t file_index);
// Returns the path under which the latest write stores the file.
std::string get_written_path(const FileSet& files, uint64_t file_index);

// Returns the part of the file that the latest write covers: all of it, or part of every other rewritten
// file.
ByteRange get_written_range(const FileSet& files, uint64_t file_index);
// Sums get_written_range() over the set.
uint64_t count_written_bytes(const FileSet& files);

// Returns the file's present contents in `range`.
Bytes generate_contents(const FileSet& files, uint64_t file_index, ByteRange range);
bool is_expected_contents(const FileSet& files, uint64_t file_index, ByteRange range, const ByteChain& data);

// Fills `output` with the incompressible stream of `key`, from `offset` on.
void fill_random_bytes(uint64_t key, uint64_t offset, std::span<char> output);

struct WorkloadOptions {
  Workload workload = Workload::kSmall;
  double scale = 1;
  uint64_t seed = 0;
  uint32_t client_count = 0;
  bool is_single_directory = false;
  bool uses_rename = false;
  uint32_t burst_count = 0;  // Zero means 5 for `steady`, and otherwise 1.
  uint64_t record_size = 1'000'003;
  uint64_t preloaded_file_count = 0;
  uint64_t preloaded_file_size = 64;
};

struct WorkloadPlan {
  std::string root_path;
  Policy default_policy;
  FileSet analyst_files;
  FileSet preloaded_files;  // Fill the store before the bursts. The set may be empty.
  std::vector<FileSet> bursts;
};

// `root_path` is the directory of the run. If it has one component, the path of each file has 8.
WorkloadPlan plan_workload(const WorkloadOptions& options, const std::string& root_path);

}  // namespace ridge
