#include "admin/file_admin.h"
#include "simulation/cluster/append_model.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mirror_checks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// A file crosses its chunk boundary once, so the operations move on to the next one.
constexpr int kCrossingFileCount = 4;
constexpr size_t kOperationsPerFile = 4;

struct RecordFile {
  AppendModel model;
  Link link;
  InodeId inode_id{};
  uint64_t hole_size = 0;  // Below the first record.
};

// The open files of `client` do not see the change, as if another client had made it.
Task<Result<InodeReply>> set_size(Client& client, InodeId inode_id, uint64_t size) {
  return client.get_shard_caller().call_mutation(
      get_shard_id(inode_id), SetAttributesRequest{.inode_id = inode_id, .change = {.size = size}});
}

class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(const Scenario& scenario)
      : policy_(draw_policy(scenario)), max_append_delay_(scenario.duration / 8) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(const InodeId directory_id, co_await create_directory(client, "append", policy_));
    const uint32_t record_size = draw_value({20U, 700U});
    const bool should_cross_chunks = draw_boolean(0.3);
    for (int index = 0; index < (should_cross_chunks ? kCrossingFileCount : 1); ++index) {
      RecordFile& file =
          files_.emplace_back(AppendModel(record_size), Link{directory_id, fmt::format("records-{}", index)});
      RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, file.link, ByteChain()));
      file.inode_id = attributes.inode_id;
      if (!should_cross_chunks) continue;
      file.hole_size = kChunkSize - draw_integer(1, record_size);
      RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.inode_id, O_WRONLY));
      RIDGE_CO_TRY(co_await handle.truncate(file.hole_size));
      RIDGE_CO_TRY(co_await handle.close());
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    RecordFile& file = files_[std::min(operation_count_++ / kOperationsPerFile, files_.size() - 1)];
    if (draw_boolean(0.15))
      record_outcome("append to a moved end", co_await append_to_moved_end(client, file.link.directory_id));
    else if (draw_boolean(0.7))
      record_outcome("append", co_await append_records(client, file));
    else
      record_outcome("read appended records", co_await read_records(client, file));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    for (RecordFile& file : files_) {
      if (!lost_inode_ids.contains(file.inode_id))
        EXPECT_OK(co_await read_records(client, file)) << "hidden loss";
    }
  }

 private:
  Task<Status> append_records(Client& client, RecordFile& file) const {
    RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, file.inode_id, O_WRONLY));
    // Another client may move the end of the file past the chunk boundary meanwhile.
    if (file.hole_size > 0 && handle.get_cached_attributes().size < kChunkSize)
      co_await sleep_for(get_random_duration(0s, max_append_delay_));
    std::vector<AppendModel::RecordId> ids(draw_integer(1, 2));
    WriteTracker tracker(handle.get_inode_id());
    for (AppendModel::RecordId& id : ids) {
      id = file.model.begin_append();
      RIDGE_CO_TRY(co_await handle.append(Bytes::take_string(file.model.make_record(id))));
    }
    RIDGE_CO_TRY(tracker.record_result(co_await handle.close()));
    for (const AppendModel::RecordId id : ids) file.model.acknowledge_append(id);
    if (file.hole_size > 0) RIDGE_CO_TRY(co_await compare_mirrors(client, file.inode_id));
    co_return {};
  }

  // The append to a new file is cut for a size near a chunk boundary, and committed at another such size.
  Task<Status> append_to_moved_end(Client& client, InodeId directory_id) const {
    const Link link{directory_id, fmt::format("moved-end-{}", operation_count_)};
    const PutOptions options{.policy = draw_value({policy_, Policy{2}, Policy{3}})};
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, link, ByteChain(), options));
    const InodeId inode_id = attributes.inode_id;
    const std::string record(draw_value({3000U, 100'000U}), 'a');
    const uint64_t old_size = kChunkSize - draw_integer(1, 2000);
    const uint64_t new_size = old_size + draw_integer(1, 6000);
    RIDGE_CO_TRY(co_await set_size(client, inode_id, old_size));
    RIDGE_CO_TRY(co_await FileAdmin(client.get_shard_caller(), {}).resync_mirrors(inode_id));
    RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, inode_id, O_WRONLY));
    RIDGE_CO_TRY(co_await set_size(client, inode_id, new_size));
    WriteTracker tracker(handle.get_inode_id());
    RIDGE_CO_TRY(co_await handle.append(Bytes::copy_from(record)));
    RIDGE_CO_TRY(tracker.record_result(co_await handle.close()));
    RIDGE_CO_TRY(co_await compare_mirrors(client, inode_id));
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, link));
    EXPECT_TRUE(contents.data.slice(new_size, contents.data.size() - new_size).to_string() == record)
        << "corrupt read: " << link.name;
    co_return {};
  }

  static Task<Status> read_records(Client& client, RecordFile& file) {
    const uint64_t start_time = file.model.begin_read();
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, file.link));
    const ByteChain records = contents.data.slice(file.hole_size, contents.data.size() - file.hole_size);
    EXPECT_OK(file.model.check_read(start_time, records.to_string()));
    co_return {};
  }

  Policy policy_;
  Duration max_append_delay_;
  std::vector<RecordFile> files_;
  size_t operation_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_append_workload(const Scenario& scenario) {
  return std::make_unique<AppendWorkload>(scenario);
}

}  // namespace ridge
