#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/synchronization.h"

namespace ridge {

// The revoked keys that a metadata thread refuses before it has reached the root group.
class RevocationFile {
 public:
  explicit RevocationFile(std::string path) : path_(std::move(path)) {}

  // A missing file has no keys.
  Task<Status> load_keys();
  // Returns once the file durably includes `key_ids`.
  Task<Status> add_keys(std::vector<uint64_t> key_ids);
  const std::vector<uint64_t>& get_key_ids() const { return key_ids_; }

 private:
  std::string path_;
  std::vector<uint64_t> key_ids_;  // Sorted.
  Semaphore write_mutex_{1};
};

}  // namespace ridge
