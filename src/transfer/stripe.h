#pragma once

#include <vector>

#include "base/bytes.h"
#include "layout/placement.h"

namespace ridge {

// A blob that is about to be stored.
struct PendingUnit {
  UnitSlot slot;
  ByteChain data;
  uint64_t unit_set_id = 0;  // Parity only.
  // Has the checksum of `data`, and receives the target and the blob id.
  BlobRef* blob = nullptr;
  std::optional<DomainId> assigned_domain_id;  // See assign_domains(). Another one is used only on a failure.
};

// Adds parity of `parity_unit_count` units to `layer`, with no blobs yet.
void add_parity_shape(Layer& layer, MirrorId parity_mirror_id, uint32_t parity_unit_count);

// Cuts `data`, the bytes of `layer.ranges`, into the layer's data units, computes its parity if it has any,
// and records all checksums in `layer`. Returns the data units, then the parity units; they point into it.
// `encoded_layer`, if given, has the same bytes and supplies the checksums of equal units.
std::vector<PendingUnit> encode_layer(MirrorId mirror_id, Layer& layer, const ByteChain& data,
                                      const Layer* encoded_layer = nullptr);

// The same for the parity alone, of a layer whose data units have their checksums.
std::vector<PendingUnit> encode_parity(MirrorId mirror_id, Layer& layer, const ByteChain& data);

}  // namespace ridge
