#include "bench/commands.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "layout/chunk.h"

namespace ridge {

std::vector<ByteRange> list_own_records(const Command& command) {
  const FileSet& files = command.files;
  // A verifier takes whole chunks, which makes fewer and larger reads.
  const uint64_t record_size = command.action == Action::kWrite ? files.record_size : kChunkSize;
  std::vector<ByteRange> records;
  for (uint64_t offset = command.owner_index * record_size; offset < files.shared_file_size;
       offset += files.client_count * record_size) {
    records.push_back({offset, std::min(offset + record_size, files.shared_file_size)});
  }
  return records;
}

void merge_report(Report& total, const Report& report) {
  total.wrong_read_count += report.wrong_read_count;
  total.lost_file_count += report.lost_file_count;
  total.elapsed_time = std::max(total.elapsed_time, report.elapsed_time);
  total.error_count += report.error_count;
  if (total.first_error.empty()) total.first_error = report.first_error;
  total.latencies_us.insert(total.latencies_us.end(), report.latencies_us.begin(), report.latencies_us.end());
}

MessageChannel::MessageChannel(int descriptor)
    : input_(::fdopen(descriptor, "r"), std::fclose),
      output_(::fdopen(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "w"), std::fclose) {}

Status MessageChannel::send_frame(const std::string& frame) {
  const uint64_t size = frame.size();
  if (!output_ || std::fwrite(&size, sizeof(size), 1, output_.get()) != 1 ||
      std::fwrite(frame.data(), 1, size, output_.get()) != size || std::fflush(output_.get()) != 0) {
    return make_system_error(errno, "cannot send to a benchmark process");
  }
  return {};
}

Result<std::string> MessageChannel::receive_frame() {
  uint64_t size = 0;
  if (input_ && std::fread(&size, sizeof(size), 1, input_.get()) == 1 && size < kGiB) {
    std::string frame(size, '\0');
    if (std::fread(frame.data(), 1, size, input_.get()) == size) return frame;
  }
  return make_error(ErrorCode::kUnreachable, "a benchmark process has exited");
}

}  // namespace ridge
