// The decoders of what a peer or a user sends. The first byte of the input selects one.

#include "fuzz/fuzz_support.h"
#include "protocol/change_log.h"
#include "protocol/file_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/root_messages.h"
#include "replica/messages.h"
#include "rpc/frame.h"
#include "rpc/identity.h"

namespace ridge {
namespace {

class MemoryStream final : public Stream {
 public:
  explicit MemoryStream(std::string_view input) : input_(input) {}

  Task<Result<size_t>> read_some(std::span<char> output) override {
    if (input_.empty()) co_return Error{ErrorCode::kUnreachable, "end of the input"};
    const size_t size =
        input_.copy(output.data(), std::min<size_t>(output.size(), 1 + static_cast<uint8_t>(input_.back())));
    input_.remove_prefix(size);
    co_return size;
  }
  Task<Status> write_all(ByteChain /*data*/) override { co_return {}; }

 private:
  std::string_view input_;
};

Task<> read_frames(std::string_view input) {
  MemoryStream stream(input);
  FrameReader reader(stream);
  while (const Result<FrameHeader> header = co_await reader.read_header()) {
    const Result<ReceivedMessage> message = co_await reader.read_body(*header);
    if (!message) co_return;
    RIDGE_ASSERT(message->fields.size() + message->attachments.size() == header->get_body_size());
    decode_error(*message);
  }
}

void fuzz_frames(std::string_view input) {
  run_in_simulator([input] { return read_frames(input); });
}

// Whatever decodes must survive a round trip unchanged.
template <typename Message>
void fuzz_message(std::string_view input) {
  const Result<Message> message = decode<Message>(input, Bytes::copy_from(input));
  if (!message) return;
  const EncodedMessage encoded = encode_message(*message);
  const Result<Message> second_message = decode<Message>(encoded.fields, encoded.attachments.flatten());
  RIDGE_ASSERT(second_message && encode_message(*second_message).fields == encoded.fields);
}

// A layer that passes validation must be safe for the layout rules.
void fuzz_layer(std::string_view input) {
  const Result<Layer> layer = decode<Layer>(input);
  if (!layer || !validate_layer(*layer)) return;
  uint64_t byte_count = 0;
  for (size_t index = 0; index < layer->units.size(); ++index)
    byte_count += count_bytes(get_unit_offsets(*layer, index));
  RIDGE_ASSERT(byte_count == count_bytes(layer->ranges));
}

void fuzz_keys(std::string_view input) {
  std::ignore = parse_key(input);
  std::ignore = parse_cluster_secret(input);
}

// One template decodes all messages. These use every kind of field between them.
constexpr void (*kTargets[])(std::string_view) = {fuzz_frames,
                                                  fuzz_keys,
                                                  fuzz_layer,
                                                  fuzz_message<ChangeLogPage>,
                                                  fuzz_message<CreateRequest>,
                                                  fuzz_message<DelegatedRequest>,
                                                  fuzz_message<GetMapReply>,
                                                  fuzz_message<InodeReply>,
                                                  fuzz_message<PutBlobRequest>,
                                                  fuzz_message<RaftMessagesRequest>};

}  // namespace
}  // namespace ridge

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0)
    ridge::kTargets[data[0] % std::size(ridge::kTargets)](
        {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
