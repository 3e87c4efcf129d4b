#include "simulation/cluster/file_workload.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/hooks.h"

namespace ridge {
namespace {

constexpr uint32_t kCellCount = FileModel::kCellCount;
constexpr size_t kMaxBackgroundReadCount = 4;
using WriteId = FileModel::WriteId;

WriteId begin_write(SharedFile& file, FileModel::Change change) {
  const WriteId id = file.model.begin_write(change);
  spdlog::debug("write {} of {} starts: data in cells [{}, {}), zeros up to {}", id, file.model.get_path(),
                change.first_cell, change.data_end_cell, change.end_cell);
  return id;
}

void acknowledge_write(SharedFile& file, WriteId id) {
  spdlog::debug("write {} of {} is acknowledged", id, file.model.get_path());
  file.model.acknowledge_write(id);
}

WriteId begin_replacement(SharedFile& file, uint32_t cell_count) {
  return begin_write(file, {0, cell_count, kCellCount, true, false, cell_count});
}

Task<Result<ByteChain>> read_source_range(const FileModel& model, WriteId id, ByteRange range) {
  ByteChain data;
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    const ByteRange cell_range = model.get_cell_range(cell);
    const ByteRange part = intersect_range(range, cell_range);
    if (!part.empty())
      data.append(model.make_cell_data(id, cell).slice(part.begin - cell_range.begin, part.size()));
  }
  co_return data;
}

Task<Result<Attributes>> put_cells(Client& client, SharedFile& file, Link link, WriteId id,
                                   uint32_t cell_count, CreateMode create_mode) {
  FileSource source{file.model.get_file_size(cell_count),
                    std::bind_front(read_source_range, std::cref(file.model), id)};
  RIDGE_CO_ASSIGN(
      const Attributes attributes,
      co_await client.put_file({}, std::move(link), std::move(source), {.create_mode = create_mode}));
  EXPECT_OK(file.model.check_put_generation(id, attributes.inode_id, attributes.data_generation));
  co_return attributes;
}

Task<Status> write_cells(OpenFile& handle, const FileModel& model, WriteId id, uint32_t first_cell,
                         uint32_t end_cell) {
  for (uint32_t cell = first_cell; cell < end_cell; ++cell)
    RIDGE_CO_TRY(co_await handle.write(model.get_cell_range(cell).begin, model.make_cell_data(id, cell)));
  co_return {};
}

Task<Status> put_file(Client& client, SharedFile& file) {
  const uint32_t cell_count = draw_integer(0, kCellCount);
  const WriteId id = begin_replacement(file, cell_count);
  const bool should_replace = !file.has_fixed_inode && draw_boolean(0.3);
  RIDGE_CO_TRY(co_await put_cells(client, file, file.link, id, cell_count,
                                  should_replace ? CreateMode::kReplace : CreateMode::kOpenExisting));
  acknowledge_write(file, id);
  co_return {};
}

Task<Status> overwrite_file(Client& client, SharedFile& file) {
  const uint32_t first_cell = draw_integer(0, kCellCount - 1);
  const uint32_t end_cell = std::min(first_cell + draw_integer(1, 3), kCellCount);
  const WriteId id = begin_write(file, {first_cell, end_cell, end_cell});
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.link, O_WRONLY | O_CREAT));
  WriteTracker tracker(handle.get_inode_id());
  RIDGE_CO_TRY(co_await write_cells(handle, file.model, id, first_cell, end_cell));
  RIDGE_CO_TRY(tracker.record_result(co_await (draw_boolean(0.5) ? handle.close() : handle.sync())));
  acknowledge_write(file, id);
  co_return {};
}

Task<Status> rewrite_file(Client& client, SharedFile& file) {
  const uint32_t cell_count = draw_integer(1, kCellCount);
  const WriteId truncation_id = begin_replacement(file, 0);
  const WriteId id = begin_write(file, {0, cell_count, cell_count});
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.link, O_WRONLY | O_CREAT | O_TRUNC));
  acknowledge_write(file, truncation_id);
  WriteTracker tracker(handle.get_inode_id());
  RIDGE_CO_TRY(co_await write_cells(handle, file.model, id, 0, cell_count));
  RIDGE_CO_TRY(tracker.record_result(co_await handle.close()));
  acknowledge_write(file, id);
  co_return {};
}

