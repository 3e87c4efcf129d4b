#pragma once

// Sparse files with more chunks than one transaction changes. Each chunk has one short record.

#include "client/client.h"
#include "protocol/file_messages.h"
#include "support/assertions.h"

namespace ridge {

inline constexpr ChunkIndex kLargeFileChunkCount = kMaxCommitChunkCount + 100;

inline std::string make_chunk_record(std::string_view label, ChunkIndex index) {
  return fmt::format("{}{:05}", label, index);
}

inline Task<Result<ByteChain>> read_chunk_record(std::string label, ByteRange range) {
  co_return ByteChain(Bytes::take_string(make_chunk_record(label, range.begin / kChunkSize)));
}

inline FileSource make_large_source(std::string label, ChunkIndex chunk_count = kLargeFileChunkCount) {
  return {chunk_count * kChunkSize, std::bind_front(read_chunk_record, std::move(label))};
}

// Reads from the end, which a transfer reaches last.
inline Task<> expect_chunk_records(Client& client, std::string path, std::string label,
                                   ChunkIndex chunk_count = kLargeFileChunkCount) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await client.open_file({}, path, O_RDONLY));
  for (ChunkIndex index = chunk_count; index-- > 0;) {
    const std::string expected = make_chunk_record(label, index) + '\0';
    CO_ASSERT_ASSIGN(const ByteChain data, co_await file.read(index * kChunkSize, expected.size()));
    CO_ASSERT_EQ(data.to_string(), expected) << path;
  }
}

// Returns once the file `name` in the root directory is the destination of a transfer.
inline Task<> wait_for_transfer_start(Client& client, std::string name) {
  for (const TimePoint deadline = get_time() + 5min;; co_await sleep_for(1ms)) {
    const Result<InodeReply> reply =
        co_await client.get_namespace().lookup({}, kRootInode, name, {.access = kReadAccess});
    if (reply && reply->layout->is_receiving_chunks) co_return;
    CO_ASSERT_LT(get_time(), deadline) << "no transfer to " << name << " was seen";
  }
}

}  // namespace ridge
