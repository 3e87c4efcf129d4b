#pragma once

#include <cstdint>
#include <type_traits>

namespace ridge {

// Typed ids. Zero means "none", except in ShardId. No id is ever reused.
enum class ShardId : uint32_t {};     // A Raft group: 0 is the root group, 1 to N hold files.
enum class MetaNodeId : uint32_t {};  // One metadata node with one disk. An empty disk gets a new id.
enum class ServerId : uint32_t {};    // A storage server.
enum class DomainId : uint32_t {};    // A failure domain.
enum class TargetId : uint32_t {};    // One disk of a storage server. An empty disk gets a new id.
enum class MirrorId : uint32_t {};    // Unique within one file.
enum class SessionId : uint64_t {};   // One client instance.
enum class InodeId : uint64_t {};     // Shard (high 10 bits), then a sequence number.
enum class GrantId : uint64_t {};     // The first blob id of a grant.
enum class BlobId : uint64_t {};      // Shard (10 bits), grant sequence number (42), index in the grant (12).

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> to_integer(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// Lets fmt print ids as numbers.
template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto format_as(Id id) {
  return +to_integer(id);
}

inline constexpr ShardId kRootShard{0};
inline constexpr uint32_t kMaxShardCount = 1023;
inline constexpr int kShardShift = 54;
inline constexpr uint64_t kBlobsPerGrant = 4096;

constexpr InodeId make_inode_id(ShardId shard_id, uint64_t sequence) {
  return InodeId{uint64_t{to_integer(shard_id)} << kShardShift | sequence};
}
constexpr GrantId make_grant_id(ShardId shard_id, uint64_t sequence) {
  return GrantId{uint64_t{to_integer(shard_id)} << kShardShift | sequence * kBlobsPerGrant};
}
constexpr BlobId make_blob_id(GrantId grant_id, uint64_t index) {
  return BlobId{to_integer(grant_id) + index};
}

// Returns the shard that owns an InodeId, a GrantId or a BlobId.
template <typename Id>
constexpr ShardId get_shard_id(Id id) {
  return static_cast<ShardId>(to_integer(id) >> kShardShift);
}
constexpr uint64_t get_index_in_grant(BlobId id) { return to_integer(id) % kBlobsPerGrant; }
constexpr GrantId get_grant_id(BlobId id) { return GrantId{to_integer(id) - get_index_in_grant(id)}; }

inline constexpr InodeId kRootInode = make_inode_id(ShardId{1}, 1);

}  // namespace ridge
