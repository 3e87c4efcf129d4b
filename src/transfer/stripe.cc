#include "transfer/stripe.h"

#include "base/checksum.h"
#include "erasure/reed_solomon.h"

namespace ridge {
namespace {

ByteChain get_unit_data(const Layer& layer, size_t unit_index, const ByteChain& data) {
  const ByteRange range = get_unit_range(layer, unit_index);
  return data.slice(range.begin, range.size());
}

}  // namespace

void add_parity_shape(Layer& layer, MirrorId parity_mirror_id, uint32_t parity_unit_count) {
  layer.parity = Parity{.mirror_id = parity_mirror_id, .units = BlobList(parity_unit_count)};
}

std::vector<PendingUnit> encode_layer(MirrorId mirror_id, Layer& layer, const ByteChain& data,
                                      const Layer* encoded_layer) {
  const bool has_checksums = encoded_layer != nullptr && encoded_layer->unit_size == layer.unit_size;
  std::vector<PendingUnit> units;
  units.reserve(get_stripe_width(layer));
  for (size_t index = 0; index < layer.units.size(); ++index) {
    ByteChain unit_data = get_unit_data(layer, index, data);
    layer.units[index].checksum =
        has_checksums ? encoded_layer->units[index].checksum : compute_checksum(unit_data);
    units.push_back({make_unit_slot(mirror_id, layer, index), std::move(unit_data), 0, &layer.units[index]});
  }
  if (layer.parity) std::ranges::move(encode_parity(mirror_id, layer, data), std::back_inserter(units));
  return units;
}

std::vector<PendingUnit> encode_parity(MirrorId mirror_id, Layer& layer, const ByteChain& data) {
  std::vector<ByteChain> data_units(layer.units.size());
  for (size_t index = 0; index < data_units.size(); ++index)
    data_units[index] = get_unit_data(layer, index, data);
  Parity& parity = *layer.parity;
  parity.unit_set_id = get_unit_set_id(layer);
  std::vector<PendingUnit> units;
  for (Bytes& unit_data : compute_parity(data_units, layer.unit_size, parity.units.size())) {
    BlobRef& blob = parity.units[units.size()];
    blob.checksum = compute_checksum(unit_data.view());
    units.push_back({make_unit_slot(mirror_id, layer, layer.units.size() + units.size()),
                     std::move(unit_data), parity.unit_set_id, &blob});
  }
  return units;
}

}  // namespace ridge
