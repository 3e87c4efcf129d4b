#include "simulation/simulated_network.h"

#include <cerrno>
#include <deque>

#include "runtime/synchronization.h"

namespace ridge {
namespace {

// The unread bytes at which a writer waits.
constexpr size_t kWindowBytes = 4 * kMiB;
constexpr size_t kMaxSegmentBytes = 256 * kKiB;
constexpr size_t kMaxFairSegmentBytes = 16 * kKiB;
constexpr uint64_t kHandshakeWriteCount = 2;
constexpr size_t kConnectionLimit = 1024;
constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr Duration kConnectRetryInterval = 500ms;

Error make_reset_error(const Address& address) {
  return make_error(ErrorCode::kUnreachable, "the connection to {} was closed", format_address(address));
}

}  // namespace

// One direction of a connection.
struct SimulatedNetwork::Pipe {
  void reset() {
    is_reset = true;
    segments_in_flight.clear();
    changed.notify_all();
  }

  std::string source_host;
  std::string destination_host;
  std::weak_ptr<Pipe> reverse_pipe;
  std::deque<ByteChain> segments_in_flight;
  // The segments in flight that wait for heal().
  size_t held_segment_count = 0;
  std::deque<Bytes> received_slices;
  size_t unread_bytes = 0;
  bool has_sender = true;
  bool has_receiver = true;
  bool has_ended = false;
  bool is_reset = false;
  Condition changed;
};

class SimulatedNetwork::Socket final : public RawStream {
 public:
  Socket(SimulatedNetwork& network, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output,
         uint16_t remote_port)
      : network_(network),
        input_(std::move(input)),
        output_(std::move(output)),
        remote_address_{output_->destination_host, remote_port} {}
  ~Socket() override {
    input_->has_receiver = false;
    output_->has_sender = false;
    if (!network_.hosts_without_power_.contains(output_->source_host)) network_.send_segment(output_, {});
  }

  Task<> wait_readable() override {
    while (input_->received_slices.empty() && !input_->has_ended && !input_->is_reset)
      co_await input_->changed.wait();
  }

  // Leaves all bytes to write_all().
  Result<size_t> try_write(std::string_view /*data*/, bool /*is_more_pending*/) override { return 0; }

  Result<size_t> try_read(std::span<char> output) override {
    std::deque<Bytes>& slices = input_->received_slices;
    if (slices.empty() && (input_->has_ended || input_->is_reset)) return make_reset_error(remote_address_);
    size_t size = 0;
    while (size < output.size() && !slices.empty()) {
      const size_t length = slices.front().view().copy(output.data() + size, output.size() - size);
      size += length;
      slices.front() = slices.front().slice(length, slices.front().size() - length);
      if (slices.front().empty()) slices.pop_front();
    }
    input_->unread_bytes -= size;
    input_->changed.notify_all();
    return size;
  }

  Task<Status> write_all(ByteChain data) override {
    add_duplicate(data);
    for (size_t offset = 0; offset < data.size();) {
      while (output_->unread_bytes >= kWindowBytes && !output_->is_reset) co_await output_->changed.wait();
      if (output_->is_reset) co_return make_reset_error(remote_address_);
      const auto link = network_.links_.find(output_->source_host);
      const bool is_fair = link != network_.links_.end() && link->second.queueing == Queueing::kFair;
      size_t length = std::min(data.size() - offset, is_fair ? kMaxFairSegmentBytes : kMaxSegmentBytes);
      // Receivers must handle any split of the stream.
      if (network_.scheduler_.draw_boolean(0.1)) length = 1 + network_.scheduler_.draw_index(length);
      network_.send_segment(output_, data.slice(offset, length));
      offset += length;
      if (is_fair) co_await sleep_for(link->second.idle_time - network_.scheduler_.get_time());
    }
    co_return {};
  }

  Address get_remote_address() const override { return remote_address_; }
  bool is_loopback() const override { return output_->source_host == output_->destination_host; }

