#pragma once

#include "runtime/network.h"

namespace ridge {

// TCP sockets with TCP_NODELAY and keepalive probes.
class RealNetwork final : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override;
};

}  // namespace ridge
