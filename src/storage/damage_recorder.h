#pragma once

#include <functional>

#include "storage/engine.h"

namespace ridge::storage {

// Makes the damage that a target has found durable before a reply reports it, so that no restart turns a blob
// that was reported as damaged into an intact one.
class DamageRecorder {
 public:
  // Has the root group commit TargetStatus::unrecorded_blob_ids, and returns the list that it has then.
  using RootRecorder = std::function<Task<Result<std::vector<BlobId>>>()>;

  explicit DamageRecorder(Engine& engine) : engine_(engine) {}

  void set_root_recorder(RootRecorder recorder) { record_in_root_ = std::move(recorder); }
  // Returns TargetStatus::unrecorded_blob_ids.
  std::vector<BlobId> list_unrecorded_blobs() const;
  // Succeeds once the disk or the root group has all damage that was found before the call. Otherwise kIo.
  Task<Status> wait_for_record();

 private:
  Task<> record_in_root();

  Engine& engine_;
  RootRecorder record_in_root_;
  uint64_t root_version_ = 0;  // The version of Engine::damage_file that the root group has.
  Semaphore root_mutex_{1};
};

}  // namespace ridge::storage
