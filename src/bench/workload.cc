#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numbers>

#include "base/units.h"

namespace ridge {
namespace {

constexpr uint64_t kGoldenGamma = 0x9e3779b97f4a7c15;
constexpr double kSmallMeanSize = 32 * kKiB;
constexpr double kLargeMeanSize = 3'750'000;
constexpr uint32_t kSteadyBurstCount = 5;

// The purposes of a file's random values.
enum class Stream : uint8_t {
  kFirstVersion,
  kSecondVersion,
  kSizeRadius,
  kSizeAngle,
  kPatchBegin,
  kPatchSize
};

// The SplitMix64 finalizer.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

uint64_t get_key(const FileSet& files, uint64_t file_index, Stream stream) {
  return mix_bits(mix_bits(mix_bits(files.seed) + file_index * kGoldenGamma) + static_cast<uint64_t>(stream));
}

// Returns a value in (0, 1].
double get_uniform(const FileSet& files, uint64_t file_index, Stream stream) {
  return static_cast<double>((get_key(files, file_index, stream) >> 11) + 1) * 0x1p-53;
}

}  // namespace

uint64_t get_file_count(const FileSet& files) {
  return files.shared_file_size > 0
             ? 1
             : files.large_file_count + files.small_file_count + files.fixed_size_file_count;
}

uint64_t get_file_size(const FileSet& files, uint64_t file_index) {
  if (files.shared_file_size > 0) return files.shared_file_size;
  if (file_index >= files.large_file_count + files.small_file_count) return files.fixed_file_size;
  const double uniform = get_uniform(files, file_index, Stream::kSizeRadius);
  if (file_index < files.large_file_count) return static_cast<uint64_t>(kLargeMeanSize * (0.5 + uniform));
  // Log-normal with sigma 1, by the Box-Muller transform.
  const double normal = std::sqrt(-2 * std::log(uniform)) *
                        std::cos(2 * std::numbers::pi * get_uniform(files, file_index, Stream::kSizeAngle));
  return std::max<uint64_t>(1, static_cast<uint64_t>(kSmallMeanSize * std::exp(normal - 0.5)));
}

std::string get_directory_path(const FileSet& files, uint32_t client_index) {
  return files.is_single_directory ? files.path + "/all-clients"
                                   : fmt::format("{}/client-{}", files.path, client_index);
}

std::string get_file_path(const FileSet& files, uint64_t file_index) {
  return fmt::format("{}/file-{}", get_directory_path(files, file_index % files.client_count), file_index);
}

std::string get_written_path(const FileSet& files, uint64_t file_index) {
  const bool is_renamed =
      files.uses_rename && get_written_range(files, file_index).size() == get_file_size(files, file_index);
  return get_file_path(files, file_index) + (is_renamed ? ".tmp" : "");
}

ByteRange get_written_range(const FileSet& files, uint64_t file_index) {
  const uint64_t size = get_file_size(files, file_index);
  if (!files.is_rewritten || file_index / files.client_count % 2 == 0) return {0, size};
  const uint64_t begin = get_key(files, file_index, Stream::kPatchBegin) % size;
  return {begin, begin + 1 + get_key(files, file_index, Stream::kPatchSize) % (size - begin)};
}

uint64_t count_written_bytes(const FileSet& files) {
  uint64_t byte_count = 0;
  for (uint64_t index = 0; index < get_file_count(files); ++index)
    byte_count += get_written_range(files, index).size();
  return byte_count;
}

// The vector versions keep the generator a small part of the measured CPU time.
// The loader calls their resolver before ThreadSanitizer has started, which would crash.
#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#endif
static void fill_random_words(uint64_t state, uint64_t* words, size_t word_count) {
  for (size_t index = 0; index < word_count; ++index) words[index] = mix_bits(state += kGoldenGamma);
}

void fill_random_bytes(uint64_t key, uint64_t offset, std::span<char> output) {
  std::array<uint64_t, 512> words;
  while (!output.empty()) {
    const size_t skipped_size = offset % sizeof(uint64_t);
    const size_t size = std::min(output.size(), sizeof(words) - skipped_size);
    fill_random_words(key + offset / sizeof(uint64_t) * kGoldenGamma, words.data(),
                      divide_rounding_up(skipped_size + size, sizeof(uint64_t)));
    std::memcpy(output.data(), reinterpret_cast<const char*>(words.data()) + skipped_size, size);
    output = output.subspan(size);
    offset += size;
  }
}

Bytes generate_contents(const FileSet& files, uint64_t file_index, ByteRange range) {
  const Buffer buffer(range.size());
  const ByteRange rewritten =
      files.is_rewritten ? intersect_range(range, get_written_range(files, file_index)) : ByteRange();
  if (rewritten != range)
    fill_random_bytes(get_key(files, file_index, Stream::kFirstVersion), range.begin, buffer.span());
  if (!rewritten.empty()) {
    fill_random_bytes(get_key(files, file_index, Stream::kSecondVersion), rewritten.begin,
                      buffer.span().subspan(rewritten.begin - range.begin, rewritten.size()));
  }
  return buffer.share();
}

bool is_expected_contents(const FileSet& files, uint64_t file_index, ByteRange range, const ByteChain& data) {
  return data.flatten().view() == generate_contents(files, file_index, range).view();
}

WorkloadPlan plan_workload(const WorkloadOptions& options, const std::string& root_path) {
  const auto scale_count = [&](double count) {
    return std::max<uint64_t>(1, std::llround(count * options.scale));
  };
  const std::string case_path = root_path + "/projects/climate/user/case";
  WorkloadPlan plan{.root_path = root_path,
                    .default_policy = {.data_mirror_count = 2},
                    .analyst_files = {.path = case_path + "/earlier-run",
                                      .seed = mix_bits(options.seed),
                                      .client_count = options.client_count,
                                      .small_file_count = std::max<uint64_t>(100, scale_count(10'000))},
                    .preloaded_files = {.path = case_path + "/preloaded",
                                        .seed = mix_bits(~options.seed),
                                        .client_count = options.client_count,
                                        .fixed_size_file_count = options.preloaded_file_count,
                                        .fixed_file_size = options.preloaded_file_size}};
  FileSet burst{.client_count = options.client_count,
                .is_single_directory = options.is_single_directory,
                .uses_rename = options.uses_rename};
  switch (options.workload) {
    case Workload::kSmall:
    case Workload::kRewrite:
      burst.small_file_count = scale_count(500'000);
      break;
    case Workload::kLarge:
      burst.large_file_count = scale_count(4'000);
      break;
    case Workload::kShared:
      burst.shared_file_size = scale_count(8e9);
      burst.record_size = options.record_size;
      burst.is_single_directory = true;
      break;
    case Workload::kSteady:
      burst.small_file_count = scale_count(50'000);
      burst.large_file_count = scale_count(1'000);
      break;
    case Workload::kMetadata:
      burst.fixed_size_file_count = scale_count(2'000'000);
      break;
  }
  if (burst.large_file_count > 0 || burst.shared_file_size > 0) plan.default_policy = {.geometry = {8, 2}};
  const uint32_t default_count = options.workload == Workload::kSteady ? kSteadyBurstCount : 1;
  for (uint32_t index = 1; index <= (options.burst_count > 0 ? options.burst_count : default_count);
       ++index) {
    burst.path = fmt::format("{}/burst-{}", case_path, index);
    burst.seed = mix_bits(plan.analyst_files.seed + index);
    plan.bursts.push_back(burst);
  }
  return plan;
}

}  // namespace ridge
