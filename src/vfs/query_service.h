#pragma once

#include "admin/file_admin.h"
#include "client/client.h"
#include "vfs/queries.h"

namespace ridge {

// Implements kChannelQuery.
class CommandChannels {
 public:
  virtual ~CommandChannels() = default;

  virtual Result<CommandChannel> open_channel(uint32_t user_id, pid_t thread_id) = 0;
  virtual Status allow_changes(uint32_t user_id, const std::string& socket_name) = 0;
};

// Answers the queries of queries.h.
class QueryService {
 public:
  explicit QueryService(Client& client) : client_(client) {}

  void set_channels(CommandChannels& channels) { channels_ = &channels; }
  // Return the value of kChannelQuery, and set it.
  std::string open_channel(InodeId inode_id, uint32_t user_id, pid_t thread_id);
  Status allow_changes(InodeId inode_id, uint32_t user_id, const std::string& socket_name);

  // Fails only with kNoAttribute. Other errors are part of `reply`.
  Task<Status> answer_query(Credentials credentials, InodeId inode_id, std::string name, std::string& reply);

 private:
  Status check_channel_inode(InodeId inode_id) const;
  Task<Result<std::shared_ptr<FileAdmin>>> authorize_reader(const Credentials& credentials, InodeId inode_id);
  Task<Result<LayoutReport>> describe_layout(const Credentials& credentials, InodeId inode_id);
  Task<Result<WaitReport>> wait_for_resync(Credentials credentials, InodeId inode_id, TimePoint deadline);
  Task<Result<uint64_t>> probe_servers();
  Task<Result<DirectoryLocation>> locate_directory(InodeId inode_id);

  Client& client_;
  CommandChannels* channels_ = nullptr;
  // A probe replaces it, so that later queries do not use its older view of the servers.
  std::shared_ptr<FileAdmin> admin_;
  std::shared_ptr<const ClusterMap> probed_map_ = client_.get_connection().get_map();
  uint64_t change_count_ = 0;
  Semaphore probe_mutex_{1};
};

}  // namespace ridge
