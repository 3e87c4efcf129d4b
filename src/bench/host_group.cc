#include "bench/host_group.h"

#include "client/namespace/path_resolution.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kHostTimeout = 30min;

Task<Result<Report>> wait_for_report(Client& client, Link link) {
  const TimePoint deadline = get_time() + kHostTimeout;
  while (get_time() < deadline) {
    const Result<FileContents> contents = co_await client.get_file({}, link);
    if (contents) co_return decode<Report>(contents->data.flatten().view());
    if (!contents.has_error_code(ErrorCode::kNotFound)) co_return contents.error();
    co_await sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "{} did not arrive within {} s", link.name,
                       to_seconds(kHostTimeout));
}

}  // namespace

Task<Result<Report>> HostGroup::exchange_reports(Report report) {
  if (host_count_ == 1) co_return report;
  if (++round_ == 1) {
    RIDGE_CO_ASSIGN(const Attributes directory,
                    co_await make_directories(client_.get_namespace(), {}, directory_path_, 0755));
    directory_id_ = directory.inode_id;
  }
  const auto get_link = [&](uint32_t host_index) {
    return Link{directory_id_, fmt::format("round-{}-host-{}", round_, host_index)};
  };
  RIDGE_CO_TRY(co_await client_.put_file({}, get_link(host_index_), Bytes::take_string(encode(report)),
                                         {.create_mode = CreateMode::kExclusive}));
  std::vector<Task<Result<Report>>> waits;
  for (uint32_t index = 0; index < host_count_; ++index)
    waits.push_back(wait_for_report(client_, get_link(index)));
  Report total;
  for (const Result<Report>& host_report : co_await when_all(std::move(waits))) {
    RIDGE_CO_TRY(host_report);
    merge_report(total, *host_report);
  }
  co_return total;
}

}  // namespace ridge
