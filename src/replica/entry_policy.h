#pragma once

namespace ridge {

// A LeaderService may also derive from this class, to choose how its log entries are made. Otherwise its
// functions count as false.
class EntryPolicy {
 public:
  virtual ~EntryPolicy() = default;

  // True if every member of the group reads compressed write lists.
  virtual bool may_compress_entries() const = 0;
};

}  // namespace ridge
