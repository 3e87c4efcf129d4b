#include "fuse/session.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <bit>
#include <cstring>

#include "fuse/host_requirements.h"
#include "fuse/isolated_thread.h"
#include "fuse/operation_table.h"
#include "fuse/system_call.h"
#include "runtime/real/cpu_binder.h"
#include "runtime/real/real_runtime.h"
#include "vfs/kernel_channel.h"

namespace ridge {
namespace {

constexpr Duration kLoadSampleInterval = 20ms;
// Of HostLoad::get_queue_length(). A host with one busy rank on each CPU stays below it.
constexpr double kMinBindingQueueLength = 1;
constexpr unsigned kMaxBackgroundRequestCount = 1024;
constexpr int kMaxRequestsPerIteration = 64;

// The fields of the messages that must not arrive late. Zero is no timeout, and no valid notification.
struct LeaseWords {
  uint32_t attribute_timeout_ns = kLeasedAttributeTimeout / 1ns;
  int32_t notification_code = FUSE_NOTIFY_INVAL_INODE;
};
static_assert(kLeasedAttributeTimeout < 1s);

// Returns the vectors of `message`, whose 4 bytes at `offset` the kernel reads from `word` instead.
std::array<iovec, 3> replace_word(iovec message, size_t offset, char* word) {
  const size_t end_offset = offset + sizeof(uint32_t);
  return {{{message.iov_base, offset},
           {word, sizeof(uint32_t)},
           {static_cast<char*>(message.iov_base) + end_offset, message.iov_len - end_offset}}};
}

// The kernel pins the pages of each vector separately, which costs more than the copy of a small message.
ssize_t write_message(int descriptor, std::span<const iovec> vectors) {
  std::array<char, 256> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const size_t size = static_cast<const fuse_out_header*>(vectors[0].iov_base)->len;
  if (size > bytes.size()) return ::writev(descriptor, vectors.data(), static_cast<int>(vectors.size()));
  char* end = bytes.data();
  for (const iovec& vector : vectors)
    end = std::copy_n(static_cast<const char*>(vector.iov_base), vector.iov_len, end);
  return ::write(descriptor, bytes.data(), size);
}

void log_libfuse_message(fuse_log_level /*level*/, const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  std::vsnprintf(text.data(), text.size(), format, arguments);
  spdlog::warn("{}", std::string(absl::StripTrailingAsciiWhitespace(text.data())));
}

// `request` is the FUSE_INIT request.
Result<uint64_t> choose_init_flags(std::string_view request) {
  struct {
    fuse_in_header header;
    fuse_init_in arguments;
  } init{};
  std::memcpy(&init, request.data(), std::min(request.size(), sizeof(init)));
  return negotiate_fuse_flags(init.arguments.minor,
                              uint64_t{init.arguments.flags2} << 32 | init.arguments.flags);
}

// The kernel raises its size to the end of a stored range before it copies the bytes. That copy fails here,
// so no page changes.
void send_size_increase(int descriptor, InodeId inode_id, uint64_t size) {
  struct Notification {
    fuse_out_header header;
    fuse_notify_store_out arguments;
  };
  Notification notification{{.len = sizeof(Notification) + 1, .error = FUSE_NOTIFY_STORE},
                            {.nodeid = to_integer(inode_id), .offset = size - 1, .size = 1}};
  const std::array<iovec, 2> vectors = {{{&notification, sizeof(notification)}, {nullptr, 1}}};
  std::ignore = ::writev(descriptor, vectors.data(), vectors.size());
}

}  // namespace

struct FuseSession::Callbacks {
  static void initialize(void* /*context*/, fuse_conn_info* connection) {
    connection->want = 0;
    connection->max_write = kMaxWriteSize;
    connection->max_background = kMaxBackgroundRequestCount;
    connection->congestion_threshold = kMaxBackgroundRequestCount;
  }

  // libfuse 3.14 omits several flags that `want` has, and lacks others, so they are set in its reply to
  // FUSE_INIT.
  static ssize_t write_reply(int descriptor, iovec* vectors, int count, void* context) {
    FuseSession& self = *static_cast<FuseSession*>(context);
    if (self.is_initializing_ && count == 2 && vectors[1].iov_len >= sizeof(fuse_init_out)) {
      auto& reply = *static_cast<fuse_init_out*>(vectors[1].iov_base);
      reply.flags = static_cast<uint32_t>(self.init_flags_);
      reply.flags2 = self.init_flags_ >> 32;
      spdlog::debug("FUSE_INIT: flags={:#x} flags2={:#x} max_write={:#x} max_pages={:#x}", reply.flags,
                    reply.flags2, reply.max_write, reply.max_pages);
    }
    if (std::this_thread::get_id() != self.loop_thread_id_) return ::writev(descriptor, vectors, count);
    const auto& header = *static_cast<const fuse_out_header*>(vectors[0].iov_base);
    const uint32_t opcode = self.batcher_ ? self.batcher_->record_reply(header) : 0;
    const bool may_be_delayed = !std::exchange(self.should_write_at_once_, false);
    if (char* const timeout = std::exchange(self.attribute_timeout_, nullptr)) {
      const auto body = replace_word(vectors[1], offsetof(fuse_attr_out, attr_valid_nsec), timeout);
      const std::array reply = {vectors[0], body[0], body[1], body[2]};
      return ::writev(descriptor, reply.data(), reply.size());
    }
    const std::span message(vectors, count);
    if (may_be_delayed && self.delay_reply(opcode, message)) return header.len;
    return write_message(descriptor, message);
  }

