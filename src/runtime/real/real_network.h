#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "runtime/network.h"

namespace ridge {

class Resolver;

// TCP sockets with TCP_NODELAY and keepalive probes.
// What RealNetwork::count_queued_bytes() knows of a socket.
struct SendQueue
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  int descriptor = -1;
  std::atomic<bool> may_have_bytes = false;
};

class RealNetwork final : public Network {
 public:
  explicit RealNetwork(Resolver& resolver);
  ~RealNetwork() override;

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<RawStream>>> connect(Address address) override;
  size_t get_connection_limit() const override;
  uint64_t count_queued_bytes() override;

 private:
  Resolver& resolver_;
  boost::intrusive::list<SendQueue, boost::intrusive::constant_time_size<false>> send_queues_;
};

}  // namespace ridge
