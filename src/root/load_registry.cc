#include "root/load_registry.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr Duration kPeriod = 10s;
constexpr Duration kRowLifetime = 10min;
// For the order of rows, a request counts as this many bytes.
constexpr uint64_t kRequestCostBytes = 64 * kKiB;

uint64_t get_cost_bytes(const Load& load) {
  return load.request_count * kRequestCostBytes + load.read_bytes + load.written_bytes;
}

}  // namespace

void LoadRegistry::advance_period() {
  const int64_t period_count = (get_time() - period_start_time_) / kPeriod;
  if (period_count == 0) return;
  period_start_time_ += period_count * kPeriod;
  previous_period_start_time_ = period_start_time_ - kPeriod;
  created_row_counts_.clear();
  user_row_counts_ = {};
  for (size_t index = 0; index < tables_.size(); ++index) {
    auto& table = tables_[index];
    absl::erase_if(table,
                   [](const auto& entry) { return get_time() > entry.second.report_time + kRowLifetime; });
    for (auto& [name, row] : table) {
      row.previous_period = period_count == 1 ? row.current_period : Load();
      row.current_period = {};
      if (!row.creator_id) continue;
      ++created_row_counts_[*row.creator_id];
      ++user_row_counts_[index];
    }
  }
}

void LoadRegistry::add_load(const Identity& caller, LoadDimension dimension, std::string_view name,
                            const Load& load) {
  auto& table = tables_[to_integer(dimension)];
  std::string key(name.substr(0, kMaxLoadNameLength));
  size_t& user_row_count = user_row_counts_[to_integer(dimension)];
  if (caller.role != Role::kUser) {
    if (table.size() - user_row_count >= kMaxRowCount - 1 && !table.contains(key)) key.clear();
  } else if (!table.contains(key)) {
    size_t& created_count = created_row_counts_[caller.user_id];
    if (created_count < (user_row_count < kMaxRowCount ? kMaxUserRowCount : kMinUserRowCount)) {
      table[key].creator_id = caller.user_id;
      ++created_count;
      ++user_row_count;
    } else {
      key.clear();
    }
  }
  Row& row = table[key];
  row.total += load;
  row.current_period += load;
  row.report_time = get_time();
}

Task<Result<EmptyReply>> LoadRegistry::add_report(const Identity& caller, ReportLoadRequest request) {
  if (request.entries.size() > kMaxReportedLoadCount) {
    co_return make_error(ErrorCode::kTooLarge, "a load report has {} entries; the limit is {}",
                         request.entries.size(), kMaxReportedLoadCount);
  }
  advance_period();
  for (const auto& [owner, load] : request.entries) {
    add_load(caller, LoadDimension::kClient, request.client_name, load);
    add_load(caller, LoadDimension::kUser,
             std::to_string(caller.role == Role::kUser ? caller.user_id : owner.user_id), load);
    if (!owner.job_id.empty()) add_load(caller, LoadDimension::kJob, owner.job_id, load);
  }
  co_return EmptyReply();
}

Task<Result<GetLoadRequest::Reply>> LoadRegistry::get_load(const Identity& caller, GetLoadRequest request) {
  advance_period();
  GetLoadRequest::Reply reply{std::max<Duration>(get_time() - previous_period_start_time_, 1s)};
  for (const auto& table : tables_) {
    std::vector<LoadRow>& rows = reply.tables.emplace_back().rows;
    const bool is_user_table = &table == &tables_[static_cast<size_t>(LoadDimension::kUser)];
    for (const auto& [name, row] : table) {
      if (caller.role != Role::kUser || (is_user_table && name == std::to_string(caller.user_id)))
        rows.emplace_back(name, row.previous_period, row.total).recent += row.current_period;
    }
    std::ranges::stable_sort(rows, std::greater(), [](const LoadRow& row) {
      return std::pair(get_cost_bytes(row.recent), get_cost_bytes(row.total));
    });
    rows.resize(std::min<size_t>(rows.size(), request.max_row_count));
  }
  co_return reply;
}

}  // namespace ridge
