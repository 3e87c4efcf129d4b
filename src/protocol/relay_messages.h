#pragma once

// Requests that carry another request to a metadata node that its sender cannot reach. Both are at kNodeRoute
// of a metadata thread, and are as safe to retry as the request that they carry.

#include "rpc/message.h"
#include "runtime/network.h"

namespace ridge {

struct RelayedMessage {
  ByteChain fields;
  ByteChain attachments;

  static RelayedMessage wrap_message(EncodedMessage message) {
    return {Bytes::take_string(std::move(message.fields)), std::move(message.attachments)};
  }
  ReceivedMessage unwrap_message() const { return {fields.flatten(), attachments.flatten()}; }
};

// From any process to the relay. The result is that of the carried request, or the relay's transport error.
// Errors: kUnreachable if `destination` is not a metadata thread in the relay's map; kInvalidArgument if the
// carried request is another RelayRequest.
struct RelayRequest {
  static constexpr MethodId kMethod = 233;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RelayedMessage;

  Address destination;
  Route route{};
  MethodId method = 0;
  RelayedMessage message;
  // The CallOptions of the relay's call.
  Duration timeout{};
  Duration silence_timeout{};
  bool is_extended_by_progress = false;  // From format version 6 on.
};

// From the relay to the destination, which treats the carried request as one from `caller`.
struct DelegatedRequest {
  static constexpr MethodId kMethod = 234;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = RelayedMessage;

  Identity caller;
  Route route{};
  MethodId method = 0;
  RelayedMessage message;
};

}  // namespace ridge
