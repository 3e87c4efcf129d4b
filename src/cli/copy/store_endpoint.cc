#include <sys/stat.h>

#include "cli/copy/endpoint.h"
#include "cli/operands.h"
#include "client/client_context.h"
#include "protocol/file_messages.h"

namespace ridge {
namespace {

// A stream that ends within this size needs no unnamed file.
constexpr uint64_t kMaxBufferedStreamBytes = 4 * kChunkSize;

class StoreSourceFile final : public SourceFile {
 public:
  StoreSourceFile(OpenFile file, const Attributes& attributes)
      : SourceFile(attributes.size, attributes.allocated_bytes < attributes.size),
        file_(std::move(file)),
        generation_(attributes.data_generation) {}

 private:
  Task<Result<std::optional<ByteChain>>> read_bytes(ByteRange range) override {
    RIDGE_CO_ASSIGN(ByteChain data, co_await file_.read_generation(range, generation_));
    co_return std::move(data);
  }

  Task<Result<std::optional<ByteRange>>> seek_data(uint64_t offset) override {
    RIDGE_CO_ASSIGN(const std::optional<uint64_t> begin, co_await file_.seek(offset, SeekTarget::kData));
    std::optional<uint64_t> end;
    if (begin) {
      RIDGE_CO_ASSIGN(end, co_await file_.seek(*begin, SeekTarget::kHole));
    }
    // A read at the end of the file checks the generation without transferring data.
    RIDGE_CO_TRY(co_await file_.read_generation({get_size(), get_size() + 1}, generation_));
    co_return end ? std::optional(ByteRange{*begin, *end}) : std::nullopt;
  }

  OpenFile file_;
  std::optional<uint64_t> generation_;
};

bool is_change_applied(const AttributeChange& change, const Attributes& attributes) {
  const auto has_acl = [&](const std::optional<std::string>& value, const char* name) {
    return !value || value == encode_acl_xattr(find_acl(get_permissions(attributes), name));
  };
  return change.mode.value_or(attributes.mode) == attributes.mode &&
         change.user_id.value_or(attributes.user_id) == attributes.user_id &&
         change.group_id.value_or(attributes.group_id) == attributes.group_id &&
         (!change.modification_time || change.modification_time->time == attributes.modification_time) &&
         has_acl(change.access_acl, kAccessAclName) && has_acl(change.default_acl, kDefaultAclName);
}

// True if `existing` may grant an access that the file does not grant after `change`.
bool has_wider_permissions(const Attributes& existing, const AttributeChange& change, uint32_t caller_id) {
  if (existing.user_id != caller_id && existing.user_id != change.user_id.value_or(existing.user_id))
    return true;
  const uint32_t shared_bits = existing.mode & (S_IRWXG | S_IRWXO);
  return (shared_bits & ~change.mode.value_or(existing.mode)) != 0 ||
         (shared_bits != 0 && !is_change_applied({.group_id = change.group_id}, existing)) ||
         (shared_bits != 0 && (!existing.acl_entries.empty() || !change.access_acl.value_or("").empty()) &&
          !is_change_applied({.access_acl = change.access_acl}, existing));
}

// Makes the replacement of `existing` keep the attributes that `target` does not set.
void inherit_permissions(const Attributes& existing, TargetAttributes& target) {
  if (!target.changes.empty() && target.changes.front().user_id) return;
  AttributeChange change{.mode = existing.mode & ACCESSPERMS,
                         .access_acl = encode_acl_xattr(find_acl(get_permissions(existing), kAccessAclName))};
  if (target.changes.empty())
    target.changes = {{.mode = existing.mode & S_IRWXU}};  // For another group.
  else
    change = target.changes.front();
  change.group_id = existing.group_id;
  target.changes.insert(target.changes.begin(), change);
  change.user_id = existing.user_id;
  target.changes.insert(target.changes.begin(), change);
}

class StoreEndpoint final : public Endpoint {
 public:
  StoreEndpoint(Session& session, PathResolver& resolver, bool should_apply_umask)
      : client_(session.get_client()),
        names_(session.get_namespace()),
        credentials_(session.get_credentials()),
        resolver_(resolver) {
    if (!should_apply_umask) credentials_.umask = 0;
  }

  Task<Result<CopyNode>> get_node(std::string path, SymlinkMode symlink_mode) override {
    RIDGE_CO_ASSIGN(StoreEntry entry, co_await resolver_.resolve_entry(path, symlink_mode));
    if (entry.attributes.type == FileType::kDirectory) client_.add_policy_hint(entry.attributes);
    co_return CopyNode{{std::move(path), std::move(entry.link)}, entry.attributes};
  }