 private:
  void add_duplicate(ByteChain& data) {
    if (++write_count_ <= kHandshakeWriteCount) return;
    if (!duplicate_.empty() && network_.scheduler_.draw_boolean(0.3)) {
      duplicate_.append(data);
      data = std::exchange(duplicate_, {});
    } else if (duplicate_.empty() && network_.duplication_probability_ > 0 &&
               network_.scheduler_.draw_boolean(network_.duplication_probability_)) {
      duplicate_ = data;
    }
  }

  SimulatedNetwork& network_;
  uint64_t write_count_ = 0;
  ByteChain duplicate_;
  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
  Address remote_address_;
};

class SimulatedNetwork::ListeningSocket final : public Listener {
 public:
  ListeningSocket(SimulatedNetwork& network, Address address)
      : network_(network), address_(std::move(address)) {
    network_.listeners_.emplace(address_, this);
  }
  ~ListeningSocket() override { network_.listeners_.erase(address_); }

  Task<Result<std::unique_ptr<RawStream>>> accept() override {
    while (backlog_.empty()) co_await backlog_changed_.wait();
    std::unique_ptr<RawStream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }
  Address get_local_address() const override { return address_; }

  void add_to_backlog(std::unique_ptr<RawStream> stream) {
    backlog_.push_back(std::move(stream));
    backlog_changed_.notify_all();
  }

 private:
  SimulatedNetwork& network_;
  Address address_;
  std::deque<std::unique_ptr<RawStream>> backlog_;
  Condition backlog_changed_;
};

class SimulatedNetwork::Interface final : public Network {
 public:
  Interface(SimulatedNetwork& network, std::string host_name)
      : network_(network), host_name_(std::move(host_name)) {}

  uint64_t count_queued_bytes() override {
    const auto entry = network_.links_.find(host_name_);
    if (entry == network_.links_.end()) return 0;
    const Duration queue_time =
        std::max(entry->second.idle_time - network_.scheduler_.get_time(), Duration());
    return queue_time / 1us * entry->second.bytes_per_second / std::micro::den;
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    Address bound_address{host_name_, address.port};
    if (address.port == 0) {
      bound_address.port = kFirstEphemeralPort;
      while (network_.listeners_.contains(bound_address)) ++bound_address.port;
    }
    if (network_.listeners_.contains(bound_address))
      return make_system_error(EADDRINUSE, "cannot listen on " + format_address(address));
    return std::make_unique<ListeningSocket>(network_, std::move(bound_address));
  }

  Task<Result<std::unique_ptr<RawStream>>> connect(Address address) override {
    if (address.host == "127.0.0.1" || address.host == "localhost") address.host = host_name_;
    co_await sleep_for(2 * network_.scheduler_.draw_latency(network_.latency_));
    while (network_.is_blocked(host_name_, address.host) || network_.is_blocked(address.host, host_name_) ||
           network_.hosts_without_power_.contains(address.host)) {
      co_await sleep_for(kConnectRetryInterval);
    }
    const auto listener = network_.listeners_.find(address);
    if (listener == network_.listeners_.end()) {
      co_return make_error(ErrorCode::kUnreachable, "cannot connect to {}: connection refused",
                           format_address(address));
    }
    const std::shared_ptr<Pipe> output = network_.make_pipe(host_name_, address.host);
    const std::shared_ptr<Pipe> input = network_.make_pipe(address.host, host_name_);
    output->reverse_pipe = input;
    input->reverse_pipe = output;
    listener->second->add_to_backlog(std::make_unique<Socket>(network_, output, input, kFirstEphemeralPort));
    co_return std::make_unique<Socket>(network_, input, output, address.port);
  }

  size_t get_connection_limit() const override { return kConnectionLimit; }

