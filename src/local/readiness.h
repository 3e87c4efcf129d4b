#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace ridge {

struct ReadinessCheck {
  std::string config_path;
  std::vector<std::string> storage_names;  // All of their targets must be up.
  uint32_t targets_per_server = 1;
  // These must be up too, unless an operator declared them failed.
  std::vector<std::string> running_storage_names;
  bool should_check_metadata = true;    // Every group has a leader, and all of its replicas have caught up.
  std::vector<std::string> meta_names;  // With `should_check_metadata`, these must have joined.
  Duration timeout{};
  // Called repeatedly. An error ends the wait.
  std::function<Status()> check_processes;
};

// Blocks until the cluster is ready. After the timeout, returns kTimeout with the last cause.
Status wait_until_ready(const ReadinessCheck& check);

}  // namespace ridge
