#include "cli/copy/copier.h"

#include <sys/stat.h>

#include <algorithm>

#include "api/mount_table.h"
#include "api/symlink_referents.h"
#include "cli/copy/target_attributes.h"
#include "client/namespace/directory_times.h"

namespace ridge {
namespace {

// Bounds the file contents in memory. A file that is read in pieces counts as kLargeFileBytes.
constexpr uint64_t kMaxBufferedBytes = 384 * kMiB;
constexpr uint64_t kLargeFileBytes = 4 * kChunkSize;
// Further directories are copied depth first, by the task that found them.
constexpr uint64_t kMaxConcurrentDirectoryCount = 256;
constexpr uint64_t kOperandPermitCount = UINT32_MAX;
constexpr uint32_t kOwnerPermissions = 0700;
constexpr uint32_t kSharedReadPermissions = 0055;

// A path in the local file system or the store.
struct EndpointPath {
  Endpoint* endpoint = nullptr;
  std::string path;
};

// One source, and where it goes.
struct CopyItem {
  Endpoint* endpoint = nullptr;
  CopyNode source;
  CopyLocation target;
  const CopyNode* target_directory = nullptr;  // Null if `target` is the destination operand.
  const CopyItem* parent = nullptr;            // Null for an operand.
  bool is_sole_operand = false;
  bool is_in_new_directory = false;
};

// A source with several names.
struct LinkedFile {
  Semaphore mutex{1};
  uint32_t name_count = 0;  // Found so far.
  std::optional<CopyNode> copy;
};

Status ignore_path_error(const Error& error) { return is_path_error(error) ? Status() : error; }

class Copier {
 public:
  Copier(FileBatch& batch, const CopyArguments& arguments)
      : batch_(batch),
        arguments_(arguments),
        local_(make_local_endpoint()),
        store_(make_store_endpoint(batch.get_session(), batch.get_resolver(), !arguments.should_preserve)) {}

  Task<Status> run() {
    if (Result<MountTable> table = MountTable::load()) mount_table_ = std::move(*table);
    RIDGE_CO_TRY(co_await resolve_destination());
    RIDGE_CO_TRY(co_await batch_.visit_operands(std::bind_front(&Copier::copy_operand, this)));
    co_return co_await destination_.endpoint->sync();
  }

 private:
  EndpointPath get_endpoint_path(const Operand& operand) const {
    return operand.has_store_prefix() ? EndpointPath{store_.get(), operand.store_path}
                                      : EndpointPath{local_.get(), operand.text};
  }

  // Gives the same result for a path in the store and for that path through a mount.
  Task<Result<EndpointPath>> find_underlying_path(const Operand& operand) {
    if (operand.has_store_prefix() || operand.store_path.empty()) co_return get_endpoint_path(operand);
    if (operand.error && is_outage(*operand.error)) co_return *operand.error;
    const Result<StoreEntry> entry = co_await batch_.find_entry(operand, SymlinkMode::kFollow);
    if (entry) co_return EndpointPath{store_.get(), entry->path};
    if (!operand.error && !is_path_error(entry.error())) co_return entry.error();
    co_return entry.has_error_code(ErrorCode::kNotFound) ? EndpointPath{store_.get(), operand.store_path}
                                                         : get_endpoint_path(operand);
  }

  std::string format_path(const Endpoint* endpoint, std::string_view path) const {
    return fmt::format("{}{}", endpoint == store_.get() ? kStorePrefix : "", path);
  }

  Task<Status> resolve_destination() {
    const Operand operand = co_await batch_.parse_operand(arguments_.destination);
    destination_ = get_endpoint_path(operand);
    const Result<CopyNode> node =
        co_await destination_.endpoint->get_node(destination_.path, SymlinkMode::kFollow);
    const bool is_directory = node && node->attributes.type == FileType::kDirectory;
    if (is_directory && !arguments_.is_destination_exact) destination_directory_ = *node;
    if (!destination_directory_ && (arguments_.paths.size() != 1 || !arguments_.list_path.empty())) {
      co_return make_error(ErrorCode::kNotDirectory,
                           "the destination of several sources must be a directory: {}",
                           node ? operand.text : node.error().message);
    }
    if (!node && !node.has_error_code(ErrorCode::kNotFound)) {
      destination_status_ = node.error();
    } else if (arguments_.is_recursive) {
      destination_status_ = co_await find_destination_ancestors(operand, is_directory);
    }
    co_return {};
  }

