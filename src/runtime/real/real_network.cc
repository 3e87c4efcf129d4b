#include "runtime/real/real_network.h"

#include <absl/container/inlined_vector.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <climits>
#include <cstring>
#include <system_error>

#include "runtime/real/local_socket.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/resolver.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;

// A peer that sends without a pause gets this many reads before the other coroutines run.
constexpr int kMaxReadsWithoutSuspension = 8;
// Keepalive probes close the connections of a host that lost power after about two minutes.
constexpr int kKeepaliveIdleS = 60;
constexpr int kKeepaliveIntervalS = 10;
constexpr int kKeepaliveProbeCount = 6;
// The runtimes of a process share this fraction of its descriptors. The rest is left to the application.
constexpr size_t kDescriptorShareDivisor = 3;
constexpr size_t kMinConnectionLimit = 32;

std::atomic<size_t> network_count = 0;

Error make_socket_error(int error_number, std::string_view context) {
  return make_error(ErrorCode::kUnreachable, "{}: {}", context,
                    std::generic_category().message(error_number));
}

// Converts the result of recv() or send().
Result<size_t> check_transfer(ssize_t length, std::string_view context) {
  if (length < 0 && errno != EAGAIN && errno != EINTR) return make_socket_error(errno, context);
  return std::max<ssize_t>(length, 0);
}

Address get_address(const Endpoint& endpoint) { return {endpoint.address().to_string(), endpoint.port()}; }

void set_option(const UniqueDescriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

// Accepted sockets inherit the options of their listener.
UniqueDescriptor open_socket(const Endpoint& endpoint) {
  UniqueDescriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) return socket;
  // On outgoing sockets too, so that their local port does not block a later listener.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleS);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  return socket;
}

Endpoint get_local_endpoint(const UniqueDescriptor& socket) {
  Endpoint endpoint;
  auto length = static_cast<socklen_t>(endpoint.capacity());
  ::getsockname(socket.get(), endpoint.data(), &length);
  return endpoint;
}

// Blocks, unless `flags` has AI_NUMERICHOST.
Result<std::vector<Endpoint>> resolve_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (status != 0) {
    return make_error(ErrorCode::kUnreachable, "cannot resolve host '{}': {}", address.host,
                      gai_strerror(status));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(endpoints.emplace_back().data(), entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(entries);
  return endpoints;
}

class SocketStream final : public RawStream {
 public:
  SocketStream(UniqueDescriptor socket, DescriptorWatcher watcher, const Endpoint& remote_endpoint,
               Event* closed = nullptr)
      : socket_(std::move(socket)),
        watcher_(std::move(watcher)),
        remote_endpoint_(remote_endpoint),
        closed_(closed) {}
  ~SocketStream() override {
    if (closed_ != nullptr) closed_->set();
  }

  SendQueue& get_send_queue() { return send_queue_; }

  Task<> wait_readable() override {
    if (!is_drained_ && ++read_count_ <= kMaxReadsWithoutSuspension) co_return;
    read_count_ = 0;
    if (is_drained_)
      co_await watcher_.wait_readable();
    else
      co_await yield_now();
  }

  Result<size_t> try_read(std::span<char> output) override {
    const ssize_t length = ::recv(socket_.get(), output.data(), output.size(), 0);
    is_drained_ = length < std::ssize(output);
    if (length == 0) return make_error(ErrorCode::kUnreachable, "the peer closed the connection");
    return check_transfer(length, "cannot receive");
  }

  Result<size_t> try_write(std::string_view data, bool is_more_pending) override {
    send_queue_.may_have_bytes.store(true, std::memory_order_relaxed);
    return check_transfer(
        ::send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL | (is_more_pending ? MSG_MORE : 0)),
        "cannot send");
  }

  Task<Status> write_all(ByteChain data) override {
    std::span<const Bytes> slices = data.get_slices();
    size_t offset = 0;
    while (!slices.empty()) {
      Result<size_t> length = 0;
      co_await run_bulk_work(data.size(),
                             [&] { length = check_transfer(send_slices(slices, offset), "cannot send"); });
      RIDGE_CO_TRY(length);
      offset += *length;
      for (; !slices.empty() && offset >= slices.front().size(); slices = slices.subspan(1)) {
        offset -= slices.front().size();
      }
      if (!slices.empty()) co_await watcher_.wait_writable();
    }
    co_return {};
  }

  Address get_remote_address() const override { return get_address(remote_endpoint_); }

  bool is_loopback() const override {
    const boost::asio::ip::address address = remote_endpoint_.address();
    if (address.is_v6() && address.to_v6().is_v4_mapped()) {
      return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()).is_loopback();
    }
    return address.is_loopback();
  }

 private:
  // Skips `offset` bytes of the first slice.
  ssize_t send_slices(std::span<const Bytes> slices, size_t offset) {
    send_queue_.may_have_bytes.store(true, std::memory_order_relaxed);
    absl::InlinedVector<iovec, 64> vectors;
    for (const Bytes& slice : slices.first(std::min<size_t>(slices.size(), IOV_MAX))) {
      vectors.push_back({const_cast<char*>(slice.data()) + offset, slice.size() - offset});
      offset = 0;
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    return ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  }

  UniqueDescriptor socket_;
  DescriptorWatcher watcher_;
  Endpoint remote_endpoint_;
  Event* closed_;
  SendQueue send_queue_{.descriptor = socket_.get()};
  // The last read was short, so the next one would fail with EAGAIN unless it waits first.
  bool is_drained_ = true;
  int read_count_ = 0;
};

