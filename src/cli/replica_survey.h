#pragma once

#include "protocol/root_messages.h"
#include "rpc/client.h"

namespace ridge {

struct ReplicaReport {
  std::string node_name;
  Address address;
  GroupStatus group;
  bool is_serving = false;
};

struct ReplicaSurvey {
  std::vector<ReplicaReport> replicas;  // Sorted by shard.
  std::vector<Error> errors;            // One for each node that did not answer.
  bool has_answer = false;
};

// Asks the metadata nodes at `addresses`, their candidates for the leader of each group, and the voters that
// any of these name, directly. It needs no leader.
Task<ReplicaSurvey> survey_replicas(RpcClient& client, std::vector<Address> addresses);

}  // namespace ridge