Task<Status> truncate_file(Client& client, SharedFile& file) {
  const uint32_t cell_count = draw_integer(0, kCellCount);
  const WriteId id = begin_write(file, {cell_count, cell_count, kCellCount, false, false, cell_count});
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.link, O_WRONLY | O_CREAT));
  RIDGE_CO_TRY(co_await handle.truncate(file.model.get_file_size(cell_count)));
  acknowledge_write(file, id);
  co_return co_await handle.close();
}

Task<Status> punch_hole(Client& client, SharedFile& file) {
  const uint32_t first_cell = draw_integer(0, kCellCount - 1);
  const uint32_t end_cell = draw_integer(first_cell + 1, kCellCount);
  const WriteId id = begin_write(file, {first_cell, 0, end_cell});
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.link, O_WRONLY | O_CREAT));
  RIDGE_CO_TRY(co_await handle.punch_hole(
      {file.model.get_cell_range(first_cell).begin, file.model.get_file_size(end_cell)}));
  acknowledge_write(file, id);
  co_return co_await handle.close();
}

Task<Status> unlink_file(Client& client, SharedFile& file) {
  const WriteId id = begin_write(file, {0, 0, kCellCount, false, true});
  const Status status = co_await client.get_namespace().unlink({}, file.link.directory_id, file.link.name);
  if (status || status.has_error_code(ErrorCode::kNotFound)) acknowledge_write(file, id);
  co_return status;
}

// The temporary file is in the root directory, which is usually on another shard.
Task<Status> replace_by_rename(Client& client, SharedFile& file) {
  const uint32_t cell_count = draw_integer(0, kCellCount);
  const WriteId id = begin_replacement(file, cell_count);
  const Link temporary_link{kRootInode, fmt::format("{}.temporary-{}", file.link.name, id)};
  RIDGE_CO_TRY(co_await put_cells(client, file, temporary_link, id, cell_count, CreateMode::kExclusive));
  const Status status = co_await client.get_namespace().rename({}, temporary_link, file.link);
  EXPECT_FALSE(status.has_error_code(ErrorCode::kNotFound)) << "wrong names: " << status.error().message;
  if (status) acknowledge_write(file, id);
  co_return status;
}

Task<Status> publish_file(Client& client, SharedFile& file) {
  const uint32_t cell_count = draw_integer(0, kCellCount);
  const WriteId id = begin_replacement(file, cell_count);
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.create_unnamed_file({}, file.link));
  WriteTracker tracker(handle.get_inode_id());
  RIDGE_CO_TRY(co_await write_cells(handle, file.model, id, 0, cell_count));
  RIDGE_CO_TRY(tracker.record_result(co_await handle.publish()));
  acknowledge_write(file, id);
  co_return {};
}

struct WriteOperation {
  const char* name;
  Task<Status> (*run)(Client&, SharedFile&);
  bool changes_inode = false;
};

constexpr WriteOperation kWriteOperations[] = {{"put", put_file},
                                               {"overwrite", overwrite_file},
                                               {"overwrite", overwrite_file},
                                               {"rewrite with O_TRUNC", rewrite_file},
                                               {"truncate", truncate_file},
                                               {"punch hole", punch_hole},
                                               {"unlink", unlink_file, true},
                                               {"replace by rename", replace_by_rename, true},
                                               {"publish", publish_file, true}};

Task<Status> read_file(Client& client, SharedFile& file) {
  spdlog::debug("read of {} starts", file.model.get_path());
  const uint64_t start_time = file.model.begin_read();
  RIDGE_CO_ASSIGN(const auto snapshot, co_await read_snapshot(client, file.link));
  EXPECT_OK(file.model.check_read(start_time, snapshot));
  co_return {};
}

Task<> observe_file(Client& client, SharedFile& file) {
  record_outcome("read around a change", co_await read_file(client, file));
}

