// The namespace checks of `ridge fsck`. A page's cursor is the first key that it visits: entries come first,
// then inodes, and then the trash.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kPageSize = 256;
// The entries of a larger partition are not counted, because one transaction would have to visit them all.
constexpr uint64_t kMaxCountedEntryCount = 65536;
constexpr int kConfirmationCount = 3;

// A name and an inode that should both refer to each other, or neither.
struct LinkPair {
  Link link;
  EntryRecord entry;
};

class PageChecker {
 public:
  explicit PageChecker(Namespace& services) : services_(services) {}

  Task<Result<CheckNamespaceReply>> check_page(const Identity& identity, const std::string& cursor) {
    RIDGE_CO_TRY(
        co_await services_.shard.run_read<EmptyReply>(identity, {}, InodeId{}, [&](RequestContext& context) {
          read_page(context, cursor);
          return EmptyReply{};
        }));
    RIDGE_CO_TRY(co_await find_rooted_directories());
    TaskGroup checks;
    for (const LinkPair& pair : unconfirmed_pairs_) checks.spawn(record_error(check_pair(pair)));
    for (const Inode& directory : directories_) checks.spawn(record_error(check_directory(directory)));
    co_await checks.join();
    RIDGE_CO_TRY(status_);
    co_return std::move(reply_);
  }

 private:
  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    reply_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_violations(const std::vector<std::string>& violations) {
    std::ranges::copy(violations, std::back_inserter(reply_.violations));
  }

  Task<> record_error(Task<Status> check) {
    if (const Status status = co_await check; !status) status_ = status;
  }

  void read_page(RequestContext& context, const std::string& cursor) {
    const std::string inode_prefix = make_key(KeyPrefix::kInode);
    const std::string trash_prefix = make_key(KeyPrefix::kExtended, ExtendedKey::kTrashEntry);
    const bool has_trash = cursor.starts_with(trash_prefix);
    const bool has_entries = !cursor.starts_with(inode_prefix) && !has_trash;
    const std::string prefix = has_entries ? make_key(KeyPrefix::kEntry)
                               : has_trash ? trash_prefix
                                           : inode_prefix;
    std::vector<std::pair<std::string, std::string>> rows;
    reply_.next_cursor = has_entries ? inode_prefix : has_trash ? "" : trash_prefix;
    context.transaction.scan(cursor.starts_with(prefix) ? cursor : prefix, get_prefix_end(prefix),
                             [&](std::string_view key, std::string_view value) {
                               if (rows.size() == kPageSize) {
                                 reply_.next_cursor = key;
                                 return false;
                               }
                               rows.emplace_back(key, value);
                               return true;
                             });
    for (const auto& [key, value] : rows) {
      std::string_view components = std::string_view(key).substr(prefix.size());
      const auto inode_id = take_key_component<InodeId>(components);
      if (has_entries) {
        const auto position = take_key_component<DirectoryCursor>(components);
        check_entry(context.transaction,
                    {{inode_id, std::string(components)}, decode_record<EntryRecord>(value)}, position);
      } else if (has_trash) {
        add_violations(services_.lifetime.get_trash().check_entry(context.transaction, value));
      } else if (const Result<Inode> inode =
                     services_.shard.get_inodes().load(context.transaction, inode_id)) {
        if (inode->directory) check_stored_policy(inode_id, value);
        check_inode(context.transaction, *inode);
      } else if (!inode.has_error_code(
                     ErrorCode::kCorrupt)) {  // The check of the files reports a quarantine.
        add_violation("inode {} has a malformed key", inode_id);
      }
    }
  }

  void check_stored_policy(InodeId directory_id, std::string_view value) {
    const std::optional<DirectoryState> state = decode_record<Inode>(value).directory;
    if (const Status status = state ? validate_stored_policy(state->policy) : Status(); !status)
      add_violation("directory inode {} needs 'ridge policy set': its {}", directory_id,
                    status.error().message);
  }

