// Mounts buffer writes to the cells of one file, while other mounts and the libraries change and read it. A
// change that has returned, even if it is only buffered, must never replace one that began later.
// The mounts also append records to a second file in two parts, which must stay adjacent.
// They write records at the end of a third file, where none may replace another.

#include <list>
#include <ranges>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"
#include "support/simulated_mount.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr uint32_t kCellCount = 4;
constexpr uint64_t kCellSize = sizeof(uint64_t);
constexpr int64_t kMaxMountCount = 3;
constexpr uint64_t kNever = UINT64_MAX;

// The times count events.
struct Change {
  ByteRange range;
  uint64_t value = 0;  // Zero for a truncation or a hole.
  uint64_t start_time = 0;
  uint64_t end_time = kNever;    // It precedes each change that starts later.
  uint64_t saved_time = kNever;  // Every later read sees it.
  bool is_leased = false;        // A mount's read sees it from `end_time` on.
};

struct Read {
  uint64_t offset = 0;
  uint64_t value = 0;
  uint64_t start_time = 0;
  uint64_t end_time = 0;
  bool is_on_mount = false;
};

// What a mount did between one open and its close.
struct Round {
  std::vector<Change*> changes;
  std::vector<Read> reads;
};

ByteRange draw_range() {
  const uint32_t first_index = draw_integer(0, kCellCount - 1);
  const uint32_t cell_count = draw_boolean(0.7) ? 1 : draw_integer(1, kCellCount - first_index);
  return {first_index * kCellSize, (first_index + cell_count) * kCellSize};
}

std::string make_data(const Change& change) {
  std::string data;
  while (data.size() < change.range.size())
    data.append(std::bit_cast<std::array<char, kCellSize>>(change.value).data(), kCellSize);
  return data;
}

Task<Result<uint64_t>> fetch_incarnation(Client& client, InodeId inode_id) {
  RIDGE_CO_ASSIGN(const GetIncarnationReply reply, co_await client.get_shard_caller().call_read(
                                                       get_shard_id(inode_id), GetIncarnationRequest{}));
  co_return reply.incarnation;
}

