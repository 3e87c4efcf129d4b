#pragma once

#include <concepts>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "rpc/identity.h"

namespace ridge {

// Ranges: 1-99 transport, 100s Raft, 200s root group, 300s storage, 400s namespace, 500s files, 600s resync.
using MethodId = uint16_t;

// Selects one of the services behind an address: a shard's leader, a target, or the node itself.
enum class Route : uint32_t {};
inline constexpr Route kNodeRoute{UINT32_MAX};
constexpr Route get_route(ShardId shard_id) { return Route{to_integer(shard_id)}; }
constexpr Route get_route(TargetId target_id) { return Route{to_integer(target_id)}; }

inline constexpr size_t kMaxMessageSize = 16 * kMiB;
inline constexpr size_t kMaxAttachmentSize = 64 * kMiB;

// A struct for base/codec.h that names its method, the least role that may call it, and its reply.
template <typename T>
concept RpcRequest = requires {
  { T::kMethod } -> std::convertible_to<MethodId>;
  { T::kMinimumRole } -> std::convertible_to<Role>;
  typename T::Reply;
};

struct EmptyReply {};

struct EncodedMessage {
  std::string fields;
  ByteChain attachments;
  // The message's type declares kHasAttachmentChecksum, so the frame's checksum can omit the attachments.
  bool has_attachment_checksum = false;
};

struct ReceivedMessage {
  Bytes fields;
  Bytes attachments;
};

template <typename Message>
EncodedMessage encode_message(const Message& message) {
  EncodedMessage encoded;
  encoded.fields = encode(message, &encoded.attachments);
  encoded.has_attachment_checksum = requires { Message::kHasAttachmentChecksum; };
  return encoded;
}

template <typename Message>
Result<Message> decode_message(const Result<ReceivedMessage>& received) {
  if (!received) return received.error();
  return decode<Message>(received->fields.view(), received->attachments);
}

}  // namespace ridge