  Task<Status> find_destination_ancestors(const Operand& operand, bool is_directory) {
    RIDGE_CO_ASSIGN(EndpointPath destination, co_await find_underlying_path(operand));
    ancestor_endpoint_ = destination.endpoint;
    std::string& path = destination.path;
    if (!is_directory) path = get_parent_prefix(path) + ".";
    for (;; path += "/..") {
      const Result<CopyNode> node = co_await ancestor_endpoint_->get_node(path, SymlinkMode::kFollow);
      if (!node) co_return ignore_path_error(node.error());
      if (!destination_ancestors_.empty() && node->is_same_file(destination_ancestors_.back())) co_return {};
      destination_ancestors_.push_back(*node);
    }
  }

  Task<Status> check_not_into_itself(const Operand& operand) {
    if (operand.error && !operand.store_path.empty() && ancestor_endpoint_ == store_.get())
      co_return *operand.error;
    RIDGE_CO_ASSIGN(const EndpointPath source, co_await find_underlying_path(operand));
    if (source.endpoint != ancestor_endpoint_) co_return {};
    RIDGE_CO_ASSIGN(const CopyNode node,
                    co_await source.endpoint->get_node(source.path, SymlinkMode::kFollow));
    if (std::ranges::none_of(destination_ancestors_, std::bind_front(&CopyNode::is_same_file, &node)))
      co_return {};
    co_return make_into_itself_error();
  }

  // A mount below an operand can show a directory that this copy is filling.
  Task<Status> check_not_target_ancestor(const CopyItem& item) {
    for (const CopyItem* level = &item; level != nullptr; level = level->parent) {
      const CopyNode* const directory = level->target_directory;
      if (directory == nullptr || directory->attributes.inode_id != item.source.attributes.inode_id) continue;
      if (item.endpoint == destination_.endpoint && directory->is_same_file(item.source))
        co_return make_into_itself_error();
      if (co_await is_in_own_store(item.endpoint, item.source) &&
          co_await is_in_own_store(destination_.endpoint, *directory))
        co_return make_into_itself_error();
    }
    co_return {};
  }

  Error make_into_itself_error() const {
    return make_error(ErrorCode::kRefused, "cannot copy a directory into itself, {}", arguments_.destination);
  }

  CopyLocation get_operand_target(const std::string& source_path) const {
    const std::string name = get_base_name(source_path);
    if (!destination_directory_ || name.empty() || name == "." || name == "..") return {destination_.path};
    return get_child_location(*destination_directory_, name);
  }

  static CopyLocation get_child_location(const CopyNode& directory, const std::string& name) {
    return {join_path(directory.location.path, name), {directory.attributes.inode_id, name}};
  }

  Task<Status> check_operand(const Operand& operand, const CopyItem& item, bool is_first_with_target) {
    if (item.source.attributes.type == FileType::kDirectory) {
      if (!arguments_.is_recursive)
        co_return make_error(ErrorCode::kIsDirectory, "is a directory; pass -r to copy it");
      co_return co_await check_not_into_itself(operand);
    }
    if (!is_first_with_target)
      co_return make_error(ErrorCode::kRefused, "an earlier source has the same destination");
    if (item.target.path.ends_with('/') || (destination_directory_ && operand.text == "-")) {
      co_return make_error(ErrorCode::kNotDirectory,
                           "the destination {} must name a file, or an existing directory for a "
                           "source that has a name",
                           arguments_.destination);
    }
    co_return {};
  }

