#include "meta/namespace/entries.h"

#include "meta/intent_locks.h"
#include "meta/namespace/namespace.h"
#include "meta/records.h"

namespace ridge {

std::string make_entry_key(InodeId directory_id, DirectoryCursor position, std::string_view name) {
  return make_key(KeyPrefix::kEntry, directory_id, position, name);
}

std::string make_entry_key(const Link& link) {
  return make_entry_key(link.directory_id, hash_name(link.directory_id, link.name), link.name);
}

Result<Inode*> load_partition(Shard& shard, Transaction& transaction, InodeId directory_id) {
  RIDGE_TRY(shard.get_intent_locks().check_inode(directory_id));
  Result<Inode*> directory = shard.get_inodes().load_directory(transaction, directory_id);
  if (!directory.has_error_code(ErrorCode::kStaleHandle)) return directory;
  return make_missing_directory_error(directory_id);
}

Result<PositionRange> get_partition_range(const Namespace& services, const Inode& directory,
                                          DirectoryCursor position) {
  const uint32_t partition_count = directory.directory->partition_count;
  if (partition_count == 0) return PositionRange{};
  const uint32_t index = get_partition_index(position, partition_count);
  const ShardId shard_id = get_partition_shard(directory.id, index, services.shard_count);
  if (shard_id != services.shard.get_id()) {
    return make_error(ErrorCode::kWrongShard, "partition {} of directory inode {} is on shard {}", index,
                      directory.id, shard_id);
  }
  return PositionRange{get_partition_begin(index, partition_count),
                       get_partition_begin(index + 1, partition_count)};
}

Result<NameSlot> find_name(Namespace& services, RequestContext& context, InodeId directory_id,
                           std::string_view name) {
  RIDGE_TRY(validate_name(name));
  NameSlot slot;
  RIDGE_ASSIGN(slot.directory, load_partition(services.shard, context.transaction, directory_id));
  const DirectoryCursor position = hash_name(directory_id, name);
  RIDGE_TRY(get_partition_range(services, *slot.directory, position));
  RIDGE_TRY(check_access(context.caller, *slot.directory, kExecuteAccess));
  slot.key = make_entry_key(directory_id, position, name);
  RIDGE_TRY(services.shard.get_intent_locks().check_entry(slot.key));
  slot.entry = load_record<EntryRecord>(context.transaction, slot.key).value_or(EntryRecord{});
  return slot;
}

void write_name(Namespace& services, RequestContext& context, NameSlot slot, EntryRecord new_entry) {
  services.shard.get_leases().recall_name_leases(slot.directory->id, slot.entry.exists());
  services.coordinator.record_entry_change(slot.key);
  if (new_entry.exists()) {
    context.transaction.put(std::move(slot.key), encode(new_entry));
  } else {
    context.transaction.erase(std::move(slot.key));
  }
  DirectoryState& state = *slot.directory->directory;
  state.entry_count += uint64_t{new_entry.exists()} - uint64_t{slot.entry.exists()};
  state.subdirectory_count += uint64_t{new_entry.is_directory()} - uint64_t{slot.entry.is_directory()};
  state.has_entry_time = state.partition_count > 0;
  slot.directory->modification_time = context.now;
  slot.directory->change_time = context.now;
  services.shard.get_inodes().mark_directory_changed(slot.directory->id);
  services.partitioner.record_change(*slot.directory, context.session_id);
}

void scan_entries(Transaction& transaction, InodeId directory_id, PositionRange range,
                  const EntryVisitor& visitor) {
  transaction.scan(make_entry_key(directory_id, range.begin), make_entry_key(directory_id, range.end),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(sizeof(KeyPrefix) + sizeof(InodeId));
                     const auto position = take_key_component<DirectoryCursor>(key);
                     return visitor(position, key, decode_record<EntryRecord>(value));
                   });
}

Status check_entries_unlocked(Shard& shard, InodeId directory_id, PositionRange range) {
  return shard.get_intent_locks().check_entry_range(make_entry_key(directory_id, range.begin),
                                                    make_entry_key(directory_id, range.end));
}

Status check_directory_attributes(Shard& shard, const Inode& inode, uint64_t last_lock_sequence) {
  if (!inode.directory) return {};
  return shard.get_intent_locks().check_entry_range(make_entry_key(inode.id, 0),
                                                    make_entry_key(inode.id, kEndCursor), last_lock_sequence);
}

Error make_exists_error(std::string_view name) {
  return make_error(ErrorCode::kAlreadyExists, "{} already exists", quote_name(name));
}

Error make_is_directory_error(std::string_view name) {
  return make_error(ErrorCode::kIsDirectory, "{} is a directory", quote_name(name));
}

Error make_not_directory_error(std::string_view name) {
  return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(name));
}

}  // namespace ridge
