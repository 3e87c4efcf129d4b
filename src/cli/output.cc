#include "cli/output.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdio>

#include "base/units.h"
#include "cli/progress.h"

namespace ridge {
namespace {

constexpr size_t kMaxPendingBytes = kMiB;

}  // namespace

int write_fully(int descriptor, const ByteChain& data, std::optional<uint64_t> offset) {
  for (const Bytes& slice : data.get_slices()) {
    for (std::string_view rest = slice.view(); !rest.empty();) {
      const ssize_t count = offset
                                ? ::pwrite(descriptor, rest.data(), rest.size(), static_cast<off_t>(*offset))
                                : ::write(descriptor, rest.data(), rest.size());
      if (count >= 0) {
        rest.remove_prefix(count);
        if (offset) *offset += count;
      } else if (errno == EAGAIN) {
        pollfd request{.fd = descriptor, .events = POLLOUT};
        ::poll(&request, 1, -1);
      } else if (errno != EINTR) {
        return errno;
      }
    }
  }
  return 0;
}

Output::Output() : is_terminal_(::isatty(STDOUT_FILENO) != 0) { tasks_.spawn(write_batches()); }

void Output::write(std::string_view text) {
  if (error_number_ != 0) return;
  // A pipe takes PIPE_BUF bytes atomically, so a command that is killed leaves no partial path in it.
  if (pending_text_.size() + text.size() > PIPE_BUF) seal_text();
  pending_text_ += text;
  changed_.notify_all();
}

void Output::write(const ByteChain& data) {
  if (error_number_ != 0) return;
  seal_text();
  pending_data_.append(data);
  changed_.notify_all();
}

void Output::write_path_line(const std::string& path) {
  if (is_terminal_ || path.find_first_of("\r\n") != std::string::npos) return write_line(path);
  write(path + '\n');
}

Status Output::get_status() const {
  if (error_number_ == 0) return {};
  return make_system_error(error_number_, "cannot write to standard output");
}

void Output::seal_text() { pending_data_.append(Bytes::take_string(std::exchange(pending_text_, {}))); }

Task<> Output::wait_for_capacity() {
  while (pending_data_.size() + pending_text_.size() >= kMaxPendingBytes) co_await changed_.wait();
}

Task<> Output::flush() {
  while (is_writing_ || !pending_data_.empty() || !pending_text_.empty()) co_await changed_.wait();
}

Task<> Output::write_batches() {
  while (error_number_ == 0) {
    while (pending_data_.empty() && pending_text_.empty()) co_await changed_.wait();
    seal_text();
    is_writing_ = true;
    changed_.notify_all();
    if (is_terminal_) erase_progress_line();
    error_number_ = co_await thread_pool_.run(
        [batch = std::exchange(pending_data_, {})] { return write_fully(STDOUT_FILENO, batch); });
    is_writing_ = false;
    changed_.notify_all();
  }
  pending_data_ = {};
  pending_text_.clear();
}

void print_error(std::string_view message) {
  erase_progress_line();
  std::fputs(fmt::format("ridge: {}\n", escape_for_terminal(message)).c_str(), stderr);
}

}  // namespace ridge
