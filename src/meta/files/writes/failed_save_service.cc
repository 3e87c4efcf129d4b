#include "meta/files/writes/failed_save_service.h"

#include "base/simulation_hooks.h"
#include "meta/audit_scope.h"
#include "meta/files/damage_filter.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

constexpr size_t kPageKeyCount = RIDGE_STEP_SIZE(512);

// Returns up to kPageKeyCount suffixes of the keys with `prefix`, from `first_suffix` on.
std::vector<std::string> list_key_suffixes(Transaction& transaction, FileKey prefix,
                                           std::string_view first_suffix) {
  std::vector<std::string> suffixes;
  scan_key_suffixes(transaction, make_key(prefix), first_suffix,
                    [&](std::string_view suffix, std::string_view /*value*/) {
                      suffixes.emplace_back(suffix);
                      return suffixes.size() < kPageKeyCount;
                    });
  return suffixes;
}

}  // namespace

FailedSaveService::FailedSaveService(FileState& state) : state_(state) { tasks_.spawn(erase_save_log()); }

void FailedSaveService::add_handlers(RpcService& service) {
  service.add_handler(this, &FailedSaveService::flag_file);
  service.add_handler(this, &FailedSaveService::dismiss_flag);
  service.add_handler(this, &FailedSaveService::list_files);
}

// The bounds go last, so their absence shows that an earlier term has finished.
Task<> FailedSaveService::erase_save_log() {
  if (!BackgroundTransaction(state_.leadership)->get(make_key(FileKey::kSaveLogBounds))) co_return;
  for (const FileKey prefix : {FileKey::kLoggedSave, FileKey::kSavePosition, FileKey::kSaveLogBounds}) {
    for (std::string cursor;;) {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
      const BackgroundTransaction transaction(state_.leadership);
      const std::vector<std::string> suffixes = list_key_suffixes(*transaction, prefix, cursor);
      if (suffixes.empty()) break;
      for (const std::string& suffix : suffixes) transaction->erase(make_key(prefix, suffix));
      cursor = suffixes.back();
    }
  }
}

void FailedSaveService::store_flag(Transaction& transaction, Inode& inode, FailedSave failed_save) {
  if (failed_save == FailedSave::kMappedStores)
    state_.shard.get_leases().recall_content_leases(inode.id, ContentChange::kAttributes);
  FileEdit edit(state_, transaction, inode);
  edit.get_editor().set_failed_save(failed_save);
  edit.finish_and_store();
}

Task<Result<EmptyReply>> FailedSaveService::flag_file(const Identity& identity,
                                                      FlagFailedSaveRequest request) {
  const auto raise_flag = [&](RequestContext& context) -> Result<EmptyReply> {
    if (request.failed_save > FailedSave::kMappedStores)
      return make_error(ErrorCode::kInvalidArgument, "failed_save {} is unknown",
                        to_integer(request.failed_save));
    RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
    RIDGE_TRY(check_content_access(context.caller, inode, kWriteAccess));
    const FileLayout& layout = inode.contents.layout;
    if (request.generation && *request.generation < layout.replacement_generation &&
        !RIDGE_IS_BUG_PLANTED("flag-ignores-replacement")) {
      FileEdit edit(state_, context.transaction, inode);
      edit.get_editor().flag_snapshots(request.failed_save, 0, layout.replacement_generation);
      if (edit.has_changed_layout()) edit.finish_and_store();
      return EmptyReply();
    }
    RIDGE_TRY(check_has_all_chunks(layout));
    const bool has_later_owner =
        request.has_lost_lock && request.generation && *request.generation < layout.data_generation;
    const FailedSave flag =
        has_later_owner ? std::min(request.failed_save, FailedSave::kWrites) : request.failed_save;
    if (flag > layout.failed_save) store_flag(context.transaction, inode, flag);
    return EmptyReply();
  };
  co_return co_await state_.shard.run_mutation<EmptyReply>(identity, request.header, request.inode_id,
                                                           raise_flag);
}

Task<Result<DismissFailedSaveReply>> FailedSaveService::dismiss_flag(const Identity& identity,
                                                                     DismissFailedSaveRequest request) {
  const AuditScope audit_scope(state_.shard, identity, request);
  const auto clear_flag = [&](RequestContext& context) -> Result<DismissFailedSaveReply> {
    RIDGE_ASSIGN(Inode inode, state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
    if (inode.contents.layout.failed_save == FailedSave::kNone) return DismissFailedSaveReply();
    RIDGE_TRY(check_owner(context.caller, inode));
    RIDGE_TRY(check_has_all_chunks(inode.contents.layout));
    if (!request.is_dry_run) store_flag(context.transaction, inode, FailedSave::kNone);
    return DismissFailedSaveReply{.was_flagged = true};
  };
  co_return co_await state_.shard.run_mutation<DismissFailedSaveReply>(identity, request.header,
                                                                       request.inode_id, clear_flag);
}

Task<Result<ListFailedSavesReply>> FailedSaveService::list_files(const Identity& identity,
                                                                 ListFailedSavesRequest request) {
  ListFailedSavesReply reply;
  Transaction& transaction = state_.leadership.begin_transaction();
  const std::vector<std::string> suffixes =
      list_key_suffixes(transaction, FileKey::kFailedSave, make_key(request.first_inode_id));
  for (std::string_view suffix : suffixes) {
    const auto inode_id = take_key_component<InodeId>(suffix);
    if (suffixes.size() == kPageKeyCount) reply.next_inode_id = InodeId{to_integer(inode_id) + 1};
    const std::optional<Inode> inode = state_.find_file(transaction, inode_id);
    if (inode && !inode->links.empty())
      reply.files.push_back({inode_id, inode->contents.layout.failed_save, inode->contents.layout.size});
  }
  co_await state_.leadership.commit_transaction();
  RIDGE_CO_TRY(co_await DamageFilter(state_, identity).filter_files(reply.files));
  co_return reply;
}

}  // namespace ridge
