#include "replica/rocksdb_environment.h"

#include <spdlog/spdlog.h>

#include <array>
#include <cstdio>

namespace ridge {
namespace {

thread_local bool should_retain_tables = false;

class RetainingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "RetainingFileSystem"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug_context) override {
    if (should_retain_tables && path.ends_with(".sst")) return rocksdb::IOStatus::OK();
    return target()->DeleteFile(path, options, debug_context);
  }
};

class WarningLogger final : public rocksdb::Logger {
 public:
  explicit WarningLogger(std::string directory)
      : Logger(rocksdb::WARN_LEVEL), directory_(std::move(directory)) {}

  using Logger::Logv;

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}

  void Logv(const char* format, va_list arguments) override {
    // An ingestion inspects its table before the MANIFEST has the table's id. Later openings verify the id.
    if (should_retain_tables && std::string_view(format).find("without unique ID") != std::string_view::npos)
      return;
    std::array<char, 1024> message{};
    if (std::vsnprintf(message.data(), message.size(), format, arguments) > 0)
      spdlog::warn("RocksDB in {}: {:?}", directory_, message.data());
  }

 private:
  std::string directory_;
};

}  // namespace

TableRetentionScope::TableRetentionScope() { should_retain_tables = true; }

TableRetentionScope::~TableRetentionScope() { should_retain_tables = false; }

std::shared_ptr<rocksdb::FileSystem> make_retaining_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<RetainingFileSystem>(base);
}

std::shared_ptr<rocksdb::Logger> make_rocksdb_logger(std::string directory) {
  return std::make_shared<WarningLogger>(std::move(directory));
}

}  // namespace ridge
