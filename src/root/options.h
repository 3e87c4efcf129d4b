#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/units.h"

namespace ridge {

// The values of the node that leads the root group apply, so give all metadata nodes the same.
struct RootOptions {
  // How long a target is kDown before it is kFailed and its blobs are rebuilt. Longer than a reboot.
  Duration failure_delay = 10min;
  // Replaces it for the named pools. In other pools, a rotating target has three times `failure_delay`.
  std::map<std::string, Duration> pool_failure_delays;
  // How long a metadata node is down before its replicas move to other nodes.
  Duration meta_failure_delay = 10min;
  // A target with a disk operation that is older than this is kDown.
  Duration disk_timeout = 60s;
  // The servers in a placement group. Zero follows the parity of the default policy.
  uint32_t placement_group_size = 0;
  // The name of kDefaultPool, if the cluster has no target yet. Empty means the pool of the first server.
  std::string default_pool_name;
  // If set, it returns true while the group's disk is known to be old, until it has started an incarnation.
  std::function<bool()> is_incarnation_pending;
};

}  // namespace ridge
