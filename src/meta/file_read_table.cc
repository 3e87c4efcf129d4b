#include "meta/file_read_table.h"

namespace ridge {

void FileReadTable::Reads::add_read(SessionId session_id, TimePoint read_time) {
  if (session_id != last_session_id) other_time = std::max(other_time, std::min(last_time, read_time));
  if (read_time < last_time) return;
  last_session_id = session_id;
  last_time = read_time;
}

void FileReadTable::record_read(InodeId inode_id, SessionId session_id, TimePoint read_time) {
  current_generation_[inode_id].add_read(session_id, read_time);
  if (current_generation_.size() < kGenerationSize) return;
  for (const auto& [evicted_id, reads] : previous_generation_) {
    evicted_reads_.add_read(reads.last_session_id, reads.last_time);
    evicted_reads_.other_time = std::max(evicted_reads_.other_time, reads.other_time);
  }
  previous_generation_ = std::exchange(current_generation_, {});
}

bool FileReadTable::has_other_reader(InodeId inode_id, SessionId session_id, TimePoint start_time) const {
  for (const auto* generation : {&current_generation_, &previous_generation_}) {
    const auto entry = generation->find(inode_id);
    if (entry != generation->end() && entry->second.get_time_without(session_id) >= start_time) return true;
  }
  return evicted_reads_.get_time_without(session_id) >= start_time;
}

}  // namespace ridge
