// Measures the CPU time of a call over loopback, with one event loop for the client and one for the server.

#include <ctime>
#include <deque>
#include <future>

#include "rpc/server.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kRunTime = 1s;
const ClusterSecret kSecret{.cluster_id = 1};

struct StoreReply {
  uint64_t id = 0;
};

struct StoreRequest {
  static constexpr MethodId kMethod = 90;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = StoreReply;

  uint64_t id = 0;
  std::string name;
  ByteChain data;
};

struct Workload {
  size_t concurrent_call_count;
  size_t attachment_bytes;
  size_t connection_count = 1;  // Zero opens a connection for each call.
};

double get_process_cpu_time_us() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

Task<Result<StoreReply>> handle_store(const Identity& /*caller*/, StoreRequest request) {
  co_return StoreReply{request.id};
}

Task<> serve(std::promise<Address>& address, Event& stopped) {
  RpcServer server(*get_runtime().get_network().listen({"127.0.0.1", 0}), kSecret);
  RpcService service(server, kNodeRoute);
  service.add_handler<StoreRequest>(&handle_store);
  address.set_value(server.get_local_address());
  co_await stopped.wait();
}

Task<> call_repeatedly(RpcClient* shared_client, TransportOptions options, Address address, Bytes data,
                       uint64_t& call_count) {
  for (StoreRequest request{.name = "checkpoint-rank-000123.nc", .data = data};; ++call_count) {
    ++request.id;
    std::optional<RpcClient> new_client;
    RpcClient& client =
        shared_client != nullptr ? *shared_client : new_client.emplace(derive_key(kSecret, {}), options);
    const auto reply = co_await client.call(address, kNodeRoute, request);
    RIDGE_ASSERT(reply && reply->id == request.id);
  }
}

Task<uint64_t> count_calls(Address address, Workload workload, bool uses_tls) {
  const TransportOptions options{.is_tls_on_loopback_enabled = uses_tls};
  std::deque<RpcClient> clients;
  while (clients.size() < workload.connection_count) clients.emplace_back(derive_key(kSecret, {}), options);
  const Bytes data = Bytes::take_string(std::string(workload.attachment_bytes, 'x'));
  uint64_t call_count = 0;
  TaskGroup group;
  while (group.size() < workload.concurrent_call_count)
    group.spawn(call_repeatedly(clients.empty() ? nullptr : &clients[group.size() % clients.size()], options,
                                address, data, call_count));
  co_await sleep_for(kRunTime);
  co_return call_count;
}

void measure_workload(Workload workload, bool uses_tls) {
  RealRuntime server_runtime;
  std::promise<Address> address;
  Event stopped;
  const std::jthread server([&] { server_runtime.run(serve(address, stopped)); });
  const double start_time_us = get_process_cpu_time_us();
  const auto call_count =
      static_cast<double>(RealRuntime().run(count_calls(address.get_future().get(), workload, uses_tls)));
  server_runtime.post([&stopped] { stopped.set(); });
  fmt::print("{:5} {:10} {:10} {:11} {:10.0f} {:10.2f}\n", uses_tls, workload.concurrent_call_count,
             workload.attachment_bytes, workload.connection_count, call_count / to_seconds(kRunTime),
             (get_process_cpu_time_us() - start_time_us) / call_count);
}

}  // namespace
}  // namespace ridge

int main() {
  using ridge::kKiB;
  using ridge::Workload;
  fmt::print("tls   concurrent      bytes connections    calls/s     cpu_us\n");
  for (const bool uses_tls : {false, true}) {
    for (const Workload workload : {Workload{1, 0},
                                    {256, 0},
                                    {1, 32 * kKiB},
                                    {64, 32 * kKiB},
                                    {8, 1024 * kKiB},
                                    {32, 512 * kKiB, 16},
                                    {1, 0, 0}}) {
      ridge::measure_workload(workload, uses_tls);
    }
  }
}
