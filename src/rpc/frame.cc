#include "rpc/frame.h"

#include <cstring>

#include "base/allocation_failure.h"
#include "base/checksum.h"
#include "runtime/file_system.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr size_t kIdleBufferSize = 512;
constexpr size_t kBatchBufferSize = 32 * kKiB;
// Above this size, a system call of its own costs less than a copy out of the batch buffer.
constexpr size_t kMaxBufferedBodySize = 8 * kKiB;

uint32_t compute_frame_checksum(const FrameHeader& header, std::string_view fields,
                                const ByteChain& attachments) {
  const std::string_view prefix(reinterpret_cast<const char*>(&header), offsetof(FrameHeader, checksum));
  const uint32_t checksum = compute_checksum(fields, compute_checksum(prefix));
  return attachments.empty() || header.has_attachment_checksum != 0
             ? checksum
             : checksum ^ compute_checksum(attachments);
}

}  // namespace

Status check_message_size(std::string_view description, size_t fields_size, size_t attachments_size) {
  if (fields_size <= kMaxMessageSize && attachments_size <= kMaxAttachmentSize) return {};
  return make_error(ErrorCode::kTooLarge,
                    "the {} has {} bytes of fields and {} bytes of attachments; the limits are {} and {}",
                    description, fields_size, attachments_size, kMaxMessageSize, kMaxAttachmentSize);
}

Error decode_error(const ReceivedMessage& message) {
  // The same fields as Error, which cannot be the value of a Result.
  struct ErrorFields {
    ErrorCode code{};
    std::string message;
  };
  Result<ErrorFields> fields = decode<ErrorFields>(message.fields.view());
  return fields ? Error{fields->code, std::move(fields->message)} : fields.error();
}

void FrameBatch::append(FrameHeader header, std::string_view fields, ByteChain attachments) {
  header.fields_size = fields.size();
  header.attachments_size = attachments.size();
  header.checksum = compute_frame_checksum(header, fields, attachments);
  if (text_.empty()) text_.reserve(kIdleBufferSize);
  text_.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(fields);
  if (attachments.empty()) return;
  attachments_size_ += attachments.size();
  attachments_.push_back({text_.size(), std::move(attachments)});
}

ByteChain FrameBatch::take() {
  const Bytes text = Bytes::take_string(std::exchange(text_, {}));
  ByteChain output;
  size_t offset = 0;
  for (const Attachment& attachment : std::exchange(attachments_, {})) {
    output.append(text.slice(offset, attachment.text_offset - offset));
    output.append(attachment.bytes);
    offset = attachment.text_offset;
  }
  output.append(text.slice(offset, text.size() - offset));
  attachments_size_ = 0;
  return output;
}

Task<Result<FrameHeader>> FrameReader::read_header() {
  FrameHeader header;
  if (get_buffered_size() < sizeof(header)) RIDGE_CO_TRY(co_await fill_buffer(sizeof(header)));
  take_buffered(&header, sizeof(header));
  if (const Status status = check_message_size("frame", header.fields_size, header.attachments_size);
      !status) {
    co_return Error{ErrorCode::kProtocol, status.error().message};
  }
  co_return header;
}

Task<Result<ReceivedMessage>> FrameReader::read_body(const FrameHeader& header) {
  const size_t size = header.get_body_size();
  Bytes body;
  if (size > get_buffered_size() && size > kMaxBufferedBodySize) {
    RIDGE_CO_ASSIGN(body, co_await read_large_body(header));
  } else if (size > 0) {
    if (get_buffered_size() < size) RIDGE_CO_TRY(co_await fill_buffer(size));
    auto memory = std::make_shared_for_overwrite<char[]>(size);
    take_buffered(memory.get(), size);
    const std::string_view view(memory.get(), size);
    body = Bytes(std::move(memory), view);
  }
  ReceivedMessage message;
  if (header.attachments_size == 0)
    message.fields = std::move(body);
  else
    message = {body.slice(0, header.fields_size), body.slice(header.fields_size, header.attachments_size)};
  if (compute_frame_checksum(header, message.fields.view(), message.attachments) != header.checksum) {
    co_return make_error(ErrorCode::kProtocol, "the checksum of a frame of {} bytes does not match", size);
  }
  co_return message;
}

Task<Result<std::string>> FrameReader::read_raw(size_t length) {
  RIDGE_CO_TRY(co_await fill_buffer(length));
  std::string bytes(length, '\0');
  take_buffered(bytes.data(), length);
  co_return bytes;
}

void FrameReader::take_buffered(void* destination, size_t length) {
  std::memcpy(destination, buffer_.get() + begin_, length);
  begin_ += length;
}

void FrameReader::resize_buffer(size_t capacity) {
  const size_t size = get_buffered_size();
  if (capacity == capacity_) {
    std::memmove(buffer_.get(), buffer_.get() + begin_, size);
  } else {
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(buffer_.get() + begin_, size, buffer.get());
    buffer_ = std::move(buffer);
    capacity_ = capacity;
  }
  begin_ = 0;
  end_ = size;
}

Task<Status> FrameReader::fill_buffer(size_t minimum_size) {
  while (get_buffered_size() < minimum_size) {
    resize_buffer(has_more_input_ || minimum_size > kIdleBufferSize ? kBatchBufferSize : kIdleBufferSize);
    RIDGE_CO_ASSIGN(const size_t length, co_await receive({buffer_.get() + end_, capacity_ - end_}));
    end_ += length;
  }
  co_return {};
}

Task<Result<Bytes>> FrameReader::read_large_body(const FrameHeader& header) {
  const bool is_aligned =
      header.type == FrameType::kRequest && header.attachments_size >= kMinAlignedAttachmentSize;
  const size_t start = is_aligned ? round_up(header.fields_size, kDiskBlockSize) - header.fields_size : 0;
  const size_t size = start + header.get_body_size();
  // The extra room takes the next header in the same system call, or shows that nothing follows.
  Buffer body;
  const auto allocate_body = [&] {
    body = is_aligned ? get_runtime().get_file_system().allocate_buffer(size + kIdleBufferSize)
                      : Buffer(size + kIdleBufferSize);
  };
  if (header.type != FrameType::kReply) {
    allocate_body();
  } else if (!try_allocation(allocate_body)) {
    // The body is discarded, so that the connection stays usable.
    size_t remaining_size = size;
    while (remaining_size > get_buffered_size()) {
      remaining_size -= get_buffered_size();
      begin_ = 0;
      RIDGE_CO_ASSIGN(end_, co_await receive({buffer_.get(), capacity_}));
    }
    begin_ += remaining_size;
    has_more_input_ = false;  // A larger buffer may be unavailable too.
    co_return make_allocation_error();
  }
  size_t offset = start + get_buffered_size();
  take_buffered(body.data() + start, offset - start);
  resize_buffer(kIdleBufferSize);
  while (offset < size) {
    RIDGE_CO_ASSIGN(const size_t length, co_await receive(body.span().subspan(offset)));
    offset += length;
  }
  end_ = offset - size;
  std::copy_n(body.data() + size, end_, buffer_.get());
  co_return body.share(start, size - start);
}

Task<Result<size_t>> FrameReader::receive(std::span<char> output) {
  RIDGE_CO_ASSIGN(const size_t length, co_await stream_->read_some(output));
  has_more_input_ = length == output.size();
  if (progress_callback_) progress_callback_();
  co_return length;
}

}  // namespace ridge
