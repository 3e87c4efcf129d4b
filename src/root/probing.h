#pragma once

#include "rpc/client.h"
#include "runtime/runtime.h"

namespace ridge {

inline constexpr Duration kProbeInterval = 1s;
inline constexpr Duration kProbeRetryInterval = 500ms;
inline constexpr CallOptions kProbeCallOptions{.timeout = 5s, .silence_timeout = 2s};

// A node is down after this many consecutive failed probes: about 2 s after its process ends, and 8 s after
// it falls silent. A count, unlike a deadline, marks no peer down when the prober itself stalls.
inline constexpr uint32_t kFailedProbeLimit = 3;

// Returns the time until the next probe. The jitter spreads the probes of many nodes.
inline Duration draw_probe_delay(bool has_probe_failed) {
  const Duration interval = has_probe_failed ? kProbeRetryInterval : kProbeInterval;
  return get_random_duration(interval * 3 / 4, interval * 5 / 4);
}

}  // namespace ridge
