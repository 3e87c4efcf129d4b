#include "transfer/stripe.h"

#include "base/checksum.h"
#include "erasure/reed_solomon.h"

namespace ridge {

void add_parity_shape(Layer& layer, MirrorId parity_mirror_id, uint32_t parity_unit_count) {
  layer.parity = Parity{.mirror_id = parity_mirror_id, .units = BlobList(parity_unit_count)};
}

std::vector<PendingUnit> encode_layer(MirrorId mirror_id, Layer& layer, const ByteChain& data) {
  std::vector<PendingUnit> units;
  units.reserve(get_stripe_width(layer));
  const auto add_unit = [&](BlobRef& blob, ByteChain unit_data, uint64_t unit_set_id) {
    blob.checksum = compute_checksum(unit_data);
    units.push_back(
        {make_unit_slot(mirror_id, layer, units.size()), std::move(unit_data), unit_set_id, &blob});
  };
  for (BlobRef& blob : layer.units) {
    const ByteRange range = get_unit_range(layer, units.size());
    add_unit(blob, data.slice(range.begin, range.size()), 0);
  }
  if (!layer.parity) return units;

  std::vector<Bytes> data_units;
  data_units.reserve(units.size());
  for (const PendingUnit& unit : units) data_units.push_back(unit.data.flatten());
  layer.parity->unit_set_id = get_unit_set_id(layer);
  std::vector<Bytes> parity_units = compute_parity(data_units, layer.unit_size, layer.parity->units.size());
  for (size_t index = 0; index < parity_units.size(); ++index) {
    add_unit(layer.parity->units[index], std::move(parity_units[index]), layer.parity->unit_set_id);
  }
  return units;
}

}  // namespace ridge
