#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <string>

#include "protocol/namespace_types.h"
#include "runtime/synchronization.h"

namespace ridge {

// The names that this client has created under an exclusive lease, and whose requests have not finished.
class DeferredCreates {
 public:
  // `expedite` makes the owner send the request soon. It must not call this object.
  void add_name(const Link& link, std::function<void()> expedite);
  // Call it when the request has succeeded or failed.
  void remove_name(const Link& link);

  bool has_name(InodeId directory_id, const std::string& name) const;
  bool has_directory(InodeId directory_id) const { return directories_.contains(directory_id); }
  // These expedite the creates, and wait until they have finished.
  Task<> finish_name(InodeId directory_id, std::string name);
  Task<> finish_directory(InodeId directory_id);

 private:
  absl::btree_map<InodeId, absl::btree_map<std::string, std::function<void()>>> directories_;
  Condition name_removed_;
};

}  // namespace ridge
