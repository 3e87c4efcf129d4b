#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <memory>

#include "rpc/progress_log.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {

// A request to a service that reports its progress, until its handler ends.
struct RunningRequest
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  uint64_t call_id = 0;
  uint64_t sequence = 0;  // In `progress_log`.
  const ProgressLog* progress_log = nullptr;
};

// A connection, or a call within the process.
class RequestOrigin {
 public:
  explicit RequestOrigin(Identity identity) : identity_(std::move(identity)) {}
  virtual ~RequestOrigin() = default;

  const Identity& get_identity() const { return identity_; }
  // Called once for each dispatched request, possibly from a destructor.
  virtual void send_reply(uint64_t call_id, Result<EncodedMessage> reply) = 0;
  // Waits for memory for a reply from `route`. Returns false, and reserves nothing, if no reply can be sent.
  virtual Task<bool> reserve_reply(Route /*route*/, uint64_t /*byte_count*/) { co_return true; }
  virtual void release_reply(Route /*route*/, uint64_t /*byte_count*/) {}

  void add_running_request(RunningRequest& request) { running_requests_.push_back(request); }
  // Returns the first running request that a request ahead of it has made room for since `start_time`.
  std::optional<uint64_t> find_advancing_call(TimePoint start_time) const;

 private:
  Identity identity_;
  boost::intrusive::list<RunningRequest, boost::intrusive::constant_time_size<false>> running_requests_;
};

struct LocalOrigin final : RequestOrigin {
  using RequestOrigin::RequestOrigin;

  void send_reply(uint64_t /*call_id*/, Result<EncodedMessage> result) override {
    reply.emplace(std::move(result));
    replied.set();
  }

  std::optional<Result<EncodedMessage>> reply;
  Event replied;
};

struct IncomingRequest {
  std::shared_ptr<RequestOrigin> origin;
  uint64_t call_id = 0;
  Route route{};
  MethodId method = 0;
  ReceivedMessage message;
  Semaphore::Permit memory_permit;  // Held until the handler ends.
};

// The state of one RpcService.
struct HandlerTable {
  struct Entry {
    Role minimum_role;
    RpcService::EncodedHandler handler;
    RpcService::ReplyEstimator reply_estimator = nullptr;
  };

  // Running handlers refer to their entry, so entries must not move.
  absl::node_hash_map<MethodId, Entry> entries;
  RpcService::RequestGate gate;
  std::optional<ProgressLog> progress_log;  // Of successful requests, in the order of their arrival.
  uint64_t next_sequence = 0;
  TaskGroup running_handlers;
};

// Starts the handler of each request. A server and its services share it, so either may be destroyed first.
class RpcDispatcher {
 public:
  explicit RpcDispatcher(const ServerLimits& limits)
      : client_memory_(limits.client_request_bytes), server_memory_(limits.server_request_bytes) {}

  void add_route(Route route, HandlerTable& table) { tables_[route] = &table; }
  // Does nothing if another table has taken the route.
  void remove_route(Route route, const HandlerTable& table);

  // The budget, in bytes, of the requests in progress from `role`.
  Semaphore& get_request_memory(Role role) { return role == Role::kServer ? server_memory_ : client_memory_; }
  // The reserved and unsent replies of all connections, in bytes.
  uint64_t& get_reply_bytes() { return reply_bytes_; }
  // The requests that have got memory from the budget of the roles below Role::kServer.
  uint64_t& get_admitted_count() { return admitted_count_; }
  void dispatch(IncomingRequest request);

 private:
  absl::flat_hash_map<Route, HandlerTable*> tables_;
  Semaphore client_memory_;
  Semaphore server_memory_;
  uint64_t reply_bytes_ = 0;
  uint64_t admitted_count_ = 0;
  TimePoint next_warning_time_ = TimePoint::min();
};

}  // namespace ridge
