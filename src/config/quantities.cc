#include "config/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <array>
#include <charconv>
#include <cmath>
#include <optional>

namespace ridge {
namespace {

constexpr std::string_view kSizePrefixes = "kmgtp";
constexpr absl::Duration kDay = absl::Hours(24);
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365 * 100);

// Removes a leading decimal number without a sign or an exponent from `text`, and returns it.
std::optional<long double> consume_number(std::string_view& text) {
  if (text.empty() || !absl::ascii_isdigit(text.front())) return std::nullopt;
  long double value = 0;
  const auto [end, error] =
      std::from_chars(text.data(), text.data() + text.size(), value, std::chars_format::fixed);
  if (error != std::errc{}) return std::nullopt;
  text.remove_prefix(end - text.data());
  return value;
}

std::optional<long double> get_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = kSizePrefixes.find(unit.front());
  if (prefix_index == std::string_view::npos) return std::nullopt;
  unit.remove_prefix(1);
  if (unit.empty() || unit == "i" || unit == "ib") return std::pow(1024.0L, prefix_index + 1);
  if (unit == "b") return std::pow(1000.0L, prefix_index + 1);
  return std::nullopt;
}

std::optional<absl::Duration> parse_unbounded_duration(const std::string& text) {
  std::string_view unit = text;
  const std::optional<long double> number = consume_number(unit);
  if (!number) return std::nullopt;
  if (unit.empty()) return absl::Seconds(static_cast<double>(*number));
  if (unit == "d") return kDay * static_cast<double>(*number);
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration)) return std::nullopt;
  return duration;
}

std::string normalize_text(std::string_view text) {
  std::string normalized(text);
  std::erase(normalized, ' ');
  absl::AsciiStrToLower(&normalized);
  return normalized;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized = normalize_text(text);
  std::string_view unit = normalized;
  const std::optional<long double> number = consume_number(unit);
  const std::optional<long double> multiplier = get_size_multiplier(unit);
  if (!number || !multiplier) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size '{}': expected a value like 4096, 64K or 8MiB", text);
  }
  const long double byte_count = std::round(*number * *multiplier);
  if (byte_count >= 0x1p63L) {
    return make_error(ErrorCode::kInvalidArgument, "invalid size '{}': it must be less than 8192PiB", text);
  }
  return static_cast<uint64_t>(byte_count);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::optional<absl::Duration> duration = parse_unbounded_duration(normalize_text(text));
  if (!duration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid duration '{}': expected a value like 250ms, 30s, 5m, 2h or 7d", text);
  }
  if (absl::StrContains(absl::StrReplaceAll(std::string(text), {{"MS", ""}, {"Ms", ""}}), 'M')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ambiguous duration '{}': write minutes with 'm', and months as days, like 90d", text);
  }
  if (*duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument, "invalid duration '{}': the limit is 100 years", text);
  }
  return absl::ToChronoNanoseconds(*duration);
}

Result<Duration> parse_positive_duration(std::string_view text) {
  RIDGE_ASSIGN(const Duration duration, parse_duration(text));
  if (duration > Duration::zero()) return duration;
  return make_error(ErrorCode::kInvalidArgument, "invalid duration '{}': it must be positive", text);
}

Result<uint32_t> parse_count(std::string_view text, uint32_t minimum, uint32_t maximum) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc{} && end == text.end() && count >= minimum && count <= maximum) return count;
  return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected an integer from {} to {}",
                    text, minimum, maximum);
}

std::string format_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  double value = static_cast<double>(byte_count) / kKiB;
  size_t unit_index = 0;
  for (; value >= kKiB; ++unit_index) value /= kKiB;
  return fmt::format("{:.{}f} {}", value, value < 10 ? 2 : 1, kUnits[unit_index]);
}

std::string format_duration(Duration duration) { return absl::FormatDuration(absl::FromChrono(duration)); }

}  // namespace ridge
