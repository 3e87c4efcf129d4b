#include "config/small_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "base/units.h"

namespace ridge {
namespace {

constexpr size_t kMaxTextFileSize = kMiB;

Status sync_parent_directory(const std::string& path) {
  const std::string directory = (std::filesystem::path(path).parent_path() / ".").string();
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, directory);
  const absl::Cleanup close_directory = [&] { ::close(descriptor); };
  if (::fsync(descriptor) != 0) return make_system_error(errno, directory);
  return {};
}

Status write_private_file(const std::string& path, std::string_view contents, bool should_replace,
                          const struct stat* attributes = nullptr) {
  const std::string context = "cannot write " + path;
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, context);
  const absl::Cleanup remove_temporary_file = [&] {
    ::close(descriptor);
    ::unlink(temporary_path.c_str());
  };
  while (!contents.empty()) {
    const ssize_t written_count = ::write(descriptor, contents.data(), contents.size());
    if (written_count < 0) return make_system_error(errno, context);
    contents.remove_prefix(written_count);
  }
  if (attributes != nullptr && (::fchown(descriptor, attributes->st_uid, attributes->st_gid) != 0 ||
                                ::fchmod(descriptor, attributes->st_mode & ACCESSPERMS) != 0)) {
    return make_system_error(errno, context);
  }
  const auto publish = should_replace ? ::rename : ::link;
  if (::fsync(descriptor) != 0 || publish(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, context);
  }
  return sync_parent_directory(path);
}

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  const std::string context = "cannot read " + path;
  std::FILE* file = std::fopen(path.c_str(), "re");
  if (file == nullptr) return make_system_error(errno, context);
  const absl::Cleanup close_file = [&] { std::fclose(file); };
  std::string contents;
  char block[4096];
  while (std::feof(file) == 0) {
    contents.append(block, std::fread(block, 1, sizeof(block), file));
    if (std::ferror(file) != 0) return make_system_error(errno, context);
    if (contents.size() > kMaxTextFileSize) {
      return make_error(ErrorCode::kTooLarge, "{}: it is larger than the limit of 1 MiB", context);
    }
  }
  if (contents.starts_with(kByteOrderMark)) contents.erase(0, kByteOrderMark.size());
  return contents;
}

bool is_accessible_to_others(const std::string& path) {
  struct stat attributes{};
  return ::stat(path.c_str(), &attributes) == 0 && (attributes.st_mode & S_IRWXO) != 0;
}

Status create_config_directory(const std::string& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    prefix /= component;
    std::error_code error;
    const int error_number = ::mkdir(prefix.c_str(), 0755) == 0 ? 0 : errno;
    if (!std::filesystem::is_directory(prefix, error))
      return make_system_error(error_number, "cannot create " + path);
  }
  return path.empty() ? Error{ErrorCode::kInvalidArgument, "the directory's path is empty"} : Status();
}

Status create_private_file(const std::string& path, std::string_view contents) {
  return write_private_file(path, contents, /*should_replace=*/false);
}

Status replace_private_file(const std::string& path, std::string_view contents) {
  return write_private_file(path, contents, /*should_replace=*/true);
}

Status rewrite_private_file(const std::string& path, std::string_view contents) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) return make_system_error(errno, "cannot write " + path);
  return write_private_file(path, contents, /*should_replace=*/true, &attributes);
}

}  // namespace ridge
