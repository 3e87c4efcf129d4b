#pragma once

#include <deque>

#include "admin/file_admin.h"
#include "simulation/cluster/file_model.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {

// The cluster's report that a generation survives the loss of `fault_tolerance` failure domains.
struct ProtectionClaim {
  InodeId inode_id{};
  Generation generation = 0;
  uint32_t fault_tolerance = 0;
};

struct SharedFile {
  FileModel model;
  Link link;
  // It is never unlinked or replaced, so a descriptor that stays open must see every write.
  bool has_fixed_inode = false;
  // No change starts after this virtual time, so that protected contents meet the faults too.
  Duration freeze_time{};
  uint64_t pending_mirror_change_count = 0;  // Includes those whose outcome is unknown.
  uint64_t started_mirror_change_count = 0;
  std::optional<ProtectionClaim> claim;  // Since the last mirror change.
  // If not zero, the file has immediate sync and has had no mirror change, and survives the loss of this many
  // domains at any time.
  uint32_t immediate_tolerance = 0;

  bool is_frozen() const { return get_simulator().get_scheduler().get_time() >= freeze_time; }
};

// Puts, overwrites, truncates, punches, replaces, unlinks and reads shared files, a few of them hot.
class FileWorkload final : public Workload {
 public:
  explicit FileWorkload(const Scenario& scenario);

  Task<Status> create_files(Client& client) override;
  Task<> run_operation(Client& client) override;
  // A client with leases reads some files just before a change, and again at its acknowledgement.
  Task<> run_background_task(Client& client) override;
  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override;

  // Returns a file whose mirrors may be changed.
  SharedFile& draw_file();
  std::deque<SharedFile>& get_files() { return files_; }

 private:
  Task<Status> create_file(Client& client, const std::string& directory_name, InodeId directory_id,
                           Policy policy, bool has_fixed_inode);
  Task<> run_file_operation(Client& client, SharedFile& file);
  void request_reads(SharedFile& file);

  const Scenario& scenario_;
  std::deque<SharedFile> files_;
  size_t changeable_file_count_ = 0;  // A file after these has immediate sync, and keeps its mirrors.
  RandomMix write_mix_;
  Condition read_requested_;
  SharedFile* requested_file_ = nullptr;
  double read_probability_ = draw_value({0.2, 0.5});
};

// Runs every mirror command on the files of `files`.
std::unique_ptr<Workload> make_mirror_workload(const Scenario& scenario, FileWorkload& files);

Task<Result<InodeId>> look_up_inode(Client& client, Link link);
// Returns nullopt for a missing file.
Task<Result<std::optional<FileModel::Snapshot>>> read_snapshot(Client& client, Link link);
// Updates `file.claim`.
Task<Status> record_protection(Client& client, SharedFile& file);

}  // namespace ridge