  static ssize_t read_request(int descriptor, void* buffer, size_t size, void* /*context*/) {
    return ::read(descriptor, buffer, size);
  }
};

FuseSession::~FuseSession() {
  // libfuse unmounts by path, which may lead to another file system by now.
  if (is_mounted_ && !is_at_mount_point()) {
    // It unmounts nothing if its descriptor has no connection.
    const UniqueDescriptor device(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
    ::dup3(device.get(), fuse_session_fd(session_), O_CLOEXEC);
  }
  if (is_mounted_) fuse_session_unmount(session_);
  if (session_ != nullptr) fuse_session_destroy(session_);
}

Status FuseSession::mount(const MountOptions& options, Dispatcher& dispatcher, WatchdogProcess& watchdog) {
  dispatcher_ = &dispatcher;
  if (options.client.uses_leases && options.uses_kernel_timeouts) {
    auto words = ExpiringValue::create(std::bit_cast<uint64_t>(LeaseWords()));
    if (!words) return add_context(words.error(), "a mount with leases needs Linux AIO");
    lease_words_ = std::move(*words);
  }
  // The kernel opens FIFOs and devices and adds inotify watches without a request, so only it can check
  // those. RenameRaceDetector needs the getattr requests of its checks.
  std::string option_list =
      fmt::format("-odefault_permissions,subtype=ridge,fsname={}",
                  absl::StrReplaceAll(options.source_name, {{"\\", "\\\\"}, {",", "\\,"}}));
  for (const std::string& option : options.fuse_options) option_list += "," + option;
  std::string program_name = "ridge";
  std::array<char*, 3> words = {program_name.data(), option_list.data(), nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(2, words.data());

  fuse_set_log_func(log_libfuse_message);
  fuse_lowlevel_ops operations = make_operation_table();
  operations.init = Callbacks::initialize;
  session_ = fuse_session_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  is_mounted_ = session_ != nullptr && fuse_session_mount(session_, options.mount_point.c_str()) == 0;
  if (!is_mounted_) {
    return make_error(ErrorCode::kIo,
                      "cannot mount on {}; it takes access to /dev/fuse, and for users other than root also "
                      "fusermount3 and write permission on the directory",
                      options.mount_point);
  }
  mount_point_ = options.mount_point;
  device_id_ = read_device_id(mount_point_);
  RIDGE_ASSIGN(notification_descriptor_, watchdog.attach_connection(fuse_session_fd(session_)));
  if (options.uses_polling) spinner_.emplace(fuse_session_fd(session_));
  const fuse_custom_io io{.writev = Callbacks::write_reply, .read = Callbacks::read_request};
  const int status = fuse_session_custom_io(session_, &io, fuse_session_fd(session_));
  if (status != 0) return make_system_error(-status, "fuse_session_custom_io");
  return {};
}

bool FuseSession::is_at_mount_point() const { return read_device_id(mount_point_) == device_id_; }

Task<Status> FuseSession::serve(std::function<void()> report_ready) {
  RIDGE_CO_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(fuse_session_fd(session_)));
  report_ready_ = std::move(report_ready);
  // Nothing would flush a reply that is offered after this loop has ended.
  const absl::Cleanup stop_spinning = [this] { spinner_.reset(); };
  HostLoad host_load(kLoadSampleInterval);
  batcher_.emplace([this] { return queue_length_; });
  reply_batch_.emplace(fuse_session_fd(session_));
  const absl::Cleanup stop_batching = [this] {
    batcher_.reset();
    reply_batch_.reset();
  };
  CpuBinder cpu_binder;
  Buffer buffer;
  while (!exit_status_) {
    if (spinner_ && spinner_->continue_spinning()) {
      get_real_runtime().get_poller().poll_descriptors(/*should_block=*/false);
      co_await yield_now();
    } else {
      co_await watcher.wait_readable();
    }
    queue_length_ = host_load.get_queue_length();
    if (queue_length_ >= kMinBindingQueueLength) cpu_binder.bind_thread();
    co_await read_requests(buffer);
    batcher_->release_waiters_if_open();
  }
  co_return *exit_status_;
}

// Returns false if the reply must be written now. `opcode` is the result of RequestBatcher::record_reply().
bool FuseSession::delay_reply(uint32_t opcode, std::span<const iovec> message) {
  if (queue_length_ == 0) return spinner_ && spinner_->offer_reply(message);
  // The kernel can apply the replies to transfers while they are written, and not when their callers run.
  return opcode != 0 && opcode != FUSE_READ && opcode != FUSE_WRITE && reply_batch_->offer_reply(message);
}

void FuseSession::flush_replies() {
  if (spinner_) spinner_->flush_replies();
  if (reply_batch_) reply_batch_->flush_replies();
}

// There is only one reader, because the requests of one asynchronous append must keep their order.
Task<> FuseSession::read_requests(Buffer& buffer) {
  for (int count = 0; count < kMaxRequestsPerIteration && !exit_status_; ++count) {
    if (buffer.size() == 0) buffer = Buffer(kRequestBufferSize);
    ssize_t length = 0;
    int error_number = 0;
    const auto read_request = [&, descriptor = fuse_session_fd(session_)] {
      length = ::read(descriptor, buffer.data(), buffer.size());
      error_number = errno;
    };
    if (write_streams_.has_concurrent_streams()) {
      co_await run_bulk_work(kMaxWriteSize, read_request);
    } else {
      read_request();
    }
    if (length >= 0) {
      buffer = dispatch_request(buffer, length);
      continue;
    }
    // ENOENT: the request was interrupted before it was read.
    if (error_number == EAGAIN || error_number == EINTR || error_number == ENOENT) break;
    exit_status_ =
        error_number == ENODEV ? Status() : make_system_error(error_number, "cannot read /dev/fuse");
  }
}

Buffer FuseSession::dispatch_request(const Buffer& buffer, size_t length) {
  const auto& header = *reinterpret_cast<const fuse_in_header*>(buffer.data());
  if (spinner_ && queue_length_ == 0) spinner_->record_request(header);
  batcher_->record_request(header);
  write_streams_.record_transfer(static_cast<pid_t>(header.pid), length);
  if (is_initializing_) {
    const Result<uint64_t> flags = choose_init_flags({buffer.data(), length});
    if (!flags) {
      exit_status_ = flags.error();
      return buffer;
    }
    init_flags_ = *flags;
  }
  request_buffer_ = buffer;
  const fuse_buf request{.size = length, .mem = buffer.data()};
  fuse_session_process_buf(session_, &request);
  if (fuse_session_exited(session_) != 0) {
    exit_status_ = Error{ErrorCode::kIo, "libfuse ended the session"};
  } else if (is_initializing_) {
    is_initializing_ = false;
    report_ready_();
  }
  return std::exchange(request_buffer_, {});
}

void FuseSession::revoke_attributes(uint64_t node_id, TimePoint deadline) {
  struct Notification {
    fuse_out_header header;
    fuse_notify_inval_inode_out arguments;
  };
  Notification notification{{.len = sizeof(Notification)}, {.ino = node_id, .off = -1}};
  // Each attempt has the deadline of a reply, so that the timer seldom changes.
  while (get_time() < deadline) {
    char* const words = lease_words_->renew_value(std::min(deadline, get_time() + kLeasedReplyDelay));
    if (words == nullptr) continue;
    const auto vectors = replace_word({&notification, sizeof(notification)}, offsetof(fuse_out_header, error),
                                      words + offsetof(LeaseWords, notification_code));
    if (::writev(get_descriptor(), vectors.data(), vectors.size()) >= 0 || errno != EINVAL) return;
  }
}

void send_page_invalidation(int descriptor, InodeId inode_id, ByteRange range) {
  struct Notification {
    fuse_out_header header;
    fuse_notify_inval_inode_out arguments;
  };
  const Notification notification{
      {.len = sizeof(Notification), .error = FUSE_NOTIFY_INVAL_INODE},
      {to_integer(inode_id), static_cast<int64_t>(range.begin), static_cast<int64_t>(range.size())}};
  // It fails only if the kernel no longer has the inode.
  std::ignore = ::write(descriptor, &notification, sizeof(notification));
}

// If the mount is killed while the thread waits for a page, the watchdog fails that page's request.
std::function<void()> FuseSession::prepare_notification(std::function<void()> send_notification) const {
  if (invalidation_token_ == nullptr) return [] {};
  return [send_notification = std::move(send_notification), descriptor = notification_descriptor_,
          token = invalidation_token_] {
    const auto run_function = [&] {
      send_notification();
      return Status();
    };
    if (!run_on_isolated_thread(run_function, descriptor)) send_notification();
  };
}

std::function<void()> FuseSession::prepare_page_invalidation(InodeId inode_id, ByteRange range) const {
  return prepare_notification(
      std::bind_front(send_page_invalidation, notification_descriptor_, inode_id, range));
}

std::function<void()> FuseSession::prepare_size_increase(InodeId inode_id, uint64_t size) const {
  return prepare_notification(std::bind_front(send_size_increase, notification_descriptor_, inode_id, size));
}

Task<> FuseSession::stop_page_invalidations() {
  const std::weak_ptr<char> token = std::exchange(invalidation_token_, nullptr);
  for (Backoff backoff(1ms, 100ms); !token.expired();) co_await backoff.wait();
}

Bytes FuseSession::keep_request_bytes(std::string_view bytes) {
  // Smaller ranges are copied, so that the write buffer's accounting stays close to the memory that it pins.
  if (bytes.size() < kMaxWriteSize / 8 * 7) return Bytes::copy_from(bytes);
  const Buffer buffer = std::exchange(request_buffer_, {});
  return buffer.share(bytes.data() - buffer.data(), bytes.size());
}

}  // namespace ridge
