#include "fuse/fuse_channel.h"

#include <absl/container/inlined_vector.h>

#include "fuse/conversions.h"

namespace ridge {
namespace {

constexpr uint64_t kStatfsBlockSize = 4096;

fuse_req_t to_request(RequestHandle request) { return static_cast<fuse_req_t>(request); }

void call_interrupt_handler(fuse_req_t /*request*/, void* handler) {
  static_cast<InterruptHandler*>(handler)->handle_interrupt();
}

}  // namespace

void FuseChannel::set_interrupt_handler(RequestHandle request, InterruptHandler* handler) {
  fuse_req_interrupt_func(to_request(request), handler != nullptr ? call_interrupt_handler : nullptr,
                          handler);
}

bool FuseChannel::send_status(RequestHandle request, int error_number) {
  return fuse_reply_err(to_request(request), error_number) == 0;
}

bool FuseChannel::send_attributes(RequestHandle request, const Attributes& attributes) {
  const struct stat status = to_stat(attributes);
  return fuse_reply_attr(to_request(request), &status, /*attr_timeout=*/0) == 0;
}

bool FuseChannel::send_leased_attributes(RequestHandle request, const Attributes& attributes,
                                         TimePoint deadline) {
  session_.lease_next_attributes(deadline);
  return send_attributes(request, attributes);
}

bool FuseChannel::send_entry(RequestHandle request, const EntryReply& entry) {
  const fuse_entry_param parameters = to_entry(entry);
  if (entry.is_name_leased) session_.write_next_reply_at_once();
  return fuse_reply_entry(to_request(request), &parameters) == 0;
}

bool FuseChannel::send_leased_absence(RequestHandle request) {
  const fuse_entry_param parameters{.entry_timeout = to_seconds(kLeasedNameTimeout)};
  session_.write_next_reply_at_once();
  return fuse_reply_entry(to_request(request), &parameters) == 0;
}

bool FuseChannel::send_opened_file(RequestHandle request, const FileInfo& info) {
  const fuse_file_info file = to_fuse_file_info(info);
  return fuse_reply_open(to_request(request), &file) == 0;
}

bool FuseChannel::send_created_file(RequestHandle request, const Attributes& attributes,
                                    const FileInfo& info) {
  const fuse_entry_param parameters = to_entry({attributes});
  const fuse_file_info file = to_fuse_file_info(info);
  return fuse_reply_create(to_request(request), &parameters, &file) == 0;
}

bool FuseChannel::send_symlink_target(RequestHandle request, const std::string& target) {
  return fuse_reply_readlink(to_request(request), target.c_str()) == 0;
}

bool FuseChannel::send_written_size(RequestHandle request, size_t size) {
  return fuse_reply_write(to_request(request), size) == 0;
}

bool FuseChannel::send_offset(RequestHandle request, uint64_t offset) {
  return fuse_reply_lseek(to_request(request), static_cast<off_t>(offset)) == 0;
}

bool FuseChannel::send_lock(RequestHandle request, const FileLock& lock) {
  const struct flock result = to_flock(lock);
  return fuse_reply_lock(to_request(request), &result) == 0;
}

bool FuseChannel::send_space(RequestHandle request, const SpaceReport& report) {
  const struct statvfs space{.f_bsize = kStatfsBlockSize,
                             .f_frsize = kStatfsBlockSize,
                             .f_blocks = report.capacity.byte_count / kStatfsBlockSize,
                             .f_bfree = report.available.byte_count / kStatfsBlockSize,
                             .f_bavail = report.available.byte_count / kStatfsBlockSize,
                             .f_files = report.capacity.file_count,
                             .f_ffree = report.available.file_count,
                             .f_namemax = kMaxNameLength};
  return fuse_reply_statfs(to_request(request), &space) == 0;
}

bool FuseChannel::send_xattr_size(RequestHandle request, size_t size) {
  return fuse_reply_xattr(to_request(request), size) == 0;
}

bool FuseChannel::send_bytes(RequestHandle request, std::string_view bytes) {
  return fuse_reply_buf(to_request(request), bytes.data(), bytes.size()) == 0;
}

void FuseChannel::send_data(RequestHandle request, const ByteChain& data) {
  absl::InlinedVector<iovec, 16> vectors;
  for (const Bytes& slice : data.get_slices())
    vectors.push_back({const_cast<char*>(slice.data()), slice.size()});
  fuse_reply_iov(to_request(request), vectors.data(), static_cast<int>(vectors.size()));
}

Task<> FuseChannel::send_data_from_helper(RequestHandle request, ByteChain data) {
  const std::shared_ptr<void> token = session_.get_invalidation_token();
  if (token == nullptr) co_return fuse_reply_none(to_request(request));
  auto send_reply = [token, bytes = data.flatten(), request] {
    fuse_reply_buf(to_request(request), bytes.data(), bytes.size());
  };
  co_await threads_.run(std::move(send_reply));
}

void FuseChannel::send_status_from_helper(RequestHandle request, int error_number) {
  if (const std::shared_ptr<void> token = session_.get_invalidation_token()) {
    threads_.run_detached(
        [token, request, error_number] { fuse_reply_err(to_request(request), error_number); });
  } else {
    fuse_reply_none(to_request(request));  // The end of the connection fails the request.
  }
}

size_t FuseChannel::encode_directory_entry(std::span<char> output, const std::string& name, InodeId inode_id,
                                           FileType type, off_t next_offset) {
  struct stat status{};
  status.st_ino = to_integer(inode_id);
  status.st_mode = get_stat_mode(type, 0);
  // libfuse does not use the request.
  return fuse_add_direntry(nullptr, output.data(), output.size(), name.c_str(), &status, next_offset);
}

}  // namespace ridge
