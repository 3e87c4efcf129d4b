#include "storage/elevator.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

// Reads that the head passes without a seek, as a range of indexes in disk order.
struct ReadRun {
  size_t begin = 0;
  size_t end = 0;
  TimePoint due_time = TimePoint::max();  // The earliest.
  uint64_t cost = kSeekCost;
  uint64_t byte_count = 0;
};

}  // namespace

Task<Elevator::SweepPermit> Elevator::join_sweep(SegmentExtent extent, bool may_defer) {
  Read read;
  read.extent = extent;
  const bool is_deferred = may_defer && get_time() < last_write_time_ + kMaxDeferral &&
                           !RIDGE_IS_BUG_PLANTED("checks-never-deferred");
  read.due_time = get_time() + (is_deferred ? kMaxDeferral : 0s);
  waiting_reads_.push_back(read);
  read_added_.notify_all();
  co_await read.granted.wait();
  co_return std::move(read.permit);
}

Semaphore::Awaiter Elevator::acquire_head() {
  last_write_time_ = get_time();
  return head_.acquire();
}

uint64_t Elevator::get_waiting_bytes() const {
  uint64_t byte_count = 0;
  for (const Read& read : waiting_reads_) byte_count += read.extent.length;
  return byte_count;
}

Task<> Elevator::run_sweeps() {
  while (true) {
    while (waiting_reads_.empty()) co_await read_added_.wait();
    Semaphore::Permit head = co_await head_.acquire();
    auto permit = std::make_shared<Semaphore::Permit>(std::move(head));
    const std::vector<Read*> reads = select_reads();
    for (Read* read : reads) {
      read->unlink();
      read->permit = permit;
      read->granted.set();
    }
    permit.reset();
    if (reads.empty() && !waiting_reads_.empty())
      co_await read_added_.wait_until(
          std::ranges::min_element(waiting_reads_, {}, &Read::due_time)->due_time);
  }
}

std::vector<Elevator::Read*> Elevator::select_reads() {
  std::vector<Read*> reads;
  for (Read& read : waiting_reads_) reads.push_back(&read);
  if (!RIDGE_IS_BUG_PLANTED("sweep-ignores-disk-order")) {
    std::ranges::stable_sort(
        reads, {}, [](const Read* read) { return std::pair(read->extent.segment_id, read->extent.offset); });
  }

  std::vector<ReadRun> runs;
  for (size_t index = 0; index < reads.size(); ++index) {
    const SegmentExtent& extent = reads[index]->extent;
    const SegmentExtent& previous = reads[std::max<size_t>(index, 1) - 1]->extent;
    const uint64_t gap_size = extent.offset - std::min(extent.offset, previous.offset + previous.length);
    if (runs.empty() || extent.segment_id != previous.segment_id || gap_size >= kSeekCost ||
        runs.back().cost + gap_size + extent.length > kMaxSweepCost) {
      runs.push_back({.begin = index});
    } else {
      runs.back().cost += gap_size;
    }
    ReadRun& run = runs.back();
    run.end = index + 1;
    run.due_time = std::min(run.due_time, reads[index]->due_time);
    run.byte_count += extent.length;
    run.cost += extent.length;
  }

  // A run that spends three quarters of its time on requested bytes gains little from more neighbours.
  std::erase_if(runs, [](const ReadRun& run) {
    return run.due_time > get_time() && 4 * run.byte_count < 3 * run.cost;
  });
  if (!RIDGE_IS_BUG_PLANTED("sweep-starves-oldest-read"))
    std::ranges::stable_sort(runs, {}, &ReadRun::due_time);
  size_t run_count = 0;
  for (uint64_t cost = 0; run_count < runs.size(); ++run_count) {
    cost += runs[run_count].cost;
    if (run_count > 0 && cost > kMaxSweepCost) break;
  }
  runs.resize(run_count);
  std::ranges::sort(runs, {}, &ReadRun::begin);
  std::vector<Read*> selected_reads;
  for (const ReadRun& run : runs) {
    for (size_t index = run.begin; index < run.end; ++index) selected_reads.push_back(reads[index]);
  }
  return selected_reads;
}

}  // namespace ridge::storage
