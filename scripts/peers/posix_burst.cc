// Checkpoint-burst load generator for POSIX file systems.
//
// Build: g++ -std=c++20 -O2 -pthread posix_burst.cc -o posix_burst
//
// Thread t owns the directory <mount>/<prefix>.<t> and the files whose index is
// congruent to t modulo the thread count. File size and content are functions
// of (seed, file index), so read mode verifies every byte without a manifest.
// Write mode uses mount t % mount_count; read mode uses the next mount.
//
// --pattern selects how a file is written: `create` with O_EXCL; `rename` from a
// temporary name; `overwrite` with O_TRUNC, after an untimed pass that creates it.
// With --shared-directory 1, all threads use the directory of thread 0.

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <barrier>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <numbers>
#include <numeric>
#include <stdexcept>
#include <string>
#include <system_error>
#include <thread>
#include <vector>

namespace {

constexpr size_t kBlockSize = 1 << 20;
constexpr uint64_t kGoldenGamma = 0x9e3779b97f4a7c15ULL;
constexpr char kUsage[] =
    "usage: posix_burst --mode write|read [--threads N] [--files N]\n"
    "         [--size fixed:BYTES|lognormal:MEAN_BYTES] [--seed N] [--prefix NAME]\n"
    "         [--pattern create|rename|overwrite] [--shared-directory 0|1]\n"
    "         [--fsync 0|1] [--time-limit SECONDS] MOUNT_DIRECTORY...\n"
    "After a write that reached --time-limit, pass its contiguous_files as --files to read.\n";

struct Options {
  bool is_write = true;
  bool is_lognormal = true;
  bool use_fsync = true;
  bool is_directory_shared = false;
  std::string pattern = "create";
  uint64_t thread_count = 400;
  uint64_t file_count = 100000;
  uint64_t mean_size = 32768;
  uint64_t seed = 1;
  uint64_t time_limit_seconds = 0;  // 0 disables the limit.
  std::string prefix = "burst";
  std::vector<std::string> mount_directories;
};

struct ThreadResult {
  uint64_t byte_count = 0;
  uint64_t next_file_index = 0;
  std::vector<double> open_ms, close_ms, fsync_close_ms, file_ms;
};

uint64_t parse_unsigned(const std::string& name, const std::string& text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size())
    throw std::invalid_argument(name + " must be an unsigned integer, got '" + text + "'");
  return value;
}

Options parse_options(int argc, char** argv) {
  Options options;
  std::string mode;
  for (int index = 1; index < argc; ++index) {
    const std::string name = argv[index];
    if (!name.starts_with("--")) {
      options.mount_directories.push_back(name);
      continue;
    }
    if (++index == argc) throw std::invalid_argument(name + " requires a value");
    const std::string value = argv[index];
    if (name == "--mode")
      mode = value;
    else if (name == "--threads")
      options.thread_count = parse_unsigned(name, value);
    else if (name == "--files")
      options.file_count = parse_unsigned(name, value);
    else if (name == "--seed")
      options.seed = parse_unsigned(name, value);
    else if (name == "--fsync")
      options.use_fsync = parse_unsigned(name, value) != 0;
    else if (name == "--shared-directory")
      options.is_directory_shared = parse_unsigned(name, value) != 0;
    else if (name == "--pattern" && (value == "create" || value == "rename" || value == "overwrite"))
      options.pattern = value;
    else if (name == "--time-limit")
      options.time_limit_seconds = parse_unsigned(name, value);
    else if (name == "--prefix")
      options.prefix = value;
    else if (name == "--size" && (value.starts_with("fixed:") || value.starts_with("lognormal:"))) {
      options.is_lognormal = value.starts_with("lognormal:");
      options.mean_size = parse_unsigned(name, value.substr(value.find(':') + 1));
    } else
      throw std::invalid_argument(("invalid option " + name + " ").append(value));
  }
  if (mode != "write" && mode != "read")
    throw std::invalid_argument("--mode must be write or read, got '" + mode + "'");
  options.is_write = mode == "write";
  if (options.thread_count == 0 || options.file_count == 0 || options.mount_directories.empty())
    throw std::invalid_argument("--threads, --files and the mount directory count must be positive");
  return options;
}

// SplitMix64 finalizer.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

uint64_t get_file_key(const Options& options, uint64_t file_index) {
  return mix_bits(mix_bits(options.seed + kGoldenGamma) + file_index * kGoldenGamma);
}

// Log-normal sizes use sigma = 1 and mu = ln(mean_size) - 0.5 (Box-Muller transform).
uint64_t get_file_size(const Options& options, uint64_t file_key) {
  if (!options.is_lognormal) return options.mean_size;
  const double first_uniform = static_cast<double>((mix_bits(file_key ^ 1) >> 11) + 1) * 0x1p-53;
  const double second_uniform = static_cast<double>(mix_bits(file_key ^ 2) >> 11) * 0x1p-53;
  const double normal =
      std::sqrt(-2 * std::log(first_uniform)) * std::cos(2 * std::numbers::pi * second_uniform);
  return std::max<uint64_t>(
      1, static_cast<uint64_t>(static_cast<double>(options.mean_size) * std::exp(normal - 0.5)));
}

