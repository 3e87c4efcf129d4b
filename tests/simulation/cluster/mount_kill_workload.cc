// A thread is killed during a call on a file that nobody else changes. The mount must keep running, and the
// file's mapping must then agree with its reads and writes.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

using kernel::File;
using kernel::Thread;

constexpr uint64_t kPageCount = 2;
// Above the time that a killed caller waits for its change.
constexpr Duration kMaxKillDelay = 150ms;

uint64_t get_file_size() { return kPageCount * ::getpagesize(); }

Task<> kill_after(Thread& thread, Duration delay) {
  co_await sleep_for(delay);
  increment_counter("fault: killed caller");
  thread.kill();
}

Task<> make_random_call(Thread& thread, const std::string& name, const File& file) {
  switch (draw_integer(0, 7)) {
    case 0:
    case 1:
      std::ignore = co_await thread.load_mapped_byte(file, 0);
      break;
    case 2:
    case 3:
      std::ignore = co_await thread.ftruncate(file, draw_value<uint64_t>({0, 1, 2 * get_file_size()}));
      break;
    case 4:
      if (co_await thread.pwrite(file, draw_value<uint64_t>({0, get_file_size()}), "k"))
        std::ignore = co_await thread.fsync(file);
      break;
    case 5:
      std::ignore = co_await thread.pread(file, 0, 1);
      break;
    case 6:
      std::ignore = co_await thread.stat(name);
      break;
    default:
      if (Result<File> other_file = co_await thread.open(name, O_RDWR))
        std::ignore = co_await thread.close(std::move(*other_file));
  }
}

Task<Status> run_killed_thread(kernel::Kernel& kernel, const std::string& name) {
  Thread thread(kernel);
  RIDGE_CO_ASSIGN(File file, co_await thread.open(name, O_RDWR));
  TaskGroup killer;
  killer.spawn(kill_after(thread, get_random_duration(0s, draw_boolean(0.5) ? kMaxKillDelay : 1ms)));
  co_await make_random_call(thread, name, file);
  std::ignore = co_await thread.close(std::move(file));
  co_return {};
}

// A mount that may not inspect the call refuses an overwrite that could be an append.
Task<Status> write_at_start(Thread& thread, const File& file, std::string bytes) {
  while (true) {
    const Status status = co_await thread.pwrite(file, 0, bytes);
    if (!status.has_error_code(ErrorCode::kInterrupted)) co_return status;
  }
}

Task<Status> check_mapped_byte(Thread& thread, const File& file, uint64_t offset) {
  RIDGE_CO_ASSIGN(const std::optional<char> byte, co_await thread.load_mapped_byte(file, offset));
  RIDGE_CO_ASSIGN(const std::string bytes, co_await thread.pread(file, offset, 1));
  increment_counter("check: mapped byte after a kill");
  EXPECT_EQ(byte ? std::string(1, *byte) : "", bytes) << "stale page after a kill, at offset " << offset;
  co_return {};
}

Task<Status> check_file(Thread& thread, const File& file) {
  const uint64_t page_size = ::getpagesize();
  if (draw_boolean(0.5)) {
    RIDGE_CO_TRY(co_await thread.ftruncate(file, get_file_size()));
    RIDGE_CO_TRY(co_await check_mapped_byte(thread, file, page_size));
  }
  for (const char byte : {'a', 'b'}) {
    RIDGE_CO_TRY(co_await write_at_start(thread, file, std::string(page_size, byte)));
    RIDGE_CO_TRY(co_await check_mapped_byte(thread, file, 0));
  }
  co_return {};
}

class KilledCallerWorkload final : public MountWorkload {
 public:
  Task<Status> create_files(Client& /*client*/) override { co_return {}; }
  Task<> run_operation(Client& /*client*/) override { co_await sleep_for(1s); }

  Task<> run_calls(Thread& thread, const MountState& /*mount*/) override {
    co_await sleep_for(get_random_duration(0s, kMaxKillDelay));
    record_outcome("mount: use the file of a killed caller", co_await run_round(thread));
  }

 private:
  Task<Status> run_round(Thread& thread) {
    const std::string name = fmt::format("killed-{}", name_count_++);
    RIDGE_CO_ASSIGN(File file, co_await thread.open(name, O_RDWR | O_CREAT));
    Status status = co_await write_at_start(thread, file, std::string(get_file_size(), 'x'));
    if (status) status = co_await thread.fsync(file);
    // The killed thread then has the file's last descriptor.
    if (status && draw_boolean(0.3)) {
      RIDGE_CO_TRY(co_await thread.close(std::move(file)));
      co_return co_await run_killed_thread(thread.get_kernel(), name);
    }
    if (status) status = co_await check_mapped_byte(thread, file, get_file_size() - 1);
    if (status) status = co_await run_killed_thread(thread.get_kernel(), name);
    if (status) status = co_await check_file(thread, file);
    const Status close_status = co_await thread.close(std::move(file));
    co_return status ? close_status : status;
  }

  uint64_t name_count_ = 0;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_kill_workload() { return std::make_unique<KilledCallerWorkload>(); }

}  // namespace ridge
