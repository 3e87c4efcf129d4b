#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "support/result_value.h"
#include "support/simulated_cluster.h"

namespace ridge {

inline constexpr Policy kOneMirror{.data_mirror_count = 1};
inline constexpr Policy kTwoMirrors{.data_mirror_count = 2};
inline constexpr Policy kThreeMirrors{.data_mirror_count = 3};
inline constexpr Policy kParityPolicy{.data_mirror_count = 1, .geometry = {2, 1}};
// Data mirrors 1 and 2, with parity mirrors 3 and 4.
inline constexpr Policy kTwoMirrorsWithParity{.data_mirror_count = 2, .geometry = {2, 1}};

std::string make_random_bytes(size_t size);

// A file in the root directory, and what it must contain.
struct TestFile {
  std::string name;
  InodeId id{};
  std::string contents;
};

// A simulated cluster with an administrator's client. A method that returns no Result fails the test on an
// error.
class FileCluster {
 public:
  Task<> start_cluster(SimulatedClusterOptions options = {});
  Task<std::unique_ptr<Client>> connect_client(Identity identity = {.role = Role::kAdmin});

  Task<TestFile> put_file(std::string name, size_t size, Policy policy);
  Task<TestFile> put_protected_file(std::string name, size_t size, Policy policy);
  Task<std::vector<TestFile>> put_files(size_t count, size_t size, Policy policy,
                                        std::string prefix = "file");
  // Each is one commit, and updates `file.contents`.
  Task<> overwrite_file(TestFile& file, size_t size);
  Task<> write_range(TestFile& file, uint64_t offset, size_t size);
  Task<> truncate_file(TestFile& file, uint64_t size);
  Task<> punch_hole(TestFile& file, ByteRange range);
  Task<> remove_file(const TestFile& file);

  Task<Result<std::string>> read_file(std::string name);
  Task<Result<std::string>> read_mirror(const TestFile& file, uint32_t mirror_id,
                                        bool should_allow_stale = false);
  Task<> expect_contents(const TestFile& file);
  Task<> expect_contents(const std::vector<TestFile>& files);

  // It probes the servers on each call.
  Task<LayoutReport> describe_layout(const TestFile& file);
  // Returns text such as "in-sync stale".
  Task<std::string> get_states(const TestFile& file);
  Task<std::string> get_server(const TestFile& file, uint32_t mirror_id);
  Task<Result<ChangeMirrorsReply>> delete_mirror(const TestFile& file, uint32_t mirror_id);
  Task<Result<ChangeMirrorsReply>> split_mirror(const TestFile& file, uint32_t mirror_id,
                                                std::string new_name);
  Task<Result<ChangeMirrorsReply>> set_flags(const TestFile& file, uint32_t mirror_id,
                                             MirrorFlagChange flags);
  Task<Result<ChangeMirrorsReply>> add_mirror(const TestFile& file, Geometry geometry = {});

  Task<> set_paused(bool is_paused);
  Task<WaitOutcome> wait_for_resync(Duration timeout = 5min);
  Task<WaitOutcome> wait_for_repair(Duration timeout = 5min);
  Task<ShardStatus> get_status();
  // Unlike get_status(), it does not reflect targets that are only down.
  Task<ShardStatus> get_counters();
  Task<std::vector<LostFile>> list_lost_files();
  Task<> change_server(std::string name, ServerAction action);
  // Wipes the server and declares it failed.
  Task<> destroy_server(std::string name);
  Task<> restart_leader(ShardId shard_id = get_shard_id(kRootInode));
  // Returns the sum over the targets that answer.
  Task<TargetStatus> get_disk_totals();
  Task<> expect_clean_check();

  ClusterConnection& get_connection() { return client->get_connection(); }

  std::optional<SimulatedCluster> cluster;
  WriteShapeOptions write_shape;  // For the clients that connect later.
  std::unique_ptr<Client> client;
  std::optional<FileAdmin> admin;

 private:
  Task<> change_open_file(TestFile& file, std::function<Task<Status>(OpenFile&)> change);
};

}  // namespace ridge
