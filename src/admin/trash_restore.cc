#include "admin/trash_restore.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "runtime/task_group.h"

namespace ridge {
namespace {

// The present directory of a path, or a removed directory or file.
struct PathVersion {
  PathVersion* parent = nullptr;            // Null for a present one.
  std::optional<Result<InodeId>> inode_id;  // Of its present form. A removed one gets it from its restore.
  TrashListing entry;
  std::string path;
  // For a present one. Older aliases are skipped, because a newer version of the directory is being restored.
  WallTime first_alias_time = WallTime::min();
};

// A cursor over the named entries below one directory number.
struct TrashSource {
  PathVersion* directory = nullptr;
  ListTrashRequest request;           // For the next page. `first_position` is empty after the last one.
  std::vector<TrashListing> entries;  // The rest of the page, in reverse order.
};

using TrashSources = std::vector<TrashSource>;

class TrashRestorer {
 public:
  explicit TrashRestorer(TrashReader& reader) : reader_(reader) {}

  // `present` may be null.
  Task<> restore_contents(std::string path, PathVersion* present, std::span<PathVersion> removed,
                          RemainingNames names) {
    TaskGroup file_tasks;
    Status status = co_await merge_versions(path, present, removed, names, file_tasks);
    co_await file_tasks.join();
    co_await reader_.report_directory_status(std::move(path), std::move(status));
  }

 private:
  // Any source that cannot be read may have the newest entry, so an error ends the directory.
  Task<Status> merge_versions(const std::string& path, PathVersion* present, std::span<PathVersion> removed,
                              RemainingNames names, TaskGroup& file_tasks) {
    const std::string name = names.empty() ? "" : names.front();
    TrashSources sources;
    if (present != nullptr) {
      const Status status =
          co_await open_sources(sources, {present, {.directory_id = **present->inode_id, .name = name}});
      if (status.has_error_code(ErrorCode::kPermissionDenied)) {
        co_await reader_.report_directory_status(path, status);
        present = nullptr;
      } else {
        RIDGE_CO_TRY(status);
      }
    }
    for (PathVersion& version : removed) {
      if (!version.entry.list_token.empty())
        RIDGE_CO_TRY(co_await open_sources(sources, make_source(version, version.entry, name)));
    }
    // The present subdirectories come first, so that the walk does not meet those that it restores.
    absl::flat_hash_set<std::string> merged_names;
    if (present != nullptr) {
      RIDGE_CO_TRY(co_await reader_.visit_subdirectories(
          path, **present->inode_id, names, [&](const std::string& child_name, InodeId child_id) {
            PathVersion child{.inode_id = child_id,
                              .path = path + "/" + child_name,
                              .first_alias_time = present->first_alias_time};
            return merge_subdirectory(sources, child_name, std::move(child), names, merged_names);
          }));
    }
    for (std::string previous_name; !reader_.is_stopped();) {
      RIDGE_CO_ASSIGN(TrashSource* const source, co_await find_first_source(sources));
      if (source == nullptr) break;
      const std::string next_name = source->entries.back().id.link.name;
      if (std::exchange(previous_name, next_name) == next_name || merged_names.contains(next_name))
        source->entries.pop_back();
      else
        RIDGE_CO_TRY(co_await restore_name(sources, next_name, nullptr, drop_first_name(names), file_tasks));
    }
    co_return {};
  }

  static TrashSource make_source(PathVersion& directory, const TrashListing& entry, std::string name) {
    return {&directory,
            {.directory_id = entry.id.inode_id, .list_token = entry.list_token, .name = std::move(name)}};
  }

  // Reads the next page of `source`, and returns the aliases in it.
  Task<Result<std::vector<TrashListing>>> read_page(TrashSource& source) {
    RIDGE_CO_ASSIGN(ListTrashRequest::Reply page, co_await reader_.read_page(source.request));
    source.request.first_position = std::move(page.next_position);
    std::vector<TrashListing> aliases;
    for (TrashListing& entry : std::views::reverse(page.entries))
      (entry.id.is_alias() ? aliases : source.entries).push_back(std::move(entry));
    co_return aliases;
  }

