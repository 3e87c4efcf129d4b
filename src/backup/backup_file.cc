#include "backup/backup_file.h"

#include <filesystem>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/format_version.h"
#include "base/key_encoding.h"
#include "replica/write_list.h"
#include "rpc/message.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr std::string_view kMagic = "RidgeFS backup\r\n";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kPreambleBytes = kMagic.size() + sizeof(kFormatVersion);
constexpr size_t kFrameHeaderBytes = 3 * sizeof(uint32_t);
// Every other tag is a shard id.
constexpr uint32_t kHeaderTag = UINT32_MAX - 1;
constexpr uint32_t kEndTag = UINT32_MAX;

std::string get_temporary_path(const std::string& path) { return path + ".partial"; }

// The checksum continues that of the previous frame, so frames cannot be dropped or reordered.
uint32_t compute_frame_checksum(uint32_t tag, std::string_view payload, uint32_t previous_checksum) {
  return compute_checksum(payload, compute_checksum(make_key(tag), previous_checksum));
}

Status count_keys(const Bytes& write_list, uint64_t& key_count) {
  return visit_writes(write_list.view(), [&](auto /*key*/, auto /*value*/) { ++key_count; });
}

struct FrameReader {
  Task<Status> read_preamble() {
    RIDGE_CO_ASSIGN(const Bytes preamble, co_await file.read(0, kPreambleBytes));
    if (preamble.size() < kPreambleBytes || !preamble.view().starts_with(kMagic)) {
      co_return Error{ErrorCode::kInvalidArgument, "it is not a RidgeFS backup"};
    }
    std::string_view rest = preamble.view().substr(kMagic.size());
    if (const auto version = take_key_component<uint32_t>(rest); version != kFormatVersion) {
      co_return make_error(ErrorCode::kProtocol, "it has format version {}, but this program supports {}",
                           version, kFormatVersion);
    }
    co_return {};
  }

  Task<Status> read_frame() {
    RIDGE_CO_ASSIGN(const Bytes header, co_await file.read(offset, kFrameHeaderBytes));
    if (header.size() < kFrameHeaderBytes) co_return make_damage_error("is truncated");
    std::string_view fields = header.view();
    tag = take_key_component<uint32_t>(fields);
    const auto size = take_key_component<uint32_t>(fields);
    if (size > kMaxAttachmentSize) co_return make_damage_error("is too large");
    RIDGE_CO_ASSIGN(payload, co_await file.read(offset + kFrameHeaderBytes, size));
    if (payload.size() < size) co_return make_damage_error("is truncated");
    checksum = compute_frame_checksum(tag, payload.view(), checksum);
    if (checksum != take_key_component<uint32_t>(fields)) co_return make_damage_error("has a wrong checksum");
    offset += kFrameHeaderBytes + size;
    co_return {};
  }

  Error make_damage_error(std::string_view reason) const {
    return make_error(ErrorCode::kCorrupt, "it is damaged: the frame at offset {} {}", offset, reason);
  }

  DiskFile& file;
  uint64_t offset = kPreambleBytes;
  uint32_t checksum = 0;
  uint32_t tag = 0;
  Bytes payload;
};

Task<Result<BackupSummary>> read_frames(DiskFile& file, const BackupVisitor& visitor) {
  FrameReader reader{file};
  RIDGE_CO_TRY(co_await reader.read_preamble());
  RIDGE_CO_TRY(co_await reader.read_frame());
  BackupSummary summary;
  RIDGE_CO_ASSIGN(summary.header, decode<BackupHeader>(reader.payload.view()));
  RIDGE_CO_TRY(check_format_version("its cluster", summary.header.format_version));
  const size_t group_count = summary.header.positions.size();
  if (reader.tag != kHeaderTag || group_count < 2 || group_count > kMaxShardCount + 1) {
    co_return reader.make_damage_error("does not follow a valid header");
  }
  while (true) {
    RIDGE_CO_TRY(co_await reader.read_frame());
    if (reader.tag == kEndTag) break;
    if (reader.tag >= group_count) co_return reader.make_damage_error("follows one of an unknown group");
    RIDGE_CO_TRY(count_keys(reader.payload, summary.key_count));
    if (visitor) co_await visitor(ShardId{reader.tag}, reader.payload);
  }
  summary.size_bytes = reader.offset;
  co_return summary;
}

