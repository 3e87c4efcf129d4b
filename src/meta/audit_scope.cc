#include "meta/audit_scope.h"

#include <fmt/ranges.h>

#include "layout/policy_format.h"

namespace ridge {
namespace {

std::string format_flags(const MirrorFlagChange& change) {
  std::vector<std::string_view> flags;
  if (change.is_nosync) flags.emplace_back(*change.is_nosync ? "nosync" : "^nosync");
  if (change.is_preferred) flags.emplace_back(*change.is_preferred ? "prefer" : "^prefer");
  return fmt::to_string(fmt::join(flags, ","));
}

std::string format_policy_change(const AttributeChange& change) {
  const Policy& policy = *change.policy;
  std::vector<std::string> options;
  if (!change.should_keep_mirrors)
    options.push_back(
        fmt::format("-N {}{}", policy.data_mirror_count, format_parity_option(policy.geometry)));
  if (!change.should_keep_sync_mode)
    options.push_back(fmt::format("--sync {}", format_sync_mode(policy.sync_mode)));
  return fmt::to_string(fmt::join(options, " "));
}

AuditedOperation describe_change(const MirrorChange& change) {
  const std::string mirror_option = fmt::format("--mirror-id {}", change.mirror_id);
  const std::string parity_option = format_parity_option(change.geometry);
  switch (change.action) {
    case MirrorAction::kAddDataMirrors:
      return {"mirror extend", fmt::format("-N {}{}", change.count, parity_option)};
    case MirrorAction::kExtendToTotal:
      return {"mirror extend", fmt::format("--total {}{}", change.count, parity_option)};
    case MirrorAction::kAddParity:
      return {"mirror extend", mirror_option + parity_option};
    case MirrorAction::kSetFlags:
      return {"mirror set", fmt::format("{} --flags {}", mirror_option, format_flags(change.flags))};
    case MirrorAction::kDelete:
      return {"mirror delete", mirror_option};
    case MirrorAction::kSplit:
      return {"mirror split", fmt::format("{} -f inode:{}/{}", mirror_option, change.new_link.directory_id,
                                          change.new_link.name)};
    case MirrorAction::kSetSyncMode:
      return {"mirror set", fmt::format("--sync {}", format_sync_mode(change.sync_mode))};
  }
  return {"mirror", fmt::format("unknown action {}", change.action)};
}

}  // namespace

std::optional<AuditedOperation> describe_request(const ChangeMirrorsRequest& request) {
  if (request.change.is_dry_run) return std::nullopt;
  AuditedOperation operation = describe_change(request.change);
  operation.inode_id = request.inode_id;
  if (request.change.pool_id) operation.pool_ids = {*request.change.pool_id};
  return operation;
}

std::optional<AuditedOperation> describe_request(const RestoreFileRequest& request) {
  if (request.is_dry_run) return std::nullopt;
  return AuditedOperation{"lost restore", "", request.inode_id};
}

std::optional<AuditedOperation> describe_request(const DismissFailedSaveRequest& request) {
  if (request.is_dry_run) return std::nullopt;
  return AuditedOperation{"lost dismiss", "", request.inode_id};
}

std::optional<AuditedOperation> describe_request(const SetAttributesRequest& request) {
  if (!request.change.policy) return std::nullopt;
  AuditedOperation operation{"policy set", format_policy_change(request.change), request.inode_id};
  if (!request.change.should_keep_pools) operation.pool_ids = request.change.policy->pool_ids;
  return operation;
}

std::optional<AuditedOperation> describe_request(const SetTrashRetentionRequest& request) {
  return AuditedOperation{"policy set", fmt::format("--trash {}s", to_seconds(request.retention)),
                          request.inode_id};
}

std::optional<AuditedOperation> describe_request(const CreateRequest& request) {
  if (!request.policy) return std::nullopt;
  return AuditedOperation{.action = request.type == FileType::kDirectory ? "policy set" : "mirror create",
                          .arguments = format_policy(*request.policy),
                          .link = Link{request.directory_id, request.name},
                          .pool_ids = request.policy->pool_ids};
}

std::optional<AuditedOperation> describe_request(const SetQuotaRequest& request) {
  std::vector<std::string> options;
  if (const std::optional<QuotaKey>& owner = request.owner)
    options.push_back(fmt::format("--{} {}", owner->kind == QuotaKind::kUser ? "user" : "group", owner->id));
  if (request.stored_byte_limit)
    options.push_back(fmt::format("--stored-bytes {}", *request.stored_byte_limit));
  if (request.byte_limit) options.push_back(fmt::format("--bytes {}", *request.byte_limit));
  if (request.file_limit) options.push_back(fmt::format("--files {}", *request.file_limit));
  return AuditedOperation{request.should_remove ? "quota remove" : "quota set",
                          fmt::to_string(fmt::join(options, " ")), request.tree_id};
}

std::optional<AuditedOperation> describe_request(const SetLifecycleRuleRequest& request) {
  if (request.is_dry_run) return std::nullopt;
  if (!request.actions) return AuditedOperation{"lifecycle remove", "", request.directory_id};
  AuditedOperation operation{"lifecycle set", "", request.directory_id};
  const auto& [conversion, expiry_delay] = *request.actions;
  if (expiry_delay) operation.arguments += fmt::format(" --expire-after {}s", to_seconds(*expiry_delay));
  if (!conversion) return operation;
  const Policy& policy = conversion->policy;
  operation.arguments += fmt::format(" --convert-after {}s", to_seconds(conversion->delay));
  if (!conversion->should_keep_mirrors)
    operation.arguments +=
        fmt::format(" -N {}{}", policy.data_mirror_count, format_parity_option(policy.geometry));
  operation.pool_ids = policy.pool_ids;
  return operation;
}

void AuditScope::append_record(Transaction& transaction, const Result<std::string>& result) const {
  AuditRecord record =
      make_audit_record(identity_, header_.credentials.user_id, operation_->action, operation_->arguments);
  // A refused request may name any number of pools.
  const std::span pool_ids(operation_->pool_ids.data(),
                           std::min<size_t>(operation_->pool_ids.size(), kMaxDataMirrorCount));
  record.arguments += format_pool_option(pool_ids, shard_.get_map());
  if (record.arguments.starts_with(' ')) record.arguments.erase(0, 1);
  record.inode_id = operation_->inode_id;
  record.link = operation_->link;
  if (!record.link && get_shard_id(record.inode_id) == shard_.get_id()) {
    const Result<Inode> inode = shard_.get_inodes().load(transaction, record.inode_id);
    if (inode && !inode->links.empty()) record.link = inode->links.front();
  }
  if (!result) record.error = result.error();
  shard_.get_audit_log().append_record(std::move(record));
}

}  // namespace ridge
