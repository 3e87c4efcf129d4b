#include "rpc/handshake.h"

#include <openssl/crypto.h>

#include "base/key_encoding.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr std::string_view kMagic = "RIDGEFS";
// It covers the frames and the handshake, which no feature can change: they precede the cluster's version.
constexpr uint8_t kWireVersion = 5;
constexpr size_t kMaxHandshakeFrameSize = 16 * kKiB;

constexpr std::string_view kServerProofPurpose = "ridge server proof";
constexpr std::string_view kClientProofPurpose = "ridge client proof";
constexpr std::string_view kTlsKeyPurpose = "ridge tls key";

struct Hello {
  Secret nonce{};
  Identity identity;
  bool requires_tls = false;
  uint32_t max_format_version = 0;
};

struct Challenge {
  Secret nonce{};
  bool uses_tls = false;
  Secret server_proof{};
};

struct Proof {
  Secret client_proof{};
};

Secret generate_nonce() {
  Secret nonce{};
  get_runtime().fill_secure_random(nonce);
  return nonce;
}

bool is_tls_required(const RawStream& stream, TransportOptions options) {
  return options.is_tls_enabled && (options.is_tls_on_loopback_enabled || !stream.is_loopback());
}

bool are_equal(const Secret& left, const Secret& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

// Every proof covers the version and both ends' choice of TLS, so an intermediary can change neither.
std::string make_transcript(std::string_view encoded_hello, const Challenge& challenge) {
  return make_key(kWireVersion, challenge.uses_tls,
                  std::string_view(challenge.nonce.data(), challenge.nonce.size()), encoded_hello);
}

// The first frame in each direction follows a preamble, whose form is the same in every version.
std::string encode_frame(FrameType type, std::string_view fields, bool has_preamble) {
  FrameBatch batch;
  if (has_preamble) batch.append_raw(make_key(kMagic, kWireVersion));
  batch.append({.type = type}, fields);
  return batch.take().to_string();
}

Task<Status> send_plaintext(Channel& channel, std::string bytes) {
  return channel.socket->write_all(Bytes::take_string(std::move(bytes)));
}

Task<Status> receive_preamble(Channel& channel, std::string_view peer_description) {
  RIDGE_CO_ASSIGN(const std::string preamble, co_await channel.reader.read_raw(kMagic.size() + 1));
  if (!preamble.starts_with(kMagic)) {
    co_return make_error(ErrorCode::kProtocol, "the {} does not use the RidgeFS protocol", peer_description);
  }
  const auto version = static_cast<uint8_t>(preamble.back());
  if (version == kWireVersion) co_return {};
  co_return make_error(
      ErrorCode::kProtocol,
      "the {} uses wire format version {}, which is {} than version {}; upgrade the older program",
      peer_description, version, version > kWireVersion ? "newer" : "older", kWireVersion);
}

Task<Result<Bytes>> receive_frame(Channel& channel, FrameType expected_type) {
  RIDGE_CO_ASSIGN(const FrameHeader header, co_await channel.reader.read_header());
  if ((header.type != expected_type && header.type != FrameType::kClose) ||
      header.get_body_size() > kMaxHandshakeFrameSize) {
    co_return make_error(
        ErrorCode::kProtocol,
        "expected a handshake frame of type {} and at most {} bytes, not type {} and {} bytes",
        to_integer(expected_type), kMaxHandshakeFrameSize, to_integer(header.type), header.get_body_size());
  }
  RIDGE_CO_ASSIGN(ReceivedMessage message, co_await channel.reader.read_body(header));
  if (header.type == FrameType::kClose) co_return decode_error(message);
  co_return std::move(message.fields);
}

// The key covers Hello, so TLS authenticates the identity too.
void create_tls_stream(Channel& channel, TlsRole role, const Secret& secret, std::string_view encoded_hello) {
  channel.tls_stream = std::make_unique<TlsStream>(
      *channel.socket, role, compute_hmac(secret, kTlsKeyPurpose, make_key(kWireVersion, encoded_hello)));
}

// The reader's buffered bytes go to TLS, so that no plaintext passes for decrypted input.
Task<Status> switch_to_tls(Channel& channel, std::string unsent_plaintext) {
  RIDGE_CO_ASSIGN(std::string input, co_await channel.reader.read_raw(channel.reader.get_buffered_size()));
  channel.stream = channel.tls_stream.get();
  channel.reader = FrameReader(*channel.stream);
  co_return co_await channel.tls_stream->run_handshake(std::move(input), std::move(unsent_plaintext));
}

Task<Result<Identity>> authenticate_client(Channel& channel, const ClusterSecret& cluster_secret,
                                           const absl::flat_hash_set<uint64_t>& revoked_key_ids,
                                           TransportOptions options, bool& has_sent_preamble) {
  RIDGE_CO_TRY(co_await receive_preamble(channel, "client"));
  RIDGE_CO_ASSIGN(const Bytes encoded_hello, co_await receive_frame(channel, FrameType::kHello));
  RIDGE_CO_ASSIGN(Hello hello, decode<Hello>(encoded_hello.view()));
  RIDGE_CO_ASSIGN(const Secret secret, derive_claimed_secret(cluster_secret, hello.identity));
  RIDGE_CO_TRY(check_not_revoked(hello.identity, revoked_key_ids));
  channel.client_format_version = hello.max_format_version;

  Challenge challenge{.nonce = generate_nonce(),
                      .uses_tls = hello.requires_tls || is_tls_required(*channel.socket, options)};
  const std::string transcript = make_transcript(encoded_hello.view(), challenge);
  challenge.server_proof = compute_hmac(secret, kServerProofPurpose, transcript);
  has_sent_preamble = true;
  std::string output = encode_frame(FrameType::kChallenge, encode(challenge), true);
  if (challenge.uses_tls) {
    create_tls_stream(channel, TlsRole::kServer, secret, encoded_hello.view());
    RIDGE_CO_TRY(co_await switch_to_tls(channel, std::move(output)));
    co_return std::move(hello.identity);
  }

  RIDGE_CO_TRY(co_await send_plaintext(channel, std::move(output)));
  RIDGE_CO_ASSIGN(const Bytes encoded_proof, co_await receive_frame(channel, FrameType::kProof));
  RIDGE_CO_ASSIGN(const Proof proof, decode<Proof>(encoded_proof.view()));
  if (!are_equal(proof.client_proof, compute_hmac(secret, kClientProofPurpose, transcript))) {
    co_return make_error(ErrorCode::kUnauthenticated, "wrong key: the client's proof does not match");
  }
  co_return std::move(hello.identity);
}

}  // namespace

