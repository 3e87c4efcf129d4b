#include "simulation/files/file_cluster.h"

#include "cluster/operator_command.h"

namespace ridge {
namespace {

Task<Status> append_bytes(std::string& output, ByteChain data) {
  output += data.to_string();
  co_return {};
}

}  // namespace

std::string make_random_bytes(size_t size) {
  std::string bytes(round_up(size, sizeof(uint64_t)), 0);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = get_runtime().get_random()();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  bytes.resize(size);
  return bytes;
}

Task<> FileCluster::start_cluster(SimulatedClusterOptions options) {
  cluster.emplace(get_simulator(), options);
  (co_await cluster->start()).value();
  client = co_await connect_client();
  admin.emplace(client->get_shard_caller(), Credentials());
}

Task<std::unique_ptr<Client>> FileCluster::connect_client(Identity identity) {
  ConnectionOptions options = cluster->get_connection_options(identity);
  options.write_shape = write_shape;
  co_return (co_await Client::connect({.connection = options})).value();
}

Task<TestFile> FileCluster::put_file(std::string name, size_t size, Policy policy) {
  TestFile file{.name = name, .contents = make_random_bytes(size)};
  const PutOptions options{.policy = policy};
  file.id = (co_await client->put_file({}, name, Bytes::copy_from(file.contents), options)).value().inode_id;
  co_return file;
}

Task<TestFile> FileCluster::put_protected_file(std::string name, size_t size, Policy policy) {
  TestFile file = co_await put_file(name, size, policy);
  (co_await admin->resync_mirrors(file.id)).value();
  co_return file;
}

Task<std::vector<TestFile>> FileCluster::put_files(size_t count, size_t size, Policy policy,
                                                   std::string prefix) {
  std::vector<Task<TestFile>> puts;
  puts.reserve(count);
  for (size_t index = 0; index < count; ++index)
    puts.push_back(put_file(prefix + std::to_string(index), size, policy));
  return when_all(std::move(puts));
}

Task<> FileCluster::overwrite_file(TestFile& file, size_t size) {
  file.contents = make_random_bytes(size);
  (co_await client->put_file({}, file.name, Bytes::copy_from(file.contents))).value();
}

Task<> FileCluster::change_open_file(TestFile& file, std::function<Task<Status>(OpenFile&)> change) {
  OpenFile handle = (co_await client->open_file({}, file.name, O_RDWR)).value();
  (co_await change(handle)).value();
  (co_await handle.close()).value();
}

Task<> FileCluster::write_range(TestFile& file, uint64_t offset, size_t size) {
  const std::string bytes = make_random_bytes(size);
  file.contents.resize(std::max(file.contents.size(), offset + size));
  file.contents.replace(offset, size, bytes);
  co_await change_open_file(file,
                            [&](OpenFile& handle) { return handle.write(offset, Bytes::copy_from(bytes)); });
}

Task<> FileCluster::truncate_file(TestFile& file, uint64_t size) {
  file.contents.resize(size);
  co_await change_open_file(file, [&](OpenFile& handle) { return handle.truncate(size); });
}

Task<> FileCluster::punch_hole(TestFile& file, ByteRange range) {
  const ByteRange hole = intersect_range(range, {0, file.contents.size()});
  if (!hole.empty()) file.contents.replace(hole.begin, hole.size(), hole.size(), '\0');
  co_await change_open_file(file, [&](OpenFile& handle) { return handle.punch_hole(range); });
}

Task<> FileCluster::remove_file(const TestFile& file) {
  (co_await client->get_namespace().unlink({}, kRootInode, file.name)).value();
}

Task<Result<std::string>> FileCluster::read_file(std::string name) {
  RIDGE_CO_ASSIGN(const FileContents contents, co_await client->get_file({}, name));
  co_return contents.data.to_string();
}

Task<Result<std::string>> FileCluster::read_mirror(const TestFile& file, uint32_t mirror_id,
                                                   bool should_allow_stale) {
  std::string bytes;
  RIDGE_CO_TRY(co_await admin->read_mirror(file.id, MirrorId{mirror_id}, should_allow_stale,
                                           std::bind_front(append_bytes, std::ref(bytes))));
  co_return bytes;
}

Task<> FileCluster::expect_contents(const TestFile& file) {
  CO_ASSERT_ASSIGN(const std::string contents, co_await read_file(file.name));
  EXPECT_TRUE(contents == file.contents) << file.name << " has " << contents.size() << " wrong bytes";
}

Task<> FileCluster::expect_contents(const std::vector<TestFile>& files) {
  TaskGroup reads;
  for (const TestFile& file : files) reads.spawn(expect_contents(file));
  co_await reads.join();
}

Task<LayoutReport> FileCluster::describe_layout(const TestFile& file) {
  co_return (co_await FileAdmin(client->get_shard_caller(), {}).describe_layout(file.id)).value();
}

Task<std::string> FileCluster::get_states(const TestFile& file) {
  std::string text;
  const LayoutReport report = co_await describe_layout(file);
  for (const MirrorReport& mirror : report.mirrors) {
    text += fmt::format("{}{}", text.empty() ? "" : " ", format_mirror_state(mirror.state));
  }
  co_return text;
}

Task<std::string> FileCluster::get_server(const TestFile& file, uint32_t mirror_id) {
  const LayoutReport report = co_await describe_layout(file);
  co_return report.mirrors.at(find_mirror(report.layout, MirrorId{mirror_id}) - report.layout.mirrors.data())
      .server_names.at(0);
}

Task<Result<ChangeMirrorsReply>> FileCluster::delete_mirror(const TestFile& file, uint32_t mirror_id) {
  return admin->change_mirrors(file.id, {.action = MirrorAction::kDelete, .mirror_id = MirrorId{mirror_id}});
}

Task<Result<ChangeMirrorsReply>> FileCluster::split_mirror(const TestFile& file, uint32_t mirror_id,
                                                           std::string new_name) {
  return admin->change_mirrors(file.id, {.action = MirrorAction::kSplit,
                                         .mirror_id = MirrorId{mirror_id},
                                         .new_link = {kRootInode, std::move(new_name)}});
}

Task<Result<ChangeMirrorsReply>> FileCluster::set_flags(const TestFile& file, uint32_t mirror_id,
                                                        MirrorFlagChange flags) {
  return admin->change_mirrors(
      file.id, {.action = MirrorAction::kSetFlags, .mirror_id = MirrorId{mirror_id}, .flags = flags});
}

Task<Result<ChangeMirrorsReply>> FileCluster::add_mirror(const TestFile& file, Geometry geometry) {
  return admin->change_mirrors(file.id,
                               {.action = MirrorAction::kAddDataMirrors, .count = 1, .geometry = geometry});
}

Task<> FileCluster::set_paused(bool is_paused) {
  (co_await set_resync_paused(get_connection(), is_paused)).value();
}

Task<WaitOutcome> FileCluster::wait_for_resync(Duration timeout) {
  co_return (co_await ridge::wait_for_resync(get_connection(), {.deadline = get_time() + timeout}))
      .value()
      .outcome;
}

Task<WaitOutcome> FileCluster::wait_for_repair(Duration timeout) {
  co_return (co_await ridge::wait_for_repair(get_connection(), {.deadline = get_time() + timeout}))
      .value()
      .outcome;
}

Task<ShardStatus> FileCluster::get_status() {
  while (true) {
    const ClusterView view = (co_await fetch_cluster_view(get_connection())).value();
    const PartialFileStatus status = (co_await get_partial_file_status(get_connection(), &view)).value();
    if (status.unavailable_shard_ids.empty()) co_return status.total;
  }
}

Task<ShardStatus> FileCluster::get_counters() {
  co_return (co_await get_file_status(get_connection())).value();
}

Task<std::vector<LostFile>> FileCluster::list_lost_files() {
  std::vector<LostFile> files;
  (co_await ridge::list_lost_files(client->get_namespace(), get_connection(), [&](const LostFile& file) {
    files.push_back(file);
  })).value();
  co_return files;
}

Task<> FileCluster::change_server(std::string name, ServerAction action) {
  const MapEpochReply reply =
      (co_await send_operator_command(get_connection(), ChangeServerRequest{name, action})).value();
  (co_await get_connection().require_map_epoch(reply.epoch)).value();
}

Task<> FileCluster::destroy_server(std::string name) {
  cluster->wipe_node(name);
  co_await change_server(name, ServerAction::kFail);
}

Task<> FileCluster::restart_leader(ShardId shard_id) {
  const std::string name = (co_await cluster->find_leader_name(shard_id)).value();
  cluster->get_host(name).crash();
  cluster->start_node(name);
  (co_await cluster->wait_until_ready()).value();
}

Task<TargetStatus> FileCluster::get_disk_totals() {
  const GetClusterStatusReply reply =
      (co_await get_connection().call_shard(kRootShard, GetClusterStatusRequest{true})).value();
  TargetStatus total;
  for (const TargetReport& target : reply.targets) {
    if (!target.is_reachable) continue;
    total.blob_count += target.status.blob_count;
    total.live_bytes += target.status.live_bytes;
    total.available_bytes += target.status.available_bytes;
  }
  co_return total;
}

Task<> FileCluster::expect_clean_check() {
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(client->get_namespace(), get_connection()));
  EXPECT_THAT(report.violations, testing::IsEmpty());
}

}  // namespace ridge
