#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ridge {

enum class Role : uint8_t {
  kUser = 0,  // One uid and its groups.
  kMount,     // May assert any uid.
  kAdmin,     // May assert any uid, and run administrative commands.
  kServer,    // A metadata node or a storage server.
};

// Returns "user", "mount", "admin", "server" or "unknown".
std::string_view get_role_name(Role role);

// What a key proves about its holder.
struct Identity {
  uint64_t cluster_id = 0;
  uint64_t key_id = 0;
  Role role = Role::kUser;
  uint32_t user_id = 0;             // Role::kUser only.
  std::vector<uint32_t> group_ids;  // Role::kUser only. The first is the primary group.
  std::string name;                 // For logs.
  uint32_t secret_generation = 0;   // Of the cluster secret from which the key is derived.
};

using Secret = std::array<char, 32>;

struct AlternateSecret {
  Secret secret{};
  uint32_t generation = 0;
};

// Known to servers only. Every key is derived from it.
struct ClusterSecret {
  uint64_t cluster_id = 0;
  Secret secret{};
  uint32_t generation = 0;  // Rises with each rotation.
  // During a rotation, the next or the previous secret. Servers accept its keys too.
  std::optional<AlternateSecret> alternate;
};

struct Key {
  Identity identity;
  Secret secret{};
};

// Returns HMAC-SHA-256 of `purpose`, a NUL byte and `data`.
Secret compute_hmac(const Secret& secret, std::string_view purpose, std::string_view data);

// Needs an active Runtime.
ClusterSecret generate_cluster_secret();
// Overwrites `identity.cluster_id` and `identity.secret_generation`.
Key derive_key(const ClusterSecret& cluster_secret, Identity identity);
// Returns the secret of the key that a peer claims to have, or kUnauthenticated if it is of another cluster
// or of a generation that `cluster_secret` does not have.
Result<Secret> derive_claimed_secret(const ClusterSecret& cluster_secret, const Identity& identity);

// One-line text forms, for configuration files. Parsing ignores surrounding white space.
std::string format_key(const Key& key);
Result<Key> parse_key(std::string_view text);
std::string format_cluster_secret(const ClusterSecret& cluster_secret);
Result<ClusterSecret> parse_cluster_secret(std::string_view text);

}  // namespace ridge
