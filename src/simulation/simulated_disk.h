#pragma once

#include <map>
#include <set>

#include "runtime/file_system.h"
#include "runtime/synchronization.h"
#include "simulation/simulated_inode.h"

namespace ridge {

struct DiskConditions {
  // Of each operation.
  LatencyRange latency{20us, 400us};
  // The probabilities of kIo. A failed write may still take effect.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  // A bound on the sum of the file sizes.
  uint64_t capacity_bytes = 64 * kGiB;
  // A cap on the reads, and another on the writes. Zero means none.
  uint64_t bytes_per_second = 0;
  // If it is positive, the disk has one head, which serves reads, writes and syncs in their order of arrival,
  // and `bytes_per_second` must be set. Each file is contiguous, and all files are a seek apart.
  Duration seek_time{};
  Duration rotation_time{};  // The cost of a sync.
};

// A 7,200 RPM disk.
inline constexpr DiskConditions kRotatingDisk{
    .bytes_per_second = 250'000'000, .seek_time = 10ms, .rotation_time = 8333us};

// The bytes that a disk has transferred.
struct DiskTraffic {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

// A copy of the files below one directory.
struct DiskSnapshot {
  std::string directory;
  std::set<std::string> directories;
  std::map<std::string, SparseFile> files;
};

// The file system of one simulated host. Relative paths start at "/". A directory with conditions of its own
// behaves as a separate disk. Misaligned direct I/O fails, as it does on Linux.
class SimulatedDisk final : public FileSystem {
 public:
  explicit SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  Task<Result<std::unique_ptr<DiskFile>>> open(std::string path, DiskOpenOptions options) override;
  Task<Status> remove(std::string path) override;
  Task<Status> rename(std::string old_path, std::string new_path) override;
  Task<Status> sync_directory(std::string path) override;
  Task<Status> create_directories(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<std::pair<uint64_t, uint64_t>>> get_identity(std::string directory, std::string name) override;
  Task<Result<DiskSpace>> query_space(std::string directory) override;
  Task<Result<std::string>> find_mount_point(std::string directory) override;

  Result<std::vector<std::string>> list_names(const std::string& path) const;
  Result<DiskSpace> get_space(const std::string& path);
  void set_conditions(DiskConditions conditions, const std::string& directory = "/");
  // Makes `directory`, which is not "/", a part of its parent's disk again.
  void clear_conditions(const std::string& directory);
  // Keeps, drops or tears each unsynced write and directory change. No file may be open.
  void lose_power();
  DiskSnapshot take_snapshot(const std::string& directory = "/") const;
  // Replaces the contents of the snapshot's directory, durably.
  void restore_snapshot(const DiskSnapshot& snapshot);
  // Exchanges the contents of two directories other than "/", durably.
  void swap_directories(const std::string& first_directory, const std::string& second_directory);
  // Empties `directory`, durably.
  void wipe(const std::string& directory = "/");
  // Flips one bit of the file.
  void corrupt_byte(const std::string& path, uint64_t offset);
  // Flips one bit of a random written byte below `directory`. Returns false if there is none.
  bool corrupt_random_byte(const std::string& directory = "/");
  // Notified by each write to a file, which is then not yet synced.
  Condition& get_write_condition() { return write_condition_; }
  DiskTraffic get_traffic() const { return traffic_; }

 private:
  class OpenFile;
  using InodeMap = std::map<std::string, std::shared_ptr<SimulatedInode>>;

  // An atomic change of names. A null inode removes its name.
  struct DirectoryChange {
    uint64_t sequence = 0;
    std::string directory;
    InodeMap entries;
  };

  struct Head {
    const SimulatedInode* inode = nullptr;
    uint64_t offset = 0;
    TimePoint busy_until = TimePoint::min();
  };

  static void apply_entries(const InodeMap& entries, InodeMap& files);
  void change_directory(const std::string& path, InodeMap entries);
  const std::pair<const std::string, DiskConditions>& find_conditions(const std::string& path) const;
  // Waits for half of an operation's latency, so that a crash can come before or after its effect.
  Task<> wait_for_half_latency(const std::string& path);
  // Waits for `byte_count` bytes to pass the cap, behind the transfers that end at `busy_until`.
  Task<> wait_for_transfer(const std::string& path, uint64_t byte_count, TimePoint& busy_until);
  // On a rotating disk, waits until the head has transferred `length` bytes and, with `is_sync`, a rotation.
  Task<> wait_for_head(const std::string& path, const SimulatedInode* inode, uint64_t offset, uint64_t length,
                       bool is_sync);
  Status draw_error(const std::string& path, double DiskConditions::* probability);

  Scheduler& scheduler_;
  std::map<std::string, DiskConditions> conditions_{{"/", {}}};
  std::map<std::string, Head> heads_;  // By the keys of `conditions_`.
  std::set<std::string> directories_{"/"};
  InodeMap visible_files_;
  InodeMap durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
  TimePoint reads_end_time_;
  TimePoint writes_end_time_;
  DiskTraffic traffic_;
  uint64_t change_count_ = 0;
  Condition write_condition_;
};

}  // namespace ridge
