#include "replica/block_verifier.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "runtime/real/blocking_call.h"

namespace ridge {
namespace {

thread_local Status* scope_status = nullptr;

// In table format 5, a block ends with its compression type and a checksum that covers both.
bool has_valid_trailer(std::string_view block) {
  constexpr size_t kTrailerBytes = 5;
  constexpr uint32_t kCompressionTypeMultiplier = 0x6b9083d9;
  if (block.size() < kTrailerBytes) return false;
  const size_t payload_bytes = block.size() - kTrailerBytes;
  const auto* trailer = reinterpret_cast<const unsigned char*>(block.data() + payload_bytes);
  const auto hash = static_cast<uint32_t>(XXH3_64bits(block.data(), payload_bytes));
  return (hash ^ (trailer[0] * kCompressionTypeMultiplier)) == boost::endian::load_little_u32(trailer + 1);
}

class VerifyingFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  VerifyingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::string path, Duration read_timeout)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        read_timeout_(read_timeout) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* debug_context) const override {
    const BlockingCall call(read_timeout_);
    rocksdb::IOStatus status = target()->Read(offset, length, options, result, scratch, debug_context);
    if (scope_status == nullptr) return status;
    if (status.ok() && (result->size() != length || !has_valid_trailer(result->ToStringView())))
      status = rocksdb::IOStatus::Corruption("wrong checksum");
    if (!status.ok() && *scope_status) {
      *scope_status =
          make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                     "cannot read the block at offset {} of {}: {}", offset, path_, status.ToString());
    }
    return status;
  }

 private:
  std::string path_;
  Duration read_timeout_;
};

class VerifyingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  VerifyingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, Duration read_timeout)
      : FileSystemWrapper(base), read_timeout_(read_timeout) {}

  const char* Name() const override { return "VerifyingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug_context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, debug_context);
    if (status.ok()) *file = std::make_unique<VerifyingFile>(std::move(*file), path, read_timeout_);
    // RocksDB opens a table this late only if the first attempt failed.
    if (scope_status != nullptr && *scope_status)
      *scope_status = make_error(ErrorCode::kIo, "the table {} could not be opened", path);
    return status;
  }

 private:
  Duration read_timeout_;
};

}  // namespace

BlockVerificationScope::BlockVerificationScope(Status& status) { scope_status = &status; }

BlockVerificationScope::~BlockVerificationScope() { scope_status = nullptr; }

std::shared_ptr<rocksdb::FileSystem> make_verifying_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, Duration read_timeout) {
  return std::make_shared<VerifyingFileSystem>(base, read_timeout);
}

}  // namespace ridge