  bool has_shard(InodeId inode_id) const {
    return get_shard_id(inode_id) != kRootShard &&
           to_integer(get_shard_id(inode_id)) <= services_.shard_count;
  }

  void check_entry(Transaction& transaction, LinkPair pair, DirectoryCursor position) {
    ++reply_.entry_count;
    InodeTable& inodes = services_.shard.get_inodes();
    const Result<Inode*> directory = inodes.load_directory(transaction, pair.link.directory_id);
    if (!directory || position != hash_name(pair.link.directory_id, pair.link.name) ||
        !get_partition_range(services_, **directory, position)) {
      add_violation("the entry {} of directory inode {} is not in a partition of shard {}",
                    quote_name(pair.link.name), pair.link.directory_id, services_.shard.get_id());
      return;
    }
    if (get_shard_id(pair.entry.inode_id) == services_.shard.get_id()) {
      const Result<Inode> inode = inodes.load(transaction, pair.entry.inode_id);
      if (inode && std::ranges::count(inode->links, pair.link) == 1) return;
    }
    unconfirmed_pairs_.push_back(std::move(pair));
  }

  void check_inode(Transaction& transaction, Inode inode) {
    if (get_shard_id(inode.id) == services_.shard.get_id()) {
      reply_.inode_count += uint64_t{!inode.is_trashed};
      add_violations(TrashTable::check_inode(transaction, inode));
      if (std::exchange(last_group_id_, get_inode_group(inode.id)) != get_inode_group(inode.id))
        add_violations(services_.shard.get_lifecycle().check_group(transaction, last_group_id_));
      if ((inode.links.empty() && inode.id != kRootInode && !inode.is_trashed) !=
          services_.lifetime.is_orphan(inode.id)) {
        add_violation("inode {} has {} names, which contradicts the list of unlinked open files", inode.id,
                      inode.links.size());
      }
    }
    for (const Link& link : inode.links) {
      const auto entry = load_record<EntryRecord>(transaction, make_entry_key(link));
      if (!entry || entry->inode_id != inode.id || entry->type != inode.type) {
        unconfirmed_pairs_.push_back({link, {inode.id, inode.type}});
      }
    }
    if (!inode.directory) return;
    if (inode.links.size() > 1)
      add_violation("directory inode {} has {} names", inode.id, inode.links.size());
    check_entry_counts(transaction, inode);
    directories_.push_back(std::move(inode));
  }

  void check_entry_counts(Transaction& transaction, const Inode& directory) {
    const DirectoryState& state = *directory.directory;
    if (state.entry_count > kMaxCountedEntryCount) return;
    DirectoryState actual;
    scan_entries(transaction, directory.id, {}, [&](DirectoryCursor, std::string_view, EntryRecord entry) {
      actual.subdirectory_count += uint64_t{entry.is_directory()};
      return ++actual.entry_count <= state.entry_count;
    });
    if (actual.entry_count != state.entry_count || actual.subdirectory_count != state.subdirectory_count) {
      add_violation(
          "directory inode {} counts {} entries and {} subdirectories on shard {}, but has {} and {}",
          directory.id, state.entry_count, state.subdirectory_count, services_.shard.get_id(),
          actual.entry_count, actual.subdirectory_count);
    }
  }

  Task<Result<bool>> has_entry(const LinkPair& pair) {
    if (!has_shard(pair.link.directory_id) || !validate_name(pair.link.name)) co_return false;
    const InspectEntryRequest request{.link = pair.link};
    while (true) {
      const Result<InspectEntryReply> inspection = co_await services_.shard.get_connection().call_shard(
          services_.router.get_shard(pair.link.directory_id, pair.link.name), request);
      if (inspection.has_error_code(ErrorCode::kNotFound) ||
          inspection.has_error_code(ErrorCode::kNotDirectory))
        co_return false;
      // The directory is quarantined, which the check of its shard reports.
      if (inspection.has_error_code(ErrorCode::kCorrupt)) co_return true;
      if (inspection)
        co_return inspection->entry.inode_id == pair.entry.inode_id &&
            inspection->entry.type == pair.entry.type;
      if (!inspection.has_error_code(ErrorCode::kWrongShard)) co_return inspection.error();
      services_.router.mark_partitioned(pair.link.directory_id);
    }
  }