class SocketListener final : public Listener {
 public:
  SocketListener(UniqueDescriptor socket, DescriptorWatcher watcher)
      : socket_(std::move(socket)), watcher_(std::move(watcher)) {}

  Task<Result<std::unique_ptr<RawStream>>> accept() override {
    while (true) {
      Endpoint endpoint;
      auto length = static_cast<socklen_t>(endpoint.capacity());
      UniqueDescriptor socket(
          ::accept4(socket_.get(), endpoint.data(), &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        RIDGE_CO_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(socket.get()));
        co_return std::make_unique<SocketStream>(std::move(socket), std::move(watcher), endpoint);
      }
      if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) {
        co_return make_socket_error(errno, "cannot accept a connection");
      }
      co_await watcher_.wait_readable();
    }
  }

  Address get_local_address() const override { return get_address(get_local_endpoint(socket_)); }

 private:
  UniqueDescriptor socket_;
  DescriptorWatcher watcher_;
};

Task<Result<std::unique_ptr<SocketStream>>> connect_to_endpoint(Endpoint endpoint) {
  const auto make_connect_error = [](int error_number) {
    return make_socket_error(error_number, "cannot connect");
  };
  UniqueDescriptor socket = open_socket(endpoint);
  if (!socket.is_valid()) co_return make_connect_error(errno);
  RIDGE_CO_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(socket.get()));
  // A repeated connect() reports the progress or the error of the first one.
  while (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EISCONN) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return make_connect_error(errno);
    co_await watcher.wait_writable();
  }
  // TCP connects a socket to itself if the kernel assigns it the unused port that it connects to.
  if (get_local_endpoint(socket) == endpoint) co_return make_connect_error(ECONNREFUSED);
  co_return std::make_unique<SocketStream>(std::move(socket), std::move(watcher), endpoint);
}

}  // namespace

Result<std::unique_ptr<RawStream>> make_local_stream(UniqueDescriptor socket, Event* closed) {
  RIDGE_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(socket.get()));
  return std::make_unique<SocketStream>(std::move(socket), std::move(watcher),
                                        Endpoint(boost::asio::ip::address_v4::loopback(), 0), closed);
}

RealNetwork::RealNetwork(Resolver& resolver) : resolver_(resolver) { ++network_count; }
RealNetwork::~RealNetwork() { --network_count; }

size_t RealNetwork::get_connection_limit() const {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::max<size_t>(limit.rlim_cur / kDescriptorShareDivisor / network_count, kMinConnectionLimit);
}

Result<std::unique_ptr<Listener>> RealNetwork::listen(const Address& address) {
  RIDGE_ASSIGN(const std::vector<Endpoint> endpoints, resolve_address(address, 0));
  const Endpoint& endpoint = endpoints.front();
  UniqueDescriptor socket = open_socket(endpoint);
  if (!socket.is_valid() || ::bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, "cannot listen on " + format_address(address));
  }
  RIDGE_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(socket.get()));
  return std::make_unique<SocketListener>(std::move(socket), std::move(watcher));
}

Task<Result<std::unique_ptr<RawStream>>> RealNetwork::connect(Address address) {
  if (address.host.starts_with(kLocalSocketPrefix)) {
    Result<UniqueDescriptor> socket = connect_to_local_socket(address.host);
    if (!socket) co_return Error{ErrorCode::kUnreachable, socket.error().message};
    co_return make_local_stream(std::move(*socket));
  }
  Result<std::vector<Endpoint>> endpoints = resolve_address(address, AI_NUMERICHOST);
  if (!endpoints) {
    RIDGE_CO_ASSIGN(const std::vector<std::string> hosts, co_await resolver_.resolve_host(address.host));
    endpoints = std::vector<Endpoint>();
    for (const std::string& host : hosts) {
      RIDGE_CO_ASSIGN(const auto numeric_endpoints, resolve_address({host, address.port}, AI_NUMERICHOST));
      endpoints->push_back(numeric_endpoints.front());
    }
  }
  for (size_t index = 0;; ++index) {
    Result<std::unique_ptr<SocketStream>> stream = co_await connect_to_endpoint((*endpoints)[index]);
    if (!stream && index + 1 < endpoints->size()) continue;
    RIDGE_CO_TRY(stream);
    send_queues_.push_back((*stream)->get_send_queue());
    co_return std::unique_ptr<RawStream>(std::move(*stream));
  }
}

uint64_t RealNetwork::count_queued_bytes() {
  uint64_t byte_count = 0;
  for (SendQueue& queue : send_queues_) {
    if (!queue.may_have_bytes.exchange(false)) continue;
    std::array<uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t length = sizeof(memory);
    ::getsockopt(queue.descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
    // These are the packets in the queues of the device. Without any, the socket waits for its peer instead.
    if (memory[SK_MEMINFO_WMEM_ALLOC] == 0) continue;
    byte_count += memory[SK_MEMINFO_WMEM_QUEUED];
    queue.may_have_bytes = true;
  }
  return byte_count;
}

}  // namespace ridge
