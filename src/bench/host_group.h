#pragma once

#include <string>

#include "bench/commands.h"
#include "client/client.h"

namespace ridge {

// Joins the coordinators of one benchmark on several hosts, through files in the store under test.
class HostGroup {
 public:
  // `directory_path` is a child of the root directory, and is used by this run only.
  HostGroup(Client& client, std::string directory_path, uint32_t host_index, uint32_t host_count)
      : client_(client),
        directory_path_(std::move(directory_path)),
        host_index_(host_index),
        host_count_(host_count) {}

  // A barrier: returns the merged reports of all hosts, once each has made as many calls.
  Task<Result<Report>> exchange_reports(Report report);
  // The last call of each host. Host 0 waits for the others, and removes the directory.
  Task<Status> leave_group();

 private:
  Link get_report_link(uint32_t round, uint32_t host_index) const;
  // Starts the next round.
  Task<Status> publish_report(Report report);
  Task<Result<Report>> collect_reports();

  Client& client_;
  std::string directory_path_;
  uint32_t host_index_;
  uint32_t host_count_;
  uint32_t round_ = 0;
  InodeId directory_id_{};
};

}  // namespace ridge
