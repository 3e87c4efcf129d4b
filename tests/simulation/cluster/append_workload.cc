#include "simulation/cluster/append_model.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(const Scenario& scenario) : policy_(draw_policy(scenario)) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(link_.directory_id, co_await create_directory(client, "append", policy_));
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, link_, ByteChain()));
    inode_id_ = attributes.inode_id;
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.7))
      record_outcome("append", co_await append_records(client));
    else
      record_outcome("read appended records", co_await read_records(client));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    if (!lost_inode_ids.contains(inode_id_)) EXPECT_OK(co_await read_records(client)) << "hidden loss";
  }

 private:
  Task<Status> append_records(Client& client) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, inode_id_, O_WRONLY));
    std::vector<AppendModel::RecordId> ids(draw_integer(1, 2));
    for (AppendModel::RecordId& id : ids) {
      id = model_.begin_append();
      RIDGE_CO_TRY(co_await file.append(Bytes::take_string(model_.make_record(id))));
    }
    RIDGE_CO_TRY(co_await file.close());
    for (const AppendModel::RecordId id : ids) model_.acknowledge_append(id);
    co_return {};
  }

  Task<Status> read_records(Client& client) {
    const uint64_t start_time = model_.begin_read();
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, link_));
    EXPECT_OK(model_.check_read(start_time, contents.data.to_string()));
    co_return {};
  }

  Policy policy_;
  AppendModel model_{draw_value({20U, 700U})};
  Link link_{.name = "records"};
  InodeId inode_id_{};
};

}  // namespace

std::unique_ptr<Workload> make_append_workload(const Scenario& scenario) {
  return std::make_unique<AppendWorkload>(scenario);
}

}  // namespace ridge
