#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "runtime/synchronization.h"
#include "storage/segment_format.h"

namespace ridge::storage {

struct Superblock {
  uint64_t cluster_id = 0;
  uint64_t disk_id = 0;
  uint64_t salt = 0;  // See DiskPosition. It never leaves the server.
  TargetId target_id{};
};

// The files of one target: its lock, its superblock, and its segments with a bounded cache of open ones.
class TargetDirectory {
 public:
  // Locks the directory. With `may_format`, formats it if it has neither a superblock nor segments.
  static Task<Result<std::unique_ptr<TargetDirectory>>> open(std::string path, uint64_t cluster_id,
                                                             bool may_format = true);

  const std::string& get_path() const { return path_; }
  const std::string& get_mount_point() const { return mount_point_; }
  const Superblock& get_superblock() const { return superblock_; }
  Task<Status> assign_target_id(TargetId target_id);
  // Restores both copies from memory. A check by reading could be answered from the page cache.
  Task<Status> rewrite_superblock();
  // Fails with kIo if the path no longer leads to the target. It precedes each change of a name, so that
  // neither a bare mount point nor another target's disk is changed.
  Task<Status> check_presence() const;
  // Reads the superblock's block from the disk, bypassing the page cache.
  Task<Status> probe_disk() const;

  std::string get_segment_path(SegmentId segment_id) const;
  DiskPosition get_position(SegmentId segment_id, uint64_t offset) const;
  // Sorted.
  Task<Result<std::vector<SegmentId>>> list_segments() const;

  Task<Result<std::unique_ptr<DiskFile>>> open_segment(SegmentId segment_id, bool should_create = false);
  // Fails with kIo if another program has replaced or removed the segment that is open as `file`.
  Task<Status> check_segment_identity(SegmentId segment_id, DiskFile& file) const;
  // Returns a cached handle, for reading.
  Task<Result<std::shared_ptr<DiskFile>>> get_segment(SegmentId segment_id);
  // Lowers the number of handles that get_segment() caches to `max_count`.
  void limit_cached_segments(size_t max_count) { max_cached_count_ = std::min(max_cached_count_, max_count); }
  // The next get_segment() opens the file by name again.
  void close_segment(SegmentId segment_id);
  Task<Status> remove_segment(SegmentId segment_id);
  // Makes the names of the segments durable.
  Task<Status> sync_names();

  // Extends the file "reserve" to `size` bytes, which stay writable if other programs fill the file system.
  Task<Status> allocate_reserve(uint64_t size);
  // Makes that file, if it exists, a new segment without records.
  Task<Status> move_reserve_to_segment(SegmentId segment_id);

  // Takes the result of a write or sync. Any error but a lack of space or descriptors stops all writing.
  void record_write_status(const Status& status);
  const std::optional<Error>& get_write_failure() const { return write_failure_; }

 private:
  struct CachedFile {
    std::shared_ptr<DiskFile> file;
    uint64_t use_sequence = 0;
  };

  Task<Status> load_superblock(uint64_t cluster_id, bool may_format);
  std::string get_superblock_path() const { return path_ + "/superblock"; }
  std::string get_reserve_path() const { return path_ + "/reserve"; }

  std::string path_;
  std::string mount_point_;
  std::unique_ptr<DiskFile> lock_file_;
  std::pair<uint64_t, uint64_t> identity_;  // Of the directory, which `lock_file_` keeps open.
  Superblock superblock_;
  std::optional<Error> write_failure_;
  absl::btree_map<SegmentId, CachedFile> cached_files_;
  size_t max_cached_count_ = 128;
  uint64_t use_count_ = 0;
  uint64_t close_count_ = 0;
  uint64_t reserve_size_ = 0;  // A lower bound.
  Semaphore reserve_mutex_{1};
};

// Reads a range at any alignment from a file that was opened for direct I/O. A file that ends early is
// kCorrupt.
Task<Result<Bytes>> read_unaligned(DiskFile& file, uint64_t offset, uint64_t length);

}  // namespace ridge::storage
