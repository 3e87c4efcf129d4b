#include "storage/masked_reader.h"

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "transfer/source_reader.h"

namespace ridge::storage {

Task<Result<ReadBlobReply>> MaskedReader::read_blob(const Identity& caller, ReadBlobRequest request) {
  RIDGE_CO_ASSIGN(const std::string contents, capabilities_.open_token(caller, request.mask_token));
  RIDGE_CO_ASSIGN(const MaskedLayer mask, decode<MaskedLayer>(contents));
  const Layer& layer = mask.layer;
  size_t unit_index = 0;
  while (unit_index < get_stripe_width(layer) && get_unit(layer, unit_index).blob_id != request.blob_id)
    ++unit_index;
  if (unit_index == get_stripe_width(layer))
    co_return make_error(ErrorCode::kPermissionDenied, "the token does not cover blob {}", request.blob_id);
  const uint64_t offset = request.offset;
  RIDGE_CO_ASSIGN(const ByteChain data, co_await read_unmasked(layer, unit_index, std::move(request)));
  ReadBlobReply reply{.data = apply_mask(mask, unit_index, offset, data)};
  co_await run_bulk_work(data.size(), [&] { reply.checksum = compute_checksum(reply.data); });
  co_return reply;
}

Task<Result<ByteChain>> MaskedReader::read_unmasked(const Layer& layer, size_t unit_index,
                                                    ReadBlobRequest request) {
  if (!request.should_rebuild) {
    request.expected_checksum = get_unit(layer, unit_index).checksum;
    request.expected_unit_set_id = unit_index < layer.units.size() ? 0 : get_unit_set_id(layer);
    RIDGE_CO_ASSIGN(ReadBlobReply reply, co_await store_.read_blob(std::move(request)));
    co_return std::move(reply.data);
  }
  if (!layer.parity || request.length == 0 ||
      uint64_t{request.offset} + request.length > get_unit_size(layer, unit_index)) {
    co_return make_error(ErrorCode::kInvalidArgument, "cannot rebuild {} bytes at offset {} of blob {}",
                         request.length, request.offset, request.blob_id);
  }
  const Semaphore::Permit permit = co_await rebuild_budget_.acquire(count_bytes(layer.ranges));
  SourceReader reader(connection_, monitor_, IoClass::kClient);
  RIDGE_CO_ASSIGN(const Bytes unit, co_await reader.rebuild_from_stripe(layer, unit_index));
  RIDGE_RECORD_BRANCH("masked unit rebuilt by a target");
  co_return ByteChain(unit.slice(request.offset, request.length));
}

}  // namespace ridge::storage
