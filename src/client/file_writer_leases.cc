// The part of FileWriter that separates the writes under a range lease from other changes.

#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {

bool FileWriter::has_unleased_changes() const {
  if (open_append_ || !open_chunks_.empty()) return open_lease_incarnation_ == 0;
  return !queue_.empty() && queue_.back()->lease_incarnation == 0;
}

bool FileWriter::has_leased_writes() const {
  return ((open_append_ || !open_chunks_.empty()) && open_lease_incarnation_ != 0) ||
         std::ranges::any_of(queue_, [](const auto& change) { return change->lease_incarnation != 0; });
}

void FileWriter::select_lease(WriteSource source) {
  const uint64_t incarnation = is_leased(source) && !has_unleased_changes() ? lease_incarnation_ : 0;
  if (incarnation != open_lease_incarnation_) seal_buffers();
  open_lease_incarnation_ = incarnation;
  // Every change up to this version precedes the end of the call that is being buffered.
  if (queue_.empty() && !open_append_ && open_chunks_.empty())
    lease_version_ = get_content_version(attributes_);
}

Task<> FileWriter::flush_leased_writes() {
  if (has_open_leased_append()) co_await wait_for_complete_append();
  if (open_lease_incarnation_ != 0) seal_buffers();
  uint64_t sequence = 0;
  for (const auto& change : queue_) {
    if (change->lease_incarnation != 0) sequence = change->sequence;
  }
  co_await wait_for_sequence(sequence);
}

}  // namespace ridge
