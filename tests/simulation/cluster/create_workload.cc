// Clients race to create the same names exclusively, with reserved inode ids as a mount does. Some repeat an
// id. Each name and each id must belong to at most one successful create. Others create and unlink one name,
// which a lookup has reserved.

#include <map>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

class CreateWorkload final : public Workload {
 public:
  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "creates"));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    for (int index = 0; index < 3; ++index) record_outcome("exclusive create", co_await create_file(client));
    // The kernel's directory lock serializes these in a mount. After a cancellation, a request may still run.
    const SessionId session_id = client.get_shard_caller().get_session_id();
    if (!reserving_session_ids_.insert(session_id).second) co_return;
    record_outcome("create of a reserved name", co_await reserve_and_create_name(client));
    reserving_session_ids_.erase(session_id);
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    for (const auto& [name, inode_id] : ids_by_name_) {
      const Result<InodeReply> reply = co_await client.get_namespace().lookup({}, directory_id_, name);
      EXPECT_TRUE(reply && reply->attributes.inode_id == inode_id) << "wrong names: created file " << name;
    }
  }

 private:
  Task<Status> create_file(Client& client) {
    const Link link{directory_id_, std::to_string(request_count_++ / 2)};
    const InodeId reserved_id =
        draw_boolean(0.1) ? last_id_ : client.get_namespace().take_reserved_id(link).value_or(InodeId{});
    const Result<OpenFile> file =
        co_await client.open_file({}, link, O_RDONLY | O_CREAT | O_EXCL, 0644, reserved_id);
    if (file.has_error_code(ErrorCode::kAlreadyExists)) co_return {};
    RIDGE_CO_TRY(file);
    last_id_ = file->get_inode_id();
    if (reserved_id != InodeId{}) {
      increment_counter("check: create with a reserved id");
      EXPECT_EQ(last_id_, reserved_id) << "wrong names: the id of " << link.name;
    }
    EXPECT_TRUE(ids_by_name_.emplace(link.name, last_id_).second)
        << "wrong names: two creates of " << link.name;
    EXPECT_TRUE(used_ids_.insert(last_id_).second) << "inode id reused: by " << link.name;
    co_return {};
  }

  Task<Status> reserve_and_create_name(Client& client) {
    NamespaceClient& names = client.get_namespace();
    const std::string name = "reserved";
    Result<InodeReply> reply = co_await names.lookup({}, directory_id_, name, {.should_reserve_name = true});
    if (reply.has_error_code(ErrorCode::kNotFound)) {
      co_await sleep_for(get_random_duration(0ms, kNameReservationTime / 20));
      reply = co_await names.create({.directory_id = directory_id_, .name = name});
      if (reply.has_error_code(ErrorCode::kAlreadyExists)) {
        EXPECT_TRUE(get_hooks().has_injected_fault) << "reserved name taken";
        co_return {};
      }
    }
    RIDGE_CO_TRY(reply);
    const Status status = co_await names.unlink({}, directory_id_, name);
    co_return status.has_error_code(ErrorCode::kNotFound) ? Status() : status;
  }

  InodeId directory_id_{};
  std::set<SessionId> reserving_session_ids_;
  InodeId last_id_{};
  uint64_t request_count_ = 0;
  std::map<std::string, InodeId> ids_by_name_;
  std::set<InodeId> used_ids_;
};

}  // namespace

std::unique_ptr<Workload> make_create_workload() { return std::make_unique<CreateWorkload>(); }

}  // namespace ridge
