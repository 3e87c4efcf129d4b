#pragma once

// The record protocol of TLS 1.3 after the handshake (RFC 8446, sections 4.6.3, 5.2 to 5.4, 7.2 and 7.3), for
// TLS_AES_128_GCM_SHA256. OpenSSL's costs several times the cipher (journal/511-tls-records.md).

#include "rpc/aes_gcm.h"
#include "rpc/identity.h"

namespace ridge {

// RFC 8446, section 5.5, allows 2^24.5 records for one AES-GCM key.
inline constexpr uint64_t kRecordsPerTlsKey = uint64_t{1} << 23;
inline constexpr size_t kTlsRecordSize = size_t{16} << 10;

// The key of one direction.
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const Secret& traffic_secret);
  TlsTrafficKey(const TlsTrafficKey&) = delete;
  ~TlsTrafficKey();

  AesGcm& get_cipher() { return *cipher_; }
  // Returns the nonce of the next record.
  AesGcm::Nonce take_nonce();
  // Derives the key that follows a KeyUpdate message.
  void update_key();

 private:
  void derive_key();

  Secret traffic_secret_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initial_nonce_{};
  uint64_t sequence_ = 0;
};

class TlsRecordWriter {
 public:
  TlsRecordWriter(const Secret& traffic_secret, uint64_t records_per_key)
      : key_(traffic_secret), records_per_key_(records_per_key) {}

  // Appends a record to `output`. `plaintext` has 1 to kTlsRecordSize bytes.
  void encrypt_record(std::string_view plaintext, std::string& output);

 private:
  void append_record(char content_type, std::string_view content, std::string& output);

  TlsTrafficKey key_;
  const uint64_t records_per_key_;
  uint64_t record_count_ = 0;
};

class TlsRecordReader {
 public:
  explicit TlsRecordReader(const Secret& traffic_secret) : key_(traffic_secret) {}

  // Consumes ciphertext from `input`, and returns the length of the plaintext. If that does not fill
  // `plaintext`, `input` is empty. The rest of `plaintext` may be overwritten. Fails with kUnreachable for an
  // altered record, an alert, and any message but data and a KeyUpdate that requests none. So do later calls.
  Result<size_t> decrypt_records(std::string_view& input, std::span<char> plaintext);
  // True if the last decrypt_records() left part of a record.
  bool has_plaintext() const { return !unread_plaintext_.empty(); }

 private:
  // Returns an empty view if `input` ends inside the record.
  Result<std::string_view> take_record(std::string_view& input);
  // Returns the application data, which is at `output`.
  Result<std::string_view> decrypt_record(std::string_view record, char* output);
  Result<size_t> read_plaintext(std::string_view& input, std::span<char> plaintext);
  char* get_buffer();

  TlsTrafficKey key_;
  // It holds either the start of a record or `unread_plaintext_`, and exists only then.
  std::unique_ptr<char[]> buffer_;
  size_t partial_record_size_ = 0;
  std::string_view unread_plaintext_;
  bool has_failed_ = false;
};

}  // namespace ridge