Task<Status> run_client_handshake(Channel& channel, const Key& key, TransportOptions options) {
  const Hello hello{generate_nonce(), key.identity, is_tls_required(*channel.socket, options),
                    options.max_format_version};
  const std::string encoded_hello = encode(hello);
  std::string output = encode_frame(FrameType::kHello, encoded_hello, true);
  if (hello.requires_tls) {
    create_tls_stream(channel, TlsRole::kClient, key.secret, encoded_hello);
    RIDGE_CO_TRY(channel.tls_stream->append_client_hello(output));
  }
  RIDGE_CO_TRY(co_await send_plaintext(channel, std::move(output)));

  RIDGE_CO_TRY(co_await receive_preamble(channel, "server"));
  RIDGE_CO_ASSIGN(const Bytes encoded_challenge, co_await receive_frame(channel, FrameType::kChallenge));
  RIDGE_CO_ASSIGN(const Challenge challenge, decode<Challenge>(encoded_challenge.view()));
  const std::string transcript = make_transcript(encoded_hello, challenge);
  if (!are_equal(challenge.server_proof, compute_hmac(key.secret, kServerProofPurpose, transcript))) {
    co_return make_error(ErrorCode::kUnauthenticated,
                         "wrong key: key '{}' was not derived from the server's cluster secret",
                         key.identity.name);
  }
  if (challenge.uses_tls) {
    if (!hello.requires_tls) create_tls_stream(channel, TlsRole::kClient, key.secret, encoded_hello);
    co_return co_await switch_to_tls(channel, {});
  }
  if (hello.requires_tls) co_return make_error(ErrorCode::kProtocol, "the server refused TLS");
  const Proof proof{compute_hmac(key.secret, kClientProofPurpose, transcript)};
  co_return co_await send_plaintext(channel, encode_frame(FrameType::kProof, encode(proof), false));
}

Task<Result<Identity>> run_server_handshake(Channel& channel, const ClusterSecret& cluster_secret,
                                            const absl::flat_hash_set<uint64_t>& revoked_key_ids,
                                            TransportOptions options) {
  bool has_sent_preamble = false;
  Result<Identity> identity =
      co_await authenticate_client(channel, cluster_secret, revoked_key_ids, options, has_sent_preamble);
  if (!identity && !identity.has_error_code(ErrorCode::kUnreachable)) {
    std::ignore = co_await send_plaintext(
        channel, encode_frame(FrameType::kClose, encode(identity.error()), !has_sent_preamble));
    co_await sleep_for(kCloseDelay);
  }
  co_return identity;
}

Status check_not_revoked(const Identity& identity, const absl::flat_hash_set<uint64_t>& revoked_key_ids) {
  if (!revoked_key_ids.contains(identity.key_id)) return {};
  return make_error(ErrorCode::kUnauthenticated, "key {:016x} is revoked; ask an administrator for a new key",
                    identity.key_id);
}

}  // namespace ridge
