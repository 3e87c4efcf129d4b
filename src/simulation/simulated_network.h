#pragma once

#include <list>
#include <map>
#include <set>

#include "runtime/network.h"
#include "simulation/scheduler.h"

namespace ridge {

// TCP between simulated hosts. An address is a host's name and a port. A listener accepts on its own host
// whatever name it was given, and "127.0.0.1" and "localhost" mean the connecting host.
class SimulatedNetwork {
 public:
  enum class Queueing : uint8_t {
    kInOrder,  // A host's writes leave in order.
    kFair,     // Its connections take turns, with one short segment each.
  };

  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns the network as `host_name` sees it.
  std::unique_ptr<Network> make_interface(std::string host_name);

  // Sets the one-way latency. A stream never reorders its bytes.
  void set_latency(LatencyRange latency) { latency_ = latency; }
  // Caps what the host sends to all others.
  void set_send_rate(const std::string& host_name, uint64_t bytes_per_second,
                     Queueing queueing = Queueing::kInOrder) {
    links_[host_name].bytes_per_second = bytes_per_second;
    links_[host_name].queueing = queueing;
  }
  // Holds the bytes that `source_host` sends to `destination_host` until heal(), and prevents new
  // connections between the two. "*" matches every other host.
  void block(const std::string& source_host, const std::string& destination_host);
  // Blocks both directions between `host_name` and every other host.
  void isolate(const std::string& host_name);
  // Undoes one block() with the same arguments.
  void unblock(const std::string& source_host, const std::string& destination_host);
  // Undoes every block() and isolate().
  void heal();
  // Repeats each write of an established connection with this probability, before a later write. TCP never
  // does that, but a write is whole RPC frames, so it stands for any retry that the protocols must tolerate.
  void set_duplication_probability(double probability) { duplication_probability_ = probability; }
  // Resets every connection of `host_name`, and drops the bytes in flight.
  void reset_connections(const std::string& host_name);
  // A host without power does not close or refuse connections: its peers only hear silence.
  void set_power(const std::string& host_name, bool has_power);
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Pipe;
  class Socket;
  class ListeningSocket;
  class Interface;
  struct Link {
    uint64_t bytes_per_second = 0;
    Queueing queueing = Queueing::kInOrder;
    Duration idle_time{};  // When it has sent its queue.
  };

  bool is_blocked(const std::string& source_host, const std::string& destination_host) const;
  std::shared_ptr<Pipe> make_pipe(const std::string& source_host, const std::string& destination_host);
  // An empty `segment` is the end of the stream.
  void send_segment(const std::shared_ptr<Pipe>& pipe, ByteChain segment);
  void schedule_delivery(const std::shared_ptr<Pipe>& pipe, size_t byte_count = 0);
  void deliver_segment(Pipe& pipe);
  void release_held_segments();

  Scheduler& scheduler_;
  LatencyRange latency_{20us, 200us};
  uint64_t sent_bytes_ = 0;
  double duplication_probability_ = 0;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, Link> links_;
  std::set<std::string> hosts_without_power_;
  std::map<Address, ListeningSocket*> listeners_;
  // Each pipe stays at least until both ends are closed and nothing is in flight.
  std::list<std::shared_ptr<Pipe>> pipes_;
  size_t live_pipe_count_ = 0;  // At the last removal of closed pipes.
};

}  // namespace ridge
