#pragma once

// The requests of `ridge upgrade` (docs/formats/versions.md).

#include "protocol/root_messages.h"
#include "rpc/server.h"

namespace ridge {

// Raises the cluster's format version. Safe to retry. Errors: kRefused if a node does not support it.
struct FinalizeUpgradeRequest {
  static constexpr MethodId kMethod = 295;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  uint32_t format_version = 0;
};

struct ListPeersReply {
  std::vector<PeerInfo> peers;
#ifdef RIDGE_NEXT_RELEASE
  std::string next_release_text;
#endif
};

// At kNodeRoute of a metadata thread. Safe to retry.
struct ListPeersRequest {
  static constexpr MethodId kMethod = 296;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = ListPeersReply;
};

// Only the test program ridge-next has this feature: the field above, this method and the key that it writes.
#ifdef RIDGE_NEXT_RELEASE
inline constexpr Feature kNextReleaseFeature{7};

struct CountNextReleaseCallRequest {
  static constexpr MethodId kMethod = 999;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    uint64_t call_count = 0;
  };
};
#endif

}  // namespace ridge
