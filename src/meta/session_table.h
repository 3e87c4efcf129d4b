#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "meta/permissions.h"
#include "meta/shard_options.h"
#include "replica/transaction.h"
#include "runtime/task_group.h"

namespace ridge {

class ClusterConnection;

// The sessions of one shard, and the stored results that make retries take effect once.
//
// A session is active from its first mutation until it is closed or silent for too long. It then loses its
// resources but keeps its record, so its next request resumes it. The record is purged after the retention
// time, and from then on the shard refuses every request that was issued no later than the record's newest.
// The silence of a session with open files is stored, so that failovers do not restart its timeout.
//
// The results of one log entry are written as one value, into a ring of journal slots. The records of the
// sessions are only written when the ring wraps around.
class SessionTable {
 public:
  struct Session {
    SessionId id{};
    uint64_t key_id = 0;
    uint64_t acknowledged_sequence = 0;
    uint64_t newest_issue_time_s = 0;
    bool keeps_files_open = false;
    uint64_t incarnation = 0;  // Not zero, and different each time that the session becomes active.
    absl::btree_map<uint64_t, Result<std::string>> results;  // By sequence number.

    // Not stored.
    TimePoint last_contact_time;  // Set it with record_contact().
    bool is_silence_stored = false;
    uint64_t result_bytes = 0;  // An upper bound of the encoded size of `results`.
    InodeId next_inode_id{};    // A multiple of kInodeRunLength if the session needs a new run.
    bool is_changed = false;    // It differs from its record.
    // The highest OpenOptions::close_report_count of this term.
    std::optional<uint64_t> close_report_count;
  };

  // Reads the active sessions in a transaction of its own.
  SessionTable(Leadership& leadership, const ClusterConnection& connection, const ShardOptions& options);

  // Makes the mutations fail that depend on a lock taken so far. Call it before the table is constructed.
  static void fence_lock_holders(Transaction& transaction);

  // Null if the session is not active.
  Session* find_active(SessionId session_id);
  // Returns kPermissionDenied if the session belongs to another key.
  Result<Session*> activate(Transaction& transaction, const Caller& caller, SessionId session_id);
  // Restarts the timeout. A reply that promises this must read the session's kActiveSession key.
  static void record_contact(Transaction& transaction, Session& session);
  void record_contact(Session& session);  // Outside a transaction.
  // Tells later leaders that they need the session's keep-alives before they delete an unlinked file.
  void mark_as_keeping_files_open(Transaction& transaction, Session& session);
  std::vector<SessionId> list_sessions_keeping_files_open() const;

  // Discards the results up to and including `sequence`.
  static void acknowledge_results(Session& session, uint64_t sequence);
  // Applies the header's acknowledgement. Returns the stored result, or a refusal, if the request must not
  // run.
  std::optional<Result<std::string>> find_result(Session& session, const RequestHeader& header);
  void store_result(Session& session, const RequestHeader& header, const Result<std::string>& result);
  // Stores a refusal for each of `header.abandoned_sequences` that has no result.
  void refuse_abandoned_requests(Session& session, const RequestHeader& header);
  bool has_stored_result(Transaction& transaction, const RequestHeader& header);

  Status close(Transaction& transaction, const Caller& caller, const RequestHeader& header);
  void add_end_hook(std::function<void(Transaction&, SessionId)> hook) {
    end_hooks_.push_back(std::move(hook));
  }
  void set_open_file_predicate(std::function<bool(SessionId)> predicate) {
    has_open_files_ = std::move(predicate);
  }
  // The result of `transaction` is revealed only once the earlier ends of sessions are committed.
  void wait_for_session_ends(Transaction& transaction) const;
  uint64_t get_minimum_issue_time_s() const { return minimum_issue_time_s_; }

  void flush_deferred_writes(Transaction& transaction);

 private:
  struct StoredResult {
    uint64_t sequence = 0;
    std::optional<Error> error;
    std::string reply;
  };
  struct SessionRecord {
    uint64_t key_id = 0;
    uint64_t acknowledged_sequence = 0;
    uint64_t newest_issue_time_s = 0;
    bool keeps_files_open = false;
    uint64_t write_time_s = 0;
    std::vector<StoredResult> results;
    uint64_t incarnation = 0;
  };
  struct JournalItem {
    SessionId session_id{};
    uint64_t acknowledged_sequence = 0;
    uint64_t issue_time_s = 0;
    StoredResult result;
  };
  struct JournalSlot {
    std::vector<JournalItem> items;
  };

  static StoredResult make_stored_result(uint64_t sequence, const Result<std::string>& result);
  static void restore_result(Session& session, StoredResult stored);
  static void write_record(Transaction& transaction, Session& session);
  Session& insert_session(SessionId session_id, SessionRecord record);
  void replay_journal(Transaction& transaction);
  void mark_changed(Session& session);
  void end_session(Transaction& transaction, Session& session);
  void store_silence(Session& session, TimePoint now);
  Task<> expire_sessions();
  Task<> purge_records();
  // Returns the key to continue at, or nullopt at the end.
  std::optional<std::string> purge_page(const std::string& begin_key);

  Leadership& leadership_;
  const ClusterConnection& connection_;
  const ShardOptions& options_;
  absl::node_hash_map<SessionId, Session> sessions_;
  std::vector<SessionId> changed_session_ids_;
  JournalSlot pending_slot_;
  uint32_t next_slot_index_;
  uint64_t journal_size_bytes_ = 0;  // Written since the ring wrapped around.
  uint64_t minimum_issue_time_s_ = 0;
  SessionId last_ended_session_id_{};
  std::vector<std::function<void(Transaction&, SessionId)>> end_hooks_;
  std::function<bool(SessionId)> has_open_files_;
  Condition session_added_;
  TaskGroup tasks_;
};

}  // namespace ridge
