#include "cli/copy/local_source.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include "cli/copy/local_attributes.h"
#include "runtime/real/read_at_offset.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

// A read of a stream returns after this time without input, so that the copy can be interrupted.
constexpr int kStreamPollTimeoutMs = 100;

Result<std::optional<ByteChain>> read_from_stream(int descriptor, size_t max_size) {
  const Buffer buffer(max_size);
  size_t size = 0;
  while (size < max_size) {
    pollfd request{.fd = descriptor, .events = POLLIN};
    if (::poll(&request, 1, kStreamPollTimeoutMs) <= 0) {
      if (size == 0) return std::nullopt;
      break;
    }
    const ssize_t count = ::read(descriptor, buffer.data() + size, max_size - size);
    if (count == 0) break;
    if (count < 0 && errno != EAGAIN) return make_system_error(errno, "cannot read the source");
    size += std::max<ssize_t>(count, 0);
  }
  // A short result must not pin the whole buffer.
  return ByteChain(2 * size < max_size ? Bytes::copy_from({buffer.data(), size}) : buffer.share(0, size));
}

Result<std::optional<ByteRange>> seek_local_data(int descriptor, uint64_t offset, uint64_t size) {
  const off_t begin = ::lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
  const off_t end = begin < 0 ? begin : ::lseek(descriptor, begin, SEEK_HOLE);
  if (end >= 0) return ByteRange{static_cast<uint64_t>(begin), static_cast<uint64_t>(end)};
  struct stat attributes{};
  if (errno != ENXIO || ::fstat(descriptor, &attributes) != 0)
    return make_system_error(errno, "cannot seek in the source");
  if (std::cmp_greater_equal(attributes.st_size, size)) return std::nullopt;
  return make_error(ErrorCode::kConflict, "the source shrank below {} bytes while it was copied", size);
}

class LocalSourceFile final : public SourceFile {
 public:
  LocalSourceFile(UniqueDescriptor descriptor, std::optional<uint64_t> size, bool is_sparse,
                  ThreadPool& thread_pool)
      : SourceFile(size, is_sparse),
        descriptor_(std::make_shared<UniqueDescriptor>(std::move(descriptor))),
        thread_pool_(thread_pool) {}

 private:
  Task<Result<std::optional<ByteChain>>> read_bytes(ByteRange range) override {
    return thread_pool_.run(
        [descriptor = descriptor_, range, is_stream = is_stream()]() -> Result<std::optional<ByteChain>> {
          if (is_stream) return read_from_stream(descriptor->get(), range.size());
          RIDGE_ASSIGN(ByteChain data, read_at_offset(descriptor->get(), range.begin, range.size()));
          return data;
        });
  }

  Task<Result<std::optional<ByteRange>>> seek_data(uint64_t offset) override {
    return thread_pool_.run([descriptor = descriptor_, offset, size = get_size()] {
      return seek_local_data(descriptor->get(), offset, size);
    });
  }

  std::shared_ptr<UniqueDescriptor> descriptor_;
  ThreadPool& thread_pool_;
};

}  // namespace

Result<SourceContents> open_local_source(const std::string& path, ThreadPool& thread_pool) {
  // O_NONBLOCK keeps open() from waiting for the writer of a FIFO.
  UniqueDescriptor descriptor(
      path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  struct stat attributes{};
  if (!descriptor.is_valid() || ::fstat(descriptor.get(), &attributes) != 0) {
    return make_system_error(errno, "cannot open the source");
  }
  CopyNode node = make_local_node({}, attributes);
  if (S_ISREG(attributes.st_mode)) RIDGE_TRY(read_open_file_acl(descriptor.get(), path, node.attributes));
  std::optional<uint64_t> size;
  if (S_ISREG(attributes.st_mode) && (path != "-" || ::lseek(descriptor.get(), 0, SEEK_CUR) == 0))
    size = attributes.st_size;
  if (size && *size <= kChunkSize) {
    RIDGE_ASSIGN(ByteChain data, read_at_offset(descriptor.get(), 0, *size + 1));
    if (data.size() <= *size) return SourceContents{.data = std::move(data), .node = std::move(node)};
    size.reset();  // It is growing, or is in a file system such as /proc that reports no sizes.
  }
  const bool is_sparse = size && node.attributes.allocated_bytes < *size;
  return SourceContents{
      .file = std::make_unique<LocalSourceFile>(std::move(descriptor), size, is_sparse, thread_pool),
      .node = std::move(node)};
}

}  // namespace ridge
