#pragma once

// Requests that carry a request of a command without a key, through a mount (docs/security.md). Both are at
// kNodeRoute. Each has the result of the request that it carries, and is as safe to retry.

#include "protocol/relay_messages.h"
#include "protocol/storage_messages.h"

namespace ridge {

// From the command to its mount. With an empty `destination` it only tests the connection.
// Errors: kUnreachable if `destination` is not in the mount's map; kNotPermitted if the request may change
// something and the command has no writable mount.
struct ForwardCallRequest {
  static constexpr MethodId kMethod = 620;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RelayedMessage;

  Address destination;
  Route route{};
  MethodId method = 0;
  RelayedMessage message;
  // The CallOptions of the mount's call. Progress extends `timeout`, so the command enforces a fixed one
  // itself.
  Duration timeout{};
  Duration silence_timeout{};
};

// Returns the id of the key under which the mount's key `key_id` calls as `user_id`, so that users share no
// session, capability, job or limit. Given that id, it returns the mount's.
constexpr uint64_t convert_user_call_key_id(uint64_t key_id, uint32_t user_id) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;  // Keeps the result far from small ids.
  return key_id ^ ((uint64_t{user_id} + 1) * kOddMultiplier);
}

// From the mount to a server, which treats the carried request as one from a key of Role::kUser.
struct CallAsUserRequest {
  static constexpr MethodId kMethod = 621;
  static constexpr Role kMinimumRole = Role::kMount;
  using Reply = RelayedMessage;

  uint32_t user_id = 0;
  std::vector<uint32_t> group_ids;  // The first is the primary group.
  Route route{};
  MethodId method = 0;
  RelayedMessage message;
};

}  // namespace ridge
