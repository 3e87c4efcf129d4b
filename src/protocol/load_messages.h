#pragma once

// The load that clients cause, as they measure it: see docs/monitoring.md. Both requests go to the root
// group.

#include <string>
#include <vector>

#include "rpc/message.h"

namespace ridge {

inline constexpr char kJobVariable[] = "SLURM_JOB_ID";
inline constexpr size_t kMaxLoadNameLength = 64;
inline constexpr size_t kMaxReportedLoadCount = 1024;

struct Load {
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t latency_sum_us = 0;

  void operator+=(const Load& other) {
    request_count += other.request_count;
    read_bytes += other.read_bytes;
    written_bytes += other.written_bytes;
    latency_sum_us += other.latency_sum_us;
  }
};

struct LoadOwner {
  uint32_t user_id = 0;
  std::string job_id;  // Empty outside a job.

  auto operator<=>(const LoadOwner&) const = default;
};

// Adds what a client has measured since its last report. A retry may count it twice.
struct ReportLoadRequest {
  static constexpr MethodId kMethod = 290;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  struct Entry {
    LoadOwner owner;
    Load load;
  };

  std::string client_name;
  std::vector<Entry> entries;
};

enum class LoadDimension : uint8_t { kClient = 0, kUser, kJob };
inline constexpr std::array<std::string_view, 3> kLoadDimensionNames = {"client", "user", "job"};

struct LoadRow {
  std::string
      name;  // A host name, a uid or a job id. Empty for the sum of those that the table has no room for.
  Load recent;
  Load total;  // Since the row was added.
};

// Safe to retry.
struct GetLoadRequest {
  static constexpr MethodId kMethod = 291;
  static constexpr Role kMinimumRole = Role::kUser;

  struct Table {
    std::vector<LoadRow> rows;  // The busiest is first.
  };
  struct Reply {
    Duration interval{};        // That `recent` covers.
    std::vector<Table> tables;  // By LoadDimension.
  };

  uint32_t max_row_count = 0;  // Of each table.
};

}  // namespace ridge