 private:
  SimulatedNetwork& network_;
  std::string host_name_;
};

std::unique_ptr<Network> SimulatedNetwork::make_interface(std::string host_name) {
  return std::make_unique<Interface>(*this, std::move(host_name));
}

void SimulatedNetwork::block(const std::string& source_host, const std::string& destination_host) {
  blocked_links_.emplace(source_host, destination_host);
}

void SimulatedNetwork::isolate(const std::string& host_name) {
  block(host_name, "*");
  block("*", host_name);
}

void SimulatedNetwork::heal() {
  blocked_links_.clear();
  release_held_segments();
}

void SimulatedNetwork::unblock(const std::string& source_host, const std::string& destination_host) {
  blocked_links_.extract({source_host, destination_host});
  release_held_segments();
}

void SimulatedNetwork::release_held_segments() {
  for (const std::shared_ptr<Pipe>& pipe : pipes_) {
    for (; pipe->held_segment_count > 0; --pipe->held_segment_count) schedule_delivery(pipe);
  }
}

void SimulatedNetwork::reset_connections(const std::string& host_name) {
  for (const std::shared_ptr<Pipe>& pipe : pipes_) {
    if (pipe->source_host == host_name || pipe->destination_host == host_name) pipe->reset();
  }
}

void SimulatedNetwork::set_power(const std::string& host_name, bool has_power) {
  if (!has_power) {
    hosts_without_power_.insert(host_name);
  } else if (hosts_without_power_.erase(host_name) > 0) {
    // Retransmissions now reach a host that does not know their connection.
    for (const std::shared_ptr<Pipe>& pipe : pipes_) {
      if (pipe->destination_host == host_name && pipe->unread_bytes > 0 && pipe->has_sender)
        send_segment(pipe, {});
    }
  }
}

bool SimulatedNetwork::is_blocked(const std::string& source_host, const std::string& destination_host) const {
  return !blocked_links_.empty() && source_host != destination_host &&
         (blocked_links_.contains({source_host, destination_host}) ||
          blocked_links_.contains({source_host, "*"}) || blocked_links_.contains({"*", destination_host}));
}

std::shared_ptr<SimulatedNetwork::Pipe> SimulatedNetwork::make_pipe(const std::string& source_host,
                                                                    const std::string& destination_host) {
  if (pipes_.size() > 2 * live_pipe_count_) {
    std::erase_if(pipes_, [](const auto& pipe) {
      return !pipe->has_sender && !pipe->has_receiver && pipe->segments_in_flight.empty();
    });
    live_pipe_count_ = pipes_.size();
  }
  const std::shared_ptr<Pipe>& pipe = pipes_.emplace_back(std::make_shared<Pipe>());
  pipe->source_host = source_host;
  pipe->destination_host = destination_host;
  return pipe;
}

void SimulatedNetwork::send_segment(const std::shared_ptr<Pipe>& pipe, ByteChain segment) {
  sent_bytes_ += segment.size();
  if (pipe->is_reset) return;
  scheduler_.record_in_trace(segment.size());
  pipe->unread_bytes += segment.size();
  pipe->segments_in_flight.push_back(std::move(segment));
  schedule_delivery(pipe, pipe->segments_in_flight.back().size());
}

void SimulatedNetwork::schedule_delivery(const std::shared_ptr<Pipe>& pipe, size_t byte_count) {
  Duration send_time = scheduler_.get_time();
  if (const auto entry = links_.find(pipe->source_host); entry != links_.end()) {
    Link& link = entry->second;
    send_time = link.idle_time =
        std::max(send_time, link.idle_time) + Duration(byte_count * std::nano::den / link.bytes_per_second);
  }
  // Each callback delivers the oldest segment, so their own order does not matter.
  scheduler_.schedule_at(send_time + scheduler_.draw_latency(latency_),
                         [this, pipe] { deliver_segment(*pipe); });
}

void SimulatedNetwork::deliver_segment(Pipe& pipe) {
  if (pipe.is_reset) return;
  if (is_blocked(pipe.source_host, pipe.destination_host)) {
    ++pipe.held_segment_count;
    return;
  }
  const ByteChain segment = std::move(pipe.segments_in_flight.front());
  pipe.segments_in_flight.pop_front();
  if (pipe.has_receiver) {
    pipe.has_ended = segment.empty();
    std::ranges::copy(segment.get_slices(), std::back_inserter(pipe.received_slices));
    pipe.changed.notify_all();
  } else if (!hosts_without_power_.contains(pipe.destination_host)) {
    pipe.reset();
    if (const std::shared_ptr<Pipe> reverse_pipe = pipe.reverse_pipe.lock()) reverse_pipe->reset();
  }
}

}  // namespace ridge
