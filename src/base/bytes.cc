#include "base/bytes.h"

#include <algorithm>
#include <array>
#include <new>
#include <utility>

#include "base/assertion.h"
#include "base/units.h"

namespace ridge {
namespace {

void check_bounds(size_t offset, size_t length, size_t size) {
  RIDGE_ASSERT(offset <= size && length <= size - offset, "offset {}, length {}, size {}", offset, length,
               size);
}

}  // namespace

Bytes Bytes::copy_from(std::string_view source) {
  const Buffer buffer(source.size());
  std::ranges::copy(source, buffer.data());
  return buffer.share();
}

Bytes Bytes::take_string(std::string source) {
  auto owner = std::make_shared<const std::string>(std::move(source));
  const std::string_view view = *owner;
  return {std::move(owner), view};
}

Bytes Bytes::slice(size_t offset, size_t length) const {
  check_bounds(offset, length, size());
  return {owner_, view_.substr(offset, length)};
}

Buffer::Buffer(size_t size) : memory_(new char[size]), size_(size) {}

Buffer::Buffer(size_t size, size_t alignment)
    : memory_(static_cast<char*>(operator new(size, std::align_val_t{alignment})),
              [alignment](char* memory) { operator delete(memory, std::align_val_t{alignment}); }),
      size_(size) {}

Bytes Buffer::share(size_t offset, size_t length) const {
  check_bounds(offset, length, size_);
  return {memory_, {data() + offset, length}};
}

ByteChain& ByteChain::operator=(ByteChain&& other) noexcept {
  slices_ = std::move(other.slices_);
  other.slices_.clear();
  size_ = std::exchange(other.size_, 0);
  return *this;
}

void ByteChain::append(Bytes bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  slices_.push_back(std::move(bytes));
}

void ByteChain::append(const ByteChain& other) {
  slices_.insert(slices_.end(), other.slices_.begin(), other.slices_.end());
  size_ += other.size_;
}

void ByteChain::append_zeros(size_t length) {
  // Not const, so that it occupies no space in the executable.
  static std::array<char, kMiB> zeros;
  while (length > 0) {
    const size_t slice_length = std::min(length, zeros.size());
    append(Bytes(nullptr, {zeros.data(), slice_length}));
    length -= slice_length;
  }
}

ByteChain ByteChain::slice(size_t offset, size_t length) const {
  check_bounds(offset, length, size_);
  ByteChain result;
  for (const Bytes& bytes : slices_) {
    if (result.size() == length) break;
    const size_t skipped_length = std::min(offset, bytes.size());
    offset -= skipped_length;
    if (skipped_length == bytes.size()) continue;
    result.append(
        bytes.slice(skipped_length, std::min(bytes.size() - skipped_length, length - result.size())));
  }
  return result;
}

void ByteChain::copy_to(char* destination) const {
  // std::ranges::copy() from constant characters is a loop in libstdc++ 12, not memcpy().
  for (const Bytes& bytes : slices_) destination += bytes.view().copy(destination, bytes.size());
}

Bytes ByteChain::flatten() const {
  if (slices_.size() == 1) return slices_.front();
  const Buffer buffer(size_);
  copy_to(buffer.data());
  return buffer.share();
}

std::string ByteChain::to_string() const {
  std::string result(size_, '\0');
  copy_to(result.data());
  return result;
}

}  // namespace ridge
