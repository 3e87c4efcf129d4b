#pragma once

#include <cstdint>
#include <string>

namespace ridge {

enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kUsage = 2,
  kSomeFilesFailed = 3,  // At least one file was refused or failed, and all the others were done.
};

// The options that every command accepts.
struct GlobalOptions {
  std::string config_path;  // Empty without --config. Pass it to load_client_config().
  bool is_json = false;
};

}  // namespace ridge
