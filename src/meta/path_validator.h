#pragma once

#include <span>

#include "meta/shard.h"

namespace ridge {

// What a shard's requests need to check Credentials::assumed_path.
class PathValidator {
 public:
  // False if load_path() has work to do.
  virtual bool is_path_loaded(std::span<const PathStep> path) const = 0;
  // Fetches what validate_path() needs. It has a timeout, and a failure only makes the validation fail.
  virtual Task<> load_path(std::span<const PathStep> path) = 0;
  // Returns kStalePath unless each step is known to be current, and the caller may search it.
  virtual Status validate_path(RequestContext& context, std::span<const PathStep> path) = 0;

 protected:
  ~PathValidator() = default;
};

}  // namespace ridge
