#include "rpc/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <openssl/hmac.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/key_encoding.h"
#include "rpc/fork_lock.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr std::string_view kKeyPrefix = "ridge-key-1.";
constexpr std::string_view kClusterSecretPrefix = "ridge-secret-1.";

template <typename Value>
std::string format_token(std::string_view prefix, const Value& value) {
  const std::string encoded = encode(value);
  return std::string(prefix) + absl::WebSafeBase64Escape(make_key(compute_checksum(encoded), encoded));
}

// Its errors never quote `text`, which may be a secret.
template <typename Value>
Result<Value> parse_token(std::string_view prefix, std::string_view description, std::string_view text) {
  absl::string_view token = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (!absl::ConsumePrefix(&token, {prefix.data(), prefix.size()})) {
    return make_error(ErrorCode::kInvalidArgument, "the {} does not start with '{}'", description, prefix);
  }
  std::string bytes;
  if (absl::WebSafeBase64Unescape(token, &bytes) && bytes.size() > sizeof(uint32_t)) {
    std::string_view encoded = bytes;
    const auto checksum = take_key_component<uint32_t>(encoded);
    if (checksum == compute_checksum(encoded)) return decode<Value>(encoded);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} is truncated or altered: its checksum does not match", description);
}

}  // namespace

std::string_view get_role_name(Role role) {
  constexpr auto kNames = std::to_array<std::string_view>({"user", "mount", "admin", "server"});
  const auto index = static_cast<size_t>(role);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Secret compute_hmac(const Secret& secret, std::string_view purpose, std::string_view data) {
  const std::string input = make_key(purpose, '\0', data);
  Secret output{};
  const std::shared_lock fork_lock = block_fork();
  const unsigned char* result = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                                     reinterpret_cast<const unsigned char*>(input.data()), input.size(),
                                     reinterpret_cast<unsigned char*>(output.data()), nullptr);
  RIDGE_ASSERT(result != nullptr, "OpenSSL cannot compute HMAC-SHA-256");
  return output;
}

ClusterSecret generate_cluster_secret() {
  ClusterSecret cluster_secret;
  while (cluster_secret.cluster_id == 0) cluster_secret.cluster_id = get_runtime().get_random()();
  get_runtime().fill_secure_random(cluster_secret.secret);
  return cluster_secret;
}

Key derive_key(const ClusterSecret& cluster_secret, Identity identity) {
  identity.cluster_id = cluster_secret.cluster_id;
  identity.secret_generation = cluster_secret.generation;
  const Secret secret = *derive_claimed_secret(cluster_secret, identity);
  return {std::move(identity), secret};
}

Result<Secret> derive_claimed_secret(const ClusterSecret& cluster_secret, const Identity& identity) {
  if (identity.cluster_id != cluster_secret.cluster_id) {
    return make_error(ErrorCode::kUnauthenticated,
                      "wrong cluster: the key is for cluster {:016x}, but the server is in cluster {:016x}",
                      identity.cluster_id, cluster_secret.cluster_id);
  }
  const auto& alternate = cluster_secret.alternate;
  const bool is_alternate = alternate && alternate->generation == identity.secret_generation;
  if (!is_alternate && identity.secret_generation != cluster_secret.generation) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "the key is from generation {} of the cluster secret, but the server has generation {}; {}",
        identity.secret_generation, cluster_secret.generation,
        identity.secret_generation < cluster_secret.generation ? "ask an administrator for a new key"
                                                               : "restart the server with the new secret");
  }
  return compute_hmac(is_alternate ? alternate->secret : cluster_secret.secret, "ridge key",
                      encode(identity));
}

std::string format_key(const Key& key) { return format_token(kKeyPrefix, key); }

Result<Key> parse_key(std::string_view text) { return parse_token<Key>(kKeyPrefix, "key", text); }

std::string format_cluster_secret(const ClusterSecret& cluster_secret) {
  return format_token(kClusterSecretPrefix, cluster_secret);
}

Result<ClusterSecret> parse_cluster_secret(std::string_view text) {
  return parse_token<ClusterSecret>(kClusterSecretPrefix, "cluster secret", text);
}

}  // namespace ridge
