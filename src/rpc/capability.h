#pragma once

// Capabilities: what a user key shows a target to read or store a blob. See docs/security.md.

#include <openssl/types.h>

#include <memory>
#include <vector>

#include "base/ids.h"
#include "rpc/identity.h"

namespace ridge {

// Issues and verifies capabilities. Each is a 64-bit MAC of a key id and a blob, grant or inode id, under the
// cluster secret from which that key was derived, so it is valid for exactly as long as the key is.
// Other roles need none: they are issued zero, and always pass.
class CapabilityAuthority {
 public:
  explicit CapabilityAuthority(const ClusterSecret& cluster_secret);

  uint64_t issue_read_capability(const Identity& holder, BlobId blob_id) const;
  // It covers every blob of the grant.
  uint64_t issue_write_capability(const Identity& holder, GrantId grant_id) const;
  // It proves to a shard that the holder has opened the file for writing.
  uint64_t issue_open_capability(const Identity& holder, InodeId inode_id) const;
  // It proves to a shard that the holder has looked up the file with read access.
  uint64_t issue_lookup_capability(const Identity& holder, InodeId inode_id) const;
  // It proves to a shard that the holder has reached the file, and so may keep it open.
  uint64_t issue_reference_capability(const Identity& holder, InodeId inode_id) const;

  // Returns `contents` in a form that only servers can read or create. Equal arguments give equal tokens.
  std::string issue_token(const Identity& holder, std::string_view contents) const;

  // These return kPermissionDenied.
  Result<std::string> open_token(const Identity& holder, std::string_view token) const;
  Status verify_read_capability(const Identity& holder, BlobId blob_id, uint64_t capability) const;
  Status verify_write_capability(const Identity& holder, BlobId blob_id, uint64_t capability) const;

 private:
  using Cipher = std::shared_ptr<EVP_CIPHER_CTX>;

  struct Ciphers {
    uint32_t secret_generation = 0;
    Cipher read_cipher;
    Cipher write_cipher;
    Cipher open_cipher;
    Cipher lookup_cipher;
    Cipher reference_cipher;
    Secret token_key{};
  };

  void add_ciphers(uint32_t secret_generation, const Secret& secret);
  const Ciphers& get_ciphers(const Identity& holder) const;
  uint64_t compute_mac(const Identity& holder, Cipher Ciphers::* cipher, uint64_t id) const;

  std::vector<Ciphers> ciphers_;
};

}  // namespace ridge
