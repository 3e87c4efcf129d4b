// ls, stat and cat.

#include <absl/time/time.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/table.h"

namespace ridge {
namespace {

// A longer listing is sorted in runs of this length.
constexpr size_t kMaxSortedLineCount = 1 << 20;
constexpr size_t kPrefetchedFileCount = 64;
constexpr uint64_t kPrefetchBytes = kMiB;

struct ListArguments : FileArguments {
  bool is_long = false;
  bool should_list_directory_itself = false;
};

struct TypeName {
  const char* name;
  char letter;
};

TypeName get_type_name(FileType type) {
  switch (type) {
    case FileType::kRegular:
      return {"file", '-'};
    case FileType::kDirectory:
      return {"directory", 'd'};
    case FileType::kSymlink:
      return {"symlink", 'l'};
    case FileType::kFifo:
      return {"fifo", 'p'};
    case FileType::kSocket:
      return {"socket", 's'};
    case FileType::kCharacterDevice:
      return {"character-device", 'c'};
    case FileType::kBlockDevice:
      return {"block-device", 'b'};
  }
  return {"unknown", '?'};
}

std::string format_mode(const Attributes& attributes) {
  std::string text(1, get_type_name(attributes.type).letter);
  for (int index = 0; index < 9; ++index)
    text += (attributes.mode & (0400 >> index)) != 0 ? "rwx"[index % 3] : '-';
  for (int index = 0; index < 3; ++index) {
    char& execute_letter = text[3 * index + 3];
    if ((attributes.mode & (04000 >> index)) != 0)
      execute_letter = (execute_letter == 'x' ? "sst" : "SST")[index];
  }
  if (!attributes.acl_entries.empty() || attributes.default_acl) text += '+';
  return text;
}

std::string format_time(WallTime time, const char* format, absl::TimeZone zone) {
  return absl::FormatTime(format, absl::FromUnixNanos(time.time_since_epoch().count()), zone);
}

Task<Result<std::string>> read_symlink_target(Session& session, const Attributes& attributes) {
  if (attributes.type != FileType::kSymlink) co_return std::string();
  RIDGE_CO_ASSIGN(InodeReply reply,
                  co_await session.get_namespace().get_inode(session.get_credentials(), attributes.inode_id));
  co_return std::move(reply.symlink_target);
}

Json convert_entry_to_json(const StoreEntry& entry, const std::string& symlink_target) {
  const Attributes& attributes = entry.attributes;
  Json object = {{"path", entry.path},
                 {"name", get_base_name(entry.path)},
                 {"type", get_type_name(attributes.type).name},
                 {"size", attributes.size},
                 {"mode", fmt::format("{:04o}", attributes.mode)},
                 {"uid", attributes.user_id},
                 {"gid", attributes.group_id},
                 {"link_count", attributes.link_count},
                 {"inode", to_integer(attributes.inode_id)},
                 {"atime", format_utc_time(attributes.access_time)},
                 {"mtime", format_utc_time(attributes.modification_time)},
                 {"ctime", format_utc_time(attributes.change_time)}};
  if (const std::string acl = format_acls(get_permissions(attributes)); !acl.empty()) object["acl"] = acl;
  if (attributes.type == FileType::kSymlink) object["target"] = symlink_target;
  return object;
}

Task<Status> print_attributes(FileBatch& batch, const StoreEntry& entry) {
  RIDGE_CO_ASSIGN(const std::string target,
                  co_await read_symlink_target(batch.get_session(), entry.attributes));
  batch.get_output().write(format_fields(convert_entry_to_json(entry, target), batch.is_json()));
  if (!batch.is_json() && (batch.get_arguments().paths.size() != 1 || batch.get_arguments().is_recursive)) {
    batch.get_output().write("\n");
  }
  batch.get_report().count_success();
  co_return {};
}

Task<Status> run_stat(FileBatch& batch, const FileArguments& arguments) {
  return batch.visit_entries(
      {.types = Selection::Types::kAll, .is_recursive = arguments.is_recursive, .needs_attributes = true},
      std::bind_front(print_attributes, std::ref(batch)));
}

class Lister {
 public:
  Lister(FileBatch& batch, const ListArguments& arguments)
      : batch_(batch), arguments_(arguments), needs_attributes_(arguments.is_long || batch.is_json()) {}

