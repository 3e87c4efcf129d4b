#pragma once

#include <array>
#include <cstdint>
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

// What a key proves about its holder.
struct Identity {
  uint64_t cluster_id = 0;
  uint64_t key_id = 0;
  Role role = Role::kUser;
  uint32_t user_id = 0;             // Role::kUser only.
  std::vector<uint32_t> group_ids;  // Role::kUser only. The first is the primary group.
  std::string name;                 // For logs.
};

using Secret = std::array<char, 32>;

// Known to servers only. Every key is derived from it.
struct ClusterSecret {
  uint64_t cluster_id = 0;
  Secret secret{};
};

struct Key {
  Identity identity;
  Secret secret{};
};

// Returns HMAC-SHA-256 of `purpose`, a NUL byte and `data`.
Secret compute_hmac(const Secret& secret, std::string_view purpose, std::string_view data);

// Needs an active Runtime.
ClusterSecret generate_cluster_secret();
// Overwrites `identity.cluster_id`.
Key derive_key(const ClusterSecret& cluster_secret, Identity identity);

// One-line text forms, for configuration files. Parsing ignores surrounding white space.
std::string format_key(const Key& key);
Result<Key> parse_key(std::string_view text);
std::string format_cluster_secret(const ClusterSecret& cluster_secret);
Result<ClusterSecret> parse_cluster_secret(std::string_view text);

}  // namespace ridge
