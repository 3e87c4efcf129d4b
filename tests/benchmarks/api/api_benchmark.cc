// Times libridge.so on the cluster of RIDGE_CONFIG, and checks every byte that it reads.
// Usage: api_benchmark NEW_DIRECTORY. api_benchmark.py runs the same jobs through fsspec.

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <random>

#include "ridge/ridge_cpp.h"

namespace {

constexpr size_t kSmallFileCount = 10'000;
constexpr size_t kSmallFileSize = size_t{32} << 10;
constexpr size_t kLargeFileSize = size_t{512} << 20;
constexpr size_t kPieceSize = size_t{1} << 20;
constexpr size_t kRecordSize = 4096;
constexpr size_t kSerialCallCount = 1000;

void require_equal(std::string_view actual, std::string_view expected) {
  if (actual != expected) throw std::runtime_error("a read returned wrong bytes");
}

// Calls job(index) for each index below `call_count`, which moves `unit_count` units in all.
template <typename Job>
void measure_job(const char* name, size_t call_count, size_t unit_count, const char* unit, Job job) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_cpu_time = std::clock();
  for (size_t index = 0; index < call_count; ++index) job(index);
  const double cpu_us = static_cast<double>(std::clock() - start_cpu_time) * 1e6 / CLOCKS_PER_SEC;
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  const auto units = static_cast<double>(unit_count);
  std::printf("%-22s %9.0f %s/s %8.1f us of CPU each\n", name, units / elapsed.count(), unit, cpu_us / units);
  std::fflush(stdout);
}

void measure_small_files(ridgefs::Client& client, const std::string& directory, std::string_view data) {
  std::vector<std::string> paths(kSmallFileCount);
  std::vector<ridge_request> puts;
  std::vector<ridge_request> gets;
  for (size_t index = 0; index < kSmallFileCount; ++index) {
    paths[index] = directory + "/" + std::to_string(index);
    puts.push_back(
        ridgefs::make_put_request(paths[index].c_str(), data.substr(index * kSmallFileSize, kSmallFileSize)));
    gets.push_back(ridgefs::make_request(RIDGE_GET, paths[index].c_str()));
    gets.back().user_data = const_cast<void*>(puts.back().data);
  }
  ridgefs::Queue queue = client.create_queue();
  measure_job("batched put, 32 KiB", 1, kSmallFileCount, "files", [&](size_t) {
    queue.submit(puts);
    for (const ridgefs::Result& result : queue.wait(kSmallFileCount)) result.throw_if_failed();
  });
  measure_job("batched get, 32 KiB", 1, kSmallFileCount, "files", [&](size_t) {
    queue.submit(gets);
    for (const ridgefs::Result& result : queue.wait(kSmallFileCount)) {
      require_equal(result.get_data(), {static_cast<const char*>(result->user_data), kSmallFileSize});
    }
  });
  measure_job("serial put, 32 KiB", kSerialCallCount, kSerialCallCount, "files", [&](size_t index) {
    client.put(paths[index] + "-serial", data.substr(index, kSmallFileSize));
  });
  measure_job("serial get, 32 KiB", kSerialCallCount, kSerialCallCount, "files", [&](size_t index) {
    require_equal(client.get(paths[index] + "-serial"), data.substr(index, kSmallFileSize));
  });
}

void measure_open_files(ridgefs::Client& client, const std::string& directory, std::string_view data) {
  constexpr size_t kPieceCount = kLargeFileSize / kPieceSize;
  ridgefs::File file = client.open(directory + "/large", O_RDWR | O_CREAT | O_EXCL);
  measure_job("write in 1 MiB, sync", kPieceCount, kPieceCount, "MiB", [&](size_t index) {
    file.write(data.substr(index * kPieceSize, kPieceSize), index * kPieceSize);
    if (index + 1 == kPieceCount) file.sync();
  });
  std::string buffer(kPieceSize, '\0');
  const auto check_read = [&](uint64_t offset, size_t size) {
    require_equal({buffer.data(), file.read(buffer.data(), size, offset)}, data.substr(offset, size));
  };
  measure_job("read in 1 MiB", kPieceCount, kPieceCount, "MiB",
              [&](size_t index) { check_read(index * kPieceSize, kPieceSize); });
  std::mt19937_64 random(std::random_device{}());
  measure_job("random read, 4 KiB", 5 * kSerialCallCount, 5 * kSerialCallCount, "reads",
              [&](size_t) { check_read(random() % (kLargeFileSize - kRecordSize), kRecordSize); });

  ridgefs::File log = client.open(directory + "/log", O_WRONLY | O_CREAT | O_APPEND);
  measure_job("append 4 KiB, sync", kSerialCallCount, kSerialCallCount, "syncs", [&](size_t index) {
    log.write(data.substr(index * kRecordSize, kRecordSize), 0);
    log.sync();
  });
  require_equal(client.get(directory + "/log"), data.substr(0, kSerialCallCount * kRecordSize));
  measure_job("buffered write, 4 KiB", 20 * kSerialCallCount, 20 * kSerialCallCount, "writes",
              [&](size_t index) { log.write(data.substr(index * kRecordSize, kRecordSize), 0); });
  log.close();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::fputs("usage: api_benchmark NEW_DIRECTORY\n", stderr);
    return 2;
  }
  std::vector<uint64_t> words(kLargeFileSize / sizeof(uint64_t));
  std::ranges::generate(words, std::mt19937_64(std::random_device{}()));
  const std::string_view data(reinterpret_cast<const char*>(words.data()), kLargeFileSize);
  ridgefs::Client client;
  client.execute(ridgefs::make_request(RIDGE_MAKE_DIRECTORY, arguments[1]));
  measure_small_files(client, arguments[1], data);
  measure_open_files(client, arguments[1], data);
  client.execute(ridgefs::make_request(RIDGE_REMOVE, arguments[1], RIDGE_RECURSIVE));
}
