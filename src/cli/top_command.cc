#include "cli/accounts.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/table.h"

namespace ridge {
namespace {

constexpr Duration kRefreshInterval = 2s;
constexpr char kClearScreen[] = "\033[H\033[J";

struct TopArguments {
  uint32_t max_row_count = 10;
  bool should_watch = false;
};

Json convert_row_to_json(size_t dimension, const LoadRow& row, Duration interval, bool is_json) {
  const Load& load = row.recent;
  const auto get_rate = [&](uint64_t count) { return static_cast<double>(count) / to_seconds(interval); };
  const auto format_rate = [&](uint64_t bytes) {
    return format_size(static_cast<uint64_t>(get_rate(bytes)));
  };
  const double latency_ms =
      static_cast<double>(load.latency_sum_us) / 1000 / static_cast<double>(load.request_count);
  const std::string key(kLoadDimensionNames[dimension]);
  Json object = {{key, row.name.empty() ? "(others)" : row.name}};
  if (const Result<uint32_t> user_id = parse_count(row.name, 0, UINT32_MAX);
      user_id && dimension == to_integer(LoadDimension::kUser))
    object = {{key, get_user_name(*user_id)}, {"uid", *user_id}};
  if (is_json) {
    object.update({{"request_count", load.request_count},
                   {"read_bytes", load.read_bytes},
                   {"written_bytes", load.written_bytes},
                   {"mean_latency_ms", latency_ms}});
  } else {
    object.update({{"requests/s", get_rate(load.request_count)},
                   {"read/s", format_rate(load.read_bytes)},
                   {"written/s", format_rate(load.written_bytes)},
                   {"latency", fmt::format("{:.2f} ms", latency_ms)}});
  }
  return object;
}

std::string format_load(const GetLoadRequest::Reply& reply, bool is_json) {
  Json object = {{"interval_s", to_seconds(reply.interval)}};
  std::string text = fmt::format("Load of the last {:.0f} s\n", to_seconds(reply.interval));
  for (size_t dimension = 0; dimension < kLoadDimensionNames.size(); ++dimension) {
    std::vector<Json> rows;
    for (const LoadRow& row : reply.tables.at(dimension).rows) {
      if (row.recent.request_count > 0)
        rows.push_back(convert_row_to_json(dimension, row, reply.interval, is_json));
    }
    if (!rows.empty()) text += '\n' + format_rows(rows, false);
    object[fmt::format("{}s", kLoadDimensionNames[dimension])] = rows;
  }
  return is_json ? format_json(object) + '\n' : text;
}

Task<Result<ExitCode>> run_top(std::shared_ptr<TopArguments> arguments, ClusterContext context) {
  for (;; co_await sleep_for(kRefreshInterval)) {
    RIDGE_CO_ASSIGN(const auto reply, co_await context.session.get_connection().call_shard(
                                          kRootShard, GetLoadRequest{arguments->max_row_count}));
    if (arguments->should_watch && !context.is_json && context.output.is_terminal())
      context.output.write(kClearScreen);
    context.output.write(format_load(reply, context.is_json));
    co_await context.output.flush();
    if (!arguments->should_watch || !context.output.get_status()) co_return ExitCode::kSuccess;
  }
}

}  // namespace

void add_top_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& top = add_cluster_command(command_line, "top", "Show the load by client, user and Slurm job",
                                      std::bind_front(run_top, arguments));
  add_count_option(top, "--rows", arguments->max_row_count, 1, UINT32_MAX,
                   "Rows of each table (default: 10)");
  top.add_flag("--watch", arguments->should_watch, "Repeat every 2 s");
}

}  // namespace ridge