  Task<> copy_operand(Operand operand) {
    const EndpointPath source = get_endpoint_path(operand);
    CopyItem item{source.endpoint, {{source.path}}, get_operand_target(source.path)};
    if (!item.target.link.name.empty()) item.target_directory = &*destination_directory_;
    item.is_sole_operand = arguments_.paths.size() == 1 && arguments_.list_path.empty();
    const bool is_first_with_target = target_names_.insert(item.target.link.name).second;
    // The later source wins, as with cp(1), so an operand whose destination may overlap another runs alone.
    const bool may_overlap = !is_first_with_target || item.target.link.name.empty();
    const Semaphore::Permit permit = co_await operand_permits_.acquire(may_overlap ? kOperandPermitCount : 1);
    Result<CopyNode> node = co_await source.endpoint->get_node(
        source.path, arguments_.is_recursive ? SymlinkMode::kNoFollow : SymlinkMode::kFollow);
    if (!node) co_return co_await report_result(item, node.error());
    item.source = std::move(*node);
    Status check = co_await check_operand(operand, item, is_first_with_target);
    if (check) check = destination_status_;
    if (check && arguments_.should_preserve && source.endpoint == store_.get()) {
      Session& session = batch_.get_session();
      check = co_await merge_partition_times(session.get_client().get_shard_caller(),
                                             session.get_credentials(), item.source.attributes);
    }
    if (!check) co_return co_await report_result(item, check);
    if (item.source.attributes.type == FileType::kDirectory) {
      co_await copy_directory(std::move(item), co_await directory_permits_.acquire());
    } else {
      co_await copy_file(std::move(item), co_await file_permits_.acquire());
    }
  }

  // `path` in JSON is the one in the store.
  Task<> report_result(const CopyItem& item, Status status, const char* action = "copied to") {
    const std::string source_text = format_path(item.endpoint, item.source.location.path);
    const std::string target_text = format_path(destination_.endpoint, item.target.path);
    const FileName name{destination_.endpoint == store_.get() ? item.target.path : item.source.location.path,
                        source_text};
    Json fields =
        batch_.is_json() ? Json{{"source", source_text}, {"destination", target_text}} : Json::object();
    if (status) {
      batch_.get_report().add_success(name, fmt::format("{} {}", action, target_text), fields);
    } else if (!status.has_error_code(ErrorCode::kInterrupted)) {
      co_await batch_.report_failure(name, add_context(status.error(), "not copied to " + target_text),
                                     std::move(fields));
    }
  }

  Task<Result<TargetAttributes>> read_target_attributes(const CopyItem& item) const {
    std::vector<Xattr> xattrs;
    if (arguments_.should_archive && item.source.location.path != "-") {
      RIDGE_CO_ASSIGN(xattrs, co_await item.endpoint->read_xattrs(item.source));
    }
    TargetAttributes target = make_target_attributes(arguments_, batch_.get_session().get_credentials(),
                                                     item.source.attributes, std::move(xattrs));
    // With several files, a link at one destination may lead to another destination or to a source.
    target.should_follow_symlink = item.is_sole_operand;
    target.should_update_hard_links = item.is_sole_operand && !arguments_.should_archive;
    target.is_in_new_directory = item.is_in_new_directory;
    if (!target.changes.empty() && may_inherit_permissions(item)) target.mode &= kOwnerPermissions;
    co_return target;
  }

  // True if the directory may give the copy a group or an ACL that the source does not have.
  static bool may_inherit_permissions(const CopyItem& item) {
    if (item.target_directory == nullptr) return true;
    const Attributes& directory = item.target_directory->attributes;
    return directory.default_acl || (directory.mode & S_ISGID) != 0;
  }

  bool is_in_some_store(const Endpoint* endpoint, const CopyNode& node) const {
    return endpoint == store_.get() || mount_table_.find_config_path(node.device_id);
  }

  // Refuses to replace a file with itself or with a symbolic link to itself, also through a mount.
  Task<Status> check_not_same_file(const CopyItem& item) {
    const CopyNode& source = item.source;
    const bool is_symlink = source.attributes.type == FileType::kSymlink;
    const bool has_one_endpoint = item.endpoint == destination_.endpoint;
    if (item.target.path == "-" ||
        !(has_one_endpoint || is_symlink || is_in_some_store(item.endpoint, source)))
      co_return {};
    const Result<CopyNode> target = co_await destination_.endpoint->get_node(
        item.target.path, is_symlink ? SymlinkMode::kNoFollow : SymlinkMode::kFollow);
    if (!target) co_return ignore_path_error(target.error());
    if (has_one_endpoint && target->is_same_file(source)) co_return make_same_file_error();
    if (is_symlink) co_return co_await check_symlink_keeps_referent(item, *target);
    // The inode numbers of a mount are those of its store.
    const InodeId target_id = target->attributes.inode_id;
    if (target_id != source.attributes.inode_id || !co_await is_in_own_store(destination_.endpoint, *target))
      co_return {};
    const Result<StoreEntry> entry = co_await batch_.find_entry(
        co_await batch_.parse_operand(format_path(item.endpoint, source.location.path)),
        SymlinkMode::kFollow);
    if (!entry) co_return ignore_path_error(entry.error());
    co_return entry->attributes.inode_id == target_id ? make_same_file_error() : Status();
  }

