#include "runtime/network.h"

#include <absl/strings/numbers.h>

#include <limits>

#include "runtime/runtime.h"

namespace ridge {

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

Result<Address> parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string_view::npos || colon_index == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not HOST:PORT with a port up to 65535",
                      text);
  }
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Address{std::string(host), static_cast<uint16_t>(port)};
}

Task<Result<size_t>> RawStream::read_some(std::span<char> output) {
  Result<size_t> length = 0;
  while (length && *length == 0) {
    co_await wait_readable();
    co_await run_bulk_work(output.size(), [&] { length = try_read(output); });
  }
  co_return length;
}

}  // namespace ridge
