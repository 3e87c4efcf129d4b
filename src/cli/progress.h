#pragma once

#include <functional>
#include <string>

#include "runtime/task_group.h"

namespace ridge {

// Shows the result of `describe` on one line of stderr while it exists, if stderr is a terminal. A command
// that ends within a second shows nothing.
class ProgressLine {
 public:
  explicit ProgressLine(std::function<std::string()> describe);
  ~ProgressLine();

 private:
  Task<> redraw_periodically();

  std::function<std::string()> describe_;
  TaskGroup tasks_;
};

// Call it before other output goes to the terminal.
void erase_progress_line();

}  // namespace ridge
