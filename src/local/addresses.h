#pragma once

// Each local cluster has its own random address in 127.0.0.0/8. So clusters that start at the same time do
// not compete for ports, and the ports of a stopped node are still free when it restarts.

#include <string>

#include "base/result.h"
#include "runtime/network.h"

namespace ridge {

std::string choose_loopback_host();

// Hands out rising ranges of ports that are outside the kernel's ephemeral range and that no listener uses.
class PortAllocator {
 public:
  // Only ports from `first_port` on are used.
  PortAllocator(std::string host, uint32_t first_port);

  // Returns the first of `port_count` consecutive ports.
  Result<Address> allocate_ports(uint32_t port_count);

 private:
  bool is_port_usable(uint32_t port) const;

  std::string host_;
  uint32_t next_port_;
  uint32_t first_ephemeral_port_ = 0;
  uint32_t last_ephemeral_port_ = 0;
};

// True if a server could listen on the IPv4 address now.
bool can_listen(const Address& address);

}  // namespace ridge