  Task<bool> is_in_own_store(const Endpoint* endpoint, const CopyNode& node) {
    if (endpoint == store_.get()) co_return true;
    if (!is_in_some_store(endpoint, node)) co_return false;
    co_return (co_await batch_.parse_operand(node.location.path)).mount_cluster_id ==
        batch_.get_session().get_connection().get_map()->cluster_id;
  }

  // Resolves the link from its own directory, and from that of its copy.
  Task<Status> check_symlink_keeps_referent(const CopyItem& item, const CopyNode& target) {
    RIDGE_CO_ASSIGN(const std::string link_text, co_await item.endpoint->read_symlink(item.source));
    RIDGE_CO_TRY(co_await check_symlink_at(item.endpoint, item.source.location.path, link_text, target));
    co_return co_await check_symlink_at(destination_.endpoint, item.target.path, link_text, target);
  }

  // Fails if a symbolic link at `link_path` with the contents `link_text` would resolve to `target`.
  Task<Status> check_symlink_at(Endpoint* endpoint, std::string link_path, std::string link_text,
                                const CopyNode& target) {
    RIDGE_CO_ASSIGN(SymlinkReferents referents, co_await find_referents(endpoint, link_path, link_text));
    if (endpoint == local_.get())
      referents.local_paths.push_back((link_text.starts_with('/') ? "" : get_parent_prefix(link_path)) +
                                      link_text);
    if (co_await is_in_own_store(destination_.endpoint, target))
      co_return co_await check_not_referent(std::move(referents), target.attributes.inode_id);
    for (const std::string& path : referents.local_paths) {
      const Result<CopyNode> referent = co_await local_->get_node(path, SymlinkMode::kFollow);
      if (!referent) RIDGE_CO_TRY(ignore_path_error(referent.error()));
      if (referent && referent->is_same_file(target)) co_return make_same_file_error();
    }
    co_return {};
  }

  Task<Result<SymlinkReferents>> find_referents(Endpoint* endpoint, std::string path, std::string target) {
    const Operand operand = co_await batch_.parse_operand(format_path(endpoint, path));
    Link link{kRootInode};
    if (batch_.check_store_operand(operand)) {
      RIDGE_CO_ASSIGN(link, co_await batch_.get_resolver().resolve_link(operand.store_path));
    } else {
      // Outside the store, only an absolute target in the chain can name a path of the store.
      for (size_t symlink_count = 1; !target.starts_with('/'); ++symlink_count) {
        path = get_parent_prefix(path).append(target);
        const Result<std::string> next_target = co_await local_->read_symlink({{path}});
        if (!next_target) RIDGE_CO_TRY(ignore_path_error(next_target.error()));
        if (!next_target || symlink_count == kMaxFollowedSymlinkCount) co_return SymlinkReferents();
        target = *next_target;
      }
    }
    Session& session = batch_.get_session();
    co_return co_await find_symlink_referents(session.get_namespace(), session.get_credentials(),
                                              link.directory_id, std::move(target));
  }

  Task<> copy_file(CopyItem item, Semaphore::Permit) {
    const Attributes& attributes = item.source.attributes;
    const bool is_special =
        attributes.type != FileType::kRegular && arguments_.is_recursive && item.source.location.path != "-";
    const bool is_small =
        is_special || (attributes.type == FileType::kRegular && attributes.size <= kChunkSize);
    const Semaphore::Permit memory =
        co_await memory_permits_.acquire(is_small ? attributes.size : kLargeFileBytes);
    if (!co_await batch_.wait_for_admission()) co_return;
    const FileBatch::Job job(batch_);
    Status status = co_await check_not_same_file(item);
    if (status && !arguments_.is_dry_run)
      status = co_await copy_or_link(item, is_special ? copy_special_file(item) : copy_contents(item));
    const bool is_skipped =
        arguments_.should_keep_existing && status.has_error_code(ErrorCode::kAlreadyExists);
    co_await (is_skipped ? report_result(item, {}, "skipped, to keep") : report_result(item, status));
  }

