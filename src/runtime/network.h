#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace ridge {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 literal.
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.host, address.port);
  }
};

// Returns "host:port", or "[host]:port" for an IPv6 literal.
std::string format_address(const Address& address);
// The inverse of format_address.
Result<Address> parse_address(std::string_view text);

// A reliable byte stream. One read and one write may be pending at a time. Destroying it closes it; cancel
// its pending operations first. After a cancelled write it can only be destroyed.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least one byte. The end of the stream is a kUnreachable error.
  virtual Task<Result<size_t>> read_some(std::span<char> output) = 0;
  virtual Task<Status> write_all(ByteChain data) = 0;
};

// A stream that is one TCP connection. The functions that do not wait may run inside run_bulk_work().
class RawStream : public Stream {
 public:
  Task<Result<size_t>> read_some(std::span<char> output) final;
  // It may return spuriously.
  virtual Task<> wait_readable() = 0;
  // These two return 0 instead of waiting.
  virtual Result<size_t> try_read(std::span<char> output) = 0;
  // With `is_more_pending`, the bytes need not leave before the next write.
  virtual Result<size_t> try_write(std::string_view data, bool is_more_pending) = 0;
  virtual Address get_remote_address() const = 0;
  virtual bool is_loopback() const = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<Result<std::unique_ptr<RawStream>>> accept() = 0;
  virtual Address get_local_address() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  // Port 0 selects a free port.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  // Has no timeout of its own.
  virtual Task<Result<std::unique_ptr<RawStream>>> connect(Address address) = 0;
  // Returns how many outgoing connections one pool on this runtime may keep open.
  virtual size_t get_connection_limit() const = 0;
  // Estimates the bytes of outgoing connections that wait for this host's network link. It costs a system
  // call for each connection that was written to since the last call.
  virtual uint64_t count_queued_bytes() = 0;
};

}  // namespace ridge