class RangeLeaseWorkload final : public Workload {
 public:
  RangeLeaseWorkload(SimulatedCluster& cluster, const Scenario& scenario)
      : cluster_(cluster), session_timeout_(scenario.cluster.meta.shard.session_timeout) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(link_.directory_id, co_await create_directory(client, "range-leases"));
    RIDGE_CO_ASSIGN(const Attributes file, co_await client.put_file({}, link_, ByteChain()));
    inode_id_ = file.inode_id;
    log_link_.directory_id = link_.directory_id;
    RIDGE_CO_ASSIGN(const Attributes log, co_await client.put_file({}, log_link_, Bytes::copy_from("#")));
    log_inode_id_ = log.inode_id;
    tail_link_.directory_id = link_.directory_id;
    RIDGE_CO_ASSIGN(const Attributes tail, co_await client.put_file({}, tail_link_, ByteChain()));
    tail_inode_id_ = tail.inode_id;
    changes_.push_back({.range = kWholeFile, .end_time = 0, .saved_time = 0});
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    // A mount has a process of its own, so that only a fault ends it early.
    if (mount_token_.use_count() <= kMaxMountCount && draw_boolean(0.5)) {
      dynamic_cast<SimulatedProcess&>(get_runtime()).get_host().start_process([this] {
        return run_mount(mount_token_);
      });
    } else if (draw_boolean(0.6)) {
      record_outcome("read leased file", co_await read_file(client));
    } else {
      record_outcome("change leased file", co_await change_file(client));
    }
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    if (!lost_inode_ids.contains(inode_id_)) EXPECT_OK(co_await read_file(client));
    for (const Read& read : reads_) check_read(read);
    if (!lost_inode_ids.contains(log_inode_id_)) co_await check_log(client);
    if (!lost_inode_ids.contains(tail_inode_id_) && !has_unknown_end_write_) co_await check_tail(client);
  }

 private:
  Change& begin_change(ByteRange range, bool is_zeroing = false) {
    ++time_;
    return changes_.emplace_back(range, is_zeroing ? 0 : time_, time_);
  }

  void record_reads(ByteRange range, const ByteChain& data, uint64_t start_time, bool is_on_mount,
                    std::vector<Read>& reads) {
    std::string bytes = data.to_string();
    bytes.resize(range.size());
    for (uint64_t position = 0; position < bytes.size(); position += kCellSize) {
      Read& read = reads.emplace_back(range.begin + position, 0, start_time, ++time_, is_on_mount);
      std::memcpy(&read.value, &bytes[position], kCellSize);
    }
  }

  void check_read(const Read& read) const {
    const auto has_cell = [&](const Change& change) {
      return change.range.begin <= read.offset && read.offset < change.range.end;
    };
    uint64_t last_start_time = 0;
    for (const Change& change : changes_ | std::views::filter(has_cell)) {
      if ((read.is_on_mount && change.is_leased ? change.end_time : change.saved_time) < read.start_time)
        last_start_time = std::max(last_start_time, change.start_time);
    }
    increment_counter("check: order of buffered writes");
    EXPECT_TRUE(std::ranges::any_of(changes_,
                                    [&](const Change& change) {
                                      return has_cell(change) && change.value == read.value &&
                                             change.start_time < read.end_time &&
                                             change.end_time >= last_start_time;
                                    }))
        << "write order: offset " << read.offset << " has change " << read.value << " at time "
        << read.start_time << ", after change " << last_start_time;
  }

  Task<Status> read_file(Client& client) {
    const uint64_t start_time = ++time_;
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, link_));
    record_reads({0, kCellCount * kCellSize}, contents.data, start_time, /*is_on_mount=*/false, reads_);
    co_return {};
  }

  Task<Status> change_file(Client& client) {
    const uint32_t kind = draw_integer(0, 3);
    ByteRange range = kind == 0 ? ByteRange{0, kCellCount * kCellSize} : draw_range();
    if (kind == 1) range.end = kMaxFileSize;
    Change& change = begin_change(range, /*is_zeroing=*/kind == 1 || kind == 2);
    if (kind == 0) {
      RIDGE_CO_TRY(co_await client.put_file({}, link_, Bytes::take_string(make_data(change))));
    } else if (kind == 1) {
      RIDGE_CO_TRY(co_await client.set_attributes({}, inode_id_, {.size = range.begin}));
    } else {
      RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, link_, O_WRONLY));
      WriteTracker tracker(inode_id_);
      auto call =
          kind == 2 ? file.punch_hole(range) : file.write(range.begin, Bytes::take_string(make_data(change)));
      RIDGE_CO_TRY(co_await call);
      RIDGE_CO_TRY(tracker.record_result(co_await file.close()));
    }
    change.end_time = change.saved_time = ++time_;
    co_return {};
  }

  Task<> run_mount([[maybe_unused]] std::shared_ptr<void> token) {
    const Identity identity{.role = draw_value({Role::kMount, Role::kUser}), .group_ids = {0}};
    const auto client = co_await Client::connect(
        {.connection = cluster_.get_connection_options(identity), .uses_leases = draw_boolean(0.3)});
    if (!client) co_return record_outcome("connect", client.error());
    {
      SimulatedMount mount(**client);
      for (uint32_t count = draw_integer(1, 3); count > 0; --count)
        record_outcome("write on a mount", co_await run_round(mount));
      if (draw_boolean(0.5)) record_outcome("append in parts", co_await append_record(mount));
      if (!mount.file && draw_boolean(0.5)) record_outcome("write at the end", co_await write_at_end(mount));
    }
    std::ignore = co_await (*client)->close();
  }

  Task<Status> append_record(SimulatedMount& mount) {
    RIDGE_CO_TRY(co_await mount.open_file(log_link_));
    WriteTracker tracker(log_inode_id_);
    const std::array<std::string, 2> parts = {fmt::format("<{}:", ++time_), fmt::format("{}>", time_)};
    const TimePoint deadline = get_time() + kAppendPartTimeout;
    Status status = co_await mount.append_bytes(parts[0], /*is_continued=*/true);
    TaskGroup flushes;
    if (status && draw_boolean(0.5))
      status = co_await mount.file->write(0, Bytes::copy_from("#"), WriteSource::kMapping);
    if (draw_boolean(0.5)) flushes.spawn(mount.file->flush());
    co_await sleep_for(get_random_duration(0ms, kAppendPartTimeout));
    if (status && draw_boolean(0.5)) status = co_await append_line(log_link_, "line");
    if (status) status = co_await mount.append_bytes(parts[1]);
    const bool is_in_time = get_time() < deadline;
    co_await flushes.join();
    RIDGE_CO_TRY(tracker.record_result(co_await mount.close_file()));
    if (status && is_in_time) records_.push_back(parts);
    co_return status;
  }

  Task<Status> append_line(Link link, std::string line) {
    RIDGE_CO_ASSIGN(const auto client,
                    co_await Client::connect({.connection = cluster_.get_connection_options()}));
    RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file({}, link, O_WRONLY));
    WriteTracker tracker(file.get_inode_id());
    RIDGE_CO_TRY(co_await file.append(Bytes::copy_from(line)));
    RIDGE_CO_TRY(tracker.record_result(co_await file.close()));
    co_return co_await client->close();
  }

  Task<> append_to_tail(Duration delay) {
    co_await sleep_for(delay);
    const std::string record = fmt::format("({})", ++time_);
    if (co_await append_line(tail_link_, record)) tail_records_.push_back(record);
  }

  Task<Status> write_at_end(SimulatedMount& mount) {
    RIDGE_CO_TRY(co_await mount.open_file(tail_link_));
    WriteTracker tracker(tail_inode_id_);
    TaskGroup appends;
    appends.spawn(append_to_tail(get_random_duration(0ms, 30ms)));
    std::vector<std::string> records;
    for (uint32_t count = draw_integer(1, 4); count > 0; --count) {
      co_await sleep_for(get_random_duration(0ms, draw_value<Duration>({1ms, 30ms, 200ms})));
      const std::string record = fmt::format("[{}]", ++time_);
      if (co_await mount.write_at_end(record)) records.push_back(record);
    }
    const Status status = tracker.record_result(co_await mount.close_file());
    // A commit that has timed out may still arrive.
    has_unknown_end_write_ |= !status && is_shard_outage(status.error().code);
    if (status) tail_records_.insert(tail_records_.end(), records.begin(), records.end());
    co_await appends.join();
    co_return status;
  }

  Task<> check_tail(Client& client) {
    CO_ASSERT_ASSIGN(const FileContents contents, co_await client.get_file({}, tail_link_));
    const std::string tail = contents.data.to_string();
    for (const std::string& record : tail_records_) {
      increment_counter("check: write at the end");
      EXPECT_NE(tail.find(record), std::string::npos) << "overwritten record: " << record << " in " << tail;
    }
  }

  Task<> check_log(Client& client) {
    CO_ASSERT_ASSIGN(const FileContents contents, co_await client.get_file({}, log_link_));
    const std::string log = contents.data.to_string();
    for (const auto& [first_part, last_part] : records_) {
      increment_counter("check: append in parts");
      EXPECT_NE(log.find(first_part + last_part), std::string::npos)
          << "divided append: " << first_part << " in " << log;
    }
  }

  Task<Status> run_round(SimulatedMount& mount) {
    RIDGE_CO_ASSIGN(const uint64_t incarnation, co_await fetch_incarnation(mount.client, inode_id_));
    const Duration open_delay = get_random_duration(0ms, draw_value<Duration>({1ms, 100ms, 1s}));
    RIDGE_CO_TRY(co_await mount.open_file(link_, open_delay, draw_value({O_RDWR, O_RDWR | O_CREAT})));
    WriteTracker tracker(inode_id_);
    Round round;
    Status status;
    for (uint32_t count = draw_integer(1, 12); count > 0 && status; --count) {
      status = co_await run_call(mount, round);
      co_await sleep_for(get_random_duration(0ms, draw_value<Duration>({1ms, 30ms, 500ms})));
      if (get_hooks().has_injected_fault && draw_boolean(0.02)) co_await outlast_session(session_timeout_);
    }
    const Status close_status = tracker.record_result(co_await mount.close_file());
    const uint64_t close_time = ++time_;
    // A commit that has timed out may still arrive.
    const bool is_outcome_unknown = !close_status && is_shard_outage(close_status.error().code);
    for (Change* change : round.changes) {
      if (is_outcome_unknown) change->end_time = kNever;
      if (!close_status || !status) continue;
      change->saved_time = close_time;
      change->end_time = std::min(change->end_time, close_time);
    }
    RIDGE_CO_ASSIGN(const uint64_t last_incarnation, co_await fetch_incarnation(mount.client, inode_id_));
    // With its session a mount loses its leases, possibly before it notices. That needs no fault here,
    // because the session timeout can equal the interval of the keep-alives.
    if (last_incarnation != incarnation) co_return {};
    RIDGE_CO_TRY(close_status);
    for (Change* change : round.changes) change->is_leased = change->saved_time != kNever;
    reads_.insert(reads_.end(), round.reads.begin(), round.reads.end());
    co_return status;
  }

  // It rewrites all cells, but must change only those of `range`.
  Task<Status> merge_change(SimulatedMount& mount, Round& round, ByteRange range) {
    Change& change = begin_change(range);
    const Status status = co_await mount.merge_bytes(kCellCount * kCellSize, range.begin, make_data(change));
    if (status.has_error_code(ErrorCode::kConflict)) {
      change.range = {};
      co_return {};
    }
    round.changes.push_back(&change);
    if (status) change.end_time = ++time_;
    co_return status;
  }

  Task<Status> run_call(SimulatedMount& mount, Round& round) {
    const ByteRange range = draw_range();
    const uint32_t kind = draw_integer(0, 12);
    if (kind >= 10) co_return co_await merge_change(mount, round, range);
    if (kind < 3) {
      const uint64_t start_time = ++time_;
      RIDGE_CO_ASSIGN(const ByteChain data, co_await mount.read_bytes(range));
      record_reads(range, data, start_time, /*is_on_mount=*/true, round.reads);
      co_return {};
    }
    Change& change = *round.changes.emplace_back(&begin_change(range, /*is_zeroing=*/kind == 3));
    const std::string data = make_data(change);
    // Like the write-back of a mapping, it has no lease and takes effect at some time before the close.
    if (kind == 4) co_return co_await mount.file->write(range.begin, Bytes::copy_from(data));
    auto call = kind == 3 ? mount.file->punch_hole(range) : mount.write_bytes(range.begin, data);
    RIDGE_CO_TRY(co_await call);
    change.end_time = ++time_;
    co_return {};
  }

  SimulatedCluster& cluster_;
  Duration session_timeout_;
  Link link_{.name = "file"};
  InodeId inode_id_{};
  Link log_link_{.name = "log"};
  InodeId log_inode_id_{};
  std::vector<std::array<std::string, 2>> records_;  // Saved, with both parts within kAppendPartTimeout.
  Link tail_link_{.name = "tail"};
  InodeId tail_inode_id_{};
  std::vector<std::string> tail_records_;  // Saved.
  bool has_unknown_end_write_ = false;
  std::shared_ptr<void> mount_token_ = std::make_shared<char>();  // Each running mount has a reference.
  uint64_t time_ = 0;
  std::list<Change> changes_;
  std::vector<Read> reads_;
};

}  // namespace

std::unique_ptr<Workload> make_range_lease_workload(SimulatedCluster& cluster, const Scenario& scenario) {
  return std::make_unique<RangeLeaseWorkload>(cluster, scenario);
}

}  // namespace ridge
