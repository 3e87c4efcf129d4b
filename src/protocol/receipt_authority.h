#pragma once

// Receipts: how a target tells a shard, through the writer, what it has stored. See docs/security.md.

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "erasure/fingerprint.h"
#include "layout/blob_receipt.h"
#include "rpc/identity.h"

namespace ridge {

// What a layout says about a blob. A receipt is valid for exactly these values.
struct BlobDescription {
  BlobId blob_id{};
  TargetId target_id{};
  uint64_t size = 0;
  uint32_t checksum = 0;
  uint64_t unit_set_id = 0;
};

// What a receipt adds to its BlobDescription.
struct ReceiptContents {
  const Fingerprinter* fingerprinter = nullptr;  // Null if the receipt has no fingerprint.
  Fingerprint fingerprint = 0;
};

// Issues and opens receipts. A receipt is an AES-256-GCM message whose plaintext is the fingerprint and whose
// associated data is the BlobDescription. Each generation of the cluster secret has its own keys.
class ReceiptAuthority {
 public:
  explicit ReceiptAuthority(const ClusterSecret& cluster_secret);

  // In these two, `writer` has passed a handshake, and selects the generation.
  const Fingerprinter& get_fingerprinter(const Identity& writer) const;
  BlobReceipt issue_receipt(const Identity& writer, const BlobDescription& blob,
                            std::optional<Fingerprint> fingerprint);

  // Returns nullopt unless a target has issued `receipt` for `blob`.
  std::optional<ReceiptContents> open_receipt(const BlobReceipt& receipt, const BlobDescription& blob) const;

 private:
  struct Keys {
    uint32_t secret_generation = 0;
    std::shared_ptr<EVP_CIPHER_CTX> cipher;
    Fingerprinter fingerprinter;
  };

  void add_keys(uint32_t secret_generation, const Secret& secret);
  const Keys& get_keys(const Identity& writer) const;

  std::vector<Keys> keys_;
  // A counter with a random start, because all targets share the key.
  std::optional<std::array<uint64_t, 2>> nonce_;
};

}  // namespace ridge
