#include "client/read_ahead.h"

namespace ridge {
namespace {

// The unit size of a full chunk at 8+2, so that a block comes from one server.
constexpr uint64_t kBlockSize = 1 * kMiB;
constexpr uint64_t kMinSequentialBytes = 32 * kKiB;
constexpr uint64_t kMaxWindowBytes = 32 * kMiB;
// An idle handle returns its share of the budget after this time.
constexpr Duration kIdleTimeout = 2s;

}  // namespace

uint64_t ReadAhead::record_read(ByteRange range) {
  if (range.begin == next_offset_) {
    sequential_bytes_ += range.size();
  } else {
    sequential_bytes_ = 0;
    blocks_.clear();
  }
  next_offset_ = range.end;
  last_read_time_ = get_time();
  return get_window_end();
}

uint64_t ReadAhead::get_window_end() const {
  if (sequential_bytes_ < kMinSequentialBytes) return next_offset_;
  return round_up(next_offset_ + std::min(2 * sequential_bytes_, kMaxWindowBytes), kBlockSize);
}

std::shared_ptr<ReadAhead::Block> ReadAhead::find_block(uint64_t offset, Generation generation) const {
  const auto entry = blocks_.upper_bound(offset);
  if (entry == blocks_.end() || entry->second->range.begin > offset) return nullptr;
  return entry->second->generation == generation ? entry->second : nullptr;
}

void ReadAhead::prefetch_blocks(const std::shared_ptr<const LayoutView>& view) {
  const ByteRange window = view->get_readable_prefix({next_offset_, get_window_end()});
  for (const Chunk* chunk : view->find_chunks(window)) {
    const ByteRange chunk_window = intersect_range(window, get_chunk_range(chunk->index));
    for (uint64_t offset = chunk_window.begin; offset < chunk_window.end;) {
      const ByteRange range{offset, std::min(round_down(offset, kBlockSize) + kBlockSize, chunk_window.end)};
      offset = range.end;
      if (find_block(range.begin, chunk->generation)) continue;
      release_blocks(range);
      if (context_.read_ahead_budget.get_available_count() < range.size()) return;
      const auto block = blocks_[range.end] = std::make_shared<Block>(range, chunk->generation);
      block->read_task.spawn(read_block(*block, view, *chunk));
      if (idle_timer_.size() == 0) idle_timer_.spawn(drop_blocks_when_idle());
    }
  }
}

Task<> ReadAhead::read_block(Block& block, std::shared_ptr<const LayoutView> view, const Chunk& chunk) {
  block.permit = co_await context_.read_ahead_budget.acquire(block.range.size());
  block.data.set_value(co_await context_.chunk_reader.read_chunk(
      view->get_layout(), chunk, get_range_in_chunk(block.range, chunk.index)));
}

void ReadAhead::release_blocks(ByteRange range) {
  blocks_.erase(blocks_.upper_bound(range.begin), blocks_.upper_bound(range.end));
}

Task<> ReadAhead::drop_blocks_when_idle() {
  while (get_time() < last_read_time_ + kIdleTimeout) co_await sleep_until(last_read_time_ + kIdleTimeout);
  blocks_.clear();
  sequential_bytes_ = 0;
}

Task<Result<ByteChain>> ReadAhead::read_chunk(const FileLayout& layout, const Chunk& chunk, ByteRange range) {
  range = intersect_range(range, get_chunk_range(chunk.index));
  // Blocks start where the previous read ended, so they cover a prefix of a sequential read.
  std::vector<Task<Result<ByteChain>>> pieces;
  while (!range.empty()) {
    std::shared_ptr<Block> block = find_block(range.begin, chunk.generation);
    const ByteRange piece = block ? intersect_range(range, block->range) : range;
    pieces.push_back(read_piece(std::move(block), layout, chunk, piece));
    range.begin = piece.end;
  }
  if (pieces.size() == 1) co_return co_await pieces.front();
  ByteChain data;
  for (const Result<ByteChain>& piece : co_await when_all(std::move(pieces))) {
    RIDGE_CO_TRY(piece);
    data.append(*piece);
  }
  co_return data;
}

Task<Result<ByteChain>> ReadAhead::read_piece(std::shared_ptr<Block> block, const FileLayout& layout,
                                              const Chunk& chunk, ByteRange range) {
  if (block) {
    co_await block->data.wait();
    const Result<ByteChain>& data = block->data.get_value();
    if (data) co_return data->slice(range.begin - block->range.begin, range.size());
  }
  co_return co_await context_.chunk_reader.read_chunk(layout, chunk, get_range_in_chunk(range, chunk.index));
}

}  // namespace ridge
