#pragma once

// A process outlives the mount on which it held a lock, and its paths then lead to the next mount. An empty
// file in /dev/shm for each lock tells that mount which files were locked, also after SIGKILL.

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/ids.h"

namespace ridge {

// A file of one mount. Its device id is not reused while a descriptor is open.
using MountedFile = std::pair<InodeId, dev_t>;

struct LostLocks {
  std::set<MountedFile> files;
  std::map<pid_t, pid_t> holder_group_ids;  // By process id.
};

// It blocks while another thread has locked the address space.
std::set<MountedFile> list_mapped_files(pid_t thread_id);

class LockRecords {
 public:
  explicit LockRecords(const std::string& mount_point);

  void set_device_id(dev_t device_id) { device_id_ = device_id; }
  // Returns the record's path. The caller removes it when the lock is released.
  std::string create_record(InodeId inode_id);
  // Returns the files that were locked on an earlier mount, and that a process still has open there. It
  // removes the other records of earlier mounts. It blocks. Without `includes_mappings`, it searches only
  // descriptors and removes nothing.
  LostLocks find_lost_locks(bool includes_mappings) const;
  bool has_earlier_records() const { return !earlier_records_.empty(); }

 private:
  std::string get_record_prefix(MountedFile file) const;

  std::string path_prefix_;
  dev_t device_id_ = 0;
  std::set<std::pair<InodeId, std::string>> earlier_records_;
  bool has_warned_ = false;
};

}  // namespace ridge