// Generates the file content in [offset, offset + length); offset is a multiple of 8.
void generate_block(uint64_t file_key, uint64_t offset, size_t length, std::vector<uint64_t>& block) {
  for (size_t index = 0; index < (length + 7) / 8; ++index)
    block[index] = mix_bits(file_key + (offset / 8 + index + 1) * kGoldenGamma);
}

double get_monotonic_seconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) * 1e-9;
}

// Returns user + nice + system + irq + softirq time of all CPUs, or 0 without /proc/stat.
double get_machine_cpu_seconds() {
  FILE* stream = std::fopen("/proc/stat", "r");
  if (stream == nullptr) return 0;
  double user = 0, nice = 0, system = 0, irq = 0, softirq = 0;
  const int field_count =
      std::fscanf(stream, "cpu %lf %lf %lf %*f %*f %lf %lf", &user, &nice, &system, &irq, &softirq);
  std::fclose(stream);
  return field_count == 5 ? (user + nice + system + irq + softirq) / static_cast<double>(sysconf(_SC_CLK_TCK))
                          : 0;
}

double get_process_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1e-6;
}

ssize_t check_result(ssize_t result, const char* operation, const std::string& path) {
  if (result >= 0) return result;
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), operation + (" " + path));
}

void write_content(int descriptor, const std::string& path, uint64_t file_key, uint64_t file_size,
                   std::vector<uint64_t>& block) {
  for (uint64_t offset = 0; offset < file_size; offset += kBlockSize) {
    const size_t length = std::min<uint64_t>(kBlockSize, file_size - offset);
    generate_block(file_key, offset, length, block);
    const char* bytes = reinterpret_cast<const char*>(block.data());
    for (size_t written = 0; written < length;)
      written += check_result(write(descriptor, bytes + written, length - written), "write", path);
  }
}

void verify_content(int descriptor, const std::string& path, uint64_t file_key, uint64_t file_size,
                    std::vector<uint64_t>& expected, std::vector<char>& actual) {
  for (uint64_t offset = 0; offset < file_size; offset += kBlockSize) {
    const size_t length = std::min<uint64_t>(kBlockSize, file_size - offset);
    for (size_t received = 0; received < length;) {
      const ssize_t count =
          check_result(read(descriptor, actual.data() + received, length - received), "read", path);
      if (count == 0)
        throw std::runtime_error(path + ": end of file at offset " + std::to_string(offset + received) +
                                 ", expected size " + std::to_string(file_size));
      received += count;
    }
    generate_block(file_key, offset, length, expected);
    if (std::memcmp(expected.data(), actual.data(), length) != 0)
      throw std::runtime_error(path + ": content mismatch in block at offset " + std::to_string(offset));
  }
  if (check_result(read(descriptor, actual.data(), 1), "read", path) != 0)
    throw std::runtime_error(path + ": larger than expected size " + std::to_string(file_size));
}

std::string get_thread_directory(const Options& options, uint64_t thread_index) {
  const size_t mount_index = (thread_index + (options.is_write ? 0 : 1)) % options.mount_directories.size();
  return options.mount_directories[mount_index] + "/" + options.prefix + "." +
         std::to_string(options.is_directory_shared ? 0 : thread_index);
}

void process_file(const Options& options, const std::string& directory, uint64_t file_index,
                  std::vector<uint64_t>& block, std::vector<char>& read_buffer, ThreadResult& result) {
  const std::string path = directory + "/f" + std::to_string(file_index);
  const uint64_t file_key = get_file_key(options, file_index);
  const uint64_t file_size = get_file_size(options, file_key);
  const bool should_rename = options.is_write && options.pattern == "rename";
  const std::string open_path = should_rename ? path + ".tmp" : path;
  const int write_flags = O_WRONLY | O_CREAT | (options.pattern == "create" ? O_EXCL : O_TRUNC);
  const int flags = options.is_write ? write_flags : O_RDONLY;
  const double open_time = get_monotonic_seconds();
  const int descriptor = open(open_path.c_str(), flags, 0644);
  check_result(descriptor, "open", path);
  result.open_ms.push_back((get_monotonic_seconds() - open_time) * 1e3);
  if (options.is_write)
    write_content(descriptor, path, file_key, file_size, block);
  else
    verify_content(descriptor, path, file_key, file_size, block, read_buffer);
  const double fsync_time = get_monotonic_seconds();
  if (options.is_write && options.use_fsync) check_result(fsync(descriptor), "fsync", path);
  const double close_time = get_monotonic_seconds();
  check_result(close(descriptor), "close", path);
  const double end_time = get_monotonic_seconds();
  result.close_ms.push_back((end_time - close_time) * 1e3);
  result.fsync_close_ms.push_back((end_time - fsync_time) * 1e3);
  if (should_rename) check_result(rename(open_path.c_str(), path.c_str()), "rename", path);
  result.file_ms.push_back((get_monotonic_seconds() - open_time) * 1e3);
  result.byte_count += file_size;
}