  Task<> list_operand(Operand operand) {
    const auto entry = co_await batch_.resolve_operand(
        operand, SymlinkMode::kNoFollow, needs_attributes_ && arguments_.should_list_directory_itself);
    if (!entry) co_return;
    if (entry->attributes.type != FileType::kDirectory || arguments_.should_list_directory_itself) {
      co_await batch_.run_job(get_file_name(*entry), list_entry(*entry));
    } else if (arguments_.is_recursive) {
      const Selection selection{
          .types = Selection::Types::kAll, .is_recursive = true, .needs_attributes = needs_attributes_};
      co_await batch_.visit_tree(*entry, selection, std::bind_front(&Lister::list_entry, this),
                                 /*should_skip_root=*/true);
    } else {
      co_await batch_.run_job(get_file_name(*entry), list_directory(*entry));
    }
  }

  void print_sorted_lines() {
    std::ranges::sort(lines_);
    for (const Line& line : std::exchange(lines_, {}))
      batch_.get_output().write_line(line.prefix + line.name + line.suffix);
  }

 private:
  struct Line {
    std::string name;
    std::string prefix;
    std::string suffix;

    auto operator<=>(const Line&) const = default;
  };

  Task<Status> list_directory(const StoreEntry& directory) {
    Session& session = batch_.get_session();
    const bool is_only_operand = arguments_.paths.size() == 1 && arguments_.list_path.empty();
    for (DirectoryCursor cursor = 0; cursor != kEndCursor && co_await batch_.wait_for_admission();) {
      RIDGE_CO_ASSIGN(const DirectoryPage page, co_await session.get_namespace().read_directory(
                                                    session.get_credentials(), directory.attributes.inode_id,
                                                    cursor, needs_attributes_, kMaxDirectoryPageSize));
      std::vector<StoreEntry> entries;
      std::vector<Task<Status>> tasks;
      entries.reserve(page.entries.size());
      for (const DirectoryEntry& entry : page.entries) {
        entries.push_back({.path = join_path(directory.path, entry.name),
                           .text = is_only_operand ? entry.name : join_path(directory.text, entry.name),
                           .attributes = entry.attributes.value_or(Attributes{})});
        tasks.push_back(list_entry(entries.back()));
      }
      for (const Status& status : co_await when_all(std::move(tasks))) {
        if (!status.has_error_code(ErrorCode::kStaleHandle)) RIDGE_CO_TRY(status);
      }
      cursor = page.next_cursor;
    }
    co_return {};
  }

  Task<Status> list_entry(const StoreEntry& entry) {
    const Attributes& attributes = entry.attributes;
    std::string target;
    if (needs_attributes_) {
      RIDGE_CO_ASSIGN(target, co_await read_symlink_target(batch_.get_session(), attributes));
    }
    batch_.get_report().count_success();
    if (batch_.is_json()) {
      batch_.get_output().write_json(convert_entry_to_json(entry, target));
      co_return {};
    }
    Line& line =
        lines_.emplace_back(Line{.name = entry.text, .suffix = target.empty() ? "" : " -> " + target});
    if (arguments_.is_long) {
      line.prefix = fmt::format("{} {:3} {:5} {:5} {:13} {} ", format_mode(attributes), attributes.link_count,
                                attributes.user_id, attributes.group_id, attributes.size,
                                format_time(attributes.modification_time, "%Y-%m-%d %H:%M:%S", time_zone_));
    }
    if (lines_.size() >= kMaxSortedLineCount) print_sorted_lines();
    co_return {};
  }

