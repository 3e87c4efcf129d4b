#pragma once

#include <cerrno>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "report/text.h"
#include "runtime/real/thread_pool.h"
#include "runtime/task_group.h"

namespace ridge {

// Standard output, written by a helper thread so that a slow reader does not stall the event loop.
// After a failed write it discards everything.
class Output {
 public:
  Output();

  void write(std::string_view text);
  void write(const ByteChain& data);
  // Escapes `text` for a terminal, and adds a newline.
  void write_line(std::string_view text) { write(escape_for_terminal(text) + '\n'); }
  // For lists that other commands read: unless the output is a terminal, `path` is escaped only if it has a
  // line break.
  void write_path_line(const std::string& path);
  void write_json(const Json& value) { write(format_json(value) + '\n'); }

  // Returns once the unwritten output is below its bound. Every loop that writes must call it.
  Task<> wait_for_capacity();
  // Returns once everything is written.
  Task<> flush();

  bool is_terminal() const { return is_terminal_; }
  Status get_status() const;
  // True if the reader has closed the pipe.
  bool is_pipe_broken() const { return error_number_ == EPIPE; }

 private:
  Task<> write_batches();
  void seal_text();

  ByteChain pending_data_;
  std::string pending_text_;  // Follows `pending_data_`.
  bool is_terminal_;
  bool is_writing_ = false;
  int error_number_ = 0;
  Condition changed_;
  ThreadPool thread_pool_{1};
  TaskGroup tasks_;
};

// Writes all of `data`, at `offset` or else at the descriptor's position. Returns an errno value, or zero.
int write_fully(int descriptor, const ByteChain& data, std::optional<uint64_t> offset = std::nullopt);

// Prints "ridge: <message>" on stderr, escaped for a terminal.
void print_error(std::string_view message);

}  // namespace ridge
