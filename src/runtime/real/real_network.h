#pragma once

#include "runtime/network.h"

namespace ridge {

class Resolver;

// TCP sockets with TCP_NODELAY and keepalive probes.
class RealNetwork final : public Network {
 public:
  explicit RealNetwork(Resolver& resolver);
  ~RealNetwork() override;

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<RawStream>>> connect(Address address) override;
  size_t get_connection_limit() const override;

 private:
  Resolver& resolver_;
};

}  // namespace ridge
