#include "rpc/capability.h"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/assertion.h"
#include "rpc/fork_lock.h"

namespace ridge {
namespace {

constexpr int kBlockSize = 16;

std::shared_ptr<EVP_CIPHER_CTX> create_cipher(const Secret& key) {
  const std::shared_lock fork_lock = block_fork();
  std::shared_ptr<EVP_CIPHER_CTX> cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const int result = EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ecb(), nullptr,
                                        reinterpret_cast<const unsigned char*>(key.data()), nullptr);
  RIDGE_ASSERT(result == 1, "OpenSSL cannot set up AES-256");
  return cipher;
}

enum class SivDirection : uint8_t { kDecrypt = 0, kEncrypt = 1 };

// Runs AES-SIV (RFC 5297) in place on `token`, which is the tag followed by the text. Returns false if the
// tag does not match.
bool run_siv_cipher(const Secret& key, uint64_t key_id, SivDirection direction, std::string& token) {
  const std::shared_lock fork_lock = block_fork();
  static EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  const std::shared_ptr<EVP_CIPHER_CTX> cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  unsigned char associated_data[sizeof(key_id)];
  boost::endian::store_big_u64(associated_data, key_id);
  auto* const tag = reinterpret_cast<unsigned char*>(token.data());
  unsigned char* const text = tag + kBlockSize;
  const bool is_encryption = direction == SivDirection::kEncrypt;
  int length = 0;
  return EVP_CipherInit_ex(cipher.get(), algorithm, nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()), nullptr,
                           to_integer(direction)) == 1 &&
         (is_encryption || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kBlockSize, tag) == 1) &&
         EVP_CipherUpdate(cipher.get(), nullptr, &length, associated_data, sizeof(associated_data)) == 1 &&
         EVP_CipherUpdate(cipher.get(), text, &length, text, static_cast<int>(token.size() - kBlockSize)) ==
             1 &&
         EVP_CipherFinal_ex(cipher.get(), text + length, &length) == 1 &&
         (!is_encryption || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kBlockSize, tag) == 1);
}

Error make_denial_error(const Identity& holder, std::string_view action, BlobId blob_id) {
  return make_error(ErrorCode::kPermissionDenied, "key {:016x} has no capability to {} blob {}",
                    holder.key_id, action, blob_id);
}

}  // namespace

CapabilityAuthority::CapabilityAuthority(const ClusterSecret& cluster_secret) {
  add_ciphers(cluster_secret.generation, cluster_secret.secret);
  if (const auto& alternate = cluster_secret.alternate) add_ciphers(alternate->generation, alternate->secret);
}

void CapabilityAuthority::add_ciphers(uint32_t secret_generation, const Secret& secret) {
  ciphers_.push_back({secret_generation, create_cipher(compute_hmac(secret, "ridge read capability", {})),
                      create_cipher(compute_hmac(secret, "ridge write capability", {})),
                      create_cipher(compute_hmac(secret, "ridge open capability", {})),
                      create_cipher(compute_hmac(secret, "ridge lookup capability", {})),
                      create_cipher(compute_hmac(secret, "ridge reference capability", {})),
                      compute_hmac(secret, "ridge token", {})});
}

const CapabilityAuthority::Ciphers& CapabilityAuthority::get_ciphers(const Identity& holder) const {
  const auto ciphers = std::ranges::find(ciphers_, holder.secret_generation, &Ciphers::secret_generation);
  RIDGE_ASSERT(ciphers != ciphers_.end(), "the handshake accepted an unknown secret generation");
  return *ciphers;
}

// The message is always exactly one block, for which CBC-MAC is one encryption.
uint64_t CapabilityAuthority::compute_mac(const Identity& holder, Cipher Ciphers::* cipher,
                                          uint64_t id) const {
  if (holder.role != Role::kUser) return 0;
  unsigned char input[kBlockSize];
  unsigned char output[2 * kBlockSize];
  boost::endian::store_big_u64(input, holder.key_id);
  boost::endian::store_big_u64(input + sizeof(uint64_t), id);
  int output_size = 0;
  const int result =
      EVP_EncryptUpdate((get_ciphers(holder).*cipher).get(), output, &output_size, input, kBlockSize);
  RIDGE_ASSERT(result == 1 && output_size == kBlockSize, "OpenSSL cannot compute AES-256");
  return boost::endian::load_big_u64(output);
}

uint64_t CapabilityAuthority::issue_read_capability(const Identity& holder, BlobId blob_id) const {
  return compute_mac(holder, &Ciphers::read_cipher, to_integer(blob_id));
}

uint64_t CapabilityAuthority::issue_write_capability(const Identity& holder, GrantId grant_id) const {
  return compute_mac(holder, &Ciphers::write_cipher, to_integer(grant_id));
}

uint64_t CapabilityAuthority::issue_open_capability(const Identity& holder, InodeId inode_id) const {
  return compute_mac(holder, &Ciphers::open_cipher, to_integer(inode_id));
}

uint64_t CapabilityAuthority::issue_reference_capability(const Identity& holder, InodeId inode_id) const {
  return compute_mac(holder, &Ciphers::reference_cipher, to_integer(inode_id));
}

uint64_t CapabilityAuthority::issue_lookup_capability(const Identity& holder, InodeId inode_id) const {
  return compute_mac(holder, &Ciphers::lookup_cipher, to_integer(inode_id));
}

std::string CapabilityAuthority::issue_token(const Identity& holder, std::string_view contents) const {
  std::string token = std::string(kBlockSize, '\0').append(contents);
  const bool is_encrypted =
      run_siv_cipher(get_ciphers(holder).token_key, holder.key_id, SivDirection::kEncrypt, token);
  RIDGE_ASSERT(is_encrypted, "OpenSSL cannot compute AES-128-SIV");
  return token;
}

Result<std::string> CapabilityAuthority::open_token(const Identity& holder, std::string_view token) const {
  std::string buffer(token);
  if (buffer.size() <= kBlockSize ||
      !run_siv_cipher(get_ciphers(holder).token_key, holder.key_id, SivDirection::kDecrypt, buffer))
    return make_error(ErrorCode::kPermissionDenied, "the token was not issued to key {:016x}", holder.key_id);
  return buffer.substr(kBlockSize);
}

Status CapabilityAuthority::verify_read_capability(const Identity& holder, BlobId blob_id,
                                                   uint64_t capability) const {
  if (holder.role != Role::kUser || capability == issue_read_capability(holder, blob_id)) return {};
  return make_denial_error(holder, "read", blob_id);
}

Status CapabilityAuthority::verify_write_capability(const Identity& holder, BlobId blob_id,
                                                    uint64_t capability) const {
  if (holder.role != Role::kUser || capability == issue_write_capability(holder, get_grant_id(blob_id)))
    return {};
  return make_denial_error(holder, "store", blob_id);
}

}  // namespace ridge
