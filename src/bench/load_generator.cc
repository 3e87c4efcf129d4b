#include "bench/load_generator.h"

#include <cmath>
#include <random>

#include "client/namespace/path_resolution.h"
#include "config/client_config.h"
#include "runtime/real/real_runtime.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr double kZipfExponent = 0.99;
constexpr uint64_t kLookupSampleSize = 2000;
constexpr Duration kMaxLookupPeriod = 3s;
constexpr uint32_t kDirectoryMode = 0755;

Task<> receive_command(MessageChannel& channel, std::optional<Command>& command, Event& received) {
  Result<Command> result = co_await run_blocking([&channel] { return channel.receive_message<Command>(); });
  if (result) command = std::move(*result);
  received.set();
}

Task<Status> serve_commands(ClientOptions options, MessageChannel& channel) {
  RIDGE_CO_ASSIGN(const std::unique_ptr<Client> client, co_await Client::connect(std::move(options)));
  LoadGenerator generator(*client);
  std::optional<Command> command;
  do {
    std::optional<Command> next_command;
    Event received;
    TaskGroup receiver;
    receiver.spawn(receive_command(channel, next_command, received));
    if (command && command->action != Action::kStopReading) {
      RIDGE_CO_TRY(channel.send_message(co_await generator.run_command(*command, received)));
    }
    co_await received.wait();
    command = std::move(next_command);
  } while (command);
  co_return Status();
}

}  // namespace

Task<Report> LoadGenerator::run_command(const Command& command, Event& stop_event) {
  if (const Status status = co_await execute(command, stop_event); !status) record_error(status.error());
  co_return std::exchange(report_, {});
}

Task<Status> LoadGenerator::execute(const Command& command, Event& stop_event) {
  if (command.action == Action::kReadContinuously) co_return co_await read_continuously(command, stop_event);
  if (command.action == Action::kLookUp) co_return co_await look_up_sample(command.files);
  RIDGE_CO_TRY(co_await prepare_directory(get_directory_path(command.files, command.owner_index)));
  if (command.action == Action::kPrepare) co_return {};
  if (command.files.shared_file_size > 0 && command.action != Action::kDelete) {
    co_return co_await process_own_records(command);
  }
  co_await process_own_files(command);
  co_return {};
}

Task<Status> LoadGenerator::prepare_directory(std::string path) {
  if (prepared_paths_.contains(path)) co_return {};
  RIDGE_CO_TRY(co_await make_directories(client_.get_namespace(), {}, path, kDirectoryMode));
  prepared_paths_.insert(std::move(path));
  co_return {};
}

Task<> LoadGenerator::process_own_files(const Command& command) {
  const FileSet& files = command.files;
  Semaphore byte_budget(command.max_byte_count);
  TaskGroup operations;
  for (uint64_t index = command.owner_index; index < get_file_count(files); index += files.client_count) {
    const uint64_t size = command.action == Action::kDelete ? 0 : get_file_size(files, index);
    co_await operations.join(command.max_operation_count - 1);
    Semaphore::Permit permit = co_await byte_budget.acquire(size);
    if (report_.error_count > 0) break;
    operations.spawn(record_operation(command.action == Action::kWrite ? write_file(files, index)
                                      : command.action == Action::kVerify
                                          ? verify_file(command, index)
                                          : remove_file(get_file_path(files, index)),
                                      get_time(), std::move(permit)));
  }
  co_await operations.join();
}

Task<Status> LoadGenerator::process_own_records(const Command& command) {
  const FileSet& files = command.files;
  const bool is_write = command.action == Action::kWrite;
  RIDGE_CO_ASSIGN(OpenFile file, co_await client_.open_file({}, get_file_path(files, 0),
                                                            is_write ? O_WRONLY | O_CREAT : O_RDONLY));
  for (const ByteRange range : list_own_records(command)) {
    RIDGE_CO_TRY(co_await (is_write ? file.write(range.begin, generate_contents(files, 0, range))
                                    : verify_range(files, 0, range)));
  }
  co_await record_operation(file.close(), get_time());
  co_return {};
}

Task<Status> LoadGenerator::look_up_sample(const FileSet& files) {
  std::uniform_int_distribution<uint64_t> file_index(0, get_file_count(files) - 1);
  const TimePoint deadline = get_time() + kMaxLookupPeriod;
  for (uint64_t count = std::min(kLookupSampleSize, get_file_count(files));
       count > 0 && get_time() < deadline; --count) {
    std::string path = get_file_path(files, file_index(get_runtime().get_random()));
    const TimePoint start_time = get_time();
    RIDGE_CO_TRY(co_await look_up_file(std::move(path)));
    record_latency(start_time);
  }
  co_return {};
}

