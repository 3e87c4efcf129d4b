// A load generator for scripts/bench-mounts with skewed reads and concurrent overwrites.
//
// Build: g++ -std=c++20 -O2 -pthread posix_zipf.cc -o posix_zipf
//
// Write mode creates 20,000 files of 32 KiB, three directories deep. Read mode picks files by Zipf popularity
// (exponent 1), and opens, reads and closes them. WRITES_PER_THOUSAND of the operations overwrite the file
// instead. Every word of a file is its index and version, and a read must see the last version that was
// closed.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kFileCount = 20000;
constexpr size_t kDirectoryCount = 200;
constexpr ssize_t kFileSize = 32768;
constexpr size_t kWordCount = kFileSize / sizeof(uint64_t);

struct File {
  std::mutex write_mutex;
  std::atomic<uint32_t> saved_version = 0;
};

struct Latencies {
  std::vector<double> read_ms;
  std::vector<double> write_ms;
};

void require_success(bool is_success, const char* operation, const std::string& path) {
  if (is_success) return;
  std::fprintf(stderr, "posix_zipf: %s failed for %s (errno %d)\n", operation, path.c_str(), errno);
  std::_Exit(1);
}

std::string get_file_path(const std::string& mount_point, size_t file_index) {
  const size_t directory_index = file_index % kDirectoryCount;
  return mount_point + "/runs/run" + std::to_string(directory_index / 20) + "/step" +
         std::to_string(directory_index) + "/f" + std::to_string(file_index);
}

void write_file(const std::string& path, uint64_t file_index, uint32_t version) {
  const std::vector<uint64_t> words(kWordCount, file_index << 32 | version);
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT, 0644);
  require_success(write(descriptor, words.data(), kFileSize) == kFileSize && close(descriptor) == 0, "write",
                  path);
}

void verify_file(const std::string& path, uint64_t file_index, uint32_t minimum_version) {
  std::vector<uint64_t> words(kWordCount);
  const int descriptor = open(path.c_str(), O_RDONLY);
  require_success(read(descriptor, words.data(), kFileSize) == kFileSize &&
                      read(descriptor, words.data(), 1) == 0 && close(descriptor) == 0,
                  "read", path);
  require_success(words[0] >> 32 == file_index && static_cast<uint32_t>(words[0]) >= minimum_version &&
                      std::ranges::count(words, words[0]) == kWordCount,
                  "the check of the contents", path);
}

void create_files(const std::string& mount_point, size_t thread_index, size_t thread_count) {
  for (size_t file_index = thread_index; file_index < kFileCount; file_index += thread_count) {
    const std::filesystem::path path = get_file_path(mount_point, file_index);
    std::filesystem::create_directories(path.parent_path());
    write_file(path, file_index, 0);
  }
}

Latencies run_operations(const std::string& mount_point, std::vector<File>& files, double write_probability,
                         Clock::time_point end_time) {
  std::mt19937_64 random(std::random_device{}());
  std::discrete_distribution<size_t> popularity(kFileCount, 0.5, kFileCount + 0.5,
                                                [](double rank) { return 1 / rank; });
  std::bernoulli_distribution is_write(write_probability);
  Latencies latencies;
  for (auto start_time = Clock::now(); start_time < end_time; start_time = Clock::now()) {
    const size_t file_index = popularity(random);
    File& file = files[file_index];
    const std::string path = get_file_path(mount_point, file_index);
    std::unique_lock lock(file.write_mutex, std::defer_lock);
    if (is_write(random) && lock.try_lock()) {
      write_file(path, file_index, file.saved_version + 1);
      ++file.saved_version;
    } else {
      verify_file(path, file_index, file.saved_version);
    }
    (lock.owns_lock() ? latencies.write_ms : latencies.read_ms)
        .push_back(std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
  }
  return latencies;
}

void print_statistics(const char* name, const std::vector<Latencies>& results,
                      std::vector<double> Latencies::* member, int duration_s) {
  std::vector<double> samples;
  for (const Latencies& result : results)
    samples.insert(samples.end(), (result.*member).begin(), (result.*member).end());
  if (samples.empty()) return;
  std::ranges::sort(samples);
  std::printf("{\"operation\":\"%s\",\"per_s\":%zu,\"p50_ms\":%.2f,\"p99_ms\":%.2f,\"max_ms\":%.0f}\n", name,
              samples.size() / duration_s, samples[samples.size() / 2], samples[samples.size() * 99 / 100],
              samples.back());
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (argc < 7 || arguments[0] != "--mode" || std::atoi(argv[3]) <= 0 || std::atoi(argv[4]) <= 0) {
    std::fputs("usage: posix_zipf --mode write|read THREADS SECONDS WRITES_PER_THOUSAND MOUNT...\n", stderr);
    return 2;
  }
  const size_t thread_count = std::stoul(arguments[2]);
  const int duration_s = std::stoi(arguments[3]);
  const double write_probability = std::stod(arguments[4]) / 1000;
  const std::vector<std::string> mount_points(arguments.begin() + 5, arguments.end());
  const auto end_time = Clock::now() + std::chrono::seconds(duration_s);

  std::vector<File> files(kFileCount);
  std::vector<Latencies> results(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      const std::string& mount_point = mount_points[index % mount_points.size()];
      if (arguments[1] == "write") {
        create_files(mount_point, index, thread_count);
      } else {
        results[index] = run_operations(mount_point, files, write_probability, end_time);
      }
    });
  }
  threads.clear();
  print_statistics("read", results, &Latencies::read_ms, duration_s);
  print_statistics("write", results, &Latencies::write_ms, duration_s);
}
