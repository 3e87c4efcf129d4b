#include "rpc/tls_stream.h"

#include <algorithm>
#include <array>

#include "runtime/runtime.h"

namespace ridge {
namespace {

// The ciphertext of one system call. It fits the processor's cache.
constexpr size_t kBatchSize = 128 * kKiB;

// All streams of a thread use these in turn, so they stay in the cache.
thread_local Buffer spare_input_buffer;
thread_local std::string output_buffer;

}  // namespace

// Cuts a ByteChain into full records, because each record costs a cipher setup and 22 bytes.
class TlsStream::RecordSource {
 public:
  explicit RecordSource(const ByteChain& data) : slices_(data.get_slices()), remaining_size_(data.size()) {}

  size_t get_remaining_size() const { return remaining_size_; }

  // A record that spans slices is copied to `buffer`.
  std::string_view take_record(std::span<char, kTlsRecordSize> buffer) {
    const size_t size = std::min(remaining_size_, kTlsRecordSize);
    if (slices_.front().size() - offset_ >= size) return take_from_slice(size);
    for (size_t length = 0; length < size;)
      length += take_from_slice(size - length).copy(&buffer[length], size);
    return {buffer.data(), size};
  }

 private:
  std::string_view take_from_slice(size_t max_size) {
    const std::string_view bytes = slices_.front().view().substr(offset_, max_size);
    remaining_size_ -= bytes.size();
    offset_ = (offset_ + bytes.size()) % slices_.front().size();
    if (offset_ == 0) slices_ = slices_.subspan(1);
    return bytes;
  }

  std::span<const Bytes> slices_;
  size_t offset_ = 0;  // In the first slice.
  size_t remaining_size_;
};

Status TlsStream::append_client_hello(std::string& output) {
  RIDGE_TRY(session_.advance_handshake(input_, output));
  return {};
}

Task<Status> TlsStream::run_handshake(std::string input, std::string output) {
  input_buffer_ = Buffer(std::max<size_t>(input.size(), kKiB));
  input_ = {input_buffer_.data(), input.copy(input_buffer_.data(), input.size())};
  while (true) {
    RIDGE_CO_ASSIGN(const bool is_complete, session_.advance_handshake(input_, output));
    if (!output.empty())
      RIDGE_CO_TRY(co_await socket_.write_all(Bytes::take_string(std::exchange(output, {}))));
    if (is_complete) co_return {};
    RIDGE_CO_ASSIGN(const size_t length, co_await socket_.read_some(input_buffer_.span()));
    input_ = {input_buffer_.data(), length};
  }
}

Task<Result<size_t>> TlsStream::read_some(std::span<char> output) {
  while (true) {
    if (input_.empty() && !session_.has_plaintext()) co_await socket_.wait_readable();
    Result<size_t> length = 0;
    co_await run_bulk_work(output.size(), [&] { length = receive_available(output); });
    if (!length || *length > 0) co_return length;
  }
}

Task<Status> TlsStream::write_all(ByteChain data) {
  for (RecordSource records(data); records.get_remaining_size() > 0;) {
    Result<Bytes> unsent_bytes;
    co_await run_bulk_work(records.get_remaining_size(), [&] { unsent_bytes = send_until_blocked(records); });
    RIDGE_CO_TRY(unsent_bytes);
    if (!unsent_bytes->empty()) RIDGE_CO_TRY(co_await socket_.write_all(std::move(*unsent_bytes)));
  }
  co_return {};
}

Result<size_t> TlsStream::receive_available(std::span<char> output) {
  size_t total_length = 0;
  for (bool may_have_input = true;;) {
    if (!input_.empty() || session_.has_plaintext()) {
      RIDGE_ASSIGN(const size_t length, session_.decrypt_records(input_, output.subspan(total_length)));
      total_length += length;
      may_have_input &= total_length == 0 || output.size() >= kTlsRecordSize;
    }
    if (input_.empty() && input_buffer_.size() == kBatchSize)
      spare_input_buffer = std::exchange(input_buffer_, {});
    if (total_length == output.size() || !may_have_input) return total_length;

    if (spare_input_buffer.size() == 0) spare_input_buffer = Buffer(kBatchSize);
    Result<size_t> length = socket_.try_read(spare_input_buffer.span());
    // The next read reports an error again.
    if (!length || *length == 0) return total_length > 0 ? total_length : length;
    input_buffer_ = std::exchange(spare_input_buffer, {});
    input_ = {input_buffer_.data(), *length};
    may_have_input = *length == kBatchSize;
  }
}

Result<Bytes> TlsStream::send_until_blocked(RecordSource& records) {
  std::array<char, kTlsRecordSize> record_buffer;
  while (records.get_remaining_size() > 0) {
    output_buffer.clear();
    while (records.get_remaining_size() > 0 && output_buffer.size() < kBatchSize)
      session_.encrypt_record(records.take_record(record_buffer), output_buffer);
    RIDGE_ASSIGN(const size_t length, socket_.try_write(output_buffer, records.get_remaining_size() > 0));
    if (length < output_buffer.size())
      return Bytes::copy_from(std::string_view(output_buffer).substr(length));
  }
  return Bytes();
}

}  // namespace ridge