  Task<Result<bool>> has_link(const LinkPair& pair) {
    if (!has_shard(pair.entry.inode_id)) co_return false;
    const Result<GetLinksReply> reply = co_await services_.shard.get_connection().call_shard(
        get_shard_id(pair.entry.inode_id), GetLinksRequest{.inode_id = pair.entry.inode_id});
    if (reply.has_error_code(ErrorCode::kStaleHandle)) co_return false;
    // The inode does not decode, which the check of its shard reports as a quarantine.
    if (reply.has_error_code(ErrorCode::kCorrupt)) co_return true;
    RIDGE_CO_TRY(reply);
    co_return std::ranges::count(reply->links, pair.link) == 1;
  }

  // The two sides are read at different times, so a mismatch counts only if both stay as they are.
  Task<Status> check_pair(const LinkPair& pair) {
    std::optional<bool> first_has_entry;
    for (int count = 0; count < kConfirmationCount; ++count) {
      if (count > 0) co_await sleep_for(get_random_duration(10ms, 100ms));
      RIDGE_CO_ASSIGN(const bool is_in_directory, co_await has_entry(pair));
      RIDGE_CO_ASSIGN(const bool is_in_inode, co_await has_link(pair));
      RIDGE_CO_ASSIGN(const bool is_still_in_directory,
                      is_in_directory == is_in_inode ? is_in_directory : co_await has_entry(pair));
      if (is_still_in_directory == is_in_inode || first_has_entry == !is_in_directory) co_return {};
      first_has_entry = is_in_directory;
    }
    const ShardId inode_shard_id = get_shard_id(pair.entry.inode_id);
    bool is_repairable = !*first_has_entry && inode_shard_id == services_.shard.get_id();
    if (*first_has_entry) {
      RIDGE_CO_ASSIGN(const auto inode, co_await get_copy(pair.entry.inode_id, inode_shard_id));
      is_repairable = inode.has_value();
    }
    add_violation("the name {} in directory inode {} is recorded only by {} {}", quote_name(pair.link.name),
                  pair.link.directory_id, *first_has_entry ? "the directory, not by inode" : "inode",
                  pair.entry.inode_id);
    if (is_repairable)
      reply_.lost_links.push_back({pair.entry.inode_id, pair.link, reply_.violations.back()});
    co_return {};
  }

  Task<Result<std::optional<Attributes>>> get_copy(InodeId directory_id, ShardId shard_id) {
    if (!has_shard(directory_id)) co_return std::optional<Attributes>();
    const Result<InodeReply> reply = co_await services_.shard.get_connection().call_shard(
        shard_id, GetInodeRequest{.inode_id = directory_id});
    if (reply.has_error_code(ErrorCode::kStaleHandle) || reply.has_error_code(ErrorCode::kCorrupt))
      co_return std::optional<Attributes>();
    RIDGE_CO_TRY(reply);
    co_return std::optional(reply->attributes);
  }

  // Returns a description of the problem, or an empty string.
  Task<Result<std::string>> find_partition_mismatch(InodeId directory_id, ShardId shard_id) {
    RIDGE_CO_ASSIGN(const auto original, co_await get_copy(directory_id, get_shard_id(directory_id)));
    RIDGE_CO_ASSIGN(const auto copy, co_await get_copy(directory_id, shard_id));
    const auto get_shared_values = [](const Attributes& attributes) {
      return std::tuple(get_permissions(attributes), attributes.policy, attributes.partition_count);
    };
    if (original && copy ? get_shared_values(*original) == get_shared_values(*copy) : !original && !copy)
      co_return "";
    co_return fmt::format("differs from its partition on shard {}", shard_id);
  }

