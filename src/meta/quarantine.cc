#include "meta/quarantine.h"

#include "replica/consistency_monitor.h"

namespace ridge {

void quarantine_inode(InodeId inode_id, std::string_view reason) {
  absl::btree_set<InodeId>* inode_ids = find_quarantined_inode_ids();
  if (inode_ids == nullptr || inode_ids->insert(inode_id).second)
    report_inconsistency(fmt::format("inode {} is quarantined: {}", inode_id, reason));
}

}  // namespace ridge