  // Adds `source` and the sources that its aliases lead to, unless they are empty.
  Task<Status> open_sources(TrashSources& sources, TrashSource source) {
    RIDGE_CO_ASSIGN(std::vector<TrashListing> aliases, co_await read_page(source));
    TrashSource alias_source{.request = source.request};
    std::string& alias_position = alias_source.request.first_position;
    if (!alias_position.empty() && alias_position < kFirstAliasPosition) alias_position = kFirstAliasPosition;
    while (!alias_position.empty()) {
      RIDGE_CO_ASSIGN(std::vector<TrashListing> further_aliases, co_await read_page(alias_source));
      std::ranges::move(further_aliases, std::back_inserter(aliases));
    }
    for (const TrashListing& alias : aliases) {
      if (alias.list_token.empty() || alias.id.deletion_time < source.directory->first_alias_time) continue;
      RIDGE_CO_TRY(
          co_await open_sources(sources, make_source(*source.directory, alias, source.request.name)));
    }
    if (!source.entries.empty()) sources.push_back(std::move(source));
    co_return {};
  }

  // Returns the source with the newest entry of the first name, or null if all are exhausted.
  Task<Result<TrashSource*>> find_first_source(TrashSources& sources) {
    TrashSource* first = nullptr;
    for (TrashSource& source : sources) {
      while (source.entries.empty() && !source.request.first_position.empty())
        RIDGE_CO_TRY(co_await read_page(source));
      if (source.entries.empty()) continue;
      // A directory dates its removals after those of its predecessor, also on another shard.
      if (first == nullptr || source.entries.back().position < first->entries.back().position)
        first = &source;
    }
    co_return first;
  }

  // Consumes the next entry of `sources` if it has `name`.
  Task<Result<std::optional<PathVersion>>> take_entry(TrashSources& sources, const std::string& name) {
    RIDGE_CO_ASSIGN(TrashSource* const source, co_await find_first_source(sources));
    if (source == nullptr || source->entries.back().id.link.name != name)
      co_return std::optional<PathVersion>();
    std::optional<PathVersion> version =
        PathVersion{source->directory, std::nullopt, std::move(source->entries.back()),
                    source->directory->path + "/" + name};
    source->entries.pop_back();
    co_return version;
  }

  // Adds `name` to `merged_names` if `sources` have it.
  Task<> merge_subdirectory(const TrashSources& sources, std::string name, PathVersion present,
                            RemainingNames names, absl::flat_hash_set<std::string>& merged_names) {
    TrashSources named_sources;
    TaskGroup file_tasks;
    Status status = co_await select_name(sources, name, named_sources);
    if (!named_sources.empty()) merged_names.insert(name);
    if (status)
      status = co_await restore_name(named_sources, name, &present, drop_first_name(names), file_tasks);
    co_await file_tasks.join();
    co_await reader_.report_directory_status(present.path, std::move(status));
  }

  // `sources` are at their first page.
  Task<Status> select_name(const TrashSources& sources, const std::string& name,
                           TrashSources& named_sources) {
    for (const TrashSource& source : sources) {
      TrashSource named{source.directory, source.request};
      if (source.request.first_position.empty()) {
        std::ranges::copy_if(source.entries, std::back_inserter(named.entries),
                             [&](const TrashListing& entry) { return entry.id.link.name == name; });
      } else {
        named.request.name = name;
        named.request.first_position.clear();
        RIDGE_CO_TRY(co_await read_page(named));
      }
      if (!named.entries.empty()) named_sources.push_back(std::move(named));
    }
    co_return {};
  }

  // The next entries of `sources` are those of `name`. `present` is the directory with that name, or null.
  Task<Status> restore_name(TrashSources& sources, const std::string& name, PathVersion* present,
                            RemainingNames child_names, TaskGroup& file_tasks) {
    std::vector<PathVersion> ancestors;
    while (!reader_.is_stopped()) {
      RIDGE_CO_ASSIGN(std::optional<PathVersion> version, co_await take_entry(sources, name));
      if (!version) break;
      const bool is_directory = version->entry.type == FileType::kDirectory;
      if (!child_names.empty()) {
        if (is_directory) ancestors.push_back(std::move(*version));
      } else if (is_directory) {
        co_await file_tasks.join();
        RIDGE_CO_ASSIGN(const bool is_finished, co_await restore_version(*version, present));
        if (is_finished) co_return {};
      } else if (reader_.is_selected(version->entry)) {
        co_await restore_directory(*version->parent);
        if (file_tasks.size() >= kMaxConcurrentTrashEntryCount) co_await file_tasks.join();
        file_tasks.spawn(restore_file(std::move(*version)));
        break;
      }
    }
    if (present != nullptr || !ancestors.empty()) {
      co_await restore_contents(present != nullptr ? present->path : ancestors.front().path, present,
                                ancestors, child_names);
    }
    co_return {};
  }

