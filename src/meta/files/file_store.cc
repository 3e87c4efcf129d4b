#include "meta/files/file_store.h"

#include "cluster/rebalancing.h"
#include "meta/change_log/change_logger.h"
#include "meta/files/admin_service.h"
#include "meta/files/file_edit.h"
#include "meta/files/mirrors/mirror_service.h"
#include "meta/files/mirrors/transfer_runner.h"
#include "meta/files/reclamation/space_reclaimer.h"
#include "meta/files/reclamation/space_reporter.h"
#include "meta/files/repair/blob_relocator.h"
#include "meta/files/repair/colocation_scanner.h"
#include "meta/files/repair/health_scanner.h"
#include "meta/files/repair/maintenance_repairer.h"
#include "meta/files/repair/target_report.h"
#include "meta/files/resync/unprotected_file_scanner.h"
#include "meta/files/resync/wait_service.h"
#include "meta/files/resync/writer_resync_service.h"
#include "meta/files/writes/content_service.h"
#include "meta/files/writes/failed_save_service.h"
#include "meta/files/writes/move_log.h"
#include "meta/files/writes/save_check_service.h"

namespace ridge {

// A member uses only those before it, so its tasks are cancelled before anything that they use is destroyed.
class FileStore::Implementation {
 public:
  Implementation(Shard& shard, const FileOptions& options) : state(load_state(shard, options)) {
    tasks.spawn(report_target_counts(*state));
    tasks.spawn(run_transfers(*state));
  }

  std::unique_ptr<FileState> state;
  ChangeLogger change_logger{*state};
  ChunkResyncer resyncer{*state};
  PassRunner pass_runner{*state, resyncer};
  ResyncScheduler scheduler{*state, pass_runner};
  HealthScanner health_scanner{*state};
  MaintenanceRepairer maintenance_repairer{*state, resyncer};
  FoldScanner fold_scanner{*state};
  ColocationScanner colocation_scanner{*state};
  BlobRelocator blob_relocator{*state, resyncer};
  SpaceReporter space_reporter{state->shard.get_id(), state->totals, fold_scanner, state->connection};
  SpaceReclaimer space_reclaimer{*state, space_reporter};
  ContentService content_service{*state, pass_runner, scheduler, space_reporter};
  WriterResyncService writer_resync_service{*state};
  SaveCheckService save_check_service{*state, resyncer};
  FailedSaveService failed_save_service{*state};
  MirrorService mirror_service{*state, pass_runner};
  AdminService admin_service{*state, resyncer};
  WaitService wait_service{*state, scheduler};
  UnprotectedFileScanner unprotected_file_scanner{*state};
  MoveLog move_log{state->shard};
  BackgroundRebalancer rebalancer{
      state->connection, state->shard.get_id() == kRebalancingShard ? state->options.rebalance_interval : 0s};
  TaskGroup tasks;

