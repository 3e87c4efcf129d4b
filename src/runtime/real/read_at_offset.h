#pragma once

#include <unistd.h>

#include "base/bytes.h"
#include "base/result.h"

namespace ridge {

// Returns fewer than `max_size` bytes only at the end of the file. It blocks.
inline Result<ByteChain> read_at_offset(int descriptor, uint64_t offset, size_t max_size) {
  const Buffer buffer(max_size);
  size_t size = 0;
  while (size < max_size) {
    const ssize_t count =
        ::pread(descriptor, buffer.data() + size, max_size - size, static_cast<off_t>(offset + size));
    if (count < 0) return make_system_error(errno, "cannot read the source");
    if (count == 0) break;
    size += count;
  }
  return ByteChain(buffer.share(0, size));
}

}  // namespace ridge
