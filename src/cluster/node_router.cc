#include "cluster/node_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "protocol/relay_messages.h"
#include "protocol/root_messages.h"

namespace ridge {
namespace {

// These two bound the probes that thousands of processes send for a node that is dead.
constexpr size_t kMaxProbedRelayCount = 3;
constexpr Duration kProbeInterval = 2s;
// For a relay that answers pings, but neither fails nor finishes the carried request.
constexpr Duration kRelayReplyTimeout = 10min;

}  // namespace

Task<Result<ReceivedMessage>> NodeRouter::call_node(Address address, Route route, MethodId method,
                                                    EncodedMessage request, CallOptions options) {
  std::optional<Address> relay_address;
  while (!unreachable_nodes_.empty()) {
    const auto node = unreachable_nodes_.find(get_node_address(address));
    if (node == unreachable_nodes_.end()) break;
    relay_address = node->second.relay_address;
    if (node->second.pending_probe_count == 0) break;
    co_await probe_finished_.wait();
  }
  Task<Result<ReceivedMessage>> call =
      relay_address ? call_relay(*relay_address, address, route, method, std::move(request), options)
                    : client_.call_encoded(address, route, method, std::move(request), options);
  Result<ReceivedMessage> reply = co_await call;
  if (reply.has_error_code(ErrorCode::kUnreachable)) record_failure(address, relay_address);
  if (reply && !relay_address && !unreachable_nodes_.empty()) record_direct_answer(address);
  co_return reply;
}

void NodeRouter::record_failure(const Address& address, const std::optional<Address>& relay_address) {
  if (map_->epoch > 0 && find_meta_node(*map_, address) == nullptr) return;
  const auto [node, is_new] = unreachable_nodes_.try_emplace(get_node_address(address));
  if (is_new)
    tasks_.spawn(track_node(node->first, address));
  else if (node->second.relay_address == relay_address)
    node->second.relay_address.reset();
}

void NodeRouter::record_direct_answer(const Address& address) {
  const auto node = unreachable_nodes_.find(get_node_address(address));
  // One thread's answer does not show that the thread which needed a relay is reachable.
  if (node == unreachable_nodes_.end() || node->second.relay_address) return;
  node->second = {.has_answered = true};
  probe_finished_.notify_all();
}

const Address& NodeRouter::get_node_address(const Address& address) const {
  const MetaNodeInfo* node = find_meta_node(*map_, address);
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): no caller passes a temporary.
  return node == nullptr ? address : node->address;
}

std::vector<Address> NodeRouter::choose_relays(const Address& node_address) const {
  std::vector<Address> addresses;
  if (map_->epoch == 0) addresses = seed_addresses_;
  for (const MetaNodeInfo& node : map_->meta_nodes) {
    if (!node.is_removed) addresses.push_back(node.address);
  }
  std::erase(addresses, node_address);
  std::ranges::shuffle(addresses, get_runtime().get_random());
  addresses.resize(std::min(addresses.size(), kMaxProbedRelayCount));
  return addresses;
}

Task<> NodeRouter::track_node(Address node_address, Address thread_address) {
  UnreachableNode& node = unreachable_nodes_.at(node_address);
  while (!node.has_answered) {
    co_await search_path(thread_address, node);
    const bool has_found_relay = node.relay_address.has_value();
    const TimePoint next_probe_time = get_time() + kProbeInterval;
    while (!node.has_answered && get_time() < next_probe_time)
      co_await probe_finished_.wait_until(next_probe_time);
    if (!has_found_relay) break;
    for (bool is_logged = false; node.relay_address; co_await sleep_for(kProbeInterval)) {
      node.has_answered = co_await probe_thread(thread_address, std::nullopt);
      if (node.has_answered) break;
      if (!std::exchange(is_logged, true)) {
        spdlog::warn("cannot reach the metadata node at {}; another node relays its requests",
                     format_address(thread_address));
      }
    }
  }
  unreachable_nodes_.erase(node_address);
}

Task<> NodeRouter::search_path(const Address& thread_address, UnreachableNode& node) {
  const std::vector<Address> relay_addresses = choose_relays(get_node_address(thread_address));
  node.pending_probe_count = 1 + relay_addresses.size();
  TaskGroup probes;
  probes.spawn(run_search_probe(thread_address, std::nullopt, node));
  for (const Address& address : relay_addresses)
    probes.spawn(run_search_probe(thread_address, address, node));
  while (node.pending_probe_count > 0) co_await probe_finished_.wait();
}

// The first success ends the search.
Task<> NodeRouter::run_search_probe(Address thread_address, std::optional<Address> relay_address,
                                    UnreachableNode& node) {
  const bool has_succeeded = co_await probe_thread(std::move(thread_address), relay_address);
  if (node.pending_probe_count == 0) co_return;
  --node.pending_probe_count;
  if (has_succeeded) node = {.relay_address = relay_address, .has_answered = !relay_address};
  probe_finished_.notify_all();
}

Task<bool> NodeRouter::probe_thread(Address thread_address, std::optional<Address> relay_address) {
  const FindLeaderRequest request;
  if (!relay_address) co_return (co_await client_.call(thread_address, kNodeRoute, request)).has_value();
  co_return (co_await call_relay(*relay_address, thread_address, kNodeRoute, FindLeaderRequest::kMethod,
                                 encode_message(request), {}))
      .has_value();
}

Task<Result<ReceivedMessage>> NodeRouter::call_relay(Address relay_address, Address address, Route route,
                                                     MethodId method, EncodedMessage request,
                                                     CallOptions options) {
  // Each thread of the relay carries the requests for one thread of the destination.
  const uint32_t thread_index = address.port - get_node_address(address).port;
  const bool is_extended =
      options.is_extended_by_progress && is_feature_enabled(Feature::kFormatVersion6, map_->format_version);
  const RelayRequest relay_request{.destination = std::move(address),
                                   .route = route,
                                   .method = method,
                                   .message = RelayedMessage::wrap_message(std::move(request)),
                                   .timeout = options.timeout,
                                   .silence_timeout = options.silence_timeout,
                                   .is_extended_by_progress = is_extended};
  // Only the relay sees the progress of the carried request, so it applies the timeout.
  if (is_extended) options.timeout = std::max(options.timeout, kRelayReplyTimeout);
  RIDGE_CO_ASSIGN(const RelayedMessage reply,
                  co_await client_.call(get_thread_address(std::move(relay_address), thread_index),
                                        kNodeRoute, relay_request, options));
  co_return reply.unwrap_message();
}

}  // namespace ridge
