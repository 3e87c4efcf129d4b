#pragma once

#include <openssl/types.h>

#include <mutex>
#include <span>

#include "rpc/identity.h"

namespace ridge {

enum class TlsRole : uint8_t { kClient, kServer };

// RFC 8446, section 5.5, allows 2^24.5 records for one AES-GCM key.
inline constexpr uint64_t kRecordsPerTlsKey = uint64_t{1} << 23;
inline constexpr size_t kTlsRecordSize = size_t{16} << 10;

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
  // Returns the length of the plaintext. If that does not fill `plaintext`, `input` is empty.
  Result<size_t> decrypt_records(std::string_view& input, std::span<char> plaintext);
  // True if the last decrypt_records() left part of a record.
  bool has_plaintext() const { return has_plaintext_; }
  // `plaintext` has 1 to kTlsRecordSize bytes.
  Status encrypt_record(std::string_view plaintext, std::string& output);

 private:
  struct Callbacks;

  std::unique_lock<std::mutex> begin_call(std::string_view* input, std::string* output);

  std::mutex mutex_;
  Secret pre_shared_key_;
  SSL* session_;
  uint64_t records_per_key_;
  uint64_t sent_record_count_ = 0;
  bool has_plaintext_ = false;
  // The arguments of the call in progress, or null.
  std::string_view* input_ = nullptr;
  std::string* output_ = nullptr;
};

}  // namespace ridge
