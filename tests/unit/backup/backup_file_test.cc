#include "backup/backup_file.h"

#include "replica/write_list.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

Task<Result<BackupSummary>> write_backup(std::string path) {
  std::string list;
  append_write(list, "key", "value");
  RIDGE_CO_ASSIGN(BackupWriter writer, co_await BackupWriter::create(std::move(path)));
  RIDGE_CO_TRY(co_await writer.write_header({.cluster_id = 7, .positions = {{1, 2}, {3, 4}}}));
  RIDGE_CO_TRY(co_await writer.write_keys(ShardId{0}, Bytes::copy_from(list)));
  RIDGE_CO_TRY(co_await writer.write_keys(ShardId{1}, Bytes::copy_from(list)));
  co_return co_await writer.finish();
}

SIMULATION_TEST(BackupFile, DetectsEveryTruncationAndChangedByte) {
  CO_ASSERT_ASSIGN(const BackupSummary written, co_await write_backup("/backup"));
  CO_ASSERT_ASSIGN(const BackupSummary summary, co_await read_backup("/backup"));
  CO_ASSERT_ASSIGN(const std::string contents, co_await read_whole_file("/backup"));
  EXPECT_EQ(summary.header.positions, written.header.positions);
  EXPECT_EQ(summary.key_count, 2);
  EXPECT_EQ(summary.size_bytes, contents.size());
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string changed_contents = contents;
    changed_contents[offset] ^= 1;
    CO_ASSERT_OK(co_await replace_file("/changed", changed_contents));
    EXPECT_FALSE(co_await read_backup("/changed")) << "offset " << offset;
    CO_ASSERT_OK(co_await replace_file("/truncated", contents.substr(0, offset)));
    EXPECT_FALSE(co_await read_backup("/truncated")) << "offset " << offset;
  }
}

Task<Result<BackupSummary>> fail_later_syncs(std::string /*path*/) {
  get_simulator().get_host("test").get_disk().set_conditions({.sync_error_probability = 1});
  co_return BackupSummary();
}

SIMULATION_TEST(BackupFile, DiscardRemovesTheFileAfterAFailedDirectorySync) {
  CO_ASSERT_ASSIGN(BackupWriter writer, co_await BackupWriter::create("/backup"));
  EXPECT_ERROR(co_await writer.finish(fail_later_syncs), ErrorCode::kIo);
  EXPECT_OK(co_await writer.discard());
  EXPECT_ERROR(co_await read_whole_file("/backup"), ErrorCode::kNotFound);
}

SIMULATION_TEST(BackupFile, RefusesExistingFile) {
  CO_ASSERT_OK(co_await replace_file("/backup", "other"));
  EXPECT_ERROR(co_await write_backup("/backup"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(*co_await read_whole_file("/backup"), "other");
}

}  // namespace
}  // namespace ridge
