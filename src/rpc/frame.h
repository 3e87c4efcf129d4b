#pragma once

// The framing of a connection, as described in docs/formats/wire.md.

#include <boost/endian/arithmetic.hpp>
#include <functional>
#include <string>
#include <vector>

#include "rpc/message.h"
#include "runtime/network.h"

namespace ridge {

// A request's attachments of at least this size arrive in memory that a direct disk write can use.
inline constexpr size_t kMinAlignedAttachmentSize = 192 * kKiB;

enum class FrameType : uint8_t {
  kHello = 1,
  kChallenge,
  kProof,
  kClose,  // The fields are the Error for which the sender closes the connection.
  kRequest,
  kReply,
  kErrorReply,  // The fields are an Error.
  kPing,
  kPong,  // A `call_id` other than 0 reports progress of the call with the id below it, and so of later ones.
};

struct FrameHeader {
  FrameType type{};
  uint8_t has_attachment_checksum = 0;  // See EncodedMessage.
  boost::endian::little_uint16_t method = 0;
  boost::endian::little_uint32_t route = 0;
  boost::endian::little_uint64_t call_id = 0;
  boost::endian::little_uint32_t fields_size = 0;
  boost::endian::little_uint32_t attachments_size = 0;
  boost::endian::little_uint32_t checksum = 0;  // Of the preceding members, the fields and the attachments.

  size_t get_body_size() const { return size_t{fields_size} + attachments_size; }
};
static_assert(sizeof(FrameHeader) == 28);

// Fails with kTooLarge past kMaxMessageSize or kMaxAttachmentSize. `description` names the message.
Status check_message_size(std::string_view description, size_t fields_size, size_t attachments_size);

// Returns the Error in a kClose or kErrorReply frame.
Error decode_error(const ReceivedMessage& message);

// Collects frames for one gathered write. Attachments are not copied. An empty batch holds no memory.
class FrameBatch {
 public:
  void append_raw(std::string_view bytes) { text_.append(bytes); }
  // Fills in the sizes and the checksum of `header`.
  void append(FrameHeader header, std::string_view fields = {}, ByteChain attachments = {});

  size_t size() const { return text_.size() + attachments_size_; }
  bool empty() const { return text_.empty(); }
  // Returns the bytes and empties the batch.
  ByteChain take();

 private:
  struct Attachment {
    size_t text_offset;
    ByteChain bytes;
  };

  std::string text_;
  std::vector<Attachment> attachments_;
  size_t attachments_size_ = 0;
};

// Reads frames from a stream. Each body gets an allocation of its own, so a message pins no other memory.
// Small frames are read many at a time; large bodies are received in place. An idle reader holds 512 bytes.
class FrameReader {
 public:
  explicit FrameReader(Stream& stream) : stream_(&stream) {}

  // `callback` is called whenever bytes arrive, also in the middle of a frame.
  void set_progress_callback(std::function<void()> callback) { progress_callback_ = std::move(callback); }

  // Fails with kProtocol if the header's sizes are past the limits.
  Task<Result<FrameHeader>> read_header();
  // Fails with kProtocol if the checksum does not match.
  Task<Result<ReceivedMessage>> read_body(const FrameHeader& header);
  // For the few bytes that precede the first frame.
  Task<Result<std::string>> read_raw(size_t length);

  size_t get_buffered_size() const { return end_ - begin_; }

 private:
  void take_buffered(void* destination, size_t length);
  // Moves the buffered bytes to the start of a buffer of `capacity` bytes.
  void resize_buffer(size_t capacity);
  Task<Status> fill_buffer(size_t minimum_size);
  Task<Result<Bytes>> read_large_body(const FrameHeader& header);
  Task<Result<size_t>> receive(std::span<char> output);

  Stream* stream_;
  std::function<void()> progress_callback_;
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  // The last read filled its buffer.
  bool has_more_input_ = false;
};

}  // namespace ridge
