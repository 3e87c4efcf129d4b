#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace ridge {

// AES-128-GCM with one key. One thread may use it at a time.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using CipherKey = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  // Uses Intel's multi-buffer library if the processor can run it. That has VAES, which OpenSSL 3.0 lacks
  // (journal/191-cheap-tls.md).
  static std::unique_ptr<AesGcm> create(const CipherKey& key);
  static std::unique_ptr<AesGcm> create_with_openssl(const CipherKey& key);
  virtual ~AesGcm() = default;

  // Encrypts `message` in place. Its last kTagSize bytes receive the tag.
  virtual void encrypt_message(const Nonce& nonce, std::string_view associated_data,
                               std::span<char> message) = 0;
  // Writes all of `message` but the tag to `output`, which may be its start. If that tag does not match, it
  // returns false, and `output` must not be used.
  [[nodiscard]] virtual bool decrypt_message(const Nonce& nonce, std::string_view associated_data,
                                             std::string_view message, char* output) = 0;
};

}  // namespace ridge
