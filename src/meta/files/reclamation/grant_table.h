#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "meta/files/totals.h"
#include "protocol/change_log.h"
#include "protocol/collection_messages.h"
#include "protocol/shard_admin_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// The session of the grants from which the leader gives blob ids to resync workers.
inline constexpr SessionId kLeaderSession{};

// Which blob ids can still be committed, and which blobs must be kept. A blob is "live" from its commit until
// its deletion, which comes a grace period after its last reference was dropped.
class GrantTable {
 public:
  // A count of the live blobs in progress, like FileTotals::Recount.
  struct Recount {
    GrantId end_grant_id{};
    uint64_t live_blob_count = 0;
  };

  // Grants that were open in the previous term stay open for `lifetime`.
  GrantTable(Transaction& transaction, ShardId shard_id, FileTotals& totals, const ChangeLogState& change_log,
             Duration lifetime);

  // The id must not be used before the transaction is committed.
  Result<GrantId> open_grant(Transaction& transaction, SessionId session_id);
  // Returns false if the session has no such open grant.
  bool renew_grant(SessionId session_id, GrantId grant_id);
  // Replaces the expiry time of an open grant, until its next renewal.
  void set_expiry_time(GrantId grant_id, TimePoint time) { open_grants_.at(grant_id).expiry_time = time; }
  // Keeps an open grant from expiring until a matching call of unpin_grant().
  void pin_grant(GrantId grant_id) { ++open_grants_.at(grant_id).pin_count; }
  void unpin_grant(GrantId grant_id) { --open_grants_.at(grant_id).pin_count; }
  void close_grant(Transaction& transaction, SessionId session_id, GrantId grant_id);
  void close_session_grants(Transaction& transaction, SessionId session_id);
  void close_expired_grants(Transaction& transaction);
  size_t get_open_grant_count() const { return open_grants_.size(); }
  Condition::Awaiter wait_for_opened_grant() { return grant_opened_.wait(); }
  // Every grant that is opened from now on has at least this id.
  GrantId get_next_grant_id() const;

  bool is_in_open_grant(SessionId session_id, BlobId blob_id) const;
  // Succeeds if `blobs`, which are sorted by id, are distinct and unused blobs of the session's open grants.
  Status check_claim(SessionId session_id, std::span<const BlobRef> blobs) const;
  // The blob passed check_claim() in this transaction.
  void mark_live(BlobId blob_id);
  // For a blob that was committed after the backup that the shard was restored from.
  void mark_live_in_closed_grant(Transaction& transaction, BlobId blob_id);
  // `blob_ids` are sorted. Their ids stay used.
  void mark_deleted(Transaction& transaction, std::span<const BlobId> blob_ids);

  GrantState get_grant_state(Transaction& transaction, GrantId grant_id) const;
  bool is_blob_live(Transaction& transaction, BlobId blob_id) const;

  // `value` is that of a key with FileKey::kGrant.
  static Result<uint64_t> count_live_blobs(std::string_view value);
  // Adds the next grants to get_recount(). Returns true once it covers all.
  bool continue_recount(Transaction& transaction);
  std::optional<Recount>& get_recount() { return recount_; }

  void flush(Transaction& transaction);

 private:
  struct Record {
    std::string live_bitmap;
    std::string deleted_bitmap;  // Only while the grant is open.
  };

  struct OpenGrant {
    SessionId session_id{};
    TimePoint expiry_time;
    Record record;
    bool is_dirty = false;
    uint32_t pin_count = 0;
  };

  OpenGrant* find_open_grant(SessionId session_id, GrantId grant_id);
  void add_open_grant(GrantId grant_id, SessionId session_id, Record record);
  void mark_dirty(GrantId grant_id, OpenGrant& grant);
  void count_live_change(BlobId blob_id, int sign);
  template <typename Predicate>
  void close_matching_grants(Transaction& transaction, Predicate should_close);
  static Record load_grant_record(Transaction& transaction, GrantId grant_id);
  static void store_closed_record(Transaction& transaction, GrantId grant_id, std::string live_bitmap);

  ShardId shard_id_;
  FileTotals& totals_;
  const ChangeLogState& change_log_;
  Duration lifetime_;
  absl::btree_map<GrantId, OpenGrant> open_grants_;
  absl::flat_hash_map<SessionId, uint32_t> open_count_by_session_;
  std::vector<GrantId> dirty_grant_ids_;
  std::optional<Recount> recount_;
  Condition grant_opened_;
};

}  // namespace ridge
