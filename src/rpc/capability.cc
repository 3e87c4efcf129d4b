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
                      create_cipher(compute_hmac(secret, "ridge reference capability", {}))});
}

// The message is always exactly one block, for which CBC-MAC is one encryption.
uint64_t CapabilityAuthority::compute_mac(const Identity& holder, Cipher Ciphers::* cipher,
                                          uint64_t id) const {
  if (holder.role != Role::kUser) return 0;
  const auto ciphers = std::ranges::find(ciphers_, holder.secret_generation, &Ciphers::secret_generation);
  RIDGE_ASSERT(ciphers != ciphers_.end(), "the handshake accepted an unknown secret generation");
  unsigned char input[kBlockSize];
  unsigned char output[2 * kBlockSize];
  boost::endian::store_big_u64(input, holder.key_id);
  boost::endian::store_big_u64(input + sizeof(uint64_t), id);
  int output_size = 0;
  const int result = EVP_EncryptUpdate(((*ciphers).*cipher).get(), output, &output_size, input, kBlockSize);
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
