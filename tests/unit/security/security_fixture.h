#pragma once

#include "admin/audit_reader.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "protocol/file_messages.h"
#include "support/simulated_cluster.h"

namespace ridge {

inline constexpr std::string_view kPrivateText = "contents of a private file";

// A cluster whose root directory is sticky and writable by all, with clients that have an admin key and two
// user keys. `owner` has the file /private, with mode 0600 and two mirrors.
class SecurityFixture {
 public:
  Task<Status> start();
  Task<Result<std::unique_ptr<Client>>> connect_client(Identity identity);
  // Returns the first chunk of the private file, as `client` gets it.
  Task<Result<GetLayoutReply>> get_private_layout(Client& client, uint32_t chunk_limit = 1) const;
  Task<std::vector<AuditRecord>> list_audit_records(std::string action);

  static Identity make_user_identity(uint32_t user_id);
  static ReadBlobRequest make_read_request(const BlobRef& blob, uint64_t capability);
  static const BlobRef& get_first_blob(const GetLayoutReply& reply);

  SimulatedCluster cluster{get_simulator()};
  std::unique_ptr<Client> admin;
  std::unique_ptr<Client> owner;
  std::unique_ptr<Client> other_user;
  const Link private_link{kRootInode, "private"};
  InodeId private_id{};
};

}  // namespace ridge
