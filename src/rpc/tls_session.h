#pragma once

#include <optional>
#include <span>

#include "rpc/tls_records.h"

namespace ridge {

enum class TlsRole : uint8_t { kClient, kServer };

// One end of TLS 1.3, without I/O: an ephemeral key exchange that a pre-shared key authenticates. There are
// no certificates. Each call removes the ciphertext that it consumes from `input`, and appends the ciphertext
// to send to `output`. Every error is kUnreachable. One thread may decrypt while another encrypts.
class TlsSession {
 public:
  TlsSession(TlsRole role, const Secret& pre_shared_key, uint64_t records_per_key = kRecordsPerTlsKey);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Returns true once the handshake is complete, and false if it needs more input.
  Result<bool> advance_handshake(std::string_view& input, std::string& output);

  // These need a complete handshake. See TlsRecordReader and TlsRecordWriter.
  Result<size_t> decrypt_records(std::string_view& input, std::span<char> plaintext) {
    return reader_.value().decrypt_records(input, plaintext);
  }
  bool has_plaintext() const { return reader_.value().has_plaintext(); }
  void encrypt_record(std::string_view plaintext, std::string& output) {
    writer_.value().encrypt_record(plaintext, output);
  }

 private:
  struct Handshake;

  const TlsRole role_;
  const uint64_t records_per_key_;
  std::unique_ptr<Handshake> handshake_;  // OpenSSL's state, until the handshake is complete.
  std::optional<TlsRecordReader> reader_;
  std::optional<TlsRecordWriter> writer_;
};

}  // namespace ridge
