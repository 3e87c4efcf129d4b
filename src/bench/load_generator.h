#pragma once

#include <set>
#include <string>

#include "bench/commands.h"
#include "client/client.h"
#include "runtime/synchronization.h"

namespace ridge {

// Carries out the commands of one benchmark client. Like the APIs, each call resolves an absolute path.
class LoadGenerator {
 public:
  explicit LoadGenerator(Client& client) : client_(client) {}

  // `stop_event` ends Action::kReadContinuously.
  Task<Report> run_command(const Command& command, Event& stop_event);

 private:
  Task<Status> execute(const Command& command, Event& stop_event);
  Task<Status> prepare_directory(std::string path);
  Task<> process_own_files(const Command& command);
  Task<Status> process_own_records(const Command& command);
  Task<Status> look_up_sample(const FileSet& files);
  Task<Status> read_continuously(const Command& command, Event& stop_event);

  Task<Result<InodeReply>> look_up_file(std::string path, OpenOptions open = {});
  Task<Status> remove_file(std::string path);
  Task<Status> rename_file(std::string old_path, std::string new_path);
  Task<Status> write_file(const FileSet& files, uint64_t file_index);
  Task<Status> verify_file(const Command& command, uint64_t file_index);
  Task<Status> verify_range(const FileSet& files, uint64_t file_index, ByteRange range);
  // Runs `operation` and adds its latency since `start_time`, or its error, to the report.
  Task<> record_operation(Task<Status> operation, TimePoint start_time, Semaphore::Permit permit = {});
  void record_latency(TimePoint start_time);
  void record_error(const Error& error);

  Client& client_;
  std::set<std::string> prepared_paths_;
  Report report_;
};

// The main function of a client process: runs the commands from `channel` until it closes.
Status serve_benchmark_commands(const std::string& config_path, MessageChannel& channel);

}  // namespace ridge
