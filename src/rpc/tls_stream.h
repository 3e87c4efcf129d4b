#pragma once

#include <openssl/types.h>

#include <memory>

#include "rpc/identity.h"
#include "runtime/network.h"

namespace ridge {

enum class TlsRole : uint8_t { kClient, kServer };

// TLS 1.3 over another stream, with an ephemeral key exchange that a pre-shared key authenticates. There are
// no certificates.
class TlsStream final : public Stream {
 public:
  TlsStream(std::unique_ptr<Stream> transport, TlsRole role, const Secret& pre_shared_key);
  TlsStream(const TlsStream&) = delete;
  ~TlsStream() override;

  // Must succeed before the first read or write.
  Task<Status> run_handshake();

  Task<Result<size_t>> read_some(std::span<char> output) override;
  Task<Status> write_all(ByteChain data) override;
  Address get_remote_address() const override { return transport_->get_remote_address(); }
  bool is_loopback() const override { return transport_->is_loopback(); }

 private:
  struct Callbacks;

  Task<Status> receive_ciphertext();
  Task<Status> send_ciphertext();
  Status encrypt(std::string_view plaintext);

  std::unique_ptr<Stream> transport_;
  Secret pre_shared_key_;
  SSL* session_;
  Buffer input_buffer_;
  std::span<char> input_;  // The part of `input_buffer_` that OpenSSL has not consumed.
  bool has_more_input_ = false;
  std::string output_;
};

}  // namespace ridge
