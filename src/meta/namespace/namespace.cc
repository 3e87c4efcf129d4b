#include "meta/namespace/namespace.h"

#include "base/simulation_hooks.h"
#include "meta/namespace/cycle_checker.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"

namespace ridge {
namespace {

template <typename Request>
void add_operation(RpcService& service, Namespace& services,
                   Task<Result<typename Request::Reply>> (*handler)(Namespace&, const Identity&, Request)) {
  service.add_handler<Request>(std::bind_front(handler, std::ref(services)));
}

template <typename Request>
using BarrierHandler = Task<Result<typename Request::Reply>> (*)(Namespace&, const Identity&, Request&,
                                                                 ReplyBarrier&);

template <typename Request>
Task<Result<EncodedMessage>> prepare_reply(Namespace& services, BarrierHandler<Request> handler,
                                           const Identity& identity, ReceivedMessage message,
                                           ReplyBarrier& barrier) {
  Result<Request> request = decode<Request>(message.fields.view(), std::move(message.attachments));
  RIDGE_CO_TRY(request);
  const Result<typename Request::Reply> reply = co_await handler(services, identity, *request, barrier);
  RIDGE_CO_TRY(reply);
  co_return encode_message(*reply);
}

template <typename Request>
Task<Result<EncodedMessage>> run_with_barrier(Namespace& services, BarrierHandler<Request> handler,
                                              const Identity& identity, ReceivedMessage message) {
  ReplyBarrier barrier;
  Result<EncodedMessage> reply =
      co_await prepare_reply(services, handler, identity, std::move(message), barrier);
  if (barrier && !RIDGE_IS_BUG_PLANTED("reply-before-commit")) co_await *barrier;
  co_return reply;
}

template <typename Request>
void add_operation(RpcService& service, Namespace& services, BarrierHandler<Request> handler) {
  service.add_encoded_handler(Request::kMethod, Request::kMinimumRole,
                              std::bind_front(run_with_barrier<Request>, std::ref(services), handler));
}

}  // namespace

Namespace::Namespace(Shard& owning_shard, FileStore& file_store, TrashBudget& trash_budget)
    : shard(owning_shard),
      files(file_store),
      shard_count(shard.get_map().get_shard_count()),
      router(shard_count),
      allocator(shard),
      file_locks(shard),
      lifetime(shard, files, file_locks, trash_budget),
      coordinator(*this),
      partitioner(shard, coordinator, name_reservations),
      participant(*this) {
  shard.set_path_validator(ancestor_copies);
}

void Namespace::add_handlers(RpcService& service) {
  add_operation(service, *this, handle_lookup);
  add_operation(service, *this, handle_get_inode);
  add_operation(service, *this, handle_get_partition_times);
  add_operation(service, *this, handle_get_links);
  add_operation(service, *this, handle_lease_name_set);
  add_operation(service, *this, handle_set_attributes);
  add_operation(service, *this, handle_create);
  add_operation(service, *this, handle_remove);
  add_operation(service, *this, handle_link);
  add_operation(service, *this, handle_rename);
  add_operation(service, *this, handle_read_directory);
  add_operation(service, *this, handle_get_xattr);
  add_operation(service, *this, handle_list_xattrs);
  add_operation(service, *this, handle_set_xattr);
  add_operation(service, *this, handle_check_namespace);
  add_operation(service, *this, handle_relink_inode);
  add_operation(service, *this, handle_inspect_entry);
  add_operation(service, *this, handle_get_parent);
  quotas.add_handlers(service);
  service.add_handler(&file_locks, &FileLocks::handle_set_lock);
  service.add_handler(&file_locks, &FileLocks::handle_test_lock);
  service.add_handler(&file_locks, &FileLocks::handle_announce_close);
  service.add_handler(&file_locks, &FileLocks::handle_confirm_locks);
  service.add_handler(&file_locks, &FileLocks::handle_confirm_fence);
  service.add_handler(&file_locks, &FileLocks::handle_cache_fence);
  service.add_handler(&shard, &Shard::handle_recall_fences);
  service.add_handler(&file_locks, &FileLocks::handle_register_holder);
  service.add_handler(&file_locks, &FileLocks::handle_list_holders);
  service.add_handler(&allocator, &InodeAllocator::handle_allocate_run);
  service.add_handler(&directory_watchers, &DirectoryWatchers::handle_watch);
  service.add_handler(&ancestor_copies, &AncestorCopies::handle_invalidate);
  service.add_handler(&coordinator, &Coordinator::handle_get_outcome);
  service.add_handler(&participant, &Participant::handle_prepare);
  service.add_handler(&participant, &Participant::handle_finish);
  service.add_handler(&entry_repairer, &EntryRepairer::handle_start_repair);
  service.add_handler(&entry_repairer, &EntryRepairer::handle_get_state);
  service.add_handler(&entry_repairer, &EntryRepairer::handle_repair_partitions);
}

}  // namespace ridge