Task<Status> LoadGenerator::read_continuously(const Command& command, Event& stop_event) {
  const FileSet& files = command.files;
  std::vector<double> weights(get_file_count(files));
  for (size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = std::pow(rank + 1, -kZipfExponent);
  std::discrete_distribution<uint64_t> popularity(weights.begin(), weights.end());
  std::exponential_distribution<double> interval_s(1 / to_seconds(command.mean_read_interval));
  auto& random = get_runtime().get_random();
  TaskGroup reads;
  // Latency counts from the scheduled time, so a delay of this process is not hidden.
  for (TimePoint time = get_time(); !co_await stop_event.wait_until(time);
       time += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(interval_s(random)))) {
    reads.spawn(record_operation(verify_range(files, popularity(random), kWholeFile), time));
  }
  co_await reads.join();
  co_return {};
}

Task<Result<InodeReply>> LoadGenerator::look_up_file(std::string path, OpenOptions open) {
  RIDGE_CO_ASSIGN(Link link, co_await client_.resolve_link({}, std::move(path)));
  co_return co_await client_.get_namespace().lookup({}, link.directory_id, std::move(link.name), open);
}

Task<Status> LoadGenerator::remove_file(std::string path) {
  RIDGE_CO_ASSIGN(Link link, co_await client_.resolve_link({}, std::move(path)));
  co_return co_await client_.get_namespace().unlink({}, link.directory_id, std::move(link.name));
}

Task<Status> LoadGenerator::rename_file(std::string old_path, std::string new_path) {
  RIDGE_CO_ASSIGN(Link source, co_await client_.resolve_link({}, std::move(old_path)));
  RIDGE_CO_ASSIGN(Link destination, co_await client_.resolve_link({}, std::move(new_path)));
  co_return co_await client_.get_namespace().rename({}, std::move(source), std::move(destination));
}

Task<Status> LoadGenerator::write_file(const FileSet& files, uint64_t file_index) {
  const ByteRange range = get_written_range(files, file_index);
  Bytes contents = generate_contents(files, file_index, range);
  const std::string path = get_file_path(files, file_index);
  if (range.size() == get_file_size(files, file_index)) {
    const std::string written_path = get_written_path(files, file_index);
    RIDGE_CO_TRY(co_await client_.put_file({}, written_path, std::move(contents)));
    if (written_path != path) RIDGE_CO_TRY(co_await rename_file(written_path, path));
    co_return {};
  }
  RIDGE_CO_ASSIGN(OpenFile file, co_await client_.open_file({}, path, O_WRONLY));
  RIDGE_CO_TRY(co_await file.write(range.begin, std::move(contents)));
  co_return co_await file.close();
}

Task<Status> LoadGenerator::verify_file(const Command& command, uint64_t file_index) {
  const Status status = co_await verify_range(command.files, file_index, kWholeFile);
  if (!command.allows_lost_files || !status.has_error_code(ErrorCode::kDataUnavailable)) co_return status;
  RIDGE_CO_ASSIGN(const InodeReply file,
                  co_await look_up_file(get_file_path(command.files, file_index), {.access = kReadAccess}));
  if (!file.layout || file.layout->chunk_counts.lost == 0) co_return status;
  ++report_.lost_file_count;
  co_return {};
}

Task<Status> LoadGenerator::verify_range(const FileSet& files, uint64_t file_index, ByteRange range) {
  RIDGE_CO_ASSIGN(const FileContents contents,
                  co_await client_.get_file({}, get_file_path(files, file_index), range));
  const uint64_t size = get_file_size(files, file_index);
  if (contents.attributes.size == size &&
      is_expected_contents(files, file_index, intersect_range(range, {0, size}), contents.data)) {
    co_return {};
  }
  ++report_.wrong_read_count;
  co_return make_error(ErrorCode::kCorrupt, "{} has the wrong size or contents",
                       get_file_path(files, file_index));
}

Task<> LoadGenerator::record_operation(Task<Status> operation, TimePoint start_time,
                                       Semaphore::Permit /*permit*/) {
  if (const Status status = co_await operation; !status) co_return record_error(status.error());
  record_latency(start_time);
}

void LoadGenerator::record_latency(TimePoint start_time) {
  report_.latencies_us.push_back(static_cast<uint32_t>((get_time() - start_time) / 1us));
}

void LoadGenerator::record_error(const Error& error) {
  if (report_.error_count++ == 0) report_.first_error = error.message;
}

Status serve_benchmark_commands(const std::string& config_path, MessageChannel& channel) {
  RIDGE_ASSIGN(ConnectionOptions connection, load_client_config(config_path));
  // Hundreds of clients start at once.
  connection.connect_timeout = 60s;
  return RealRuntime().run(
      serve_commands({.connection = std::move(connection), .unavailable_timeout = 30s}, channel));
}

}  // namespace ridge
