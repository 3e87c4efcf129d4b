#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// Each rank owns every kRankCount-th byte. The last rank never writes, so the ranges stay separate.
constexpr uint32_t kRankCount = 4;
constexpr uint64_t kRecordCount = 2000;

char get_expected_byte(uint64_t offset) { return static_cast<char>('a' + offset % 23); }

class StridedWorkload final : public Workload {
 public:
  explicit StridedWorkload(const Scenario& scenario) : policy_(draw_policy(scenario)) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(link_.directory_id, co_await create_directory(client, "strided", policy_));
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await client.put_file({}, link_, ByteChain()));
    inode_id_ = attributes.inode_id;
    co_return co_await write_rank(client, 0);
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.2))
      record_outcome("strided write", co_await write_rank(client, draw_integer(0, kRankCount - 2)));
    else
      record_outcome("strided read", co_await read_ranks(client));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    if (!lost_inode_ids.contains(inode_id_)) EXPECT_OK(co_await read_ranks(client)) << "hidden loss";
  }

 private:
  Task<Status> write_rank(Client& client, uint32_t rank) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, inode_id_, O_WRONLY));
    started_ranks_.insert(rank);
    WriteTracker tracker(file.get_inode_id());
    for (uint64_t offset = rank; offset < kRankCount * kRecordCount; offset += kRankCount)
      RIDGE_CO_TRY(
          co_await file.write(offset, Bytes::take_string(std::string(1, get_expected_byte(offset)))));
    RIDGE_CO_TRY(tracker.record_result(co_await file.close()));
    saved_ranks_.insert(rank);
    co_return {};
  }

  Task<Status> read_ranks(Client& client) {
    const std::set<uint32_t> saved_ranks = saved_ranks_;
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, link_));
    std::string data = contents.data.to_string();
    data.resize(kRankCount * kRecordCount);
    for (uint64_t offset = 0; offset < data.size(); ++offset) {
      const uint32_t rank = offset % kRankCount;
      if (data[offset] == 0 ? !saved_ranks.contains(rank)
                            : data[offset] == get_expected_byte(offset) && started_ranks_.contains(rank))
        continue;
      ADD_FAILURE() << "corrupt read: byte " << offset << " of the strided file is " << int{data[offset]};
      break;
    }
    co_return {};
  }

  Policy policy_;
  Link link_{.name = "records"};
  InodeId inode_id_{};
  std::set<uint32_t> started_ranks_;
  std::set<uint32_t> saved_ranks_;
};

}  // namespace

std::unique_ptr<Workload> make_strided_workload(const Scenario& scenario) {
  return std::make_unique<StridedWorkload>(scenario);
}

}  // namespace ridge
