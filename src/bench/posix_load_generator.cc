#include "bench/posix_load_generator.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <filesystem>
#include <future>

#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

Status write_ranges(const std::string& path, const FileSet& files, uint64_t file_index,
                    const std::vector<ByteRange>& ranges) {
  const bool is_whole_file = ranges.size() == 1 && ranges[0].size() == get_file_size(files, file_index);
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | (is_whole_file ? O_TRUNC : 0), 0644);
  if (descriptor < 0) return make_system_error(errno, "cannot open " + path);
  Status status;
  for (const ByteRange range : ranges) {
    const Bytes contents = generate_contents(files, file_index, range);
    if (::pwrite(descriptor, contents.data(), contents.size(), static_cast<off_t>(range.begin)) ==
        std::ssize(contents))
      continue;
    status = make_system_error(errno, "cannot write " + path);
    break;
  }
  if (::close(descriptor) != 0) return make_system_error(errno, "cannot close " + path);
  return status;
}

// Returns kCorrupt for a wrong size or a wrong byte.
Status verify_ranges(const std::string& path, const FileSet& files, uint64_t file_index,
                     const std::vector<ByteRange>& ranges) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDONLY));
  struct stat attributes{};
  if (!file.is_valid() || ::fstat(file.get(), &attributes) != 0)
    return make_system_error(errno, "cannot open " + path);
  bool is_expected = std::cmp_equal(attributes.st_size, get_file_size(files, file_index));
  for (const ByteRange range : ranges) {
    const Buffer buffer(range.size());
    const ssize_t length = ::pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(range.begin));
    if (length < 0) return make_system_error(errno, "cannot read " + path);
    is_expected &= is_expected_contents(files, file_index, range, buffer.share(0, length));
  }
  if (is_expected) return {};
  return make_error(ErrorCode::kCorrupt, "{} has the wrong size or contents", path);
}

Status process_file(const Command& command, const std::string& mount_point, uint64_t file_index) {
  const FileSet& files = command.files;
  const std::string path = mount_point + get_file_path(files, file_index);
  if (command.action == Action::kDelete)
    return ::unlink(path.c_str()) == 0 ? Status() : make_system_error(errno, "cannot remove " + path);
  const bool is_write = command.action == Action::kWrite;
  const std::vector<ByteRange> ranges =
      files.shared_file_size > 0 ? list_own_records(command)
                                 : std::vector{is_write ? get_written_range(files, file_index)
                                                        : ByteRange{0, get_file_size(files, file_index)}};
  if (!is_write) return verify_ranges(path, files, file_index, ranges);
  const std::string written_path = mount_point + get_written_path(files, file_index);
  RIDGE_TRY(write_ranges(written_path, files, file_index, ranges));
  if (written_path == path || ::rename(written_path.c_str(), path.c_str()) == 0) return {};
  return make_system_error(errno, "cannot rename " + written_path);
}

Report process_files(const Command& command, const std::string& mount_point,
                     std::atomic<uint64_t>& next_index) {
  Report report;
  while (report.error_count == 0) {
    const uint64_t index = next_index.fetch_add(command.files.client_count);
    if (index >= get_file_count(command.files)) break;
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (const Status status = process_file(command, mount_point, index); !status) {
      merge_report(report, {.wrong_read_count = status.has_error_code(ErrorCode::kCorrupt) ? 1U : 0U,
                            .error_count = 1,
                            .first_error = status.error().message});
    }
    report.latencies_us.push_back(
        static_cast<uint32_t>((std::chrono::steady_clock::now() - start_time) / 1us));
  }
  return report;
}

Report run_command(const Command& command, const std::string& mount_point) {
  const FileSet& files = command.files;
  const std::string directory = mount_point + get_directory_path(files, command.owner_index);
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return {.error_count = 1, .first_error = make_system_error(error.value(), directory).message};
  if (command.action == Action::kPrepare) return {};

  const bool is_shared = files.shared_file_size > 0 && command.action != Action::kDelete;
  std::atomic<uint64_t> next_index = is_shared ? 0 : command.owner_index;
  uint64_t file_count = 0;
  uint64_t byte_count = 1;
  for (uint64_t index = next_index; index < get_file_count(files); index += files.client_count, ++file_count)
    byte_count += get_file_size(files, index);
  std::vector<std::future<Report>> threads(
      std::clamp<uint64_t>(command.max_byte_count * file_count / byte_count, 1, command.max_operation_count));
  for (std::future<Report>& thread : threads)
    thread = std::async(std::launch::async, [&] { return process_files(command, mount_point, next_index); });
  Report report;
  for (std::future<Report>& thread : threads) merge_report(report, thread.get());
  return report;
}

}  // namespace

Status serve_posix_commands(const std::string& mount_point, MessageChannel& channel) {
  while (const Result<Command> command = channel.receive_message<Command>())
    RIDGE_TRY(channel.send_message(run_command(*command, mount_point)));
  return {};
}

}  // namespace ridge
