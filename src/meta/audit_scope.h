#pragma once

#include "meta/shard.h"
#include "protocol/failed_save_messages.h"
#include "protocol/lifecycle_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/quota_messages.h"
#include "protocol/trash_messages.h"

namespace ridge {

// What the audit log says about a request.
struct AuditedOperation {
  std::string action;
  std::string arguments;
  InodeId inode_id{};
  std::optional<Link> link;      // The default is the inode's first name.
  std::vector<PoolId> pool_ids;  // Their names follow `arguments`.
};

// These return nullopt for a request that changes no layout, policy or quota.
std::optional<AuditedOperation> describe_request(const ChangeMirrorsRequest& request);
std::optional<AuditedOperation> describe_request(const RestoreFileRequest& request);
std::optional<AuditedOperation> describe_request(const DismissFailedSaveRequest& request);
std::optional<AuditedOperation> describe_request(const SetAttributesRequest& request);
std::optional<AuditedOperation> describe_request(const CreateRequest& request);
std::optional<AuditedOperation> describe_request(const SetQuotaRequest& request);
std::optional<AuditedOperation> describe_request(const SetLifecycleRuleRequest& request);
std::optional<AuditedOperation> describe_request(const SetTrashRetentionRequest& request);

// While it exists, the transaction that stores the request's result also appends an audit record. So each
// request has exactly one record, whether it succeeds or is refused, however often it is retried. The handler
// must pass `request.header` itself to Shard::run_mutation(), not a copy.
class AuditScope {
 public:
  template <typename Request>
  AuditScope(Shard& shard, const Identity& identity, const Request& request)
      : shard_(shard), identity_(identity), header_(request.header), operation_(describe_request(request)) {
    if (operation_) shard_.audit_scopes_[&header_] = this;
  }
  AuditScope(const AuditScope&) = delete;
  ~AuditScope() {
    if (operation_) shard_.audit_scopes_.erase(&header_);
  }

  void append_record(Transaction& transaction, const Result<std::string>& result) const;

 private:
  Shard& shard_;
  const Identity& identity_;
  const RequestHeader& header_;
  std::optional<AuditedOperation> operation_;
};

}  // namespace ridge
