#include "cli/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>

namespace ridge {
namespace {

constexpr Duration kFirstDrawDelay = 1s;
constexpr Duration kRedrawInterval = 200ms;
constexpr char kEraseLine[] = "\r\x1b[K";

// A process has one terminal line to draw on.
bool is_line_visible = false;

size_t get_terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressLine::ProgressLine(std::function<std::string()> describe) : describe_(std::move(describe)) {
  if (::isatty(STDERR_FILENO) != 0) tasks_.spawn(redraw_periodically());
}

ProgressLine::~ProgressLine() { erase_progress_line(); }

Task<> ProgressLine::redraw_periodically() {
  co_await sleep_for(kFirstDrawDelay);
  while (true) {
    std::fputs((kEraseLine + describe_().substr(0, get_terminal_width() - 1)).c_str(), stderr);
    is_line_visible = true;
    co_await sleep_for(kRedrawInterval);
  }
}

void erase_progress_line() {
  if (std::exchange(is_line_visible, false)) std::fputs(kEraseLine, stderr);
}

}  // namespace ridge
