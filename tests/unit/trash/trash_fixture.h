#pragma once

#include "admin/trash_reader.h"
#include "support/simulated_cluster.h"

namespace ridge {

// A cluster with the default trash, and a client with an admin key.
class TrashFixture {
 public:
  explicit TrashFixture(SimulatedClusterOptions options = {.has_trash = true})
      : cluster(get_simulator(), std::move(options)) {}

  void jump_wall_clocks(Duration offset) {
    for (const std::string& name : cluster.get_meta_names())
      cluster.get_host(name).get_clock().jump_wall_time(offset);
  }

  Task<Status> start() {
    RIDGE_CO_TRY(co_await cluster.start());
    RIDGE_CO_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
    co_return {};
  }

  // Returns the first page of the entries of all shards.
  Task<Result<std::vector<TrashListing>>> list_entries(InodeId directory_id) const {
    TrashReader reader(*client, {});
    RIDGE_CO_ASSIGN(ListTrashRequest::Reply page, co_await reader.read_page({.directory_id = directory_id}));
    co_return std::move(page.entries);
  }

  SimulatedCluster cluster;
  std::unique_ptr<Client> client;
};

}  // namespace ridge
