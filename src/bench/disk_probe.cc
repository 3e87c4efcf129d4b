#include "bench/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>
#include <random>
#include <vector>

#include "bench/workload.h"
#include "runtime/file_system.h"
#include "runtime/real/huge_page_pool.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr uint64_t kFileCount = 16;
constexpr uint64_t kRequestSize = 4 * kMiB;

Status write_file(int descriptor, uint64_t size, uint64_t key) {
  const Buffer buffer = std::make_shared<HugePagePool>()->allocate_buffer(kRequestSize);
  fill_random_bytes(key, 0, buffer.span());
  if (::fallocate(descriptor, 0, 0, static_cast<off_t>(size)) != 0)
    return make_system_error(errno, "disk probe: fallocate");
  for (uint64_t offset = 0; offset < size;) {
    // No two blocks are equal, so that a deduplicating device gains nothing.
    for (size_t block = 0; block < kRequestSize; block += kDiskBlockSize) {
      fill_random_bytes(key + 1, offset + block, buffer.span().subspan(block, sizeof(uint64_t)));
    }
    const ssize_t count = ::pwrite(descriptor, buffer.data(), std::min(kRequestSize, size - offset),
                                   static_cast<off_t>(offset));
    if (count < 0) return make_system_error(errno, "disk probe: write");
    offset += count;
  }
  if (::fdatasync(descriptor) != 0) return make_system_error(errno, "disk probe: fdatasync");
  return {};
}

}  // namespace

Result<Duration> probe_disk(const std::string& directory, uint64_t byte_count) {
  if (byte_count == 0) return Duration();
  std::vector<UniqueDescriptor> files;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const int descriptor = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600);
    if (descriptor < 0)
      return make_system_error(errno, "disk probe: cannot create a file for direct I/O in " + directory);
    files.emplace_back(descriptor);
  }
  const uint64_t file_size = round_up(divide_rounding_up(byte_count, kFileCount), kDiskBlockSize);
  std::random_device random;
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::future<Status>> writers;
  writers.reserve(files.size());
  for (const UniqueDescriptor& file : files) {
    writers.push_back(std::async(std::launch::async, write_file, file.get(), file_size, random()));
  }
  for (std::future<Status>& writer : writers) RIDGE_TRY(writer.get());
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace ridge