 private:
  static std::unique_ptr<FileState> load_state(Shard& shard, const FileOptions& options) {
    return std::make_unique<FileState>(shard, *BackgroundTransaction(shard.get_leadership()), options);
  }
};

FileStore::FileStore(Shard& shard, const FileOptions& options)
    : implementation_(std::make_unique<Implementation>(shard, options)) {
  shard.add_flush_hook(std::bind_front(&FileState::flush, implementation_->state.get()));
  shard.add_flush_hook(
      [this](Transaction& /*transaction*/) { implementation_->space_reporter.record_change(); });
  shard.add_session_end_hook(
      std::bind_front(&SpaceReclaimer::end_session, &implementation_->space_reclaimer));
}

FileStore::~FileStore() = default;

void FileStore::add_handlers(RpcService& service, InodeCreator& inode_creator) {
  implementation_->content_service.add_handlers(service, inode_creator);
  implementation_->writer_resync_service.add_handlers(service);
  implementation_->save_check_service.add_handlers(service);
  implementation_->failed_save_service.add_handlers(service);
  implementation_->mirror_service.add_handlers(service, inode_creator);
  implementation_->admin_service.add_handlers(service);
  implementation_->change_logger.add_handlers(service);
  implementation_->wait_service.add_handlers(service);
  implementation_->unprotected_file_scanner.add_handlers(service);
  implementation_->move_log.add_handlers(service);
  service.add_handler(&implementation_->rebalancer, &BackgroundRebalancer::start_rebalancing);
}

Status FileStore::create_file(Transaction& transaction, Inode& inode, const Policy& policy,
                              SessionId session_id, FileWrite* write) {
  return implementation_->content_service.write_file(transaction, inode, session_id,
                                                     write != nullptr ? std::move(*write) : FileWrite(),
                                                     {.new_file_policy = &policy});
}

Status FileStore::write_file(Transaction& transaction, Inode& inode, SessionId session_id, FileWrite write) {
  return implementation_->content_service.write_file(transaction, inode, session_id, std::move(write), {});
}

Status FileStore::truncate_file(Transaction& transaction, Inode& inode, uint64_t size,
                                SessionId truncating_session_id) {
  return implementation_->content_service.truncate_file(transaction, inode, size, truncating_session_id);
}

void FileStore::count_name_change(const Inode& inode) {
  const bool has_name = !inode.links.empty();
  if (!has_name && inode.contents.layout.chunk_counts.total > 0)
    implementation_->space_reporter.record_unlink();
  FileCounts change = count_file(inode.contents, has_name);
  add_file_counts(change, count_file(inode.contents, !has_name), -1);
  if (change != FileCounts()) implementation_->state->totals.add_counts(inode.id, change);
}

void FileStore::set_trashed(Inode& inode, bool is_trashed) {
  const bool is_regular = inode.type == FileType::kRegular;
  const FileCounts old_counts = is_regular ? count_file(inode) : FileCounts();
  inode.is_trashed = is_trashed;
  if (!is_regular) return;
  FileCounts change = count_file(inode);
  add_file_counts(change, old_counts, -1);
  implementation_->state->totals.add_counts(inode.id, change);
}

Status FileStore::check_upload(Transaction& transaction, const Inode& inode) {
  return implementation_->save_check_service.check_upload(transaction, inode);
}

void FileStore::record_move(InodeId inode_id) { implementation_->move_log.record_move(inode_id); }

bool FileStore::are_blobs_retained(const Inode& inode) const {
  return inode.contents.is_deletion_restored &&
         implementation_->state->changes.get_state().newer_blob_retention > 0s;
}

void FileStore::delete_file(Transaction& transaction, Inode& inode) {
  if (!FileEdit(*implementation_->state, transaction, inode).erase_file()) {
    implementation_->space_reclaimer.add_deleted_file(transaction, inode.id);
  }
}

Status FileStore::check_damaged_file_deletion(Transaction& transaction, InodeId inode_id) const {
  FileState& state = *implementation_->state;
  const ChunkTransfer* transfer = state.transfers.find_transfer(inode_id);
  if (transfer == nullptr || !state.shard.get_inodes().load(transaction, transfer->destination_id)) return {};
  return make_error(
      ErrorCode::kCorrupt,
      "inode {} is damaged, and has an unfinished split to inode {}; remove and purge that first", inode_id,
      transfer->destination_id);
}

void FileStore::delete_damaged_file(Transaction& transaction, const Inode& inode) {
  FileState& state = *implementation_->state;
  if (const std::optional<Chunk>& chunk = inode.contents.first_chunk)
    state.chunks.replace_chunk(transaction, inode.id, &*chunk, nullptr);
  state.drop_blobs(transaction, 0, /*is_automatic=*/false);
  transaction.erase(make_key(FileKey::kFailedSave, inode.id));
  implementation_->space_reclaimer.add_deleted_file(transaction, inode.id);
}

Task<> FileStore::wait_for_deletions() { return implementation_->space_reclaimer.wait_for_deletions(); }

Task<Status> FileStore::change_mirrors(ChangeMirrorsRequest request,
                                       std::function<Status(Transaction&)> check_precondition) {
  const Identity& identity = implementation_->state->shard.get_internal_identity();
  while (true) {
    RIDGE_CO_ASSIGN(
        const ChangeMirrorsReply reply,
        co_await implementation_->mirror_service.change_mirrors_if(identity, request, check_precondition));
    if (!reply.is_pending) co_return {};
  }
}

std::vector<Chunk> FileStore::list_chunks(Transaction& transaction, const Inode& inode, size_t limit) {
  if (inode.contents.layout.is_receiving_chunks) return {};
  const size_t page_size = std::min<size_t>(limit, kMaxChunkPageSize);
  return implementation_->state->chunks.read_chunks(transaction, inode, 0, kEndChunkIndex, page_size).chunks;
}

}  // namespace ridge
