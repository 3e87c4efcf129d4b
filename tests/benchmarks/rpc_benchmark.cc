// Measures the CPU time of a call over loopback, with one client thread and one server thread.

#include <ctime>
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
};

double get_thread_cpu_time_us() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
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

Task<> call_repeatedly(RpcClient& client, Address address, Bytes data, uint64_t& call_count) {
  for (StoreRequest request{.name = "checkpoint-rank-000123.nc", .data = data};; ++call_count) {
    ++request.id;
    const auto reply = co_await client.call(address, kNodeRoute, request);
    RIDGE_ASSERT(reply && reply->id == request.id);
  }
}

Task<uint64_t> count_calls(Address address, Workload workload, bool uses_tls) {
  RpcClient client(derive_key(kSecret, {}), {.is_tls_on_loopback_enabled = uses_tls});
  const Bytes data = Bytes::take_string(std::string(workload.attachment_bytes, 'x'));
  uint64_t call_count = 0;
  TaskGroup group;
  while (group.size() < workload.concurrent_call_count)
    group.spawn(call_repeatedly(client, address, data, call_count));
  co_await sleep_for(kRunTime);
  co_return call_count;
}

void measure_workload(Workload workload, bool uses_tls) {
  RealRuntime server_runtime;
  std::promise<Address> address;
  Event stopped;
  auto server_time_us = std::async(std::launch::async, [&] {
    server_runtime.run(serve(address, stopped));
    return get_thread_cpu_time_us();
  });
  const double start_time_us = get_thread_cpu_time_us();
  const auto call_count =
      static_cast<double>(RealRuntime().run(count_calls(address.get_future().get(), workload, uses_tls)));
  const double client_time_us = get_thread_cpu_time_us() - start_time_us;
  server_runtime.post([&stopped] { stopped.set(); });
  fmt::print("{:5} {:10} {:10} {:10.0f} {:10.2f} {:10.2f}\n", uses_tls, workload.concurrent_call_count,
             workload.attachment_bytes, call_count / to_seconds(kRunTime), client_time_us / call_count,
             server_time_us.get() / call_count);
}

}  // namespace
}  // namespace ridge

int main() {
  using ridge::kKiB;
  using ridge::Workload;
  fmt::print("tls   concurrent      bytes    calls/s  client_us  server_us\n");
  for (const bool uses_tls : {false, true}) {
    for (const Workload workload :
         {Workload{1, 0}, {256, 0}, {1, 32 * kKiB}, {64, 32 * kKiB}, {8, 1024 * kKiB}}) {
      ridge::measure_workload(workload, uses_tls);
    }
  }
}