  // Runs `copy`, unless another name of the source has been copied.
  Task<Status> copy_or_link(const CopyItem& item, Task<Result<std::optional<CopyNode>>> copy) {
    const Attributes& attributes = item.source.attributes;
    if (!arguments_.should_archive || attributes.link_count < 2) {
      RIDGE_CO_TRY(co_await copy);
      co_return {};
    }
    // The time tells a file from its earlier contents, and from a removed file with its inode number.
    const std::tuple key(item.endpoint, item.source.device_id, attributes.inode_id,
                         attributes.modification_time.time_since_epoch().count());
    const std::shared_ptr<LinkedFile> file =
        linked_files_.try_emplace(key, std::make_shared<LinkedFile>()).first->second;
    if (++file->name_count >= attributes.link_count) linked_files_.erase(key);
    const Semaphore::Permit permit = co_await file->mutex.acquire();
    if (file->copy) {
      Status status = co_await destination_.endpoint->make_link(*file->copy, item.target,
                                                                !arguments_.should_keep_existing);
      if (!status.has_error_code(ErrorCode::kStaleHandle) && !status.has_error_code(ErrorCode::kNotFound))
        co_return status;
    }
    RIDGE_CO_ASSIGN(file->copy, co_await copy);
    co_return {};
  }

  Task<Result<std::optional<CopyNode>>> copy_special_file(const CopyItem& item) {
    RIDGE_CO_ASSIGN(TargetAttributes target, co_await read_target_attributes(item));
    std::string symlink_target;
    if (item.source.attributes.type == FileType::kSymlink) {
      RIDGE_CO_ASSIGN(symlink_target, co_await item.endpoint->read_symlink(item.source));
    }
    RIDGE_CO_ASSIGN(CopyNode copy,
                    co_await destination_.endpoint->make_special_file(
                        item.target, item.source.attributes, std::move(symlink_target), std::move(target)));
    co_return std::optional(std::move(copy));
  }

  // Returns the copy, if other names of the listed source may link to it.
  Task<Result<std::optional<CopyNode>>> copy_contents(CopyItem item) {
    RIDGE_CO_ASSIGN(SourceContents contents, co_await item.endpoint->open_source(item.source));
    if (contents.file == nullptr && contents.node.attributes.allocated_bytes < contents.data.size()) {
      contents.file = make_sparse_source(contents.data);
      if (contents.file != nullptr) contents.data = {};
    }
    const bool is_listed_file = contents.node.is_same_file(item.source);
    // The listed attributes may be older than the contents. Standard input has none to copy.
    if (item.endpoint == store_.get() || item.source.location.path != "-")
      item.source.attributes = contents.node.attributes;
    RIDGE_CO_ASSIGN(TargetAttributes target, co_await read_target_attributes(item));
    batch_.get_report().count_bytes(contents.data.size());
    if (contents.file != nullptr) {
      contents.file->set_progress_callback([this](uint64_t byte_count) -> Status {
        batch_.get_report().count_bytes(byte_count);
        if (batch_.is_stopping()) return make_error(ErrorCode::kInterrupted, "interrupted");
        return {};
      });
    }
    RIDGE_CO_ASSIGN(std::optional<CopyNode> copy, co_await destination_.endpoint->write_file(
                                                      item.target, std::move(contents), std::move(target)));
    if (!is_listed_file) copy.reset();
    co_return copy;
  }

  Task<> copy_directory(CopyItem item, Semaphore::Permit) {
    if (!co_await batch_.wait_for_admission()) co_return;
    const FileBatch::Job job(batch_);
    const Status status = co_await copy_directory_contents(item);
    if (!status || !batch_.is_stopping()) co_await report_result(item, status);
  }

