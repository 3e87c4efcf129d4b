#pragma once

#include <memory>
#include <set>
#include <string>

#include "client/client.h"
#include "protocol/file_messages.h"
#include "support/simulated_cluster.h"

namespace ridge {

inline constexpr Policy kTwoMirrors{.data_mirror_count = 2};
inline constexpr Policy kParity{.data_mirror_count = 1, .geometry = {4, 2}};

std::string make_random_data(size_t size);
inline ByteChain to_chain(std::string_view data) { return Bytes::copy_from(data); }
inline Link in_root(std::string name) { return {kRootInode, std::move(name)}; }

// Names the first difference instead of printing megabytes.
testing::AssertionResult has_bytes(const Result<ByteChain>& actual, std::string_view expected);
testing::AssertionResult has_bytes(const Result<FileContents>& actual, std::string_view expected);

// A simulated cluster of 8 storage servers, and two clients in the test's process.
class ClientFixture {
 public:
  // `policy` becomes that of the root directory.
  Task<Status> start(Policy policy = kTwoMirrors, ClientOptions options = {});
  Task<Result<std::unique_ptr<Client>>> connect_client(ClientOptions options = {});

  Task<Result<GetLayoutReply>> get_layout(InodeId inode_id);
  // Returns the servers that have a blob of the mirror.
  Task<std::set<std::string>> list_servers(InodeId inode_id, MirrorId mirror_id);
  Task<Status> wait_until_protected();
  // Returns an error for the first violation that fsck finds.
  Task<Status> check_consistency();
  // Ends the session of `client` on the file's shard as expiry does, without telling `client`.
  Task<Status> end_session(const OpenFile& file) const;
  // The same, and `other_client` then asks for the POSIX locks on `file`.
  Task<Status> lose_locks(const OpenFile& file) const;

  static SimulatedClusterOptions get_cluster_options();

  const Credentials root_user;
  SimulatedCluster cluster{get_simulator(), get_cluster_options()};
  std::unique_ptr<Client> client;
  std::unique_ptr<Client> other_client;
};

}  // namespace ridge
