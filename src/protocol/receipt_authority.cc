#include "protocol/receipt_authority.h"

#include <openssl/evp.h>

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/assertion.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

// The plaintext of a receipt without a fingerprint. Every fingerprint is smaller.
constexpr uint64_t kNoFingerprint = UINT64_MAX;

struct ReceiptFields {
  std::array<unsigned char, 16> nonce;
  std::array<unsigned char, 8> ciphertext;
  std::array<unsigned char, 12> tag;
};

struct AssociatedData {
  little_uint64_t blob_id;
  little_uint32_t target_id;
  little_uint64_t size;
  little_uint32_t checksum;
  little_uint64_t unit_set_id;
};

enum class Direction : uint8_t { kDecrypt = 0, kEncrypt = 1 };

const unsigned char* to_openssl_pointer(const void* data) { return static_cast<const unsigned char*>(data); }

// Converts `plaintext` to the ciphertext of `fields`, or the reverse. Returns false if the tag does not
// match.
bool run_cipher(EVP_CIPHER_CTX* cipher, Direction direction, const BlobDescription& blob,
                ReceiptFields& fields, little_uint64_t& plaintext) {
  const AssociatedData associated_data{to_integer(blob.blob_id), to_integer(blob.target_id), blob.size,
                                       blob.checksum, blob.unit_set_id};
  const bool is_encryption = direction == Direction::kEncrypt;
  unsigned char* input = is_encryption ? plaintext.data() : fields.ciphertext.data();
  unsigned char* output = is_encryption ? fields.ciphertext.data() : plaintext.data();
  const auto exchange_tag = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(cipher, command, sizeof(fields.tag), fields.tag.data()) == 1;
  };
  int length = 0;
  return EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr, fields.nonce.data(), to_integer(direction)) ==
             1 &&
         EVP_CipherUpdate(cipher, nullptr, &length, to_openssl_pointer(&associated_data),
                          sizeof(associated_data)) == 1 &&
         EVP_CipherUpdate(cipher, output, &length, input, sizeof(plaintext)) == 1 &&
         (is_encryption || exchange_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherFinal_ex(cipher, output + length, &length) == 1 &&
         (!is_encryption || exchange_tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace

ReceiptAuthority::ReceiptAuthority(const ClusterSecret& cluster_secret) {
  add_keys(cluster_secret.generation, cluster_secret.secret);
  if (const auto& alternate = cluster_secret.alternate) add_keys(alternate->generation, alternate->secret);
}

void ReceiptAuthority::add_keys(uint32_t secret_generation, const Secret& secret) {
  const Secret key = compute_hmac(secret, "ridge receipt", {});
  const Secret point = compute_hmac(secret, "ridge fingerprint", {});
  const std::shared_ptr<EVP_CIPHER_CTX> cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const bool is_ready =
      EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, to_openssl_pointer(key.data()), nullptr) ==
          1 &&
      EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_IVLEN, sizeof(ReceiptFields::nonce), nullptr) == 1;
  RIDGE_ASSERT(is_ready, "OpenSSL cannot set up AES-256-GCM");
  keys_.push_back({secret_generation, cipher,
                   Fingerprinter(boost::endian::load_little_u64(to_openssl_pointer(point.data())))});
}

const ReceiptAuthority::Keys& ReceiptAuthority::get_keys(const Identity& writer) const {
  const auto keys = std::ranges::find(keys_, writer.secret_generation, &Keys::secret_generation);
  RIDGE_ASSERT(keys != keys_.end(), "the handshake accepted the unknown secret generation {}",
               writer.secret_generation);
  return *keys;
}

const Fingerprinter& ReceiptAuthority::get_fingerprinter(const Identity& writer) const {
  return get_keys(writer).fingerprinter;
}

BlobReceipt ReceiptAuthority::issue_receipt(const Identity& writer, const BlobDescription& blob,
                                            std::optional<Fingerprint> fingerprint) {
  if (!nonce_)
    get_runtime().fill_secure_random({reinterpret_cast<char*>(&nonce_.emplace()), sizeof(*nonce_)});
  ++nonce_->front();
  ReceiptFields fields{.nonce = std::bit_cast<decltype(ReceiptFields::nonce)>(*nonce_)};
  little_uint64_t plaintext = fingerprint.value_or(kNoFingerprint);
  const bool is_encrypted =
      run_cipher(get_keys(writer).cipher.get(), Direction::kEncrypt, blob, fields, plaintext);
  RIDGE_ASSERT(is_encrypted, "OpenSSL cannot compute AES-256-GCM");
  return std::bit_cast<BlobReceipt>(fields);
}

std::optional<ReceiptContents> ReceiptAuthority::open_receipt(const BlobReceipt& receipt,
                                                              const BlobDescription& blob) const {
  auto fields = std::bit_cast<ReceiptFields>(receipt);
  for (const Keys& keys : keys_) {
    little_uint64_t plaintext = 0;
    if (!run_cipher(keys.cipher.get(), Direction::kDecrypt, blob, fields, plaintext)) continue;
    return plaintext == kNoFingerprint ? ReceiptContents() : ReceiptContents{&keys.fingerprinter, plaintext};
  }
  return std::nullopt;
}

}  // namespace ridge