  // Restores a removed directory with its contents, and those of `present`. Returns false if it has nothing
  // to restore, so that an older version must be tried.
  Task<Result<bool>> restore_version(PathVersion& version, PathVersion* present) {
    const WallTime deletion_time = version.entry.id.deletion_time;
    RIDGE_CO_ASSIGN(const bool is_needed, co_await leads_to_selected_entry(version.entry));
    if (!is_needed) co_return false;
    if (present != nullptr) {
      RIDGE_CO_ASSIGN(const bool is_superseded, co_await has_newer_alias(*present, deletion_time));
      if (is_superseded) {
        // The restore of a newer version is finished first, and is not mixed with this one.
        const uint64_t earlier_count = restored_count_;
        co_await restore_contents(version.path, std::exchange(present, nullptr), {}, {});
        if (restored_count_ > earlier_count) co_return true;
      }
    }
    co_await restore_directory(version);
    const bool is_restored = static_cast<bool>(*version.inode_id);
    // This also skips the alias that the restore has just left, because `version` is already a source.
    if (present != nullptr && is_restored)
      present->first_alias_time = std::max(present->first_alias_time, deletion_time + Duration(1));
    co_await restore_contents(version.path, present, {&version, is_restored ? 1U : 0U}, {});
    co_return true;
  }

  Task<Result<bool>> leads_to_selected_entry(const TrashListing& entry) {
    if (reader_.is_selected(entry) && !entry.is_expired && !entry.id.is_alias()) co_return true;
    if (entry.list_token.empty()) co_return false;
    ListTrashRequest request{.directory_id = entry.id.inode_id, .list_token = entry.list_token};
    do {
      RIDGE_CO_ASSIGN(const ListTrashRequest::Reply page, co_await reader_.read_page(request));
      request.first_position = page.next_position;
      for (const TrashListing& child : page.entries) {
        RIDGE_CO_ASSIGN(const bool is_found, co_await leads_to_selected_entry(child));
        if (is_found) co_return true;
      }
    } while (!request.first_position.empty());
    co_return false;
  }

  // Returns true if a version of the directory that was removed after `time` has been restored into it.
  Task<Result<bool>> has_newer_alias(PathVersion& present, WallTime time) {
    TrashSource aliases{
        &present, {.directory_id = **present.inode_id, .first_position = std::string(kFirstAliasPosition)}};
    const Result<std::vector<TrashListing>> page = co_await read_page(aliases);  // The newest come first.
    if (page.has_error_code(ErrorCode::kPermissionDenied)) co_return false;
    RIDGE_CO_TRY(page);
    co_return std::ranges::any_of(*page,
                                  [&](const TrashListing& alias) { return alias.id.deletion_time > time; });
  }

  // Sets `directory.inode_id`, after restoring the directories above it.
  Task<> restore_directory(PathVersion& directory) {
    if (directory.inode_id) co_return;
    co_await restore_directory(*directory.parent);
    co_await restore_and_report(directory);
  }

  Task<> restore_file(PathVersion file) { co_await restore_and_report(file); }

  Task<> restore_and_report(PathVersion& version) {
    const Result<InodeId>& inode_id = version.inode_id.emplace(co_await restore_entry(version));
    if (inode_id) ++restored_count_;
    Status status = inode_id ? Status() : Status(inode_id.error());
    if (status && version.entry.is_lost) {
      status = make_error(ErrorCode::kDataUnavailable,
                          "the file {} restored, but has lost chunks; see `ridge lost list`",
                          reader_.get_options().is_dry_run ? "would be" : "was");
    }
    co_await reader_.report_result(version.path, &version.entry, std::move(status));
  }

  Task<Result<InodeId>> restore_entry(const PathVersion& version) {
    const Result<InodeId>& parent_id = *version.parent->inode_id;
    const TrashListing& entry = version.entry;
    if (!parent_id) co_return add_context(parent_id.error(), "its directory was not restored");
    const TrashWalkOptions& options = reader_.get_options();
    // The dry run has not created the parent directory, so no shard can check its entries.
    if (options.is_dry_run && *parent_id == InodeId{}) co_return InodeId{};
    RIDGE_CO_ASSIGN(
        const RestoreTrashRequest::Reply reply,
        co_await reader_.get_client().get_shard_caller().call_mutation(
            get_shard_id(entry.id.inode_id),
            RestoreTrashRequest{
                {options.credentials}, entry.id, entry.restore_token, *parent_id, options.is_dry_run}));
    co_return reply.inode_id;
  }

  TrashReader& reader_;
  uint64_t restored_count_ = 0;
};

}  // namespace

Task<> restore_trash(TrashReader& reader, RemainingNames names) {
  TrashRestorer restorer(reader);
  PathVersion root{.inode_id = kRootInode};
  co_await restorer.restore_contents("", &root, {}, names);
}

}  // namespace ridge
