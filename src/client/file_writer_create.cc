// The part of FileWriter that sends a create which was deferred under an exclusive lease.

#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {

void FileWriter::defer_create(CreateRequest request) {
  LeaseCache& leases = context_.names.get_leases();
  leases.get_deferred_creates().add_name({request.directory_id, request.name}, [this] { expedite_create(); });
  create_deadline_ =
      get_time() + std::min(context_.options.write_back_delay / 2,
                            kCreateDeferralPeriodCount * leases.get_validity_period(get_shard_id(inode_id_)));
  deferred_create_ = std::make_unique<CreateRequest>(std::move(request));
  wake_committer();
}

void FileWriter::expedite_create() {
  create_deadline_ = get_time();
  work_available_.notify_all();
}

Task<> FileWriter::finish_create() {
  if (deferred_create_) expedite_create();
  while (deferred_create_) co_await changes_finished_.wait();
}

Task<> FileWriter::send_deferred_create() {
  const auto is_waiting_for_bytes = [this] {
    return queue_.empty() || (queue_.front()->chunk_index && !queue_.front()->stored_chunks);
  };
  while (is_waiting_for_bytes() && get_time() < create_deadline_)
    co_await work_available_.wait_until(create_deadline_);

  is_commit_in_flight_ = true;
  Result<InodeReply> reply = co_await create_with_first_change();
  if (!reply) reply = co_await open_by_name();
  is_commit_in_flight_ = false;
  if (reply) {
    // The create has taken an open reference.
    context_.caller.remove_open_reference(initial_inode_id_);
    record_reply({reply->attributes, std::move(*reply->layout)});
    record_create_lease(reply->lease_incarnation);
  } else {
    // An empty write by each handle carries the error.
    Change& change = *queue_.emplace_back(std::make_unique<Change>());
    change.sequence = ++queued_sequence_;
    change.caller_ids.assign(caller_ids_.begin(), caller_ids_.end());
    co_await discard_buffers(add_context(
        reply.error(), "the deferred create of " + quote_name(deferred_create_->name) + " failed"));
  }
  context_.names.get_leases().get_deferred_creates().remove_name(
      {deferred_create_->directory_id, deferred_create_->name});
  deferred_create_.reset();
  changes_finished_.notify_all();
}

Task<Result<InodeReply>> FileWriter::create_with_first_change() {
  CreateRequest request = *deferred_create_;
  Change* change = queue_.empty() ? nullptr : queue_.front().get();
  if (change == nullptr || !change->chunk_index || change->is_grouped_with_next || !change->stored_chunks ||
      change->stored_chunks->has_error()) {
    co_return co_await context_.names.create(std::move(request), /*is_deferred=*/true);
  }
  RIDGE_RECORD_BRANCH("create sent with its first commit");
  request.contents.emplace();
  request.modification_time = change->write_time;
  sent_sequence_ = change->sequence;
  Result<InodeReply> reply = co_await context_.write_path.commit(
      std::move(request), std::move(**change->stored_chunks), /*is_deferred=*/true);
  if (!reply) co_return reply;
  record_unsynced_ranges(*change, reply->attributes.data_generation);
  queue_.pop_front();
  co_return reply;
}

// The result is as if the create had been in time, and another client had opened the file. So it truncates
// nothing.
Task<Result<InodeReply>> FileWriter::open_by_name() {
  RIDGE_RECORD_BRANCH("deferred create became an open");
  CreateRequest request = *deferred_create_;
  request.reserved_id = {};
  request.open.should_lease_whole_file = false;  // The mount knows the file by its reserved id.
  request.create_mode =
      RIDGE_IS_BUG_PLANTED("late-create-replaces-file") ? CreateMode::kReplace : CreateMode::kOpenExisting;
  RIDGE_CO_ASSIGN(InodeReply reply, co_await context_.names.create(std::move(request), /*is_deferred=*/true));
  RIDGE_CO_TRY(require_regular_file(reply.attributes));
  inode_id_ = reply.attributes.inode_id;
  layout_ = std::make_shared<FileLayout>(*reply.layout);
  context_.file_writers.emplace(inode_id_, this);
  // The file may have another shard and layout.
  for (const auto& change : queue_) {
    change->store_task.cancel_all();
    if (!change->operation) start_storing(*change);
  }
  co_return reply;
}

}  // namespace ridge
