#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "bench/commands.h"

namespace ridge {

// The client processes of a benchmark on this host. All calls block. Destroying it kills them.
class ClientPool {
 public:
  ClientPool() = default;
  ClientPool(const ClientPool&) = delete;
  ~ClientPool();

  // Starts `count` processes of `ridge bench client`, which act as the clients from `first_index` on.
  // Linux shares the CPUs between sessions first, so a client that stands for a separate host
  // `needs_own_session`: otherwise it gets a small part of the one share of all clients. With `mount_points`,
  // each works through one of them.
  Status start_clients(const std::string& config_path, uint32_t first_index, uint32_t count,
                       std::span<const std::string> mount_points, bool needs_own_session = false);
  std::vector<pid_t> get_pids() const;

  // Gives each client the command for the files of the client `owner_shift` places after it.
  Status send_command(Command command, uint32_t owner_shift = 0);
  // Waits for one report from each client, and merges them.
  Result<Report> collect_reports();

 private:
  struct Process {
    pid_t pid = 0;
    MessageChannel channel;
  };

  uint32_t first_index_ = 0;
  std::vector<Process> processes_;
};

}  // namespace ridge
