// Clients run rounds of concurrent operations on a few names while metadata nodes fail. Each round must equal
// some sequential order of its operations on the model, and no operation may fail because of a fault.

#include "unit/namespace/model.h"

#include <numeric>
#include <set>

#include "support/seeds.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

using Kind = Operation::Kind;

constexpr size_t kClientCount = 5;
constexpr int kRoundCount = 200;
constexpr int kRoundsPerComparison = 20;

uint64_t draw_index(uint64_t count) { return get_runtime().get_random()() % count; }

template <typename Container>
const auto& draw_element(const Container& container) {
  return *std::next(container.begin(), static_cast<ptrdiff_t>(draw_index(container.size())));
}

ModelName draw_name(const NamespaceModel& model, bool should_exist) {
  if (should_exist && !model.entries.empty()) return draw_element(model.entries).first;
  return {draw_element(model.parent_ids).first, std::string(1, static_cast<char>('a' + draw_index(5)))};
}

Operation draw_operation(const NamespaceModel& model) {
  Operation operation{.kind = static_cast<Kind>(std::min<uint64_t>(draw_index(11), 8))};
  if (operation.kind == Kind::kRenameNoReplace && draw_index(3) > 0) operation.kind = Kind::kRename;
  if (operation.kind == Kind::kMakeDirectory && model.parent_ids.size() > 5)
    operation.kind = Kind::kRemoveDirectory;
  if (operation.kind == Kind::kCreate && model.entries.size() > 10) operation.kind = Kind::kUnlink;
  operation.name = draw_name(model, operation.kind >= Kind::kUnlink && operation.kind != Kind::kLink);
  operation.new_name = draw_name(model, draw_index(3) == 0);
  operation.target_id = model.find_inode(draw_name(model, true));
  if (operation.kind == Kind::kLink &&
      (operation.target_id == InodeId{} || model.parent_ids.contains(operation.target_id))) {
    operation.kind = Kind::kLookup;
  }
  return operation;
}

Task<Result<InodeReply>> send_operation(NamespaceClient& names, const Operation& operation) {
  const auto& [directory_id, name] = operation.name;
  switch (operation.kind) {
    case Kind::kLookup:
      co_return co_await names.lookup(kRoot, directory_id, name);
    case Kind::kCreate:
      co_return co_await names.create({.directory_id = directory_id, .name = name});
    case Kind::kReplace:
      co_return co_await names.create(
          {.directory_id = directory_id, .name = name, .create_mode = CreateMode::kReplace});
    case Kind::kMakeDirectory:
      co_return co_await names.make_directory(kRoot, directory_id, name, 0755);
    case Kind::kLink:
      co_return co_await names.link(kRoot, operation.target_id, directory_id, name);
    case Kind::kUnlink:
      RIDGE_CO_TRY(co_await names.unlink(kRoot, directory_id, name));
      break;
    case Kind::kRemoveDirectory:
      RIDGE_CO_TRY(co_await names.remove_directory(kRoot, directory_id, name));
      break;
    case Kind::kRename:
    case Kind::kRenameNoReplace:
      RIDGE_CO_TRY(co_await names.rename(
          kRoot, {directory_id, name}, {operation.new_name.first, operation.new_name.second},
          operation.kind == Kind::kRename ? RenameMode::kReplace : RenameMode::kNoReplace));
  }
  co_return InodeReply{};
}

Task<> run_operation(NamespaceClient& names, Operation& operation) {
  co_await sleep_for(get_random_duration(0ms, 3ms));
  const Result<InodeReply> reply = co_await send_operation(names, operation);
  if (reply) {
    operation.result_id = reply->attributes.inode_id;
  } else {
    operation.error_code = reply.error().code;
  }
}

std::set<NamespaceModel> find_next_states(const std::set<NamespaceModel>& states,
                                          const std::vector<Operation>& operations) {
  std::set<NamespaceModel> next_states;
  std::vector<size_t> order(operations.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    for (NamespaceModel state : states) {
      if (std::ranges::all_of(order,
                              [&](size_t index) { return state.apply_operation(operations[index]); })) {
        next_states.insert(std::move(state));
      }
    }
  } while (std::ranges::next_permutation(order).found);
  return next_states;
}

std::string format_round(const NamespaceModel& model, const std::vector<Operation>& operations) {
  std::string text;
  for (const auto& [name, inode_id] : model.entries) {
    text += fmt::format("{:x}/{} -> {:x}{}\n", name.first, name.second, inode_id,
                        model.parent_ids.contains(inode_id) ? "/" : "");
  }
  for (const Operation& operation : operations) {
    text += fmt::format("kind {} of {:x}/{} (new name {:x}/{}, target {:x}): error {}, inode {:x}\n",
                        operation.kind, operation.name.first, operation.name.second, operation.new_name.first,
                        operation.new_name.second, operation.target_id,
                        operation.error_code.value_or(ErrorCode::kInternal), operation.result_id);
  }
  return text;
}

