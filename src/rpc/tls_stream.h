#pragma once

#include "rpc/tls_session.h"
#include "runtime/network.h"

namespace ridge {

// A TlsSession over a socket, which must outlive it. An idle stream holds no buffer.
class TlsStream final : public Stream {
 public:
  TlsStream(RawStream& socket, TlsRole role, const Secret& pre_shared_key)
      : socket_(socket), session_(role, pre_shared_key) {}

  // Lets a client send its first handshake message together with other bytes.
  Status append_client_hello(std::string& output);
  // Must succeed before the first read or write. `input` has already been read from the socket, and `output`
  // is sent before the handshake's own bytes.
  Task<Status> run_handshake(std::string input, std::string output);

  Task<Result<size_t>> read_some(std::span<char> output) override;
  Task<Status> write_all(ByteChain data) override;

 private:
  class RecordSource;

  // These two do not wait, and may run on another thread.
  Result<size_t> receive_available(std::span<char> output);
  // Returns the ciphertext that the socket did not take.
  Result<Bytes> send_until_blocked(RecordSource& records);

  RawStream& socket_;
  TlsSession session_;
  Buffer input_buffer_;
  std::string_view input_;  // The part of `input_buffer_` that the session has not consumed.
};

}  // namespace ridge
