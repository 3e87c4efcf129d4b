#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace ridge {

// An immutable, reference-counted slice of memory. Copies are cheap and may cross threads.
// A slice keeps its whole allocation alive.
class Bytes {
 public:
  Bytes() = default;
  // `owner` keeps the memory of `view` alive.
  Bytes(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}

  static Bytes copy_from(std::string_view source);
  static Bytes take_string(std::string source);

  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::string_view view() const { return view_; }
  Bytes slice(size_t offset, size_t length) const;

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

// Uninitialized memory that is filled once and then shared as Bytes.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size);
  // `alignment` is a power of two.
  Buffer(size_t size, size_t alignment);
  // `memory` has at least `size` bytes.
  Buffer(std::shared_ptr<char[]> memory, size_t size) : memory_(std::move(memory)), size_(size) {}

  char* data() const { return memory_.get(); }
  size_t size() const { return size_; }
  std::span<char> span() const { return {data(), size_}; }

  // The caller must not modify a range after it has shared it.
  Bytes share(size_t offset, size_t length) const;
  Bytes share() const { return share(0, size_); }

 private:
  std::shared_ptr<char[]> memory_;
  size_t size_ = 0;
};

// A byte string made of slices, so that bulk data is cut and joined without copies.
class ByteChain {
 public:
  ByteChain() = default;
  ByteChain(Bytes bytes) { append(std::move(bytes)); }
  ByteChain(const ByteChain&) = default;
  ByteChain& operator=(const ByteChain&) = default;
  ByteChain(ByteChain&& other) noexcept {
    if (!other.empty()) *this = std::move(other);
  }
  ByteChain& operator=(ByteChain&& other) noexcept;

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // Never contains an empty slice.
  std::span<const Bytes> get_slices() const { return slices_; }

  void append(Bytes bytes);
  void append(const ByteChain& other);
  void append_zeros(size_t length);

  // Takes time linear in the slice count.
  ByteChain slice(size_t offset, size_t length) const;
  // `destination` has room for size() bytes.
  void copy_to(char* destination) const;
  // Copies only if there are several slices.
  Bytes flatten() const;
  std::string to_string() const;

 private:
  absl::InlinedVector<Bytes, 1> slices_;
  size_t size_ = 0;
};

}  // namespace ridge
