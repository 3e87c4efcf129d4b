#include "meta/files/writes/write_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr Duration kWarningInterval = 1s;

// The fingerprints in the receipts of one layer.
struct LayerFingerprints {
  const Fingerprinter* fingerprinter = nullptr;  // Null unless all units have a fingerprint from this one.
  absl::InlinedVector<Fingerprint, kMaxDataUnitCount + kMaxParityUnitCount> units;
};

// Removes the receipts of `layer` from the start of `receipts`.
Result<LayerFingerprints> open_receipts(const ReceiptAuthority& authority, const Layer& layer,
                                        std::span<const BlobReceipt>& receipts) {
  RIDGE_TRY(validate_layer(layer));
  LayerFingerprints fingerprints;
  for (size_t index = 0; index < get_stripe_width(layer); ++index, receipts = receipts.subspan(1)) {
    const BlobRef& unit = get_unit(layer, index);
    const BlobDescription blob{unit.blob_id, unit.target_id, get_unit_size(layer, index), unit.checksum,
                               index < layer.units.size() ? 0 : layer.parity->unit_set_id};
    const auto contents = receipts.empty() ? std::nullopt : authority.open_receipt(receipts.front(), blob);
    if (!contents) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the commit has no receipt of target {} for blob {} with {} bytes and checksum {:08x}",
          blob.target_id, blob.blob_id, blob.size, blob.checksum);
    }
    const bool has_same_key = index == 0 || contents->fingerprinter == fingerprints.fingerprinter;
    fingerprints.fingerprinter = has_same_key ? contents->fingerprinter : nullptr;
    fingerprints.units.push_back(contents->fingerprint);
  }
  return fingerprints;
}

bool has_matching_parity(const Layer& layer, const LayerFingerprints& fingerprints) {
  if (!layer.parity || RIDGE_IS_BUG_PLANTED("unverified-writer-parity")) return true;
  const std::span<const Fingerprint> units = fingerprints.units;
  const size_t parity_unit_count = layer.parity->units.size();
  return fingerprints.fingerprinter != nullptr &&
         std::ranges::equal(compute_parity_fingerprints(units.first(layer.units.size()), parity_unit_count),
                            units.last(parity_unit_count));
}

Fingerprint get_contents_fingerprint(const Layer& layer, const LayerFingerprints& fingerprints) {
  return fingerprints.fingerprinter->concatenate_fingerprints(
      std::span(fingerprints.units).first(layer.units.size()), layer.unit_size);
}

// Only keys that may change every file get receipts without fingerprints. Checksums find their faults.
bool have_equal_contents(const Layer& left, const LayerFingerprints& left_fingerprints, const Layer& right,
                         const LayerFingerprints& right_fingerprints) {
  if (RIDGE_IS_BUG_PLANTED("unverified-writer-copies")) return true;
  if (left_fingerprints.fingerprinter != right_fingerprints.fingerprinter) return false;
  if (left_fingerprints.fingerprinter != nullptr)
    return get_contents_fingerprint(left, left_fingerprints) ==
           get_contents_fingerprint(right, right_fingerprints);
  return left.unit_size == right.unit_size &&
         std::ranges::equal(left.units, right.units, {}, &BlobRef::checksum, &BlobRef::checksum);
}

Status verify_layers(const ReceiptAuthority& authority, const ChunkWrite& write) {
  std::span<const BlobReceipt> receipts = write.receipts;
  RIDGE_ASSIGN(const LayerFingerprints first_copy, open_receipts(authority, write.layer, receipts));
  bool is_consistent = has_matching_parity(write.layer, first_copy);
  for (const Layer& layer : write.extra_layers) {
    RIDGE_ASSIGN(const LayerFingerprints copy, open_receipts(authority, layer, receipts));
    is_consistent &=
        has_matching_parity(layer, copy) && have_equal_contents(write.layer, first_copy, layer, copy);
  }
  if (is_consistent) return {};
  RIDGE_RECORD_BRANCH("writer's redundancy does not match");
  return make_error(
      ErrorCode::kConflict,
      "the copies or the parity of chunk {} do not match its first copy; test the client's memory",
      write.index);
}

}  // namespace

Status WriteVerifier::verify_write(InodeId inode_id, const ChunkWrite& write) {
  Status status = verify_layers(authority_, write);
  if (!status && get_time() >= next_warning_time_) {
    next_warning_time_ = get_time() + kWarningInterval;
    spdlog::warn("a client sent a faulty write to inode {}: {}", inode_id, status.error().message);
  }
  return status;
}

}  // namespace ridge
