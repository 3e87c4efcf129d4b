#include "replica/block_verifier.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "runtime/real/blocking_call.h"

namespace ridge {
namespace {

constexpr size_t kTrailerBytes = 5;

thread_local Status* scope_status = nullptr;

// In table format 5, a block ends with its compression type and a checksum that covers both.
bool has_valid_trailer(std::string_view block) {
  constexpr uint32_t kCompressionTypeMultiplier = 0x6b9083d9;
  if (block.size() < kTrailerBytes) return false;
  const size_t payload_bytes = block.size() - kTrailerBytes;
  const auto* trailer = reinterpret_cast<const unsigned char*>(block.data() + payload_bytes);
  const auto hash = static_cast<uint32_t>(XXH3_64bits(block.data(), payload_bytes));
  return (hash ^ (trailer[0] * kCompressionTypeMultiplier)) == boost::endian::load_little_u32(trailer + 1);
}

rocksdb::IOStatus read_range(const rocksdb::FSRandomAccessFile& file, uint64_t offset, size_t length,
                             std::string& output) {
  std::string scratch(length, '\0');
  rocksdb::Slice result;
  rocksdb::IOStatus status = file.Read(offset, length, {}, &result, scratch.data(), nullptr);
  output = result.ToString();
  return status;
}

// The footer has no checksum. With a wrong format version, valid blocks fail to decompress, and a wrong
// handle could name another valid block. The metaindex block must end at the footer, and the index block
// where the metaindex says that the next block starts.
rocksdb::IOStatus verify_footer(const rocksdb::FSRandomAccessFile& file, uint64_t file_bytes,
                                const std::string& path) {
  constexpr size_t kFooterBytes = 53;
  rocksdb::IOStatus corruption = rocksdb::IOStatus::Corruption("invalid footer", path);
  if (file_bytes < kFooterBytes) return corruption;
  std::string footer;
  if (rocksdb::IOStatus status = read_range(file, file_bytes - kFooterBytes, kFooterBytes, footer);
      !status.ok())
    return status;
  // Format 5, and the magic number of a block-based table.
  constexpr std::string_view kFooterSuffix{"\x05\0\0\0\xf7\xcf\xf4\x85\xb7\x41\xe2\x88", 12};
  if (footer.size() != kFooterBytes || !footer.ends_with(kFooterSuffix)) return corruption;
  std::array<uint64_t, 4> numbers{};
  try {
    const char* position = footer.data() + 1;  // After the checksum type.
    for (uint64_t& number : numbers)
      number = protozero::decode_varint(&position, footer.data() + footer.size());
  } catch (const protozero::exception&) {
    return corruption;
  }
  const auto [metaindex_offset, metaindex_bytes, index_offset, index_bytes] = numbers;
  if (metaindex_bytes > file_bytes ||
      metaindex_offset + metaindex_bytes + kTrailerBytes + kFooterBytes != file_bytes)
    return corruption;
  std::string metaindex;
  if (rocksdb::IOStatus status = read_range(file, metaindex_offset, metaindex_bytes, metaindex); !status.ok())
    return status;
  std::string next_entry = "rocksdb.range_del";
  if (metaindex.find(next_entry) == std::string::npos) next_entry = "rocksdb.properties";
  protozero::add_varint_to_buffer(&next_entry, index_offset + index_bytes + kTrailerBytes);
  return metaindex.find(next_entry) == std::string::npos ? corruption : rocksdb::IOStatus::OK();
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
    uint64_t file_bytes = 0;
    if (status.ok()) status = target()->GetFileSize(path, {}, &file_bytes, debug_context);
    if (status.ok() && path.ends_with(".sst")) status = verify_footer(**file, file_bytes, path);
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
