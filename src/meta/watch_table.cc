#include "meta/watch_table.h"

#include <spdlog/spdlog.h>

#include "meta/records.h"
#include "runtime/secret_id.h"

namespace ridge {
namespace {

constexpr Duration kMaxPollTime = 10s;

std::string make_watch_key(SessionId session_id) { return make_key(KeyPrefix::kWatch, session_id); }

}  // namespace

WatchTable::WatchTable(Shard& shard) : shard_(shard) {
  std::vector<std::shared_ptr<Watch>> recovered_watches;
  scan_prefix(*BackgroundTransaction(shard_.get_leadership()), make_key(KeyPrefix::kWatch),
              [&](std::string_view key, std::string_view) {
                const auto session_id = take_key_component<SessionId>(key);
                recovered_session_ids_.insert(session_id);
                watches_[session_id] = recovered_watches.emplace_back(std::make_shared<Watch>(session_id));
              });
  shard_.add_session_end_hook(std::bind_front(&WatchTable::end_watch, this));
  tasks_.spawn(wait_for_acknowledgements(std::move(recovered_watches)));
}

std::vector<std::shared_ptr<WatchTable::Watch>> WatchTable::list_watches(InodeId inode_id,
                                                                         SessionId writer_id) const {
  std::vector<std::shared_ptr<Watch>> watches;
  const auto add_watch = [&](SessionId session_id) {
    if (session_id == writer_id) return;
    if (const auto entry = watches_.find(session_id); entry != watches_.end())
      watches.push_back(entry->second);
  };
  for (const SessionId session_id : recovered_session_ids_) add_watch(session_id);
  for (const SessionId session_id : shard_.get_opens().list_sessions(inode_id)) {
    if (!recovered_session_ids_.contains(session_id)) add_watch(session_id);
  }
  return watches;
}

bool WatchTable::is_watched(InodeId inode_id, SessionId writer_id) const {
  const auto is_other_watcher = [&](SessionId session_id) {
    return session_id != writer_id && watches_.contains(session_id);
  };
  return !watches_.empty() &&
         (std::ranges::any_of(recovered_session_ids_, is_other_watcher) ||
          std::ranges::any_of(shard_.get_opens().list_sessions(inode_id), is_other_watcher));
}

Result<WatchFilesReply> WatchTable::start_watch(RequestContext& context) {
  RIDGE_TRY(shard_.activate_session(context));
  std::shared_ptr<Watch>& watch = watches_[context.session_id];
  if (!watch) watch = std::make_shared<Watch>(context.session_id);
  // Also for an existing watch, so that the reply to a retry waits until the key is durable.
  context.transaction.put(make_watch_key(context.session_id), {});
  watch->watch_id = generate_secret_id();
  ++watch->sequence;
  watch->changed.notify_all();
  return WatchFilesReply{.watch_id = watch->watch_id, .sequence = watch->sequence};
}

void WatchTable::end_watch(Transaction& transaction, SessionId session_id) {
  const auto entry = watches_.extract(session_id);
  if (!entry) return;
  transaction.erase(make_watch_key(session_id));
  recovered_session_ids_.erase(session_id);
  entry.mapped()->has_ended = true;
  entry.mapped()->changed.notify_all();
}

Task<Result<WatchFilesReply>> WatchTable::watch_files(const Identity& identity, WatchFilesRequest request) {
  const SessionId session_id = request.header.session_id;
  const auto entry = watches_.find(session_id);
  const std::shared_ptr<Watch> watch = entry == watches_.end() ? nullptr : entry->second;
  const auto is_current = [&] {
    return watch && !watch->has_ended && request.watch_id != 0 && request.watch_id == watch->watch_id;
  };
  if (request.should_end) {
    if (is_current()) end_watch(*BackgroundTransaction(shard_.get_leadership()), session_id);
    co_return WatchFilesReply{};
  }
  if (is_current() && request.acknowledged_sequence > watch->acknowledged_sequence) {
    watch->acknowledged_sequence = std::min(request.acknowledged_sequence, watch->sequence);
    absl::erase_if(watch->change_sequences,
                   [&](const auto& change) { return change.second <= watch->acknowledged_sequence; });
    recovered_session_ids_.erase(session_id);
    watch->changed.notify_all();
  }
  const TimePoint deadline = get_time() + kMaxPollTime;
  while (is_current() && watch->change_sequences.empty() && get_time() < deadline) {
    co_await watch->changed.wait_until(deadline);
  }
  if (!is_current()) {
    co_return co_await shard_.run_read<WatchFilesReply>(
        identity, request.header, InodeId{},
        [this](RequestContext& context) { return start_watch(context); });
  }
  WatchFilesReply reply{.watch_id = watch->watch_id, .sequence = watch->sequence};
  for (const auto& [inode_id, sequence] : watch->change_sequences)
    reply.changed_inode_ids.push_back(inode_id);
  co_return reply;
}

Task<Result<EmptyReply>> WatchTable::notify_watchers(const Identity& identity,
                                                     NotifyWatchersRequest request) {
  // A deposed leader would not know every watch.
  RIDGE_CO_TRY(co_await shard_.run_read<EmptyReply>(identity, request.header, request.inode_id,
                                                    [](RequestContext&) { return EmptyReply{}; }));
  std::vector<std::shared_ptr<Watch>> watches = list_watches(request.inode_id, request.header.session_id);
  for (const std::shared_ptr<Watch>& watch : watches) {
    watch->change_sequences[request.inode_id] = ++watch->sequence;
    watch->changed.notify_all();
  }
  co_await wait_for_acknowledgements(std::move(watches));
  co_return EmptyReply{};
}

// Waits until each watch has acknowledged its present sequence number, or ends it after the timeout.
Task<> WatchTable::wait_for_acknowledgements(std::vector<std::shared_ptr<Watch>> watches) {
  const TimePoint deadline = get_time() + kWatchAcknowledgementTimeout;
  std::vector<uint64_t> sequences(watches.size());
  std::ranges::transform(watches, sequences.begin(), &Watch::sequence);
  for (size_t index = 0; index < watches.size(); ++index) {
    Watch& watch = *watches[index];
    const auto is_pending = [&] {
      return !watch.has_ended && watch.acknowledged_sequence < sequences[index];
    };
    while (is_pending() && get_time() < deadline) co_await watch.changed.wait_until(deadline);
    if (!is_pending()) continue;
    spdlog::warn("shard {} ends the watch of session {}, which sent no acknowledgement for {} s",
                 shard_.get_id(), watch.session_id, to_seconds(kWatchAcknowledgementTimeout));
    end_watch(*BackgroundTransaction(shard_.get_leadership()), watch.session_id);
  }
}

}  // namespace ridge
