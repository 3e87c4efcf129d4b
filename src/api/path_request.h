#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "api/client_thread.h"
#include "ridge/ridge.h"

namespace ridge {

// Returns the calling thread's umask, or zero if none of `requests` can create a file or a directory.
uint32_t get_umask_for_requests(std::span<const ridge_request> requests);

// A ridge_request that owns its arguments, and then its result. The caller receives its base.
class PathRequest : public ridge_result {
 public:
  // Runs on the caller's thread, and takes over the duty to call `request.release_data`. An invalid request
  // fails when it is executed.
  PathRequest(const ridge_request& request, uint32_t umask) noexcept;
  PathRequest(const PathRequest&) = delete;

  // Runs on the loop thread, and fills the ridge_result.
  Task<> execute(ClientThread& thread);

  uint64_t get_input_bytes() const { return input_.size(); }
  const ByteChain& get_output() const { return output_; }
  // Thread-safe. The result's data is never null.
  std::string_view get_joined_output();

 private:
  Status import_arguments(const ridge_request& request);
  Task<Status> run_operation(ClientThread& thread);
  // `Contents` is ByteChain or FileSource.
  template <typename Contents>
  Task<Status> put_file(ClientThread& thread, const std::string& path, Contents contents);
  Task<Status> upload_file(ClientThread& thread);
  Task<Status> copy_file(ClientThread& thread);
  Task<Status> get_file(ClientThread& thread);
  Task<Status> get_attributes(ClientThread& thread);
  Task<Status> list_directory(ClientThread& thread);
  Task<Status> make_directory(ClientThread& thread);
  Task<Status> remove_entry(ClientThread& thread);
  Task<Status> rename_entry(ClientThread& thread);
  bool has_flag(uint32_t flag) const { return (request_.flags & flag) != 0; }

  ridge_request request_;  // Its pointers are not used.
  uint32_t umask_;
  std::string path_;
  std::string new_path_;
  ByteChain input_;
  Status status_;
  std::string error_text_;
  ByteChain output_;
  std::once_flag join_flag_;
  Bytes joined_output_;
  std::vector<std::string> entry_names_;
  std::vector<ridge_entry> entries_;
};

}  // namespace ridge