  FileBatch& batch_;
  const ListArguments& arguments_;
  bool needs_attributes_;
  absl::TimeZone time_zone_ = absl::LocalTimeZone();
  std::vector<Line> lines_;
};

Task<Status> run_list(FileBatch& batch, const ListArguments& arguments) {
  Lister lister(batch, arguments);
  RIDGE_CO_TRY(co_await batch.visit_operands(std::bind_front(&Lister::list_operand, &lister), 256));
  lister.print_sorted_lines();
  co_return {};
}

// Prints files in the order of the operands, and fetches the start of the following ones meanwhile.
class Concatenator {
 public:
  explicit Concatenator(FileBatch& batch) : batch_(batch) { last_finished_->set(); }

  Task<> print_operand(Operand operand) {
    const auto finished = std::make_shared<Event>();
    const std::shared_ptr<Event> previous_finished = std::exchange(last_finished_, finished);
    const auto entry = co_await batch_.resolve_operand(operand, SymlinkMode::kFollow);
    std::optional<Result<FileContents>> start;
    if (entry && entry->attributes.type == FileType::kRegular && entry->attributes.size <= kPrefetchBytes) {
      Session& session = batch_.get_session();
      start =
          co_await session.get_client().get_file(session.get_credentials(), entry->link, {0, kPrefetchBytes});
    }
    co_await previous_finished->wait();
    if (start && *start && (*start)->attributes.size <= kPrefetchBytes) {
      write_data((*start)->data);
      batch_.get_report().count_success();
    } else if (start && !*start && !start->has_error_code(ErrorCode::kSymlinkLoop)) {
      co_await batch_.report_failure(get_file_name(*entry), start->error());
    } else if (entry) {
      co_await batch_.visit_tree(*entry, {.is_recursive = batch_.get_arguments().is_recursive},
                                 std::bind_front(&Concatenator::stream_file, this));
    }
    finished->set();
  }

 private:
  void write_data(const ByteChain& data) {
    batch_.get_output().write(data);
    batch_.get_report().count_bytes(data.size());
  }

  Task<Status> stream_file(const StoreEntry& entry) {
    const Semaphore::Permit permit = co_await output_mutex_.acquire();
    Session& session = batch_.get_session();
    RIDGE_CO_ASSIGN(OpenFile file, co_await session.get_client().open_file(
                                       session.get_credentials(), entry.attributes.inode_id, O_RDONLY));
    std::optional<uint64_t> generation;
    for (uint64_t offset = 0; co_await batch_.wait_for_admission(); offset += kChunkSize) {
      RIDGE_CO_ASSIGN(const ByteChain data,
                      co_await file.read_generation({offset, offset + kChunkSize}, generation));
      write_data(data);
      if (data.size() < kChunkSize) break;
    }
    batch_.get_report().count_success();
    co_return {};
  }

  FileBatch& batch_;
  std::shared_ptr<Event> last_finished_ = std::make_shared<Event>();
  Semaphore output_mutex_{1};
};

Task<Status> run_cat(FileBatch& batch, const FileArguments&) {
  Concatenator concatenator(batch);
  co_return co_await batch.visit_operands(std::bind_front(&Concatenator::print_operand, &concatenator),
                                          kPrefetchedFileCount);
}

}  // namespace

void add_listing_commands(CommandLine& command_line) {
  add_file_command(command_line, "cat", "Write files to standard output", {.writes_data = true},
                   std::make_shared<FileArguments>(), run_cat);
  const auto list = std::make_shared<ListArguments>();
  CLI::App& command =
      add_file_command(command_line, "ls", "List directories (default: ridge:/)", {}, list, run_list);
  command.add_flag("-l,--long", list->is_long,
                   "Also print the mode, link count, owner, size and modification time");
  command.add_flag("-d,--directory", list->should_list_directory_itself,
                   "List directories, not their contents");
  command.callback([list] {
    if (list->paths.empty() && list->list_path.empty()) list->paths = {"ridge:/"};
  });
  add_file_command(command_line, "stat", "Print the attributes of files", {},
                   std::make_shared<FileArguments>(), run_stat);
}

}  // namespace ridge
