#pragma once

#include <absl/container/btree_map.h>

#include "audit/audit_log.h"
#include "protocol/key_messages.h"
#include "root/state.h"
#include "rpc/server.h"

namespace ridge {

// The client keys that have been used or revoked. It holds no secrets.
class KeyRegistry {
 public:
  // Loads the keys in a transaction of its own. It also makes `server` refuse the revoked ones, because the
  // thread learns of them through the map only after this group has started to serve.
  KeyRegistry(Leadership& leadership, RootState& state, AuditLog& audit_log, RpcServer& server);

  // Lists the key if it is new. The caller then commits the state, without suspending.
  void record_use(const Identity& identity);
  std::vector<uint64_t> list_revocations(uint64_t known_epoch) const;

  Task<Result<ListKeysReply>> list_keys(const Identity& caller, ListKeysRequest request);
  Task<Result<MapEpochReply>> revoke_key(const Identity& caller, RevokeKeyRequest request);

 private:
  Leadership& leadership_;
  RootState& state_;
  AuditLog& audit_log_;
  RpcServer& server_;
  absl::btree_map<uint64_t, KeyInfo> keys_;
  absl::btree_multimap<uint64_t, uint64_t> revoked_ids_by_epoch_;
};

}  // namespace ridge
