#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/real/thread_pool.h"
#include "runtime/task_group.h"

namespace ridge {

// Calls getaddrinfo(), and returns the numeric addresses of `host`.
Result<std::vector<std::string>> resolve_host_blocking(const std::string& host);

// Resolves host names on threads of its own, with one query at a time for each name. While the name service
// is slow or fails, it returns the previous addresses of a name.
class Resolver {
 public:
  using Addresses = Result<std::vector<std::string>>;
  // How long a caller waits for a query if the name has previous addresses.
  static constexpr Duration kRefreshTimeout = 50ms;

  explicit Resolver(std::function<Addresses(const std::string&)> query = resolve_host_blocking)
      : query_(std::move(query)) {}

  Task<Addresses> resolve_host(std::string host);

 private:
  struct Entry {
    Addresses addresses = Error{};
    std::optional<TimePoint> query_start_time;  // Of the query in progress.
    Condition query_finished;
  };

  Task<> run_query(std::string host, std::shared_ptr<Entry> entry);

  std::function<Addresses(const std::string&)> query_;
  absl::flat_hash_map<std::string, std::shared_ptr<Entry>> entries_;
  ThreadPool threads_{16};
  TaskGroup tasks_;
};

}  // namespace ridge
