// Measures the segment engine without the network: processes with one target each write a burst at the same
// time, then reopen their targets and verify every blob. See docs/storage.md.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/checksum.h"
#include "runtime/real/real_runtime.h"
#include "storage/blob_store.h"

namespace ridge::storage {
namespace {

struct Options {
  std::string directory;
  uint32_t process_count = 1;
  uint64_t blob_count = 100000;
  uint32_t blob_size = 32 * kKiB;
  uint32_t concurrency = 64;
  uint32_t read_stride = 1;
  bool should_resync = false;
};

// In memory that all processes share.
struct SharedState {
  pthread_barrier_t barrier{};
  std::atomic<uint64_t> cpu_us = 0;
  std::atomic<uint64_t> stored_bytes = 0;
  std::atomic<uint64_t> failure_count = 0;
};

uint64_t get_cpu_us() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000000 + usage.ru_utime.tv_usec +
         usage.ru_stime.tv_usec;
}

class Worker {
 public:
  Worker(const Options& options, SharedState& shared, uint32_t index)
      : options_(options),
        shared_(shared),
        target_options_{.directory = fmt::format("{}/target-{}", options.directory, index)},
        contents_(options.blob_size + kContentVariantCount) {}

  // Each phase ends at the barrier, also after a failure.
  Task<> run_phases() {
    get_runtime().fill_secure_random(contents_.span());
    co_await open_store();
    pthread_barrier_wait(&shared_.barrier);

    const uint64_t start_cpu_us = get_cpu_us();
    co_await run_concurrently(&Worker::put_blob);
    shared_.cpu_us += get_cpu_us() - start_cpu_us;
    if (store_) shared_.stored_bytes += store_->get_status().stored_bytes;
    pthread_barrier_wait(&shared_.barrier);

    co_await open_store();
    pthread_barrier_wait(&shared_.barrier);

    co_await run_concurrently(&Worker::read_blob);
    pthread_barrier_wait(&shared_.barrier);
  }

 private:
  using Operation = Task<Status> (Worker::*)(uint64_t);
  static constexpr uint64_t kContentVariantCount = 4096;

  Task<> open_store() {
    store_.reset();
    Result<std::unique_ptr<BlobStore>> store = co_await BlobStore::open(target_options_, 1);
    if (store)
      store_ = std::move(*store);
    else
      report_failure(store.error());
  }

  Task<> run_concurrently(Operation operation) {
    if (!store_) co_return;
    next_number_ = 0;
    TaskGroup tasks;
    for (uint32_t index = 0; index < options_.concurrency; ++index) tasks.spawn(run_operations(operation));
    co_await tasks.join();
  }

  Task<> run_operations(Operation operation) {
    while (next_number_ < options_.blob_count / options_.process_count) {
      if (const Status status = co_await (this->*operation)(next_number_++); !status)
        report_failure(status.error());
    }
  }

  // Ids arrive in no order, as they do from many clients.
  static BlobId get_blob_id(uint64_t number) { return BlobId{number * 0x9e3779b97f4a7c15}; }
  Bytes get_contents(uint64_t number) const {
    return contents_.share(number % kContentVariantCount, options_.blob_size);
  }

  // With `should_resync`, even blobs are client writes that resync then reads, and odd ones are its copies.
  Task<Status> put_blob(uint64_t number) {
    const Bytes contents = get_contents(number);
    const uint32_t checksum = compute_checksum(contents.view());
    const bool is_fresh = options_.should_resync && number % 2 == 0;
    const IoClass io_class = options_.should_resync && !is_fresh ? IoClass::kResync : IoClass::kClient;
    RIDGE_CO_TRY(co_await store_->put_blob({.blob_id = get_blob_id(number),
                                            .checksum = checksum,
                                            .io_class = io_class,
                                            .data = contents,
                                            .should_cache = is_fresh}));
    if (is_fresh) {
      RIDGE_CO_TRY(co_await store_->read_blob(
          {get_blob_id(number), checksum, 0, IoClass::kResync, 0, options_.blob_size}));
    }
    co_return {};
  }

