#pragma once

#include <absl/container/btree_map.h>

#include <filesystem>

#include "cli/file_batch.h"
#include "cli/mount_query.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

// What a command on files uses instead of a Session if it has no key: system calls on mounts.
class MountedFiles {
 public:
  using Visitor = std::function<Task<Status>(MountedFiles&, const Operand&)>;

  // Each call in progress occupies a thread.
  static constexpr size_t kMaxConcurrentCallCount = 64;

  explicit MountedFiles(FileBatch& batch) : batch_(batch) {}

  // Like FileBatch::visit_entries(). With kFilesAndDirectories it visits only the operands, and a directory
  // may be renamed meanwhile. A second call visits the same operands.
  Task<Status> visit_entries(Selection selection, Visitor visitor);
  // Probes the servers again. Returns true if a blob may have become unreadable since the last probe.
  Task<Result<bool>> have_servers_changed();

  template <typename Value>
  Task<Result<Value>> query(const Operand& file, std::string name) {
    return threads_.run(
        [path = file.get_local_path(), name = std::move(name)] { return query_mount<Value>(path, name); });
  }

 private:
  struct Probe {
    Operand file;
    uint64_t change_count = 0;
  };

  bool visits_whole_trees() const { return selection_.types == Selection::Types::kFilesAndDirectories; }
  Task<Status> visit_operand(Operand& operand);
  // Passes `operand` with Operand::descriptor_path to `action`.
  Task<Status> call_with_directory(Operand& operand, std::function<Task<Status>(const Operand&)> action);
  Task<Status> visit_root(std::filesystem::file_type type, const Operand& root);
  Task<> visit_tree(Operand root, std::filesystem::file_type type);
  Task<> visit_entry(Operand entry);
  Task<Status> call_visitor(const Operand& entry);
  Task<> report_operand(Operand& operand);

  FileBatch& batch_;
  std::deque<Operand> operands_;
  std::vector<UniqueDescriptor> descriptors_;  // Of the first walked directories among `operands_`.
  Selection selection_;
  std::filesystem::file_type selected_type_{};
  Visitor visitor_;
  absl::btree_map<std::string, Probe> probes_;  // By the mount's configuration.
  ThreadPool threads_{kMaxConcurrentCallCount + 1};
  TaskGroup visits_;
};

}  // namespace ridge
