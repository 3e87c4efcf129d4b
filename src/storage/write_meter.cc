#include "storage/write_meter.h"

#include <algorithm>

namespace ridge::storage {
namespace {

constexpr int kSampleCount = 16;

}  // namespace

WriteSample WriteMeter::get_oldest_write() const {
  if (writes_.empty()) return {};
  // The running batch may be almost complete.
  return {completed_bytes_ - writes_.front().completed_bytes + std::min(batch_bytes_, max_batch_size_),
          get_time() - writes_.front().start_time};
}

void WriteMeter::finish_write(std::list<Write>::iterator write) {
  batch_bytes_ = active_bytes_ -= write->byte_count;
  completed_bytes_ += write->byte_count;
  const auto add_sample = [](auto& mean, auto sample) {
    mean = ((kSampleCount - 1) * mean + sample) / kSampleCount;
  };
  add_sample(mean_write_.byte_count, completed_bytes_ - write->completed_bytes);
  add_sample(mean_write_.duration, get_time() - write->start_time);
  writes_.erase(write);
}

}  // namespace ridge::storage
