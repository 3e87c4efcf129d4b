#include "bench/host_group.h"

#include "client/namespace/path_resolution.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kHostTimeout = 30min;

Task<Status> wait_for_file(Client& client, Link link) {
  const TimePoint deadline = get_time() + kHostTimeout;
  while (get_time() < deadline) {
    const Result<InodeReply> inode = co_await client.get_namespace().lookup({}, link.directory_id, link.name);
    if (inode) co_return {};
    if (!inode.has_error_code(ErrorCode::kNotFound)) co_return inode.error();
    co_await sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "{} did not arrive within {} s", link.name,
                       to_seconds(kHostTimeout));
}

}  // namespace

Task<Result<Report>> HostGroup::exchange_reports(Report report) {
  if (host_count_ == 1) co_return report;
  RIDGE_CO_TRY(co_await publish_report(std::move(report)));
  co_return co_await collect_reports();
}

Task<Status> HostGroup::leave_group() {
  if (host_count_ == 1) co_return {};
  RIDGE_CO_TRY(co_await publish_report({}));
  if (host_index_ != 0) co_return {};
  RIDGE_CO_TRY(co_await collect_reports());
  NamespaceClient& names = client_.get_namespace();
  for (uint32_t round = 1; round <= round_; ++round) {
    std::vector<Task<Status>> removals;
    removals.reserve(host_count_);
    for (uint32_t index = 0; index < host_count_; ++index)
      removals.push_back(names.unlink({}, directory_id_, get_report_link(round, index).name));
    for (const Status& status : co_await when_all(std::move(removals))) RIDGE_CO_TRY(status);
  }
  co_return co_await names.remove_directory({}, kRootInode, directory_path_.substr(1));
}

Link HostGroup::get_report_link(uint32_t round, uint32_t host_index) const {
  return {directory_id_, fmt::format("round-{}-host-{}", round, host_index)};
}

Task<Status> HostGroup::publish_report(Report report) {
  if (++round_ == 1) {
    RIDGE_CO_ASSIGN(const Attributes directory,
                    co_await make_directories(client_.get_namespace(), {}, directory_path_, 0755));
    directory_id_ = directory.inode_id;
  }
  RIDGE_CO_TRY(co_await client_.put_file({}, get_report_link(round_, host_index_),
                                         Bytes::take_string(encode(report)),
                                         {.create_mode = CreateMode::kExclusive}));
  co_return {};
}

Task<Result<Report>> HostGroup::collect_reports() {
  const auto get_link = [&](uint32_t index) { return get_report_link(round_, index); };
  // Polling for one host at a time keeps the load on the directory's shard linear in `host_count_`.
  for (uint32_t index = 0; index < host_count_; ++index)
    RIDGE_CO_TRY(co_await wait_for_file(client_, get_link(index)));
  std::vector<Task<Result<FileContents>>> reads;
  reads.reserve(host_count_);
  for (uint32_t index = 0; index < host_count_; ++index)
    reads.push_back(client_.get_file({}, get_link(index)));
  Report total;
  for (const Result<FileContents>& contents : co_await when_all(std::move(reads))) {
    RIDGE_CO_TRY(contents);
    RIDGE_CO_ASSIGN(const Report report, decode<Report>(contents->data.flatten().view()));
    merge_report(total, report);
  }
  co_return total;
}

}  // namespace ridge
