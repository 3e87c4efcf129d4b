#include "simulation/workload.h"

#include <spdlog/spdlog.h>

#include "client/namespace/path_resolution.h"

namespace ridge {
namespace {

constexpr uint32_t kCellCount = FileModel::kCellCount;
constexpr int kOperationsPerClient = 3;
constexpr std::array<Policy, 5> kPolicies = {
    {{2}, {1, {4, 2}}, {2, {2, 1}}, {2, {}, SyncMode::kImmediate}, {1, {2, 1}, SyncMode::kImmediate}}};
// In the order of popularity. The last makes files of two chunks.
constexpr std::array<uint64_t, 7> kCellSizes = {4099, 100, 40'000, 8, 1000, 70'000, 1'100'000};

uint32_t draw_integer(uint32_t minimum, uint32_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(get_runtime().get_random());
}

std::string get_directory_path(size_t policy_index) { return fmt::format("/policy-{}", policy_index); }

Task<Status> put_cells(Client& client, FileModel& file, FileModel::WriteId id) {
  const PutOptions options{.create_mode =
                               draw_integer(0, 3) == 0 ? CreateMode::kReplace : CreateMode::kOpenExisting};
  RIDGE_CO_TRY(
      co_await client.put_file({}, file.get_path(), Bytes::take_string(file.make_write_data(id)), options));
  co_return {};
}

Task<Status> overwrite_cells(Client& client, FileModel& file, FileModel::WriteId id, uint32_t first_cell) {
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.get_path(), O_WRONLY | O_CREAT));
  RIDGE_CO_TRY(
      co_await handle.write(first_cell * file.get_cell_size(), Bytes::take_string(file.make_write_data(id))));
  co_return co_await handle.close();
}

Task<Status> truncate_cells(Client& client, FileModel& file, uint32_t cell_count) {
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.get_path(), O_WRONLY | O_CREAT));
  RIDGE_CO_TRY(co_await handle.truncate(cell_count * file.get_cell_size()));
  co_return co_await handle.close();
}

Task<Status> unlink_file(Client& client, FileModel& file) {
  RIDGE_CO_ASSIGN(const Link link, co_await client.resolve_link({}, file.get_path()));
  const Status status = co_await client.get_namespace().unlink({}, link.directory_id, link.name);
  co_return status.has_error_code(ErrorCode::kNotFound) ? Status() : status;
}

// Returns the id of a random write, and the task that performs it.
std::pair<FileModel::WriteId, Task<Status>> begin_random_write(Client& client, FileModel& file) {
  const uint32_t kind = draw_integer(0, 9);
  const uint32_t cell = draw_integer(0, kCellCount - 1);
  if (kind < 4) {
    const auto id = file.begin_write({0, draw_integer(0, kCellCount), kCellCount, true});
    return {id, put_cells(client, file, id)};
  }
  if (kind < 8) {
    const uint32_t end_cell = std::min(cell + draw_integer(1, 3), kCellCount);
    const auto id = file.begin_write({cell, end_cell, end_cell});
    return {id, overwrite_cells(client, file, id, cell)};
  }
  if (kind < 9) return {file.begin_write({cell, cell, kCellCount}), truncate_cells(client, file, cell)};
  return {file.begin_write({0, 0, kCellCount}), unlink_file(client, file)};
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, uint32_t client_count) : cluster_(cluster) {
  for (uint32_t index = 0; index < client_count; ++index)
    client_names_.push_back(fmt::format("client-{}", index));
  for (const uint64_t cell_size : kCellSizes) {
    for (size_t index = 0; index < kPolicies.size(); ++index)
      files_.emplace_back(fmt::format("{}/cell-size-{}", get_directory_path(index), cell_size), cell_size);
  }
}

Workload::~Workload() {
  for (const std::string& name : client_names_) cluster_.get_host(name).kill();
}

Task<Status> Workload::start(Client& client) {
  for (size_t index = 0; index < kPolicies.size(); ++index) {
    RIDGE_CO_ASSIGN(const Attributes directory,
                    co_await make_directories(client.get_namespace(), {}, get_directory_path(index), 0755));
    RIDGE_CO_TRY(co_await client.set_attributes({}, directory.inode_id, {.policy = kPolicies[index]}));
  }
  for (const std::string& name : client_names_) start_client(name);
  co_return {};
}

void Workload::start_client(const std::string& host_name) {
  SimulatedHost& host = cluster_.get_host(host_name);
  if (!host.has_running_process()) host.start_process([this] { return run_client(); });
}

Task<> Workload::stop() {
  is_stopping_ = true;
  for (const std::string& name : client_names_) {
    EXPECT_TRUE(co_await wait_until([&] { return !cluster_.get_host(name).has_running_process(); }, 5min))
        << "an operation of " << name << " hangs";
  }
}

Task<Status> Workload::check_all_files(Client& client) {
  for (FileModel& file : files_) RIDGE_CO_TRY(co_await read_file(client, file));
  co_return {};
}

Task<> Workload::run_client() {
  while (!is_stopping_) {
    const auto client = co_await Client::connect({.connection = cluster_.get_connection_options()});
    if (!client) continue;
    TaskGroup tasks;
    for (int index = 0; index < kOperationsPerClient; ++index) tasks.spawn(run_operations(**client));
    co_await tasks.join();
    // It reports the writes that failed during the faults, which the models already allow for.
    std::ignore = co_await (*client)->close();
  }
}

Task<> Workload::run_operations(Client& client) {
  for (; !is_stopping_; co_await sleep_for(get_random_duration(0ms, 400ms))) {
    FileModel& file = draw_file();
    if (draw_integer(0, 1) == 0)
      co_await write_file(client, file);
    else
      std::ignore = co_await read_file(client, file);
  }
}

FileModel& Workload::draw_file() {
  const auto last_index = static_cast<uint32_t>(files_.size() - 1);
  return files_[std::min(draw_integer(0, last_index), draw_integer(0, last_index))];
}

Task<> Workload::write_file(Client& client, FileModel& file) {
  auto [id, write] = begin_random_write(client, file);
  spdlog::debug("write {} of {} starts", id, file.get_path());
  const Status status = co_await write;
  spdlog::debug("write {} of {} ends: {}", id, file.get_path(), status ? "ok" : status.error().message);
  if (status) file.acknowledge_write(id);
  ++(status ? counters_.acknowledged_write_count : counters_.failed_write_count);
}

Task<Status> Workload::read_file(Client& client, FileModel& file) {
  const uint64_t start_time = file.begin_read();
  const Result<FileContents> contents = co_await client.get_file({}, file.get_path());
  if (!contents && !contents.has_error_code(ErrorCode::kNotFound)) {
    spdlog::debug("read fails: {}", contents.error().message);
    ++counters_.failed_read_count;
    co_return contents.error();
  }
  EXPECT_OK(file.check_read(start_time, contents ? contents->data.to_string() : ""));
  ++counters_.checked_read_count;
  co_return {};
}

}  // namespace ridge
