#pragma once

// Mutual authentication at the start of a connection, as described in docs/formats/wire.md.

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "rpc/client.h"
#include "rpc/frame.h"
#include "rpc/tls_stream.h"

namespace ridge {

// How long a socket stays open after a kClose frame. Input that arrives after its closure resets the
// connection, which can discard the frame.
inline constexpr Duration kCloseDelay = 100ms;

// A stream and its reader, which may hold bytes that arrived with the end of the handshake.
struct Channel {
  explicit Channel(std::unique_ptr<RawStream> connected_socket)
      : socket(std::move(connected_socket)), reader(*socket) {}

  std::unique_ptr<RawStream> socket;
  std::unique_ptr<TlsStream> tls_stream;
  Stream* stream = socket.get();  // One of the two above.
  FrameReader reader;
  uint32_t client_format_version = 0;  // The newest that the client supports. Set by run_server_handshake().
};

// Both functions may replace the stream of `channel` by an encrypted one. Neither has a timeout.
Task<Status> run_client_handshake(Channel& channel, const Key& key, TransportOptions options);
// Sends the reason for a refusal to the peer.
Task<Result<Identity>> run_server_handshake(Channel& channel, const ClusterSecret& cluster_secret,
                                            const absl::flat_hash_set<uint64_t>& revoked_key_ids,
                                            TransportOptions options);

// Fails with kUnauthenticated if the key of `identity` is revoked.
Status check_not_revoked(const Identity& identity, const absl::flat_hash_set<uint64_t>& revoked_key_ids);

}  // namespace ridge
