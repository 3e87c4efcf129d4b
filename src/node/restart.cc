#include "node/restart.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "base/result.h"

namespace ridge {

void restart_process(std::string_view variable_name, std::string_view value) {
  spdlog::default_logger()->flush();
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  command_line.close();
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& text) { return text.data(); });
  const std::string prefix = fmt::format("{}=", variable_name);
  std::string variable = fmt::format("{}{}", prefix, value);
  std::vector<char*> environment{variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(prefix)) environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  // During execve, Linux refuses new threads to all threads that share the caller's file system attributes.
  // That EAGAIN would make std::thread throw, and abort the process before execve has replaced it.
  unshare(CLONE_FS);
  execve("/proc/self/exe", argument_pointers.data(), environment.data());
  spdlog::critical("{}", make_system_error(errno, "cannot restart the node").message);
  _exit(EXIT_FAILURE);
}

}  // namespace ridge
