#pragma once

#include <memory>
#include <optional>

#include "client/client_context.h"
#include "client/layout_view.h"
#include "client/open_file.h"
#include "client/read_ahead.h"
#include "protocol/file_messages.h"

namespace ridge {

// Reads the committed contents of one file. Every call uses a layout that the shard or a lease confirms after
// the call has started. The storage reads for a cached layout overlap with that confirmation, and are
// discarded if the layout has changed.
class FileReader {
 public:
  // `reply` has a layout, and may have the first chunks.
  FileReader(ClientContext& context, Credentials credentials, InodeReply reply);

  InodeId get_inode_id() const { return initial_attributes_.inode_id; }
  // Returns that of the newest layout. No finished read has returned bytes of a later one.
  Generation get_generation() const { return max_generation_; }
  // The attributes are those of the last layout that was used.
  Task<Result<FileContents>> read(ByteRange range);
  // Returns all of `range` if a lease confirms the layout and the cache has the bytes.
  std::optional<ByteChain> find_cached_range(ByteRange range);
  // Returns `range` as of one generation. The constructor's `reply` counts as the confirmation.
  Task<Result<FileContents>> read_atomically(ByteRange range);
  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target);
  // Loads `range` into the cache, and ignores errors.
  Task<> prefetch_range(ByteRange range);

 private:
  struct Snapshot {
    Attributes attributes;
    std::shared_ptr<const LayoutView> view;
  };

  Task<Result<Snapshot>> fetch_snapshot(ByteRange range, uint32_t chunk_limit = kMaxChunkPageSize);
  Task<Result<FileContents>> read_page(ByteRange range, std::optional<Snapshot> snapshot);
  Task<Result<ByteChain>> confirm_and_read(ByteRange range, std::optional<Snapshot>& snapshot);
  Task<Result<ByteChain>> read_view(std::shared_ptr<const LayoutView> view, ByteRange range,
                                    ReadPurpose purpose = ReadPurpose::kDemand);
  ReadPurpose get_demand_purpose() const;
  Duration get_failure_timeout(const LayoutView& view, ByteRange range) const;

  ClientContext& context_;
  const Credentials credentials_;
  const Attributes initial_attributes_;
  Generation max_generation_ = initial_attributes_.data_generation;
  std::shared_ptr<LayoutView> cached_view_;
  Semaphore prefetch_layout_mutex_{1};
  ReadAhead read_ahead_;
};

}  // namespace ridge