  Task<Result<CopyNode>> get_entry(CopyLocation location) override {
    RIDGE_CO_ASSIGN(const Link link, co_await resolve_location(location));
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await names_.lookup(credentials_, link.directory_id, link.name));
    if (reply.attributes.type == FileType::kDirectory) client_.add_policy_hint(reply.attributes);
    co_return CopyNode{std::move(location), reply.attributes};
  }

  Task<Status> list_directory(const CopyNode& directory, NodeVisitor visitor) override {
    const InodeId directory_id = directory.attributes.inode_id;
    for (DirectoryCursor cursor = 0; cursor != kEndCursor;) {
      RIDGE_CO_ASSIGN(const DirectoryPage page,
                      co_await names_.read_directory(credentials_, directory_id, cursor,
                                                     /*should_include_attributes=*/true));
      for (const DirectoryEntry& entry : page.entries) {
        const CopyLocation location{join_path(directory.location.path, entry.name),
                                    {directory_id, entry.name}};
        if (!co_await visitor(location, CopyNode{location, *entry.attributes})) co_return {};
      }
      cursor = page.next_cursor;
    }
    co_return {};
  }

  Task<Result<std::string>> read_symlink(const CopyNode& symlink) override {
    RIDGE_CO_ASSIGN(InodeReply reply, co_await names_.get_inode(credentials_, symlink.attributes.inode_id));
    co_return std::move(reply.symlink_target);
  }

  Task<Result<std::vector<Xattr>>> read_xattrs(const CopyNode& node) override {
    const InodeId inode_id = node.attributes.inode_id;
    RIDGE_CO_ASSIGN(const std::vector<std::string> names,
                    co_await names_.list_xattrs(credentials_, inode_id));
    std::vector<Xattr> xattrs;
    for (const std::string& name : names) {
      if (!is_copied_xattr(name)) continue;
      RIDGE_CO_ASSIGN(std::string value, co_await names_.get_xattr(credentials_, inode_id, name));
      xattrs.push_back({name, std::move(value)});
    }
    co_return xattrs;
  }

  Task<Result<SourceContents>> open_source(const CopyNode& node) override {
    if (node.attributes.size <= kChunkSize) {
      Result<FileContents> contents =
          co_await client_.get_file(credentials_, node.location.link, {0, kChunkSize});
      if (contents && contents->attributes.size <= kChunkSize)
        co_return SourceContents{.data = std::move(contents->data),
                                 .node = {.attributes = contents->attributes}};
      if (!contents && !contents.has_error_code(ErrorCode::kSymlinkLoop)) co_return contents.error();
    }
    RIDGE_CO_ASSIGN(OpenFile file,
                    co_await client_.open_file(credentials_, node.attributes.inode_id, O_RDONLY));
    const Attributes attributes = file.get_cached_attributes();
    co_return SourceContents{.file = std::make_unique<StoreSourceFile>(std::move(file), attributes),
                             .node = {.attributes = attributes}};
  }

  Task<Result<std::optional<CopyNode>>> write_file(CopyLocation location, SourceContents contents,
                                                   TargetAttributes target) override {
    RIDGE_CO_ASSIGN(Link link, co_await resolve_location(location));
    if (contents.file != nullptr && contents.file->is_stream())
      RIDGE_CO_TRY(co_await buffer_stream(contents));
    Result<Attributes> attributes = co_await write_entry(link, contents, target);
    if (target.should_follow_symlink && attributes.has_error_code(ErrorCode::kSymlinkLoop)) {
      RIDGE_CO_ASSIGN(link, co_await resolve_parent(names_, credentials_, link.name, SymlinkMode::kFollow,
                                                    link.directory_id));
      attributes = co_await write_entry(link, contents, target);
    }
    RIDGE_CO_TRY(attributes);
    co_return std::optional(CopyNode{std::move(location), *attributes});
  }

  Task<Result<CopyNode>> make_directory(CopyLocation location, uint32_t mode) override {
    RIDGE_CO_ASSIGN(const Link link, co_await resolve_location(location));
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await names_.make_directory(credentials_, link.directory_id, link.name, mode));
    client_.add_policy_hint(reply.attributes);
    co_return CopyNode{std::move(location), reply.attributes};
  }