class ModelRun : public NamespaceFixture {
 public:
  Task<> run_rounds(bool uses_leases) {
    CO_ASSERT_OK(co_await start({.partition_entry_count = 4}));
    for (size_t index = 0; index < kClientCount; ++index) clients_.push_back(co_await connect_client());
    for (const auto& client : clients_) client->names.get_leases().set_enabled(uses_leases);
    for (int round = 1; round <= kRoundCount; ++round) {
      if (uses_leases) {
        // A recalled lease is not granted again at once.
        co_await sleep_for(get_random_duration(0s, 1s));
        co_await check_lookups();
      }
      std::vector<Operation> operations(kClientCount);
      for (Operation& operation : operations) operation = draw_operation(*states_.begin());
      TaskGroup tasks;
      if (draw_index(12) == 0) tasks.spawn(inject_fault());
      for (size_t index = 0; index < kClientCount; ++index) {
        tasks.spawn(run_operation(clients_[index]->names, operations[index]));
      }
      co_await tasks.join();
      std::set<NamespaceModel> next_states = find_next_states(states_, operations);
      CO_ASSERT_FALSE(next_states.empty()) << "round " << round << "\n"
                                           << format_round(*states_.begin(), operations);
      states_ = std::move(next_states);
      if (states_.size() > 1 || round % kRoundsPerComparison == 0) co_await compare_state(uses_leases);
      if (uses_leases) co_await check_lookups();
      if (testing::Test::HasFailure()) co_return;
    }
    co_await expect_consistent_namespace();
  }

 private:
  // Injects the fault while the round's operations are between their phases.
  Task<> inject_fault() {
    co_await sleep_for(get_random_duration(0ms, 8ms));
    std::vector<std::string> node_names{draw_element(cluster->get_meta_names())};
    const uint64_t fault_kind = draw_index(5);
    if (fault_kind == 0) node_names = cluster->get_meta_names();
    SimulatedHost& host = cluster->get_host(node_names.front());
    if (fault_kind <= 1) {
      for (const std::string& node_name : node_names) cluster->get_host(node_name).crash();
    }
    if (fault_kind == 2) host.pause();
    if (fault_kind == 3) get_simulator().get_network().isolate(host.get_name());
    if (fault_kind == 4)
      get_simulator().get_network().reset_connections(draw_index(2) == 0 ? host.get_name() : "test");
    co_await sleep_for(get_random_duration(0s, 6s));
    host.resume();
    get_simulator().get_network().heal();
    for (const std::string& node_name : node_names) cluster->start_node(node_name);
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
  }

  // Looks up every possible name, on two clients at once.
  Task<> check_lookups() {
    TaskGroup lookups;
    for (const auto& [directory_id, parent_id] : states_.begin()->parent_ids) {
      for (const char* name : {"a", "b", "c", "d", "e"}) {
        for (const auto& client : std::span(clients_).first(2))
          lookups.spawn(check_lookup(client->names, {directory_id, name}));
      }
    }
    co_await lookups.join();
  }

  Task<> check_lookup(NamespaceClient& client_names, ModelName name) {
    const NamespaceModel& model = *states_.begin();
    const InodeId expected_id = model.find_inode(name);
    const Result<InodeReply> reply = co_await client_names.lookup(kRoot, name.first, name.second);
    if (expected_id == InodeId{}) {
      EXPECT_ERROR(reply, ErrorCode::kNotFound);
      co_return;
    }
    CO_ASSERT_OK(reply);
    EXPECT_EQ(reply->attributes.inode_id, expected_id);
    if (reply->attributes.type == FileType::kRegular)
      EXPECT_EQ(reply->attributes.link_count, model.count_links(expected_id));
  }

  Task<> compare_state(bool uses_leases) {
    NamespaceModel actual;
    std::map<InodeId, uint32_t> link_counts;
    for (std::vector<InodeId> pending_ids{kRootInode}; !pending_ids.empty();) {
      const InodeId directory_id = pending_ids.back();
      pending_ids.pop_back();
      for (const auto& [name, inode_id] : co_await list_directory(directory_id)) {
        actual.entries[{directory_id, name}] = inode_id;
        const Attributes attributes = co_await read_attributes(inode_id);
        if (attributes.type != FileType::kDirectory) {
          link_counts[inode_id] = attributes.link_count;
          continue;
        }
        CO_ASSERT_TRUE(actual.parent_ids.emplace(inode_id, attributes.parent_id).second);
        pending_ids.push_back(inode_id);
      }
    }
    CO_ASSERT_TRUE(states_.contains(actual)) << format_round(actual, {}) << "\n"
                                             << format_round(*states_.begin(), {});
    for (const auto& [inode_id, link_count] : link_counts)
      EXPECT_EQ(link_count, actual.count_links(inode_id));
    // An unlinked file that was leased counts as open until the keep-alives say otherwise.
    if (uses_leases) co_await sleep_for(4 * kKeepAliveInterval);
    CO_ASSERT_ASSIGN(const CheckNamespaceReply report, co_await names->check_namespace());
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_EQ(report.inode_count, link_counts.size() + actual.parent_ids.size());
    states_ = {actual};
  }

  std::vector<std::unique_ptr<TestClient>> clients_;
  std::set<NamespaceModel> states_{NamespaceModel{}};
};

Task<> run_model_test(Simulator& /*simulator*/) { co_await ModelRun().run_rounds(/*uses_leases=*/false); }
Task<> run_model_test_with_leases(Simulator& /*simulator*/) {
  co_await ModelRun().run_rounds(/*uses_leases=*/true);
}

class Model : public testing::TestWithParam<uint64_t> {};

TEST_P(Model, ConcurrentOperationsAreSerializableUnderFaults) { run_simulation(run_model_test, GetParam()); }

TEST_P(Model, LeasedLookupsAreCurrentUnderFaults) { run_simulation(run_model_test_with_leases, GetParam()); }

INSTANTIATE_TEST_SUITE_P(Seeds, Model, testing::ValuesIn(list_test_seeds(10)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ridge