  Task<Status> copy_directory_contents(const CopyItem& item) {
    RIDGE_CO_TRY(co_await check_not_same_file(item));
    RIDGE_CO_TRY(co_await check_not_target_ancestor(item));
    RIDGE_CO_ASSIGN(TargetAttributes attributes, co_await read_target_attributes(item));
    // The directory must be writable while it is filled.
    Result<CopyNode> target = CopyNode{item.target};
    bool is_new = false;
    if (!arguments_.is_dry_run) {
      target =
          co_await destination_.endpoint->make_directory(item.target, attributes.mode | kOwnerPermissions);
      is_new = target.has_value();
    }
    if (target.has_error_code(ErrorCode::kAlreadyExists) ||
        target.has_error_code(ErrorCode::kInvalidArgument)) {
      target = co_await reuse_directory(item);
    }
    if (!target) co_return target.error();

    TaskGroup children;
    const Status listing = co_await item.endpoint->list_directory(
        item.source, std::bind_front(&Copier::start_child, this, std::cref(item), std::cref(*target), is_new,
                                     std::ref(children)));
    co_await children.join();
    RIDGE_CO_TRY(listing);
    const uint32_t added_bits = kOwnerPermissions & ~attributes.mode;
    if (is_new && added_bits != 0 && !arguments_.should_preserve)
      attributes.changes = {{.mode = target->attributes.mode & ~added_bits}};
    if (arguments_.is_dry_run || attributes.changes.empty()) co_return {};
    co_return co_await destination_.endpoint->set_directory_attributes(*target, attributes);
  }

  // Returns the existing destination of a directory, with no read or search permission that -p is going to
  // remove.
  Task<Result<CopyNode>> reuse_directory(const CopyItem& item) {
    Endpoint& endpoint = *destination_.endpoint;
    auto lookup = item.target_directory != nullptr
                      ? endpoint.get_entry(item.target)
                      : endpoint.get_node(join_path(item.target.path, ""), SymlinkMode::kFollow);
    RIDGE_CO_ASSIGN(CopyNode directory, co_await lookup);
    if (directory.attributes.type != FileType::kDirectory)
      co_return make_error(ErrorCode::kNotDirectory, "the destination exists and is not a directory");
    // The source's ACL is set after the entries are copied, and that may fail.
    const Attributes& source = item.source.attributes;
    const uint32_t source_mode = restrict_mode_to_acl(source.mode, source.acl_entries);
    const uint32_t removed_bits = directory.attributes.mode & ~source_mode & kSharedReadPermissions;
    if (arguments_.should_preserve && removed_bits != 0) {
      const TargetAttributes restriction{.changes = {{.mode = directory.attributes.mode & ~removed_bits}}};
      RIDGE_CO_TRY(co_await endpoint.set_directory_attributes(directory, restriction));
      directory.attributes.mode &= ~removed_bits;
    }
    co_return directory;
  }

  Task<bool> start_child(const CopyItem& parent, const CopyNode& directory, bool is_new_directory,
                         TaskGroup& children, CopyLocation location, Result<CopyNode> node) {
    CopyLocation target = get_child_location(directory, get_base_name(location.path));
    CopyItem item{parent.endpoint, node ? std::move(*node) : CopyNode{std::move(location)}, std::move(target),
                  &directory, &parent};
    item.is_in_new_directory = is_new_directory;
    if (!node) {
      co_await report_result(item, node.error());
    } else if (item.source.attributes.type != FileType::kDirectory) {
      children.spawn(copy_file(std::move(item), co_await file_permits_.acquire()));
    } else if (directory_permits_.get_available_count() > 0) {
      children.spawn(copy_directory(std::move(item), co_await directory_permits_.acquire()));
    } else {
      co_await copy_directory(std::move(item), {});
    }
    co_return !batch_.is_stopping();
  }

  FileBatch& batch_;
  const CopyArguments& arguments_;
  std::unique_ptr<Endpoint> local_;
  std::unique_ptr<Endpoint> store_;
  MountTable mount_table_;

  EndpointPath destination_;
  Status destination_status_;                      // An error fails every operand.
  std::optional<CopyNode> destination_directory_;  // Set if the sources are copied into `destination_`.
  Endpoint* ancestor_endpoint_ = nullptr;
  std::vector<CopyNode> destination_ancestors_;
  absl::flat_hash_set<std::string> target_names_;
  absl::flat_hash_map<std::tuple<Endpoint*, uint64_t, InodeId, int64_t>, std::shared_ptr<LinkedFile>>
      linked_files_;

  Semaphore operand_permits_{kOperandPermitCount};
  Semaphore file_permits_{FileBatch::kMaxConcurrentFileCount};
  Semaphore directory_permits_{kMaxConcurrentDirectoryCount};
  Semaphore memory_permits_{kMaxBufferedBytes};
};

}  // namespace

Task<Status> copy_files(FileBatch& batch, const CopyArguments& arguments) {
  Copier copier(batch, arguments);
  co_return co_await copier.run();
}

}  // namespace ridge
