#pragma once

// Sizes and durations as text, for command lines and configuration files.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace ridge {

// Parses a byte count such as "4096", "64K", "1.5GiB" or "3 MB", in any letter case. K, M, G, T and P, alone
// or followed by "iB", are powers of 1024; followed by "B" they are powers of 1000, as in coreutils.
Result<uint64_t> parse_size(std::string_view text);

// Parses a non-negative duration such as "250ms", "30s", "1h30m" or "7d". A bare number counts seconds.
// The limit is 100 years.
Result<Duration> parse_duration(std::string_view text);
Result<Duration> parse_positive_duration(std::string_view text);

// Parses a decimal integer from `minimum` to `maximum`.
Result<uint32_t> parse_count(std::string_view text, uint32_t minimum, uint32_t maximum);

// Returns a rounded size for display, such as "512 B" or "3.58 MiB".
std::string format_size(uint64_t byte_count);

// Returns text that parse_duration() maps to the same value.
std::string format_duration(Duration duration);

}  // namespace ridge
