#include "meta/files/admission.h"

#include "meta/quota/quota_enforcer.h"

namespace ridge {

Result<ChangePermit> check_change(FileState& state, Transaction& transaction, const Inode& inode,
                                  ChangeKind kind, const Inode* source) {
  using enum ChangeKind;
  // The destination of a transfer lacks chunks. Its source stays writable, but a file is in only one
  // transfer, which depends on its mirrors.
  RIDGE_TRY(check_has_all_chunks(inode.contents.layout));
  if (kind == kReplacement || kind == kMirrorChange) RIDGE_TRY(state.transfers.check_no_transfer(inode.id));
  if (source != nullptr) RIDGE_TRY(state.transfers.check_no_transfer(source->id));
  // A hold lets resync catch up for a mirror change. It cannot do so on a file that needs a restore.
  if (kind != kRestore && kind != kMirrorChange)
    RIDGE_TRY(state.write_holds.check_write(inode, kind == kTruncatingOpen));
  return ChangePermit(state.shard, transaction, inode, source);
}

Status ChangePermit::check_size(uint64_t size) const {
  return shard_.get_quotas().check_size(transaction_, inode_, size, source_);
}

Status ChangePermit::check_mirrors(std::span<const Mirror> mirrors) const {
  return shard_.get_quotas().check_mirrors(transaction_, inode_, mirrors);
}

}  // namespace ridge