// Removes the file of an interrupted backup. Fails if a running one has it.
Task<Status> remove_abandoned_file(std::filesystem::path path) {
  FileSystem& file_system = get_runtime().get_file_system();
  const auto file = co_await file_system.open(path, {.should_lock = true});
  if (file.has_error_code(ErrorCode::kNotFound)) co_return {};
  RIDGE_CO_TRY(file);
  RIDGE_CO_ASSIGN(const auto locked_identity, (*file)->get_identity());
  const std::string directory = path.has_parent_path() ? path.parent_path() : ".";
  RIDGE_CO_ASSIGN(const auto identity, co_await file_system.get_identity(directory, path.filename()));
  if (identity == locked_identity) RIDGE_CO_TRY(co_await file_system.remove(path));
  co_return {};
}

}  // namespace

Task<Result<BackupWriter>> BackupWriter::create(std::string path) {
  FileSystem& file_system = get_runtime().get_file_system();
  const auto existing_file = co_await file_system.open(path, {});
  if (existing_file) co_return make_error(ErrorCode::kAlreadyExists, "{} already exists", path);
  if (!existing_file.has_error_code(ErrorCode::kNotFound)) co_return existing_file.error();
  RIDGE_CO_TRY(co_await remove_abandoned_file(get_temporary_path(path)));
  BackupWriter writer;
  RIDGE_CO_ASSIGN(writer.file_, co_await file_system.open(
                                    get_temporary_path(path),
                                    {.should_create = true, .should_lock = true, .is_exclusive = true}));
  writer.path_ = std::move(path);
  co_return writer;
}

Task<Status> BackupWriter::write_frame(uint32_t tag, Bytes payload) {
  previous_checksum_ = compute_frame_checksum(tag, payload.view(), previous_checksum_);
  ByteChain frame(
      Bytes::take_string(make_key(tag, static_cast<uint32_t>(payload.size()), previous_checksum_)));
  frame.append(std::move(payload));
  const uint64_t offset = std::exchange(summary_.size_bytes, summary_.size_bytes + frame.size());
  return file_->write(offset, std::move(frame));
}

Task<Status> BackupWriter::write_header(BackupHeader header) {
  RIDGE_CO_TRY(co_await file_->write(0, Bytes::take_string(make_key(kMagic, kFormatVersion))));
  header.are_permissions_logged = true;
  summary_ = {.header = std::move(header), .size_bytes = kPreambleBytes};
  co_return co_await write_frame(kHeaderTag, Bytes::take_string(encode(summary_.header)));
}

Task<Status> BackupWriter::write_keys(ShardId shard_id, Bytes write_list) {
  RIDGE_CO_TRY(count_keys(write_list, summary_.key_count));
  co_return co_await write_frame(to_integer(shard_id), std::move(write_list));
}

Task<Result<BackupSummary>> BackupWriter::finish(BackupVerifier verify_file) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_TRY(co_await write_frame(kEndTag, {}));
  RIDGE_CO_TRY(co_await file_->sync());
  if (verify_file) RIDGE_CO_TRY(co_await verify_file(get_temporary_path(path_)));
  RIDGE_CO_TRY(co_await file_system.rename(get_temporary_path(path_), path_));
  is_renamed_ = true;
  const std::filesystem::path directory = std::filesystem::path(path_).parent_path();
  RIDGE_CO_TRY(co_await file_system.sync_directory(directory.empty() ? "." : directory.string()));
  co_return summary_;
}

Task<Status> BackupWriter::discard() {
  return get_runtime().get_file_system().remove(is_renamed_ ? path_ : get_temporary_path(path_));
}

Task<Result<BackupSummary>> read_backup(std::string path, BackupVisitor visitor) {
  RIDGE_CO_ASSIGN(const auto file, co_await get_runtime().get_file_system().open(path, {}));
  Result<BackupSummary> summary = co_await read_frames(*file, visitor);
  if (!summary) co_return add_context(summary.error(), "cannot read " + path);
  co_return summary;
}

}  // namespace ridge
