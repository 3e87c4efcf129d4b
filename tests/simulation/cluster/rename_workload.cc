// Each entry is renamed to names that were never used, so the attempts form a tree of names. The entry must
// have exactly one of them, and every result must agree with the path from the first name to that one.

#include <spdlog/spdlog.h>

#include <deque>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr uint32_t kFixedDirectoryCount = 3;
constexpr uint32_t kEntryCount = 4;

enum class RenameOutcome : uint8_t { kUnknown, kApplied, kRejected };

// An attempt to rename the entry to `link`.
struct Rename {
  Link link;
  size_t source_index = 0;
  RenameOutcome outcome = RenameOutcome::kUnknown;
};

struct MovingEntry {
  InodeId inode_id{};
  std::deque<Rename> renames;  // The first is the creation.
  size_t latest_index = 0;     // The last rename that is known to have been applied.
};

class RenameWorkload final : public Workload {
 public:
  Task<Status> create_files(Client& client) override {
    for (uint32_t index = 0; index < kFixedDirectoryCount; ++index) {
      RIDGE_CO_ASSIGN(directory_ids_.emplace_back(),
                      co_await create_directory(client, fmt::format("rename-{}", index)));
    }
    for (MovingEntry& entry : entries_) {
      const Link link{directory_ids_.front(), make_name()};
      CreateRequest request{.directory_id = link.directory_id,
                            .name = link.name,
                            .type = draw_value({FileType::kRegular, FileType::kDirectory}),
                            .mode = 0755};
      RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().create(std::move(request)));
      entry = {reply.attributes.inode_id, {{link, 0, RenameOutcome::kApplied}}};
      // Directories move into each other, which can form a loop.
      if (reply.attributes.type == FileType::kDirectory) directory_ids_.push_back(entry.inode_id);
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    MovingEntry& entry = draw_element(entries_);
    if (draw_boolean(0.1))
      record_outcome("crossing moves", co_await move_into_each_other(client.get_namespace()));
    else if (draw_boolean(0.8))
      record_outcome("rename", co_await rename_entry(client.get_namespace(), entry));
    else
      record_outcome("look up renamed entry", co_await find_entry(client.get_namespace(), entry));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    for (MovingEntry& entry : entries_) {
      size_t name_count = 0;
      for (size_t index = 0; index < entry.renames.size(); ++index) {
        CO_ASSERT_ASSIGN(const bool exists, co_await look_up_name(client.get_namespace(), entry, index));
        name_count += exists ? 1 : 0;
      }
      EXPECT_EQ(name_count, 1) << "wrong names: inode " << to_integer(entry.inode_id);
      EXPECT_OK(co_await client.get_namespace().get_path(entry.inode_id)) << "wrong names: it is unreachable";
    }
  }

 private:
  std::string make_name() { return fmt::format("name-{}", name_count_++); }

  static bool is_descendant(const MovingEntry& entry, size_t index, size_t ancestor_index) {
    while (index > ancestor_index) index = entry.renames[index].source_index;
    return index == ancestor_index;
  }

  static void record_applied(MovingEntry& entry, size_t index) {
    const auto [earlier_index, later_index] = std::minmax({index, entry.latest_index});
    EXPECT_TRUE(is_descendant(entry, later_index, earlier_index))
        << "wrong names: two renames of one name took effect, to " << entry.renames[index].link.name;
    EXPECT_NE(entry.renames[index].outcome, RenameOutcome::kRejected)
        << "wrong names: the rename to " << entry.renames[index].link.name << " failed but took effect";
    entry.renames[index].outcome = RenameOutcome::kApplied;
    entry.latest_index = later_index;
  }

