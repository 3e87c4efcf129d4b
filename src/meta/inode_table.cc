#include "meta/inode_table.h"

#include "layout/accounting.h"
#include "layout/record_size.h"
#include "layout/validation.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedDirectoryCount = 16384;

std::string make_inode_key(InodeId inode_id) { return make_key(KeyPrefix::kInode, inode_id); }

Error make_quarantine_error(InodeId inode_id) {
  return make_error(ErrorCode::kCorrupt, "the metadata of inode {} is inconsistent; run 'ridge fsck'",
                    inode_id);
}

Status validate_stored_inode(const Inode& inode, InodeId inode_id) {
  if (inode.id != inode_id) return make_error(ErrorCode::kCorrupt, "its record has the id {}", inode.id);
  const InodeContents& contents = inode.contents;
  if (contents.queue_entry && contents.queue_entry->section > QueueSection::kLost)
    return make_error(ErrorCode::kCorrupt, "it has the unknown queue section {}",
                      contents.queue_entry->section);
  if (contents.first_chunk) RIDGE_TRY(validate_stored_chunk(*contents.first_chunk, 0));
  return validate_stored_layout(contents.layout);
}

// The entries of the directory do not depend on its policy, so they stay accessible.
void replace_invalid_policy(InodeId directory_id, Policy& policy) {
  const Status status = validate_stored_policy(policy);
  if (status) return;
  report_inconsistency(fmt::format("directory inode {} uses -N 2 until 'ridge policy set', because its {}",
                                   directory_id, status.error().message));
  policy = {.data_mirror_count = 2};
}

// Returns nullopt unless the record decodes, and is that of `inode_id`.
std::optional<Inode> read_unvalidated_inode(Transaction& transaction, InodeId inode_id) {
  Result<Inode> inode = decode<Inode>(transaction.get(make_inode_key(inode_id)).value());
  return inode && inode->id == inode_id ? std::optional(std::move(*inode)) : std::nullopt;
}

// No caller could use an invalid record safely, so it is treated like one that does not decode.
Result<Inode> decode_inode(InodeId inode_id, std::string_view value) {
  Result<Inode> inode = decode<Inode>(value);
  if (const Status status = inode ? validate_stored_inode(*inode, inode_id) : inode.error(); !status) {
    quarantine_inode(inode_id, status.error().message);
    inode = make_quarantine_error(inode_id);
  } else if (inode->type == FileType::kRegular) {
    last_read_inode_id = inode_id;
  }
  if (inode && inode->directory) replace_invalid_policy(inode_id, inode->directory->policy);
  return inode;
}

}  // namespace

Status validate_stored_policy(const Policy& policy) {
  if (policy.data_mirror_count >= 1 && policy.data_mirror_count <= kMaxDataMirrorCount &&
      (policy.pool_ids.size() <= 1 || policy.pool_ids.size() == policy.data_mirror_count))
    return validate_geometry(policy.geometry);
  return make_error(ErrorCode::kCorrupt, "policy has {} data mirrors and {} pools", policy.data_mirror_count,
                    policy.pool_ids.size());
}

Inode InodeTable::salvage_inode(Transaction& transaction, InodeId inode_id) {
  // A nonzero `xattr_list_size` makes erase_xattrs() scan the keys.
  Inode inode =
      read_unvalidated_inode(transaction, inode_id).value_or(Inode{.id = inode_id, .xattr_list_size = 1});
  FileLayout& layout = inode.contents.layout;
  if (inode.contents.first_chunk && !validate_stored_chunk(*inode.contents.first_chunk, 0))
    inode.contents.first_chunk.reset();
  if (layout.size > kMaxFileSize) layout.size = 0;
  if (!validate_stored_layout(layout)) {
    layout.mirrors.erase(
        std::ranges::remove_if(layout.mirrors,
                               [](const Mirror& mirror) { return mirror.kind != MirrorKind::kData; })
            .begin(),
        layout.mirrors.end());
  }
  return inode;
}

bool InodeTable::unlink_damaged_inode(Transaction& transaction, InodeId inode_id, const Link& link) {
  const auto load_charge = [&] {
    const Inode inode = salvage_inode(transaction, inode_id);
    return inode.links.empty() ? Charge() : get_charge(inode);
  };
  last_charge_ = {inode_id, load_charge()};
  std::optional<Inode> inode = read_unvalidated_inode(transaction, inode_id);
  if (inode) inode->links.erase(std::ranges::remove(inode->links, link).begin(), inode->links.end());
  if (!inode || inode->links.empty()) {
    erase(transaction, inode_id);
    return false;
  }
  transaction.put(make_inode_key(inode_id), encode(*inode));
  update_charge(transaction, inode_id, load_charge());
  return true;
}

Result<Inode> InodeTable::read_inode(Transaction& transaction, InodeId inode_id) {
  const std::optional<std::string> value = transaction.get(make_inode_key(inode_id));
  last_charge_ = {inode_id, Charge()};
  if (!value) return make_error(ErrorCode::kStaleHandle, "inode {} no longer exists", inode_id);
  Result<Inode> inode = decode_inode(inode_id, *value);
  if (inode) last_charge_.second = get_charge(*inode);
  return inode;
}

