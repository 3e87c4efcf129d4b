#include "meta/files/indexed_chunks.h"

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

constexpr size_t kStepChunkCount = RIDGE_STEP_SIZE(64);

std::vector<std::string> list_next_keys(Transaction& transaction, FileKey prefix, std::string_view cursor,
                                        size_t limit) {
  std::vector<std::string> keys;
  scan_key_suffixes(transaction, make_key(prefix), cursor,
                    [&](std::string_view key, std::string_view /*value*/) {
                      keys.emplace_back(key);
                      return keys.size() < limit;
                    });
  return keys;
}

}  // namespace

bool has_indexed_chunks(Transaction& transaction, FileKey prefix) {
  return !list_next_keys(transaction, prefix, "", 1).empty();
}

bool recheck_indexed_chunks(FileState& state, FileKey prefix, std::string& cursor) {
  const BackgroundTransaction transaction(state.leadership);
  const std::vector<std::string> keys = list_next_keys(*transaction, prefix, cursor, kStepChunkCount);
  cursor = keys.size() < kStepChunkCount ? std::string() : keys.back() + '\0';
  bool has_changed_chunk = false;
  uint64_t record_bytes = 0;
  for (std::string_view key : keys) {
    if (record_bytes >= kStepRecordBytes) {
      cursor = key;
      break;
    }
    std::optional<Inode> inode = state.find_file(*transaction, take_key_component<InodeId>(key));
    if (!inode) continue;
    FileEdit edit(state, *transaction, *inode);
    const auto index = take_key_component<ChunkIndex>(key);
    if (inode->contents.first_chunk) record_bytes += estimate_record_size(*inode->contents.first_chunk);
    if (index != 0) record_bytes += estimate_record_size(edit.load_chunk(index).value_or(Chunk()));
    edit.get_editor().recheck_chunk(index);
    if (!edit.has_changed_layout()) continue;
    has_changed_chunk = true;
    edit.finish_and_store();
  }
  return has_changed_chunk;
}

}  // namespace ridge