  static Task<Result<bool>> look_up_name(NamespaceClient& client, MovingEntry& entry, size_t index) {
    const size_t latest_index = entry.latest_index;
    const Link& link = entry.renames[index].link;
    const Result<InodeReply> reply = co_await client.lookup_entry({}, link.directory_id, link.name);
    if (reply.has_error_code(ErrorCode::kNotFound)) co_return false;
    RIDGE_CO_TRY(reply);
    EXPECT_EQ(reply->attributes.inode_id, entry.inode_id) << "wrong names: " << link.name;
    EXPECT_GE(index, latest_index) << "stale read: " << link.name << " exists after it was renamed";
    record_applied(entry, index);
    co_return true;
  }

  // Resolves the renames whose outcome is unknown. The entry only moves to higher indexes, so the scan finds
  // it.
  static Task<Status> find_entry(NamespaceClient& client, MovingEntry& entry) {
    const size_t first_index = entry.latest_index - (entry.latest_index > 0 ? 1 : 0);
    for (size_t index = first_index; index < entry.renames.size(); ++index) {
      RIDGE_CO_ASSIGN(const bool exists, co_await look_up_name(client, entry, index));
      if (exists) co_return {};
    }
    ADD_FAILURE() << "wrong names: inode " << to_integer(entry.inode_id) << " has none";
    co_return {};
  }

  Task<Status> rename_entry(NamespaceClient& client, MovingEntry& entry) {
    const size_t index = entry.renames.size();
    Rename& rename =
        entry.renames.emplace_back(Link{draw_element(directory_ids_), make_name()}, entry.latest_index);
    const Link& source = entry.renames[rename.source_index].link;
    spdlog::debug("rename of {} in {} to {} in {} starts", source.name, source.directory_id, rename.link.name,
                  rename.link.directory_id);
    const Status status = co_await client.rename({}, source, rename.link, RenameMode::kNoReplace);
    if (status) record_applied(entry, index);
    const bool is_loop = status.has_error_code(ErrorCode::kInvalidArgument);
    if (!is_loop && !status.has_error_code(ErrorCode::kNotFound)) co_return status;
    EXPECT_NE(std::exchange(rename.outcome, RenameOutcome::kRejected), RenameOutcome::kApplied)
        << "wrong names: the rename to " << rename.link.name << " took effect but failed";
    if (!is_loop) RIDGE_CO_TRY(co_await find_entry(client, entry));
    co_return Error{ErrorCode::kRefused, status.error().message};
  }

  // The new parents are subdirectories, so the two moves lock no name or inode in common.
  Task<Status> move_into_each_other(NamespaceClient& client) {
    std::array<Link, 2> links;
    std::array<InodeId, 2> inner_ids{};
    for (size_t index = 0; index < 2; ++index) {
      links[index] = {directory_ids_[draw_integer(0, kFixedDirectoryCount - 1)], make_name()};
      RIDGE_CO_ASSIGN(const InodeReply outer,
                      co_await client.make_directory({}, links[index].directory_id, links[index].name, 0755));
      RIDGE_CO_ASSIGN(const InodeReply inner,
                      co_await client.make_directory({}, outer.attributes.inode_id, "inner", 0755));
      inner_ids[index] = inner.attributes.inode_id;
    }
    std::vector<Task<Status>> moves;
    moves.push_back(client.rename({}, links[0], {inner_ids[1], "moved"}));
    moves.push_back(client.rename({}, links[1], {inner_ids[0], "moved"}));
    const std::vector<Status> results = co_await when_all(std::move(moves));
    EXPECT_FALSE(results[0] && results[1]) << "wrong names: both of two crossing moves succeeded";
    const auto is_cycle = [](const Status& status) {
      return status.has_error_code(ErrorCode::kInvalidArgument);
    };
    EXPECT_FALSE(std::ranges::all_of(results, is_cycle)) << "wrong names: each of two moves found a cycle";
    co_return results[is_cycle(results[0]) ? 1 : 0];
  }

  std::vector<InodeId> directory_ids_;
  std::array<MovingEntry, kEntryCount> entries_;
  uint64_t name_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_rename_workload() { return std::make_unique<RenameWorkload>(); }

}  // namespace ridge
