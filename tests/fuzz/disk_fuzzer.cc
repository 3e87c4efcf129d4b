// The decoders of stored files. The first byte of the input selects a format. The rest is a list of edits
// to a valid file of that format, which is then loaded as at the start of a node.

#include <fuzzer/FuzzedDataProvider.h>

#include "backup/backup_file.h"
#include "fuzz/fuzz_support.h"
#include "replica/log_file.h"
#include "replica/write_list.h"
#include "storage/segment_format.h"
#include "storage/target.h"

namespace ridge {
namespace {

constexpr ShardId kShardId{1};

void assert_success(const Status& status) { RIDGE_ASSERT(status, "{}", status.error().message); }

// Each edit is near the start or the end of a block, where the formats have their headers and trailers.
Task<> edit_file(std::string path, FuzzedDataProvider& input) {
  std::string contents = *co_await read_whole_file(path);
  while (input.remaining_bytes() > 0 && !contents.empty()) {
    const size_t block_offset =
        input.ConsumeIntegralInRange<size_t>(0, contents.size() / kDiskBlockSize) * kDiskBlockSize;
    const size_t offset =
        (block_offset + input.ConsumeIntegralInRange<size_t>(0, 600) - 32) % contents.size();
    const std::string bytes = input.ConsumeRandomLengthString();
    contents.replace(offset, bytes.empty() ? std::string::npos : bytes.size(), bytes);
  }
  assert_success(co_await replace_file(std::move(path), std::move(contents)));
}

Task<> fuzz_state_file(FuzzedDataProvider& input) {
  RIDGE_ASSERT(co_await Target::open({.directory = "/target"}, 1));
  co_await edit_file("/target/superblock", input);
  std::ignore = co_await Target::open({.directory = "/target"}, 1);
}

Task<> fuzz_segment(FuzzedDataProvider& input) {
  RIDGE_ASSERT(co_await Target::open({.directory = "/target"}, 1));
  std::string contents(kDiskBlockSize, '\0');
  std::vector<storage::FooterEntry> entries;
  for (uint32_t index = 0, offset = 0; index < 3; ++index, offset += storage::get_record_size(4)) {
    storage::encode_record(storage::make_record(BlobId{index + 1}, 0, Bytes::copy_from("data")), {},
                           &contents[offset]);
    entries.push_back({BlobId{index + 1}, offset, 4});
  }
  if (input.ConsumeBool()) contents += storage::encode_footer(entries, {.offset = kDiskBlockSize}).view();
  const std::string path = "/target/00000001.segment";
  assert_success(co_await replace_file(path, contents));
  co_await edit_file(path, input);
  std::ignore = co_await Target::open({.directory = "/target"}, 1);
}

Task<> fuzz_metadata_log(FuzzedDataProvider& input) {
  LogFile log("/log");
  RIDGE_ASSERT(co_await log.replay({}));
  std::vector<GroupLogRecord> records = {
      {kShardId, {.entries = {{.term = 1, .data = Bytes::copy_from("entry")}}}}};
  assert_success(co_await log.start_segment(records));
  assert_success(co_await log.append(records));
  co_await edit_file("/log/0000000000000001.log", input);
  std::ignore = co_await LogFile("/log").replay({{kShardId, {}}});
}

Task<> fuzz_backup(FuzzedDataProvider& input) {
  std::string write_list;
  append_write(write_list, "key", "value");
  BackupWriter writer = *co_await BackupWriter::create("/backup");
  assert_success(co_await writer.write_header({.positions = {{}, {}}}));
  assert_success(co_await writer.write_keys(kShardId, Bytes::copy_from(write_list)));
  RIDGE_ASSERT(co_await writer.finish());
  co_await edit_file("/backup", input);
  std::ignore = co_await read_backup("/backup");
}

constexpr Task<> (*kTargets[])(FuzzedDataProvider&) = {fuzz_state_file, fuzz_segment, fuzz_metadata_log,
                                                       fuzz_backup};

}  // namespace
}  // namespace ridge

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  FuzzedDataProvider input(data + 1, size - 1);
  ridge::run_in_simulator([&] { return ridge::kTargets[data[0] % std::size(ridge::kTargets)](input); });
  return 0;
}
