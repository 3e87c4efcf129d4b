#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "client/client_context.h"
#include "client/layout_view.h"

namespace ridge {

// Detects the sequential reads of one handle, and reads the following blocks early. A block is labelled with
// its chunk's generation and is used only for a layout that has the same one, so it is never stale.
class ReadAhead {
 public:
  explicit ReadAhead(ClientContext& context) : context_(context) {}

  // Call it when a read starts. Returns the offset up to which prefetch_blocks() needs the layout.
  uint64_t record_read(ByteRange range);
  // Starts reading the blocks that follow the last recorded read, as far as the client's budget allows.
  void prefetch_blocks(const std::shared_ptr<const LayoutView>& view);
  // Drops the blocks whose last byte is in `range`.
  void release_blocks(ByteRange range);

  // Returns the part of the file's `range` that lies in `chunk`, from blocks where possible.
  Task<Result<ByteChain>> read_chunk(const FileLayout& layout, const Chunk& chunk, ByteRange range);

 private:
  struct Block {
    ByteRange range;
    Generation generation = 0;
    Semaphore::Permit permit;
    SharedResult<Result<ByteChain>> data;
    TaskGroup read_task;
  };

  uint64_t get_window_end() const;
  std::shared_ptr<Block> find_block(uint64_t offset, Generation generation) const;
  Task<> read_block(Block& block, std::shared_ptr<const LayoutView> view, const Chunk& chunk);
  Task<Result<ByteChain>> read_piece(std::shared_ptr<Block> block, const FileLayout& layout,
                                     const Chunk& chunk, ByteRange range);
  Task<> drop_blocks_when_idle();

  ClientContext& context_;
  uint64_t next_offset_ = 0;
  uint64_t sequential_bytes_ = 0;
  TimePoint last_read_time_;
  absl::btree_map<uint64_t, std::shared_ptr<Block>> blocks_;  // By the end of the range.
  TaskGroup idle_timer_;
};

}  // namespace ridge