Inode* InodeTable::find_cached_directory(Transaction& transaction, InodeId directory_id) {
  leases_.record_read(directory_id);
  const auto cached = directories_.find(directory_id);
  if (cached == directories_.end()) return nullptr;
  if (cached->second.version > committed_version_) transaction.get(make_inode_key(directory_id));
  return &cached->second.inode;
}

Result<Inode> InodeTable::load(Transaction& transaction, InodeId inode_id) {
  if (const Inode* directory = find_cached_directory(transaction, inode_id)) return *directory;
  return read_inode(transaction, inode_id);
}

void InodeTable::update_charge(Transaction& transaction, InodeId inode_id, const Charge& charge) {
  if (last_charge_.first != inode_id) std::ignore = read_inode(transaction, inode_id);
  ledger_.replace_charge(transaction, inode_id, std::exchange(last_charge_.second, charge), charge);
}

Result<Inode> InodeTable::load_file(Transaction& transaction, InodeId inode_id) {
  Result<Inode> inode = hide_trashed_inode(load(transaction, inode_id));
  if (!inode) return inode;
  if (inode->type == FileType::kRegular) {
    RIDGE_TRY(check_file(*inode));
    return inode;
  }
  if (inode->directory) return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", inode_id);
  return make_error(ErrorCode::kInvalidArgument, "inode {} is not a regular file", inode_id);
}

Status InodeTable::check_file(const Inode& inode) const {
  last_read_inode_id = inode.id;
  Status status = check_primary_mirror(inode.contents.layout);
  if (status && inode.contents.first_chunk) status = check_current_copy(*inode.contents.first_chunk);
  if (!status) quarantine_inode(inode.id, status.error().message);
  return is_quarantined(inode.id) ? make_quarantine_error(inode.id) : Status();
}

Result<Inode*> InodeTable::load_directory(Transaction& transaction, InodeId directory_id) {
  if (Inode* directory = find_cached_directory(transaction, directory_id)) return directory;
  RIDGE_ASSIGN(Inode inode, read_inode(transaction, directory_id));
  if (!inode.directory)
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", directory_id);
  return &(directories_[directory_id] = {std::move(inode), ++version_}).inode;
}

void InodeTable::store_layout(Transaction& transaction, const Inode& inode) {
  update_charge(transaction, inode.id, get_charge(inode));
  leases_.recall_all_leases(inode.id);
  transaction.put(make_inode_key(inode.id), encode(inode));
}

void InodeTable::store(Transaction& transaction, const Inode& inode) {
  for (const ChangeObserver& observer : change_observers_) observer(inode.id, &inode);
  store_layout(transaction, inode);
  if (!inode.directory) return;
  changed_directory_ids_.erase(inode.id);
  if (const auto cached = directories_.find(inode.id); cached != directories_.end()) {
    cached->second = {inode, ++version_};
  }
}

void InodeTable::erase(Transaction& transaction, InodeId inode_id) {
  for (const ChangeObserver& observer : change_observers_) observer(inode_id, nullptr);
  leases_.recall_all_leases(inode_id);
  update_charge(transaction, inode_id, {});
  transaction.erase(make_inode_key(inode_id));
  if (directories_.erase(inode_id) > 0) changed_directory_ids_.erase(inode_id);
}

InodeTable::Page InodeTable::scan(Transaction& transaction, InodeId first_id, InodeId end_id, size_t limit) {
  if (limit == 0) return {.end_id = first_id};
  Page page{.end_id = end_id};
  transaction.scan(make_inode_key(first_id), make_inode_key(end_id),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(sizeof(KeyPrefix));
                     Result<Inode> decoded = decode_inode(take_key_component<InodeId>(key), value);
                     if (!decoded) return true;
                     Inode& inode = page.inodes.emplace_back(std::move(*decoded));
                     leases_.record_read(inode.id);
                     if (changed_directory_ids_.contains(inode.id)) inode = directories_.at(inode.id).inode;
                     page.encoded_bytes += value.size();
                     if (page.inodes.size() < limit && page.encoded_bytes < kStepRecordBytes) return true;
                     page.end_id = InodeId{to_integer(inode.id) + 1};
                     return false;
                   });
  last_read_inode_id = {};  // The caller may work on any inode of the page.
  return page;
}

void InodeTable::trim_cache() {
  if (directories_.size() <= kMaxCachedDirectoryCount + changed_directory_ids_.size()) return;
  absl::erase_if(directories_,
                 [this](const auto& cached) { return !changed_directory_ids_.contains(cached.first); });
}

void InodeTable::flush_deferred_writes(Transaction& transaction) {
  for (const InodeId directory_id : changed_directory_ids_) {
    transaction.put(make_inode_key(directory_id), encode(directories_.at(directory_id).inode));
  }
  changed_directory_ids_.clear();
  ledger_.flush(transaction);
}

}  // namespace ridge