  Task<Status> read_blob(uint64_t number) {
    if (number % options_.read_stride != 0) co_return {};
    const std::string_view expected = get_contents(number).view();
    RIDGE_CO_ASSIGN(const ReadBlobReply reply,
                    co_await store_->read_blob({get_blob_id(number), compute_checksum(expected), 0,
                                                IoClass::kClient, 0, options_.blob_size}));
    if (reply.data.flatten().view() != expected)
      co_return make_error(ErrorCode::kCorrupt, "blob number {} has wrong contents", number);
    co_return {};
  }

  void report_failure(const Error& error) {
    if (shared_.failure_count++ == 0) fmt::print(stderr, "{}\n", error.message);
  }

  const Options& options_;
  SharedState& shared_;
  TargetOptions target_options_;
  Buffer contents_;
  uint64_t next_number_ = 0;
  std::unique_ptr<BlobStore> store_;
};

Task<> run_worker(const Options& options, SharedState& shared, uint32_t index) {
  co_await Worker(options, shared, index).run_phases();
}

// Returns the seconds until all workers have finished their current phase.
double time_phase(SharedState& shared) {
  const auto start_time = std::chrono::steady_clock::now();
  pthread_barrier_wait(&shared.barrier);
  return to_seconds(std::chrono::steady_clock::now() - start_time);
}

int run_benchmark(const Options& options) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  RIDGE_ASSERT(memory != MAP_FAILED);
  SharedState& shared = *new (memory) SharedState;
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.barrier, &attributes, options.process_count + 1);
  for (uint32_t index = 0; index < options.process_count; ++index) {
    const pid_t pid = fork();
    RIDGE_ASSERT(pid >= 0, "cannot start process {}", index);
    if (pid != 0) continue;
    RealRuntime().run(run_worker(options, shared, index));
    _exit(0);
  }

  time_phase(shared);
  const double write_s = time_phase(shared);
  const double restart_s = time_phase(shared);
  const double read_s = time_phase(shared);
  while (wait(nullptr) > 0) {
  }
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  std::filesystem::remove_all(options.directory);

  const auto blob_count = static_cast<double>(round_down(options.blob_count, options.process_count));
  const double byte_count = blob_count * options.blob_size;
  fmt::print(
      R"({{"write_mb_per_s": {:.0f}, "blobs_per_s": {:.0f}, "cpu_us_per_blob": {:.1f}, "stored_ratio": {:.3f}, )"
      R"("restart_s": {:.2f}, "peak_memory_bytes": {}, "read_mb_per_s": {:.0f}, "failure_count": {}}})"
      "\n",
      byte_count / write_s / 1e6, blob_count / write_s, static_cast<double>(shared.cpu_us) / blob_count,
      static_cast<double>(shared.stored_bytes) / byte_count, restart_s, usage.ru_maxrss * kKiB,
      byte_count / options.read_stride / read_s / 1e6, shared.failure_count.load());
  return shared.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace ridge::storage

int main(int argument_count, char** arguments) {
  ridge::storage::Options options;
  CLI::App app("Measures the segment engine");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Created, and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--processes", options.process_count)->check(CLI::Range(1, 2000));
  app.add_option("--blobs", options.blob_count, "Of all processes together")->check(CLI::PositiveNumber);
  app.add_option("--size", options.blob_size)->check(CLI::Range(1U, ridge::storage::kMaxBlobSize));
  app.add_option("--concurrency", options.concurrency, "Requests in progress in each process")
      ->check(CLI::PositiveNumber);
  app.add_option("--read-stride", options.read_stride, "After the restart, read one in this many blobs")
      ->check(CLI::PositiveNumber);
  app.add_flag("--resync", options.should_resync, "Read half of the blobs back as resync would");
  CLI11_PARSE(app, argument_count, arguments);
  return ridge::storage::run_benchmark(options);
}
