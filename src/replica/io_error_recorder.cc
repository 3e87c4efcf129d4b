#include "replica/io_error_recorder.h"

#include <algorithm>
#include <array>
#include <system_error>

namespace ridge {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// A status has the errno only as the end of its text.
bool is_resource_shortage(std::string_view message) {
  return std::ranges::any_of(std::array{EMFILE, ENFILE, ENOMEM}, [&](int error_number) {
    return message.ends_with(std::generic_category().message(error_number));
  });
}

class RecordingSequentialFile final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  RecordingSequentialFile(std::unique_ptr<rocksdb::FSSequentialFile> file, IoErrorRecorder& recorder)
      : FSSequentialFileOwnerWrapper(std::move(file)), recorder_(recorder) {}

  IOStatus Read(size_t length, const IOOptions& options, rocksdb::Slice* result, char* scratch,
                IODebugContext* debug_context) override {
    return recorder_.record_status(target()->Read(length, options, result, scratch, debug_context));
  }

 private:
  IoErrorRecorder& recorder_;
};

class RecordingRandomAccessFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  RecordingRandomAccessFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, IoErrorRecorder& recorder)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), recorder_(recorder) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* debug_context) const override {
    return recorder_.record_status(target()->Read(offset, length, options, result, scratch, debug_context));
  }

 private:
  IoErrorRecorder& recorder_;
};

class RecordingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  RecordingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base,
                      std::shared_ptr<IoErrorRecorder> recorder)
      : FileSystemWrapper(base), recorder_(std::move(recorder)) {}

  const char* Name() const override { return "RecordingFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext* debug_context) override {
    IOStatus status = target()->NewSequentialFile(path, options, file, debug_context);
    if (status.ok()) *file = std::make_unique<RecordingSequentialFile>(std::move(*file), *recorder_);
    return recorder_->record_status(std::move(status));
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* debug_context) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug_context);
    if (status.ok()) *file = std::make_unique<RecordingRandomAccessFile>(std::move(*file), *recorder_);
    return recorder_->record_status(std::move(status));
  }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug_context) override {
    return recorder_->record_status(target()->NewWritableFile(path, options, file, debug_context));
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext* debug_context) override {
    return recorder_->record_status(target()->NewDirectory(path, options, directory, debug_context));
  }

  IOStatus FileExists(const std::string& path, const IOOptions& options,
                      IODebugContext* debug_context) override {
    return recorder_->record_status(target()->FileExists(path, options, debug_context));
  }

  IOStatus GetChildren(const std::string& path, const IOOptions& options, std::vector<std::string>* names,
                       IODebugContext* debug_context) override {
    return recorder_->record_status(target()->GetChildren(path, options, names, debug_context));
  }

  IOStatus GetFileSize(const std::string& path, const IOOptions& options, uint64_t* size_bytes,
                       IODebugContext* debug_context) override {
    return recorder_->record_status(target()->GetFileSize(path, options, size_bytes, debug_context));
  }

 private:
  std::shared_ptr<IoErrorRecorder> recorder_;
};

}  // namespace

IOStatus IoErrorRecorder::record_status(IOStatus status) {
  if (!status.IsIOError() || status.IsPathNotFound() || status.IsNoSpace()) return status;
  std::string message = status.ToString();
  const ErrorCode code = is_resource_shortage(message) ? ErrorCode::kBusy : ErrorCode::kIo;
  const std::lock_guard lock(mutex_);
  status_ = Error{code, std::move(message)};
  return status;
}

Status IoErrorRecorder::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void IoErrorRecorder::clear_status() {
  const std::lock_guard lock(mutex_);
  status_ = {};
}

std::shared_ptr<rocksdb::FileSystem> make_recording_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, std::shared_ptr<IoErrorRecorder> recorder) {
  return std::make_shared<RecordingFileSystem>(base, std::move(recorder));
}

}  // namespace ridge
