#include "replica/messages.h"
#include "rpc/frame.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

class StringStream final : public Stream {
 public:
  explicit StringStream(std::string_view input) : input_(input) {}

  Task<Result<size_t>> read_some(std::span<char> output) override {
    if (input_.empty()) co_return Error{ErrorCode::kUnreachable, "the stream has ended"};
    const size_t length = input_.copy(output.data(), output.size());
    input_.remove_prefix(length);
    co_return length;
  }

  Task<Status> write_all(ByteChain /*data*/) override {
    co_return Error{ErrorCode::kUnsupported, "read-only"};
  }

 private:
  std::string_view input_;
};

Task<Status> read_frame(std::string_view bytes) {
  StringStream stream(bytes);
  FrameReader reader(stream);
  RIDGE_CO_ASSIGN(const FrameHeader header, co_await reader.read_header());
  RIDGE_CO_TRY(co_await reader.read_body(header));
  co_return {};
}

SIMULATION_TEST(FrameChecksum, DetectsEachFlippedBitOfARaftEntry) {
  RaftMessagesRequest request;
  request.messages.push_back({ShardId{1}, {.entries = {{.data = Bytes::copy_from("a list of writes")}}}});
  const EncodedMessage message = encode_message(request);
  EXPECT_FALSE(message.attachments.empty());
  FrameBatch batch;
  batch.append({.type = FrameType::kRequest}, message.fields, message.attachments);
  const std::string frame(batch.take().flatten().view());
  EXPECT_OK(co_await read_frame(frame));
  for (size_t bit_index = 0; bit_index < 8 * frame.size(); ++bit_index) {
    std::string damaged_frame = frame;
    damaged_frame[bit_index / 8] = static_cast<char>(frame[bit_index / 8] ^ (1 << (bit_index % 8)));
    EXPECT_FALSE(co_await read_frame(damaged_frame)) << "bit " << bit_index;
  }
}

}  // namespace
}  // namespace ridge
