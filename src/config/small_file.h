#pragma once

// Blocking access to configuration, key and state files.

#include <string>
#include <string_view>

#include "base/result.h"

namespace ridge {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Returns the contents without a UTF-8 byte order mark. Refuses a file above 1 MiB.
Result<std::string> read_text_file(const std::string& path);

// True if users other than the owner and its group have any permission on the file.
bool is_accessible_to_others(const std::string& path);

// `mkdir -p` for a directory of configurations. Whatever the umask, only the owner may write a new directory.
Status create_config_directory(const std::string& path);

// Creates the file with mode 0600, atomically and durably. Returns kAlreadyExists if the name exists.
Status create_private_file(const std::string& path, std::string_view contents);

// The same, but replaces an existing file.
Status replace_private_file(const std::string& path, std::string_view contents);
// The same for an existing file, which keeps its owner, group and mode, so that a service can still read it.
Status rewrite_private_file(const std::string& path, std::string_view contents);

}  // namespace ridge
