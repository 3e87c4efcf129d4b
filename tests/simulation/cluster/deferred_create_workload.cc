// Each client defers creates in its own directory. The others sometimes look those names up, list them, or
// create them with O_EXCL.

#include <deque>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

class DeferredCreateWorkload final : public Workload {
 public:
  explicit DeferredCreateWorkload(const Scenario& scenario)
      : session_timeout_(scenario.cluster.meta.shard.session_timeout) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(parent_id_, co_await create_directory(client, "deferred"));
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (unprobed_files_.empty() || draw_boolean(0.2)) {
      record_outcome("deferred creates", co_await fill_directory(client));
      co_return;
    }
    File& file = *unprobed_files_.back();
    unprobed_files_.pop_back();
    record_outcome("access to a deferred name", co_await access_name(client, file));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    for (const File& file : files_) {
      for (const InodeId inode_id : file.confirmed_ids) {
        const Result<InodeReply> reply =
            co_await client.get_namespace().lookup({}, file.link.directory_id, file.link.name);
        EXPECT_TRUE(reply && reply->attributes.inode_id == inode_id)
            << "wrong names: created file " << file.link.name;
      }
      if (!file.is_saved || lost_inode_ids.contains(file.confirmed_ids.front())) continue;
      const Result<FileContents> contents = co_await client.get_file({}, file.link);
      EXPECT_TRUE(contents && contents->data.to_string() == file.contents)
          << "hidden loss: " << file.link.name;
    }
  }

 private:
  struct File {
    Link link;
    std::string contents;
    bool is_saved = false;
    std::vector<InodeId> confirmed_ids;  // By the close, or by a create with O_EXCL.
  };

  Task<Status> fill_directory(Client& client) {
    RIDGE_CO_ASSIGN(const InodeReply directory, co_await client.get_namespace().make_directory(
                                                    {}, parent_id_, std::to_string(++name_count_), 0755));
    for (int index = 0; index < 4; ++index)
      RIDGE_CO_TRY(
          co_await write_file(client, {directory.attributes.inode_id, std::to_string(++name_count_)}));
    co_return {};
  }

  Task<Status> write_file(Client& client, Link link) {
    // Failed lookups, as a kernel sends them, make the client lease the directory.
    std::ignore = co_await client.get_namespace().lookup({}, link.directory_id, link.name);
    std::optional<OpenFile> handle = client.defer_create({}, link, 0644);
    const bool is_deferred = handle.has_value();
    if (!is_deferred) {
      RIDGE_CO_ASSIGN(handle, co_await client.open_file({}, link, O_WRONLY | O_CREAT));
    }
    File& file = files_.emplace_back(link, is_deferred && draw_boolean(0.8) ? link.name : "");
    WriteTracker tracker(handle->get_inode_id());
    RIDGE_CO_TRY(co_await handle->write(0, Bytes::copy_from(file.contents)));
    if (is_deferred) {
      unprobed_files_.push_back(&file);
      if (get_hooks().has_injected_fault && draw_boolean(0.2)) co_await outlast_session(session_timeout_);
      co_await sleep_for(draw_value<Duration>({0ms, 50ms, 300ms}));
    }
    if (draw_boolean(0.2)) RIDGE_CO_TRY(co_await handle->truncate(file.contents.size()));
    RIDGE_CO_TRY(tracker.record_result(co_await handle->close()));
    file.is_saved = true;
    file.confirmed_ids.push_back(handle->get_inode_id());
    co_return {};
  }

  // Returns true if the name exists.
  static Task<Result<bool>> probe_name(Client& client, File& file) {
    const auto& [directory_id, name] = file.link;
    if (draw_boolean(0.3)) {
      for (DirectoryPage page{.next_cursor = 0}; page.next_cursor != kEndCursor;) {
        RIDGE_CO_ASSIGN(
            page, co_await client.get_namespace().read_directory({}, directory_id, page.next_cursor, false));
        if (std::ranges::count(page.entries, name, &DirectoryEntry::name) > 0) co_return true;
      }
      co_return false;
    }
    const int flags = draw_value({O_RDONLY, O_RDONLY | O_CREAT | O_EXCL});
    const Result<OpenFile> handle = co_await client.open_file({}, file.link, flags);
    if (handle.has_error_code(ErrorCode::kNotFound)) co_return false;
    if (handle.has_error_code(ErrorCode::kAlreadyExists)) co_return true;
    RIDGE_CO_TRY(handle);
    file.confirmed_ids.push_back(handle->get_inode_id());
    co_return flags == O_RDONLY;
  }

  static Task<Status> access_name(Client& client, File& file) {
    const bool was_confirmed = !file.confirmed_ids.empty();
    RIDGE_CO_ASSIGN(const bool exists, co_await probe_name(client, file));
    EXPECT_TRUE(exists || (!was_confirmed && get_hooks().has_injected_fault))
        << "wrong names: the deferred create of " << file.link.name << " is not visible";
    co_return {};
  }

  Duration session_timeout_;
  std::vector<File*> unprobed_files_;
  InodeId parent_id_{};
  uint64_t name_count_ = 0;
  std::deque<File> files_;  // Whose open has returned.
};

}  // namespace

std::unique_ptr<Workload> make_deferred_create_workload(const Scenario& scenario) {
  return std::make_unique<DeferredCreateWorkload>(scenario);
}

}  // namespace ridge
