#include "root/key_registry.h"

#include <fmt/ranges.h>

#include "protocol/command_messages.h"
#include "replica/stored_value.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr char kKeyPrefix = 'k';
constexpr size_t kPageKeyCount = 256;

std::string format_key_options(const Identity& identity) {
  std::string text = fmt::format("--role {}", get_role_name(identity.role));
  if (identity.role == Role::kUser)
    text += fmt::format(" --uid {} --gid {}", identity.user_id, fmt::join(identity.group_ids, ","));
  return text;
}

}  // namespace

KeyRegistry::KeyRegistry(Leadership& leadership, RootState& state, AuditLog& audit_log, RpcServer& server)
    : leadership_(leadership), state_(state), audit_log_(audit_log), server_(server) {
  const std::string prefix = make_key(kKeyPrefix);
  leadership_.begin_transaction().scan(prefix, get_prefix_end(prefix), [&](auto /*key*/, auto value) {
    const auto key = decode_stored_value<KeyInfo>(value);
    if (key.revocation_time) revoked_ids_by_epoch_.emplace(key.revocation_epoch, key.identity.key_id);
    keys_.emplace(key.identity.key_id, key);
    return true;
  });
  leadership_.commit_transaction_without_waiting();
  server_.revoke_keys(list_revocations(0));
}

void KeyRegistry::record_use(const Identity& identity) {
  if (identity.key_id == kSecretHolderKeyId || keys_.contains(identity.key_id) ||
      keys_.size() >= kMaxListedKeyCount) {
    return;
  }
  // Nobody holds the key under which a mount calls as a user.
  const auto mount_key = keys_.find(convert_user_call_key_id(identity.key_id, identity.user_id));
  if (identity.role == Role::kUser && mount_key != keys_.end() &&
      mount_key->second.identity.role >= Role::kMount)
    return;
  const KeyInfo& key = keys_[identity.key_id] = {identity, get_runtime().get_wall_time()};
  state_.put_value(make_key(kKeyPrefix, identity.key_id), encode(key), /*should_raise_epoch=*/false);
  leadership_.begin_transaction();
  audit_log_.append_record(make_audit_record(identity, 0, "key register", format_key_options(identity)));
  leadership_.commit_transaction_without_waiting();
}

std::vector<uint64_t> KeyRegistry::list_revocations(uint64_t known_epoch) const {
  std::vector<uint64_t> key_ids;
  for (auto entry = revoked_ids_by_epoch_.upper_bound(known_epoch); entry != revoked_ids_by_epoch_.end();
       ++entry) {
    key_ids.push_back(entry->second);
  }
  return key_ids;
}

Task<Result<ListKeysReply>> KeyRegistry::list_keys(const Identity& /*caller*/, ListKeysRequest request) {
  ListKeysReply reply;
  for (auto entry = keys_.lower_bound(request.first_key_id);
       entry != keys_.end() && reply.keys.size() < kPageKeyCount; ++entry) {
    reply.keys.push_back(entry->second);
  }
  co_await state_.commit();
  co_return reply;
}

Task<Result<MapEpochReply>> KeyRegistry::revoke_key(const Identity& caller, RevokeKeyRequest request) {
  const uint64_t key_id = request.key_id;
  if (key_id == kSecretHolderKeyId) {
    co_return make_error(ErrorCode::kRefused,
                         "key id 0 stands for the cluster secret; rotate that with 'ridge secret'");
  }
  if (key_id == caller.key_id) {
    co_return make_error(ErrorCode::kRefused,
                         "key {:016x} is the key of this request; revoke it with another admin key", key_id);
  }
  if (!keys_.contains(key_id) && !request.allows_unlisted_key) {
    co_return make_error(ErrorCode::kNotFound,
                         "key {:016x} is not listed; if it has never been used, pass --unlisted", key_id);
  }
  if (KeyInfo& key = keys_[key_id]; !key.revocation_time) {
    key.identity.key_id = key_id;
    key.revocation_time = get_runtime().get_wall_time();
    key.revocation_epoch = state_.get_header().epoch + 1;
    revoked_ids_by_epoch_.emplace(key.revocation_epoch, key_id);
    state_.put_value(make_key(kKeyPrefix, key_id), encode(key), /*should_raise_epoch=*/true);
  }
  const uint64_t epoch = co_await state_.commit();
  server_.revoke_keys({&key_id, 1});
  co_return MapEpochReply{epoch};
}

}  // namespace ridge