  // Reads each ancestor of the page's directories once, and fills `rooted_ids_`.
  Task<Status> find_rooted_directories() {
    absl::flat_hash_map<InodeId, std::vector<InodeId>> child_ids;
    absl::flat_hash_set<InodeId> known_ids{kRootInode, InodeId{}};
    std::vector<InodeId> inode_ids;
    for (const Inode& directory : directories_) {
      if (known_ids.insert(directory.id).second) inode_ids.push_back(directory.id);
    }
    while (!inode_ids.empty()) {
      std::vector<Task<Result<std::optional<Attributes>>>> reads;
      for (const InodeId inode_id : std::exchange(inode_ids, {}))
        reads.push_back(get_copy(inode_id, get_shard_id(inode_id)));
      for (auto& result : co_await when_all(std::move(reads))) {
        RIDGE_CO_ASSIGN(const std::optional<Attributes> directory, std::move(result));
        if (!directory) continue;
        child_ids[directory->parent_id].push_back(directory->inode_id);
        if (known_ids.insert(directory->parent_id).second) inode_ids.push_back(directory->parent_id);
      }
    }
    for (inode_ids = {kRootInode}; !inode_ids.empty();) {
      const InodeId inode_id = inode_ids.back();
      inode_ids.pop_back();
      rooted_ids_.insert(inode_id);
      std::ranges::copy(child_ids[inode_id], std::back_inserter(inode_ids));
    }
    co_return {};
  }

  Task<Result<std::string>> find_cycle(InodeId directory_id) {
    absl::flat_hash_set<InodeId> visited_ids;
    for (InodeId ancestor_id = directory_id; !rooted_ids_.contains(ancestor_id);) {
      if (!visited_ids.insert(ancestor_id).second) co_return "is not below the root directory";
      RIDGE_CO_ASSIGN(const auto ancestor, co_await get_copy(ancestor_id, get_shard_id(ancestor_id)));
      if (!ancestor || ancestor->parent_id == InodeId{}) break;  // The other checks report these.
      ancestor_id = ancestor->parent_id;
    }
    co_return "";
  }

  Task<Result<std::string>> find_directory_problem(const Inode& directory) {
    if (get_shard_id(directory.id) != services_.shard.get_id()) {
      co_return co_await find_partition_mismatch(directory.id, services_.shard.get_id());
    }
    for (uint32_t index = 1; index < directory.directory->partition_count; ++index) {
      const Result<std::string> mismatch = co_await find_partition_mismatch(
          directory.id, get_partition_shard(directory.id, index, services_.shard_count));
      if (!mismatch || !mismatch->empty()) co_return mismatch;
    }
    co_return co_await find_cycle(directory.id);
  }

  Task<Status> check_directory(const Inode& directory) {
    std::string problem;
    for (int count = 0; count < kConfirmationCount; ++count) {
      if (count > 0) co_await sleep_for(get_random_duration(10ms, 100ms));
      RIDGE_CO_ASSIGN(problem, co_await find_directory_problem(directory));
      if (problem.empty()) co_return {};
    }
    add_violation("directory inode {} {}", directory.id, problem);
    co_return {};
  }

  Namespace& services_;
  InodeGroupId last_group_id_{};
  CheckNamespaceReply reply_;
  std::vector<LinkPair> unconfirmed_pairs_;  // The other side is on another shard, or does not match.
  std::vector<Inode> directories_;
  absl::flat_hash_set<InodeId> rooted_ids_;  // The root, and directories that were seen to be below it.
  Status status_;
};

}  // namespace

Task<Result<CheckNamespaceReply>> handle_check_namespace(Namespace& services, const Identity& identity,
                                                         CheckNamespaceRequest request) {
  co_await services.shard.wait_for_scan_turn();
  PageChecker checker(services);
  co_return co_await checker.check_page(identity, request.cursor);
}

}  // namespace ridge