// Sequential reads of one descriptor, which start read-ahead.
Task<Status> read_open_file(Client& client, SharedFile& file, Duration max_interval) {
  RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.link, O_RDONLY));
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    const ByteRange range = file.model.get_cell_range(cell);
    const uint64_t start_time = file.model.begin_read();
    RIDGE_CO_ASSIGN(const ByteChain bytes, co_await handle.read(range.begin, range.size()));
    EXPECT_OK(file.model.check_cell_read(start_time, cell, bytes));
    co_await sleep_for(get_random_duration(0s, max_interval));
  }
  co_return {};
}

// No change may leave a mirror stale, even before its writer's call returns.
Task<Status> check_immediate_sync(Client& client, SharedFile& file) {
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await client.get_namespace().lookup({}, file.link.directory_id, file.link.name,
                                                         {.access = kReadAccess}));
  if (file.immediate_tolerance > 0)
    EXPECT_FALSE(has_stale_mirror(reply.layout.value()))
        << "exposed immediate file: " << file.model.get_path();
  co_return {};
}

Task<> watch_immediate_sync(Client& client, SharedFile& file) {
  for (Backoff backoff(200us, 1s);; co_await backoff.wait())
    record_outcome("check immediate sync", co_await check_immediate_sync(client, file));
}

// The bytes that a loss did not reach must still be right.
Task<> check_lost_file(Client& client, SharedFile& file) {
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    const uint64_t start_time = file.model.begin_read();
    const auto contents = co_await client.get_file({}, file.link, file.model.get_cell_range(cell));
    if (contents) EXPECT_OK(file.model.check_cell_read(start_time, cell, contents->data));
  }
}

}  // namespace

Task<Result<InodeId>> look_up_inode(Client& client, Link link) {
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await client.get_namespace().lookup_entry({}, link.directory_id, link.name));
  co_return reply.attributes.inode_id;
}

Task<Result<std::optional<FileModel::Snapshot>>> read_snapshot(Client& client, Link link) {
  Result<FileContents> contents = co_await client.get_file({}, std::move(link));
  if (contents.has_error_code(ErrorCode::kNotFound)) co_return std::nullopt;
  RIDGE_CO_TRY(contents);
  co_return FileModel::Snapshot{contents->attributes.inode_id, contents->attributes.data_generation,
                                std::move(contents->data)};
}

Task<Status> record_protection(Client& client, SharedFile& file) {
  const uint64_t finished_count = file.started_mirror_change_count - file.pending_mirror_change_count;
  RIDGE_CO_ASSIGN(const InodeId inode_id, co_await look_up_inode(client, file.link));
  FileAdmin admin(client.get_shard_caller(), {});
  RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(inode_id));
  uint32_t fault_tolerance = report.fault_tolerance;
  if (fault_tolerance == 0 && draw_boolean(0.25)) {
    RIDGE_CO_ASSIGN(const WaitOutcome outcome, co_await admin.wait_for_resync(inode_id, get_time()));
    fault_tolerance = outcome == WaitOutcome::kProtected;
  }
  if (file.started_mirror_change_count == finished_count && fault_tolerance > 0)
    file.claim = {inode_id, report.layout.data_generation, fault_tolerance};
  co_return {};
}

FileWorkload::FileWorkload(const Scenario& scenario)
    : scenario_(scenario), write_mix_(std::size(kWriteOperations)) {}

