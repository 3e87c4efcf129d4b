#include "bench/cluster_directory.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "local/local_cluster.h"

namespace ridge {
namespace {

void remove_cluster(const std::string& path) {
  if (Result<LocalCluster> cluster = LocalCluster::open(path)) {
    std::vector<std::string> names;
    for (const LocalNode& node : cluster->get_nodes()) names.push_back(node.name);
    std::ignore = cluster->kill_nodes(names);
  }
  std::error_code error;
  std::filesystem::remove_all(path, error);
}

}  // namespace

Result<std::unique_ptr<ClusterDirectory>> ClusterDirectory::create(const std::string& parent_path) {
  std::error_code error;
  const bool is_new_parent = std::filesystem::create_directories(parent_path, error);
  if (error) return make_system_error(error.value(), parent_path);
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const UniqueDescriptor read_end(pipe_ends[0]);
  UniqueDescriptor write_end(pipe_ends[1]);
  std::string path = parent_path + "/ridge-bench-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) return make_system_error(errno, parent_path);

  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "fork");
  if (pid > 0) return std::make_unique<ClusterDirectory>(std::move(path), pid, std::move(write_end));
  // In its own session, signals for the benchmark's process group do not reach it.
  ::setsid();
  write_end = {};
  char byte = 0;
  std::ignore = ::read(read_end.get(), &byte, 1);
  remove_cluster(path);
  if (is_new_parent) std::filesystem::remove(parent_path, error);
  ::_exit(0);
}

ClusterDirectory::~ClusterDirectory() {
  pipe_end_ = {};
  ::waitpid(cleanup_pid_, nullptr, 0);
}

}  // namespace ridge
