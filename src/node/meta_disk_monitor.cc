#include "node/meta_disk_monitor.h"

#include <spdlog/spdlog.h>

#include "runtime/file_system.h"

namespace ridge {
namespace {

constexpr Duration kCheckInterval = 500ms;
// With less free space, a TrashBudget may not last for kCheckInterval although the removals fit.
constexpr uint64_t kAmpleFreeBytes = kGiB;
constexpr Duration kShortCheckInterval = 50ms;
// For a log segment, a flush and a compaction.
constexpr uint64_t kWorkingBytesPerThread = 256 * kMiB;
constexpr uint64_t kMaxWarningBytes = 16 * kGiB;
constexpr uint64_t kMaxReserveBytes = 64 * kMiB;
constexpr uint64_t kStartReserveBytes = 2 * kMiB;
constexpr char kStartReserveName[] = "/start-reserve";

uint64_t get_full_threshold(const DiskSpace& space, uint32_t thread_count) {
  return std::min(space.total_bytes / 4, thread_count * kWorkingBytesPerThread);
}

MetaDiskState get_disk_state(const DiskSpace& space, uint32_t thread_count) {
  const uint64_t full_bytes = get_full_threshold(space, thread_count);
  const uint64_t low_bytes = std::max(2 * full_bytes, std::min(space.total_bytes / 10, kMaxWarningBytes));
  return space.available_bytes < full_bytes  ? MetaDiskState::kFull
         : space.available_bytes < low_bytes ? MetaDiskState::kLow
                                             : MetaDiskState::kNormal;
}

Task<Status> write_start_reserve(std::string directory, uint32_t thread_count) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_ASSIGN(const DiskSpace space, co_await file_system.query_space(directory));
  if (get_disk_state(space, thread_count) == MetaDiskState::kFull)
    co_return make_error(ErrorCode::kNoSpace, "the disk of {} is full", directory);
  RIDGE_CO_ASSIGN(const auto file,
                  co_await file_system.open(directory + kStartReserveName, {.should_create = true}));
  RIDGE_CO_ASSIGN(const uint64_t size, file->get_size());
  if (size >= kStartReserveBytes) co_return {};
  // A copy of the directory could turn zeros into a hole.
  co_return co_await file->write(size, Bytes::take_string(std::string(kStartReserveBytes - size, '\xff')));
}

}  // namespace

Task<Status> release_start_reserve(std::string thread_directory) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_ASSIGN(const DiskSpace space, co_await file_system.query_space(thread_directory));
  if (space.available_bytes >= kStartReserveBytes) co_return {};
  RIDGE_CO_ASSIGN(const auto file, co_await file_system.open(thread_directory + kStartReserveName, {}));
  RIDGE_CO_ASSIGN(const uint64_t size, file->get_size());
  RIDGE_CO_TRY(co_await file->truncate(size / 2));
  co_return co_await file->sync();
}

Task<> refill_start_reserve(std::string thread_directory, uint32_t thread_count) {
  while (!co_await write_start_reserve(thread_directory, thread_count)) co_await sleep_for(kCheckInterval);
}

Task<> reclaim_store_space(KeyValueStore& store, std::string directory, uint32_t thread_count) {
  TimePoint end_time = get_time();
  for (Duration duration{};; co_await sleep_for(kCheckInterval)) {
    const Result<DiskSpace> space = co_await get_runtime().get_file_system().query_space(directory);
    const MetaDiskState state = space ? get_disk_state(*space, thread_count) : MetaDiskState::kNormal;
    // Compaction gets half of the time on a full disk, and a tenth on one that is filling.
    const Duration pause = std::max<Duration>(duration, 1s) * (state == MetaDiskState::kFull ? 1 : 9);
    if (state == MetaDiskState::kNormal || get_time() < end_time + pause) continue;
    const TimePoint start_time = get_time();
    co_await store.reclaim_space();
    end_time = get_time();
    duration = end_time - start_time;
  }
}

Task<> update_trash_budget(std::string directory, uint32_t thread_count, TrashBudget& budget) {
  while (true) {
    const Result<DiskSpace> space = co_await get_runtime().get_file_system().query_space(directory);
    if (space) {
      const uint64_t spare_bytes =
          space->available_bytes - std::min(space->available_bytes, get_full_threshold(*space, thread_count));
      // A byte of the trash is written to the log and to a table.
      budget = {.disk_free_bytes = space->available_bytes, .growth_bytes = spare_bytes / 2 / thread_count};
      // No removal skips the trash because of a disk that `ridge status` does not warn about.
      if (get_disk_state(*space, thread_count) == MetaDiskState::kNormal) budget.growth_bytes = UINT64_MAX;
    }
    co_await sleep_for(budget.disk_free_bytes < kAmpleFreeBytes ? kShortCheckInterval : kCheckInterval);
  }
}

MetaDiskMonitor::MetaDiskMonitor(std::string directory, uint32_t thread_count)
    : directory_(std::move(directory)), thread_count_(thread_count) {
  tasks_.spawn(run());
}

Task<> MetaDiskMonitor::run() {
  for (;; co_await sleep_for(kCheckInterval)) {
    if (const Status status = co_await check_space(); !status) spdlog::debug("{}", status.error().message);
  }
}

Task<Status> MetaDiskMonitor::check_space() {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_ASSIGN(const DiskSpace space, co_await file_system.query_space(directory_));
  const uint64_t full_bytes = get_full_threshold(space, thread_count_);
  const MetaDiskState state = get_disk_state(space, thread_count_);
  if (std::exchange(state_, state) < state) {
    spdlog::warn("the metadata disk of {} is {}: {} MiB are free, and new files are refused below {} MiB",
                 directory_, state == MetaDiskState::kFull ? "full" : "filling", space.available_bytes / kMiB,
                 full_bytes / kMiB);
  }
  const std::string reserve_path = directory_ + "/reserve";
  const uint64_t reserve_bytes = std::min(full_bytes / 2, kMaxReserveBytes);
  if (space.available_bytes < reserve_bytes / 8) {
    has_allocated_reserve_ = false;
    co_return co_await file_system.remove(reserve_path);
  }
  if (has_allocated_reserve_ || state != MetaDiskState::kNormal) co_return {};
  RIDGE_CO_ASSIGN(const auto file, co_await file_system.open(reserve_path, {.should_create = true}));
  RIDGE_CO_TRY(co_await file->allocate(reserve_bytes));
  has_allocated_reserve_ = true;
  co_return {};
}

}  // namespace ridge
