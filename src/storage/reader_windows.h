#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>

#include "runtime/synchronization.h"

namespace ridge::storage {

// A disk serves the reads that it has been given in order. So while some user reads only now and then, this
// bounds the reads in progress of each user. It must outlive its permits.
class ReaderWindows {
 public:
  static constexpr uint64_t kMinWindowCost = 512 * kKiB;

  struct Releaser {
    void operator()(ReaderWindows* windows) const;

    uint32_t user_id;
    uint64_t cost;
  };
  using Permit = std::unique_ptr<ReaderWindows, Releaser>;

  // The window grows to `write_cost`, the writes in progress, so that reads keep their share beside them.
  Task<Permit> acquire_permit(uint32_t user_id, uint64_t cost, const uint64_t& write_cost);

 private:
  struct Reader {
    uint64_t permit_count = 0;
    uint64_t active_cost = 0;
    Semaphore queue{1};
    Condition released;
  };

  bool has_other_light_reader(uint32_t user_id) const;

  absl::node_hash_map<uint32_t, Reader> readers_;
  // The last two users that started a read while they had none in progress, the latest first.
  std::array<std::pair<uint32_t, TimePoint>, 2> light_readers_{
      {{0, TimePoint::min()}, {0, TimePoint::min()}}};
};

}  // namespace ridge::storage