Task<Status> FileWorkload::create_file(Client& client, const std::string& directory_name,
                                       InodeId directory_id, Policy policy, bool has_fixed_inode) {
  const std::string name = fmt::format("file-{}", files_.size());
  const uint64_t cell_size =
      std::min<uint64_t>(draw_value({16, 100, 4099, 9000, 40'000, 1'100'000}), scenario_.max_cell_size);
  const uint32_t cells_per_chunk =
      cell_size > kMiB ? kCellCount : draw_value({kCellCount, kCellCount, 4U, 3U, 1U});
  const Duration active_time =
      files_.empty() ? 1h : get_random_duration(-scenario_.duration / 2, 2 * scenario_.duration);
  SharedFile& file = files_.emplace_back(
      FileModel(fmt::format("/{}/{}", directory_name, name), cell_size, cells_per_chunk),
      Link{directory_id, name}, has_fixed_inode, get_simulator().get_scheduler().get_time() + active_time);
  if (policy.sync_mode == SyncMode::kImmediate && has_fixed_inode)
    file.immediate_tolerance = std::max(policy.data_mirror_count - 1, policy.geometry.parity_unit_count);
  co_return co_await put_file(client, file);
}

Task<Status> FileWorkload::create_files(Client& client) {
  const uint32_t files_per_directory = draw_value({1, 2, 4});
  std::optional<Policy> immediate_policy;
  for (uint32_t directory_index = 0; directory_index < 3; ++directory_index) {
    const std::string directory_name = fmt::format("files-{}", directory_index);
    const Policy policy = draw_policy(scenario_);
    if (policy.sync_mode == SyncMode::kImmediate) immediate_policy = policy;
    RIDGE_CO_ASSIGN(const InodeId directory_id, co_await create_directory(client, directory_name, policy));
    for (uint32_t index = 0; index < files_per_directory; ++index)
      RIDGE_CO_TRY(co_await create_file(client, directory_name, directory_id, policy, draw_boolean(0.6)));
  }
  changeable_file_count_ = files_.size();
  if (!immediate_policy) co_return {};
  RIDGE_CO_ASSIGN(const InodeId directory_id,
                  co_await create_directory(client, "immediate", immediate_policy));
  co_return co_await create_file(client, "immediate", directory_id, *immediate_policy, true);
}

SharedFile& FileWorkload::draw_file() {
  return files_[std::min(draw_integer(0, changeable_file_count_ - 1),
                         draw_integer(0, changeable_file_count_ - 1))];
}

Task<> FileWorkload::run_operation(Client& client) {
  co_await run_file_operation(client, draw_file());
  if (files_.size() > changeable_file_count_ && draw_boolean(0.2))
    co_await run_file_operation(client, files_.back());
}

Task<> FileWorkload::run_file_operation(Client& client, SharedFile& file) {
  if (!file.is_frozen() && !draw_boolean(read_probability_)) {
    const WriteOperation* operation = &kWriteOperations[write_mix_.draw_index()];
    if (operation->changes_inode && file.has_fixed_inode) operation = &kWriteOperations[draw_integer(0, 1)];
    const bool is_observed = scenario_.lease_probability > 0 && draw_boolean(0.3);
    if (is_observed) {
      request_reads(file);
      co_await sleep_for(get_random_duration(0s, 4 * scenario_.network_latency.maximum));
    }
    TaskGroup observer;
    if (file.immediate_tolerance > 0 && draw_boolean(0.3)) observer.spawn(watch_immediate_sync(client, file));
    record_outcome(operation->name, co_await operation->run(client, file));
    if (is_observed) request_reads(file);
  } else if (file.is_frozen() && draw_boolean(0.3)) {
    record_outcome("describe layout", co_await record_protection(client, file));
  } else if (file.has_fixed_inode && draw_boolean(0.1)) {
    record_outcome("read open file", co_await read_open_file(client, file, scenario_.max_think_time / 4));
  } else {
    record_outcome("read", co_await read_file(client, file));
  }
}

void FileWorkload::request_reads(SharedFile& file) {
  requested_file_ = &file;
  read_requested_.notify_all();
}

Task<> FileWorkload::run_background_task(Client& client) {
  TaskGroup reads;
  while (client.get_namespace().get_leases().is_enabled()) {
    co_await read_requested_.wait();
    if (reads.size() < kMaxBackgroundReadCount) reads.spawn(observe_file(client, *requested_file_));
  }
}

Task<> FileWorkload::check_files(Client& client, const std::set<InodeId>& lost_inode_ids) {
  for (SharedFile& file : files_) {
    const Result<InodeId> inode_id = co_await look_up_inode(client, file.link);
    if (inode_id && lost_inode_ids.contains(*inode_id))
      co_await check_lost_file(client, file);
    else
      EXPECT_OK(co_await read_file(client, file)) << "hidden loss: " << file.model.get_path();
  }
}

}  // namespace ridge