  Task<Result<CopyNode>> make_special_file(CopyLocation location, Attributes source,
                                           std::string symlink_target, TargetAttributes target) override {
    RIDGE_CO_ASSIGN(Link link, co_await resolve_location(location));
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await names_.create({.header = {.credentials = credentials_},
                                            .directory_id = link.directory_id,
                                            .name = std::move(link.name),
                                            .create_mode = target.should_overwrite ? CreateMode::kReplace
                                                                                   : CreateMode::kExclusive,
                                            .type = source.type,
                                            .mode = source.type == FileType::kSymlink ? 0777 : target.mode,
                                            .symlink_target = std::move(symlink_target),
                                            .device_number = source.device_number,
                                            .modification_time = target.modification_time}));
    RIDGE_CO_TRY(co_await set_attributes(reply.attributes, target));
    co_return CopyNode{std::move(location), reply.attributes};
  }

  Task<Status> make_link(const CopyNode& file, CopyLocation location, bool should_overwrite) override {
    RIDGE_CO_ASSIGN(const Link link, co_await resolve_location(location));
    RIDGE_CO_TRY(co_await names_.link(credentials_, file.attributes.inode_id, link.directory_id, link.name,
                                      should_overwrite));
    co_return {};
  }

  Task<Status> set_directory_attributes(const CopyNode& directory, TargetAttributes target) override {
    // Its entries have changed its time.
    Attributes attributes = directory.attributes;
    attributes.modification_time = WallTime::min();
    co_return co_await set_attributes(attributes, target);
  }

  // Each change is durable when its request returns.
  Task<Status> sync() override { co_return {}; }

 private:
  Task<Result<Link>> resolve_location(const CopyLocation& location) {
    if (!location.link.name.empty()) co_return location.link;
    co_return co_await resolver_.resolve_link(location.path);
  }

  Task<Status> set_attributes(const Attributes& attributes, const TargetAttributes& target) {
    for (const auto& [name, value] : target.xattrs)
      RIDGE_CO_TRY(co_await names_.set_xattr(credentials_, attributes.inode_id, name, value));
    Result<Attributes> result;
    for (const AttributeChange& change : target.changes) {
      if (is_change_applied(change, attributes)) co_return {};
      result = co_await client_.set_attributes(credentials_, attributes.inode_id, change);
      if (!result.has_error_code(ErrorCode::kNotPermitted)) break;
    }
    RIDGE_CO_TRY(result);
    co_return {};
  }

  // Moves the start of the stream to `contents.data`, and resets `contents.file` if that is all of it.
  static Task<Status> buffer_stream(SourceContents& contents) {
    while (contents.data.size() < kMaxBufferedStreamBytes) {
      RIDGE_CO_ASSIGN(const FileExtent extent, co_await contents.file->read_next_extent());
      contents.data.append(extent.data);
      if (!extent.data.empty()) continue;
      contents.file.reset();
      break;
    }
    co_return {};
  }

  // An existing file keeps its inode, unless that would change another name's contents or expose the new
  // ones.
  Task<Result<Attributes>> write_entry(const Link& link, SourceContents& contents,
                                       const TargetAttributes& target) {
    PutOptions options{
        .create_mode = target.should_overwrite ? CreateMode::kOpenExisting : CreateMode::kExclusive,
        .mode = target.mode,
        .modification_time = target.modification_time};
    const bool may_replace =
        !target.should_follow_symlink || !target.should_update_hard_links || !target.changes.empty();
    if (target.should_overwrite && may_replace) {
      Result<InodeReply> existing = Error{ErrorCode::kNotFound, {}};
      if (!target.is_in_new_directory)
        existing = co_await names_.lookup(credentials_, link.directory_id, link.name);
      if (!existing && !existing.has_error_code(ErrorCode::kNotFound)) co_return existing.error();
      if (!existing || (existing->attributes.type == FileType::kSymlink && !target.should_follow_symlink))
        options.create_mode = CreateMode::kReplace;
      else if (must_replace(existing->attributes, target))
        co_return co_await replace_file(link, existing->attributes, contents, target);
    }
    RIDGE_CO_ASSIGN(Attributes attributes, co_await store_contents(link, contents, options));
    RIDGE_CO_TRY(co_await set_attributes(attributes, target));
    co_return attributes;
  }

  bool must_replace(const Attributes& existing, const TargetAttributes& target) const {
    return existing.type == FileType::kRegular &&
           ((existing.link_count > 1 && !target.should_update_hard_links) ||
            (!target.changes.empty() &&
             has_wider_permissions(existing, target.changes.front(), credentials_.user_id)));
  }

  // The new file gets the name only when it has all of its attributes.
  Task<Result<Attributes>> replace_file(const Link& link, const Attributes& existing,
                                        SourceContents& contents, TargetAttributes target) {
    RIDGE_CO_TRY(co_await names_.get_inode(credentials_, existing.inode_id, {.access = kWriteAccess}));
    inherit_permissions(existing, target);
    const PutOptions options{.create_mode = CreateMode::kReplace, .mode = S_IRUSR | S_IWUSR};
    RIDGE_CO_ASSIGN(OpenFile file, co_await client_.create_unnamed_file(credentials_, link, options));
    RIDGE_CO_TRY(co_await write_extents(file, contents));
    RIDGE_CO_TRY(co_await file.sync());
    RIDGE_CO_TRY(co_await set_attributes(file.get_cached_attributes(), target));
    RIDGE_CO_ASSIGN(Attributes attributes, co_await file.publish());
    RIDGE_CO_TRY(co_await file.close());
    co_return attributes;
  }

  Task<Result<Attributes>> store_contents(const Link& link, SourceContents& contents,
                                          const PutOptions& options) {
    SourceFile* const source = contents.file.get();
    if (source == nullptr) co_return co_await client_.put_file(credentials_, link, contents.data, options);

    // A put is atomic and keeps an existing inode, but needs the size, and reads each chunk with data whole.
    Result<InodeReply> existing = Error{ErrorCode::kNotFound, {}};
    if (options.create_mode != CreateMode::kReplace)
      existing = co_await names_.lookup_entry(credentials_, link.directory_id, link.name);
    if (!existing && !existing.has_error_code(ErrorCode::kNotFound)) co_return existing.error();
    if (existing && options.create_mode == CreateMode::kExclusive)
      co_return make_error(ErrorCode::kAlreadyExists, "the name already exists");
    if (!source->is_stream() && (existing || !source->is_sparse())) {
      FileSource file_source{source->get_size(), std::bind_front(&SourceFile::read_range, source)};
      file_source.is_sparse = source->is_sparse();
      RIDGE_CO_ASSIGN(file_source.data_chunk_indexes,
                      co_await source->list_data_chunks(kMaxCommitChunkCount));
      co_return co_await client_.put_file(credentials_, link, file_source, options);
    }
    // The unnamed file of an existing one is only a buffer, from which a put then reads.
    if (existing) {
      RIDGE_CO_TRY(require_regular_file(existing->attributes));
      RIDGE_CO_TRY(
          co_await names_.get_inode(credentials_, existing->attributes.inode_id, {.access = kWriteAccess}));
    }
    RIDGE_CO_ASSIGN(OpenFile file, co_await client_.create_unnamed_file(credentials_, link, options));
    RIDGE_CO_TRY(co_await write_extents(file, contents));
    if (existing) {
      RIDGE_CO_TRY(co_await file.sync());
      const auto read_range = [&](ByteRange range) { return file.read(range.begin, range.size()); };
      co_return co_await client_.put_file(credentials_, link, FileSource{source->get_size(), read_range},
                                          options);
    }
    RIDGE_CO_TRY(co_await file.publish());
    RIDGE_CO_TRY(co_await file.close());
    co_return file.get_cached_attributes();
  }

  static Task<Status> write_extents(OpenFile& file, SourceContents& contents) {
    uint64_t written_end = contents.data.size();
    if (written_end > 0) RIDGE_CO_TRY(co_await file.write(0, std::move(contents.data)));
    if (contents.file == nullptr) co_return {};
    while (true) {
      RIDGE_CO_ASSIGN(FileExtent extent, co_await contents.file->read_next_extent());
      if (extent.data.empty()) break;
      written_end = extent.offset + extent.data.size();
      RIDGE_CO_TRY(co_await file.write(extent.offset, std::move(extent.data)));
    }
    if (written_end == contents.file->get_size()) co_return {};
    co_return co_await file.truncate(contents.file->get_size());
  }

  Client& client_;
  NamespaceClient& names_;
  Credentials credentials_;
  PathResolver& resolver_;
};

}  // namespace

std::unique_ptr<Endpoint> make_store_endpoint(Session& session, PathResolver& resolver,
                                              bool should_apply_umask) {
  return std::make_unique<StoreEndpoint>(session, resolver, should_apply_umask);
}

}  // namespace ridge
