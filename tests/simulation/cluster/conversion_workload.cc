#include "simulation/cluster/conversion_workload.h"

#include "admin/file_admin.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

class ConversionWorkload final : public Workload {
 public:
  explicit ConversionWorkload(const Scenario& scenario) : scenario_(scenario) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(link_.directory_id,
                    co_await create_directory(client, "conversion", draw_redundant_policy()));
    co_return co_await write_file(client);
  }

  Task<> run_operation(Client& client) override {
    std::vector<Task<Status>> tasks;
    tasks.push_back(convert_file(client));
    tasks.push_back(convert_file(client));
    if (draw_boolean(0.5)) tasks.push_back(write_file(client));
    for (const Status& status : co_await when_all(std::move(tasks)))
      record_outcome("overlapping conversions", status);
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    EXPECT_OK(co_await check_redundancy(client));
    if (!lost_inode_ids.contains(inode_id_)) EXPECT_OK(co_await client.get_file({}, link_)) << "hidden loss";
  }

 private:
  Policy draw_redundant_policy() const {
    while (true) {
      const Policy policy = draw_policy(scenario_);
      if (has_redundancy(make_file_layout(policy))) return policy;
    }
  }

  Task<Status> write_file(Client& client) {
    RIDGE_CO_ASSIGN(const Attributes attributes,
                    co_await client.put_file({}, link_, Bytes::take_string(std::string(5000, 'c'))));
    inode_id_ = attributes.inode_id;
    co_return {};
  }

  Task<Status> convert_file(Client& client) {
    FileAdmin admin(client.get_shard_caller(), {});
    RIDGE_CO_TRY(co_await admin.convert_mirrors(inode_id_, draw_redundant_policy()));
    co_return co_await check_redundancy(client);
  }

  Task<Status> check_redundancy(Client& client) const {
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().lookup(
                                                {}, link_.directory_id, link_.name, {.access = kReadAccess}));
    EXPECT_TRUE(has_redundancy(reply.layout.value()))
        << "last copy: conversions left a file without redundancy";
    co_return {};
  }

  const Scenario& scenario_;
  Link link_{.name = "file"};
  InodeId inode_id_{};
};

}  // namespace

std::unique_ptr<Workload> make_conversion_workload(const Scenario& scenario) {
  return std::make_unique<ConversionWorkload>(scenario);
}

}  // namespace ridge
