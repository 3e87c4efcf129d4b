#pragma once

// Requests about client keys. See docs/security.md.

#include <optional>
#include <vector>

#include "protocol/root_messages.h"

namespace ridge {

// The id of the keys that holders of the cluster secret derive for themselves. It cannot be revoked.
inline constexpr uint64_t kSecretHolderKeyId = 0;
// Keys past this count work but are not listed, and can be revoked as unlisted keys.
inline constexpr size_t kMaxListedKeyCount = 100000;

// The root group lists a key from its first GetMapRequest on.
struct KeyInfo {
  Identity identity;  // Only `key_id` is set unless it has a `first_use_time`.
  std::optional<WallTime> first_use_time;
  std::optional<WallTime> revocation_time;
  uint64_t revocation_epoch = 0;  // The first map epoch that has the revocation.
};

struct ListKeysReply {
  std::vector<KeyInfo> keys;  // Sorted by id. Empty at the end of the listing.
};

// To the root group. Safe to retry.
struct ListKeysRequest {
  static constexpr MethodId kMethod = 240;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = ListKeysReply;

  uint64_t first_key_id = 0;
};

// To the root group. A revocation is permanent. Safe to retry.
// Errors: kNotFound for a key that is not listed; kRefused for the caller's own key.
struct RevokeKeyRequest {
  static constexpr MethodId kMethod = 241;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  uint64_t key_id = 0;
  bool allows_unlisted_key = false;
};

// To any server thread, at kNodeRoute. It replies once the thread refuses the keys that were revoked up to
// `map_epoch`, which it would otherwise do at its next map update. Safe to retry.
struct ApplyRevocationsRequest {
  static constexpr MethodId kMethod = 242;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  uint64_t map_epoch = 0;
  // A storage server first repeats the revocations that these targets have and the root group lacks. It fails
  // with kBusy if one of them is not running.
  std::vector<TargetId> reporting_target_ids;
};

}  // namespace ridge
