#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "cluster/connection.h"
#include "protocol/namespace_messages.h"

namespace ridge {

// The cache of a mount and of the C library.
inline constexpr uint64_t kDefaultCacheBytes = 512 * kMiB;

struct ClientOptions {
  ConnectionOptions connection;
  // Bounds the uncommitted bytes of all open files, and separately the bytes that puts have in flight.
  uint64_t write_buffer_bytes = 256 * kMiB;
  // Bounds the bytes that were read ahead for all open files. Zero disables read-ahead.
  uint64_t read_ahead_bytes = 128 * kMiB;
  // Keeps this many bytes of earlier reads in memory (journal/221-data-cache.md). With zero, a repeated read
  // asks the targets again, which suits a client that reads each byte once or that checks the servers.
  uint64_t cache_bytes = 0;
  // Without a sync, a buffered write is saved after between half of this time and all of it. A chunk that a
  // streaming writer is filling waits until it is full.
  Duration write_back_delay = 1600ms;
  // How long a read waits for a server with its bytes to return, before it fails.
  Duration unavailable_timeout = 3s;
  // Answers repeated lookups, opens and layout checks from leases (journal/171-leases.md). It is off because
  // a client whose clocks have stopped then reads old data (journal/bugs/m2-frozen-lease-holder.md). Turn it
  // on for repeated reads on hosts that are never frozen, where it tripled the rate of small reads.
  bool uses_leases = false;
};

struct PutOptions {
  // kOpenExisting replaces the contents of an existing file, which keeps its inode, mirrors and retained
  // snapshot. kReplace makes a new inode. kExclusive refuses an existing name.
  CreateMode create_mode = CreateMode::kOpenExisting;
  uint32_t mode = 0644;  // Of a new file.
  std::optional<WallTime> modification_time;
  std::optional<Policy> policy;  // Of a new file. The default is the directory's.
};

// The contents for a put, which are read one chunk at a time.
struct FileSource {
  uint64_t size = 0;
  // Returns the bytes of a range of at most kChunkSize. Bytes missing from the end of the result are a hole.
  // Several calls run concurrently, and a range may be requested again.
  std::function<Task<Result<ByteChain>>(ByteRange)> read_range;
  // If set, all other chunks are holes, and do not count against the limit of a commit.
  std::optional<std::vector<ChunkIndex>> data_chunk_indexes;
  bool is_sparse = false;  // If true, runs of zeros inside a chunk may be stored as holes.
};

struct FileContents {
  Attributes attributes;
  ByteChain data;  // The part of the requested range that is below `attributes.size`.
};

inline constexpr ByteRange kWholeFile{0, kMaxFileSize};
// The most bytes that one get or read returns. A larger one is kTooLarge.
inline constexpr uint64_t kMaxReadSize = 16 * kGiB;
// The most bytes in one append, which is one commit.
inline constexpr uint64_t kMaxAppendSize = 1 * kGiB;

}  // namespace ridge
