#include "runtime/file_system.h"

#include <filesystem>

#include "runtime/runtime.h"

namespace ridge {

Task<Status> DiskFile::write_durably(uint64_t offset, ByteChain data) {
  RIDGE_CO_TRY(co_await write(offset, std::move(data)));
  co_return co_await sync();
}

Task<Result<std::string>> read_whole_file(std::string path) {
  RIDGE_CO_ASSIGN(auto file, co_await get_runtime().get_file_system().open(std::move(path), {}));
  RIDGE_CO_ASSIGN(const uint64_t size, file->get_size());
  RIDGE_CO_ASSIGN(const Bytes contents, co_await file->read(0, size));
  co_return std::string(contents.view());
}

Task<Status> replace_file(std::string path, std::string contents) {
  FileSystem& file_system = get_runtime().get_file_system();
  const std::string temporary_path = path + ".tmp";
  RIDGE_CO_ASSIGN(auto file, co_await file_system.open(temporary_path, {.should_create = true}));
  RIDGE_CO_TRY(co_await file->truncate(0));
  RIDGE_CO_TRY(co_await file->write(0, Bytes::take_string(std::move(contents))));
  RIDGE_CO_TRY(co_await file->sync());
  RIDGE_CO_TRY(co_await file_system.rename(temporary_path, path));
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  co_return co_await file_system.sync_directory(directory.empty() ? "." : directory.string());
}

}  // namespace ridge