void print_percentiles(const char* name, const std::vector<ThreadResult>& results,
                       std::vector<double> ThreadResult::* member) {
  std::vector<double> samples;
  for (const ThreadResult& result : results)
    samples.insert(samples.end(), (result.*member).begin(), (result.*member).end());
  if (samples.empty()) samples.push_back(0);
  std::sort(samples.begin(), samples.end());
  std::printf(",\"%s_p50_ms\":%.3f,\"%s_p99_ms\":%.3f", name, samples[samples.size() / 2], name,
              samples[samples.size() * 99 / 100]);
  std::printf(",\"%s_mean_ms\":%.3f,\"%s_max_ms\":%.3f", name,
              std::reduce(samples.begin(), samples.end()) / static_cast<double>(samples.size()), name,
              samples.back());
}

int run_burst(const Options& options) {
  std::vector<ThreadResult> results(options.thread_count);
  std::atomic<uint64_t> error_count = 0;
  double start_time = 0, start_machine_cpu = 0, start_process_cpu = 0;
  // Buffer allocation and mkdir precede the barrier and are not timed.
  std::barrier start_barrier(static_cast<std::ptrdiff_t>(options.thread_count), [&]() noexcept {
    start_machine_cpu = get_machine_cpu_seconds();
    start_process_cpu = get_process_cpu_seconds();
    start_time = get_monotonic_seconds();
  });
  const auto report_error = [&](const std::exception& error) {
    if (error_count++ < 10) std::fprintf(stderr, "posix_burst: %s\n", error.what());
  };
  const auto run_thread = [&](uint64_t thread_index) {
    ThreadResult& result = results[thread_index];
    result.next_file_index = thread_index;
    const std::string directory = get_thread_directory(options, thread_index);
    std::vector<uint64_t> block(kBlockSize / 8);
    std::vector<char> read_buffer(options.is_write ? 0 : kBlockSize);
    try {
      if (options.is_write && mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST)
        check_result(-1, "mkdir", directory);
      if (options.is_write && options.pattern == "overwrite") {
        Options old_options = options;
        ++old_options.seed;
        ThreadResult untimed_result;
        for (uint64_t index = thread_index; index < options.file_count; index += options.thread_count)
          process_file(old_options, directory, index, block, read_buffer, untimed_result);
      }
    } catch (const std::exception& error) {
      report_error(error);
    }
    start_barrier.arrive_and_wait();
    try {
      for (; result.next_file_index < options.file_count && error_count == 0;
           result.next_file_index += options.thread_count) {
        if (options.time_limit_seconds != 0 &&
            get_monotonic_seconds() - start_time > static_cast<double>(options.time_limit_seconds))
          break;
        process_file(options, directory, result.next_file_index, block, read_buffer, result);
      }
    } catch (const std::exception& error) {
      report_error(error);
    }
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(options.thread_count);
    for (uint64_t index = 0; index < options.thread_count; ++index) threads.emplace_back(run_thread, index);
  }
  const double seconds = get_monotonic_seconds() - start_time;
  const double machine_cpu = get_machine_cpu_seconds() - start_machine_cpu;
  const double process_cpu = get_process_cpu_seconds() - start_process_cpu;

  uint64_t file_count = 0, byte_count = 0, contiguous_files = options.file_count;
  for (const ThreadResult& result : results) {
    file_count += result.file_ms.size();
    byte_count += result.byte_count;
    contiguous_files = std::min(contiguous_files, result.next_file_index);
  }
  const double thousand_files = static_cast<double>(std::max<uint64_t>(file_count, 1)) / 1000.0;
  std::printf(
      "{\"mode\":\"%s\",\"mounts\":%zu,\"threads\":%ju,\"files\":%ju,\"contiguous_files\":%ju,"
      "\"bytes\":%ju,\"errors\":%ju,\"seconds\":%.3f,\"files_per_s\":%.1f,\"mb_per_s\":%.1f,"
      "\"machine_cpu_s_per_1000_files\":%.3f,\"generator_cpu_s_per_1000_files\":%.3f,\"busy_cores\":%.1f",
      options.is_write ? "write" : "read", options.mount_directories.size(), uintmax_t{options.thread_count},
      uintmax_t{file_count}, uintmax_t{contiguous_files}, uintmax_t{byte_count}, uintmax_t{error_count},
      seconds, static_cast<double>(file_count) / seconds, static_cast<double>(byte_count) / seconds / 1e6,
      machine_cpu / thousand_files, process_cpu / thousand_files, machine_cpu / seconds);
  print_percentiles("open", results, &ThreadResult::open_ms);
  print_percentiles("close", results, &ThreadResult::close_ms);
  print_percentiles("fsync_close", results, &ThreadResult::fsync_close_ms);
  print_percentiles("file", results, &ThreadResult::file_ms);
  std::printf("}\n");
  return error_count == 0 ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run_burst(parse_options(argc, argv));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "posix_burst: %s\n%s", error.what(), kUsage);
    return 2;
  }
}
