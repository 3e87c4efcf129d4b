#include "node/server_connection.h"

#include "cluster/map_changes.h"

namespace ridge {
namespace {

Task<Result<std::unique_ptr<Listener>>> try_listen(Address address) {
  Result<std::unique_ptr<Listener>> listener = get_runtime().get_network().listen(address);
  if (!listener) co_return Error{ErrorCode::kWouldBlock, listener.error().message};
  co_return listener;
}

}  // namespace

Key derive_server_key(const NodeOptions& options) {
  return derive_key(options.cluster_secret, {.role = Role::kServer, .name = options.name});
}

Task<Result<std::unique_ptr<Listener>>> listen_for_thread(const NodeOptions& options, uint32_t thread_index) {
  Address address = get_thread_address(options.address, options.address.port == 0 ? 0 : thread_index);
  if (!options.listen_host.empty()) address.host = options.listen_host;
  return retry_while_in_use(std::bind_front(try_listen, address));
}

Task<Result<std::unique_ptr<ClusterConnection>>> connect_as_server(const NodeOptions& options) {
  for (;;) {
    Result<std::unique_ptr<ClusterConnection>> connection =
        co_await ClusterConnection::connect({.meta_addresses = options.meta_addresses,
                                             .key = derive_server_key(options),
                                             .transport = options.transport});
    if (connection) {
      RIDGE_CO_TRY(check_format_version("the cluster", (*connection)->get_map()->format_version,
                                        options.transport.max_format_version));
    }
    if (!connection.has_error_code(ErrorCode::kUnreachable) &&
        !connection.has_error_code(ErrorCode::kTimeout))
      co_return connection;
    spdlog::warn("{}", connection.error().message);
  }
}

}  // namespace ridge
