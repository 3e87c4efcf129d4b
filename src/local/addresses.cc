#include "local/addresses.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <random>

#include "runtime/real/unique_descriptor.h"

namespace ridge {

std::string choose_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

bool can_listen(const Address& address) {
  const UniqueDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  sockaddr_in socket_address{.sin_family = AF_INET, .sin_port = htons(address.port)};
  return ::inet_pton(AF_INET, address.host.c_str(), &socket_address.sin_addr) == 1 &&
         ::bind(socket.get(), reinterpret_cast<sockaddr*>(&socket_address), sizeof(socket_address)) == 0;
}

PortAllocator::PortAllocator(std::string host, uint32_t first_port)
    : host_(std::move(host)), next_port_(first_port) {
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port_ >> last_ephemeral_port_;
  // Hosts that are tuned for many connections make all unprivileged ports ephemeral. Outgoing connections
  // have the source address 127.0.0.1, so they still cannot take a port of this cluster's address.
  if (first_ephemeral_port_ <= first_port) first_ephemeral_port_ = last_ephemeral_port_ = 0;
}

bool PortAllocator::is_port_usable(uint32_t port) const {
  return (port < first_ephemeral_port_ || port > last_ephemeral_port_) &&
         can_listen({host_, static_cast<uint16_t>(port)});
}

Result<Address> PortAllocator::allocate_ports(uint32_t port_count) {
  for (uint32_t usable_count = 0; next_port_ <= UINT16_MAX;) {
    usable_count = is_port_usable(next_port_++) ? usable_count + 1 : 0;
    if (usable_count == port_count) return Address{host_, static_cast<uint16_t>(next_port_ - port_count)};
  }
  return make_error(ErrorCode::kIo, "cannot find {} consecutive free ports on {}", port_count, host_);
}

}  // namespace ridge
