#include "meta/namespace/inode_allocator.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/session_table.h"
#include "meta/trash/trash_table.h"
#include "protocol/namespace_messages.h"
#include "raft/incarnation.h"

namespace ridge {
namespace {

static_assert(kReservedIdCount == kInodeRunLength);

bool is_run_exhausted(InodeId next_id) { return to_integer(next_id) % kInodeRunLength == 0; }

InodeId take_id(InodeId& next_id) { return std::exchange(next_id, InodeId{to_integer(next_id) + 1}); }

Inode make_root_directory(const Policy& policy) {
  const WallTime now = get_runtime().get_wall_time();
  // Like /tmp, so that every user can start work, and cannot remove that of others.
  return {.id = kRootInode,
          .type = FileType::kDirectory,
          .mode = 01777,
          .access_time = now,
          .modification_time = now,
          .change_time = now,
          .directory = DirectoryState{.policy = policy}};
}

}  // namespace

InodeAllocator::InodeAllocator(Shard& shard)
    : shard_(shard), directory_count_(get_runtime().get_random()() >> 1) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  const std::string key = make_key(KeyPrefix::kShardHeader);
  std::optional<ShardHeader> header = load_record<ShardHeader>(*transaction, key);
  if (!header) {
    header.emplace().next_run_sequence +=
        raft::get_incarnation(shard_.get_leadership().get_term()) * kMaxInodesPerSecond;
    transaction->put(key, encode(*header));
    if (shard_.get_options().root_trash_retention > 0s) TrashTable::mark_enabled(*transaction);
    if (shard_.get_id() == get_shard_id(kRootInode)) {
      Inode root = make_root_directory(shard_.get_connection().get_settings().default_policy);
      root.directory->trash_retention = shard_.get_options().root_trash_retention;
      shard_.get_inodes().store(*transaction, root);
    }
  }
  RIDGE_ASSERT(header->format_version == ShardHeader::kFormatVersion,
               "shard {} has format version {}, and this program reads version {}; upgrade it",
               shard_.get_id(), header->format_version, ShardHeader::kFormatVersion);
  next_run_sequence_ = header->next_run_sequence;
  shard_.add_session_end_hook(
      [this](Transaction&, SessionId session_id) { reservations_.erase(session_id); });
}

InodeId InodeAllocator::allocate_run(Transaction& transaction) {
  const InodeId first_id = make_inode_id(shard_.get_id(), next_run_sequence_);
  next_run_sequence_ += kInodeRunLength;
  transaction.put(make_key(KeyPrefix::kShardHeader),
                  encode(ShardHeader{.next_run_sequence = next_run_sequence_}));
  return first_id;
}

InodeId InodeAllocator::allocate_id(Transaction& transaction, SessionId session_id) {
  SessionTable::Session* session = shard_.get_sessions().find_active(session_id);
  InodeId& next_id = session != nullptr ? session->next_inode_id : next_sessionless_id_;
  if (is_run_exhausted(next_id)) next_id = allocate_run(transaction);
  return take_id(next_id);
}

InodeId InodeAllocator::reserve_ids(Transaction& transaction, SessionId session_id) {
  auto& [older, newer] = reservations_[session_id];
  older = std::exchange(newer, {allocate_run(transaction)});
  newer.is_free.set();
  return newer.first_id;
}

Status InodeAllocator::claim_reserved_id(SessionId session_id, InodeId inode_id) {
  for (Reservation& reservation : reservations_[session_id]) {
    const uint64_t index = to_integer(inode_id) - to_integer(reservation.first_id);
    if (index >= kInodeRunLength || !reservation.is_free[index]) continue;
    reservation.is_free[index] = RIDGE_IS_BUG_PLANTED("reserved-id-used-twice");
    return {};
  }
  RIDGE_RECORD_BRANCH("reserved inode id refused");
  return make_error(ErrorCode::kConflict, "inode id {} is not reserved for the session", inode_id);
}

void InodeAllocator::release_reserved_id(SessionId session_id, InodeId inode_id) {
  for (Reservation& reservation : reservations_[session_id]) {
    const uint64_t index = to_integer(inode_id) - to_integer(reservation.first_id);
    if (index < kInodeRunLength) reservation.is_free[index] = true;
  }
}

Task<Result<InodeId>> InodeAllocator::allocate_directory_id(ShardId shard_id) {
  const uint32_t shard_count = shard_.get_map().get_shard_count();
  if (shard_id == ShardId{} || to_integer(shard_id) > shard_count)
    shard_id = static_cast<ShardId>(directory_count_++ % shard_count + 1);
  if (is_run_exhausted(next_directory_ids_[shard_id])) {
    RIDGE_CO_ASSIGN(const AllocateInodeRunReply run,
                    co_await shard_.get_connection().call_shard(shard_id, AllocateInodeRunRequest{}));
    if (is_run_exhausted(next_directory_ids_[shard_id])) next_directory_ids_[shard_id] = run.first_inode_id;
  }
  co_return take_id(next_directory_ids_[shard_id]);
}

Task<Result<AllocateInodeRunReply>> InodeAllocator::handle_allocate_run(const Identity& identity,
                                                                        AllocateInodeRunRequest /*request*/) {
  co_return co_await shard_.run_read<AllocateInodeRunReply>(
      identity, {}, InodeId{},
      [&](RequestContext& context) { return AllocateInodeRunReply{allocate_run(context.transaction)}; });
}

}  // namespace ridge
