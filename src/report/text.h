#pragma once

// File names are arbitrary bytes. These functions keep them text on a terminal and in JSON.

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/units.h"

namespace ridge {

using Json = nlohmann::ordered_json;

// Marks a path as one in the store.
inline constexpr std::string_view kStorePrefix = "ridge:";

// Replaces control characters, bidirectional overrides, backslashes and invalid UTF-8 with C escape
// sequences.
std::string escape_for_terminal(std::string_view text);

// Returns an empty object with room for `member_count` members. An object that grows copies all of its
// members.
Json make_json_object(size_t member_count);

// Returns `value` on one line. In strings, each byte that is not part of valid UTF-8 becomes the lone
// surrogate \udc80 to \udcff, as with Python's "surrogateescape", so os.fsencode() recovers the bytes.
std::string format_json(const Json& value);

// Returns the time in the format of RFC 3339, with nanoseconds.
std::string format_utc_time(WallTime time);

}  // namespace ridge
