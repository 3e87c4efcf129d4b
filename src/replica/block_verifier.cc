#include "replica/block_verifier.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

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
  VerifyingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::string path)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* debug_context) const override {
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
};

class VerifyingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "VerifyingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug_context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, debug_context);
    if (status.ok()) *file = std::make_unique<VerifyingFile>(std::move(*file), path);
    // RocksDB opens a table this late only if the first attempt failed.
    if (scope_status != nullptr && *scope_status)
      *scope_status = make_error(ErrorCode::kIo, "the table {} could not be opened", path);
    return status;
  }
};

}  // namespace

BlockVerificationScope::BlockVerificationScope(Status& status) { scope_status = &status; }

BlockVerificationScope::~BlockVerificationScope() { scope_status = nullptr; }

std::shared_ptr<rocksdb::FileSystem> make_verifying_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<VerifyingFileSystem>(base);
}

}  // namespace ridge
