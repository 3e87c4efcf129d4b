// The file has one change at a time, by a mount or a library. The threads of the mounts keep it open. Each
// size and each byte that they get, also from the kernel's cache, must be that of some version during the
// call.

#include <spdlog/spdlog.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/version_history.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

using kernel::File;
using kernel::Thread;

constexpr size_t kMaxPageCount = 6;

struct SharedContents {
  template <typename Predicate>
  bool has_version(size_t first_index, Predicate predicate) const {
    return std::ranges::any_of(history.list_states(first_index), predicate);
  }

  std::string name;  // In the root.
  VersionHistory<std::string> history{{}};
};

// Without bytes it is a truncation to `offset`.
struct ContentChange {
  uint64_t offset = 0;
  std::string bytes;
  bool is_append = false;
};

ContentChange draw_change(const std::string& contents) {
  const uint32_t page_size = ::getpagesize();
  const std::string bytes(draw_integer(1, page_size * 3 / 2), static_cast<char>(draw_integer(1, 255)));
  const uint64_t offset = draw_boolean(0.1) ? 0 : draw_integer(0, contents.size());
  if (contents.size() > kMaxPageCount * page_size || draw_boolean(0.1)) return {offset};
  return draw_boolean(0.6) ? ContentChange{contents.size(), bytes, draw_boolean(0.5)}
                           : ContentChange{offset, bytes};
}

Task<Status> change_through_library(Client& client, const std::string& name, const ContentChange& change) {
  RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, Link{kRootInode, name}, O_WRONLY));
  const ByteChain data = Bytes::copy_from(change.bytes);
  if (change.bytes.empty()) {
    RIDGE_CO_TRY(co_await client.set_attributes({}, file.get_inode_id(), {.size = change.offset}));
  } else {
    auto write = change.is_append ? file.append(data) : file.write(change.offset, data);
    RIDGE_CO_TRY(co_await write);
  }
  co_return co_await file.close();
}

Task<Status> change_through_mount(Thread& thread, const std::string& name, const ContentChange& change) {
  const bool is_truncating_open = change.bytes.empty() && change.offset == 0;
  const int flags =
      draw_value({O_WRONLY, O_RDWR}) | (change.is_append ? O_APPEND : 0) | (is_truncating_open ? O_TRUNC : 0);
  RIDGE_CO_ASSIGN(File file, co_await thread.open(name, flags));
  Status status;
  if (!change.bytes.empty()) {
    // A mount that may not inspect the call refuses an overwrite that could be an append.
    do {
      status = co_await thread.pwrite(file, change.offset, change.bytes);
    } while (status.has_error_code(ErrorCode::kInterrupted));
  } else if (!is_truncating_open) {
    status = co_await thread.ftruncate(file, change.offset);
  }
  if (status && draw_boolean(0.5)) status = co_await thread.fsync(file);
  const Status close_status = co_await thread.close(std::move(file));
  co_return status ? close_status : status;
}

// One open of the file by one thread.
class Reader {
 public:
  Reader(Thread& thread, const MountState& mount, const SharedContents& contents, const File& file)
      : thread_(thread), mount_(mount), contents_(contents), file_(file) {}

  uint64_t draw_offset() const {
    const uint32_t size = contents_.history.get_confirmed_state().size();
    return size > 0 && draw_boolean(0.5) ? size - 1 : draw_integer(0, size + 100);
  }

  Task<Status> check_seek() {
    const size_t first_index = contents_.history.get_confirmed_index();
    RIDGE_CO_ASSIGN(const uint64_t size, co_await thread_.seek_to_end(file_));
    check_size(first_index, size, "lseek");
    co_return {};
  }

  // A mapping must reach the size that fstat(2) has returned.
  Task<Status> check_fstat() {
    const size_t first_index = contents_.history.get_confirmed_index();
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await thread_.fstat(file_));
    check_size(first_index, attributes.size, "fstat");
    if (attributes.size == 0) co_return {};
    RIDGE_CO_ASSIGN(const std::optional<char> byte,
                    co_await thread_.load_mapped_byte(file_, attributes.size - 1));
    const auto versions = contents_.history.list_states(first_index);
    const bool may_have_shrunk =
        contents_.history.is_abandoned() || !std::ranges::is_sorted(versions, {}, &std::string::size);
    EXPECT_TRUE(byte || may_have_shrunk || get_hooks().has_injected_fault)
        << "stale size: a mapping ends before the " << attributes.size << " bytes of fstat"
        << describe_reader();
    co_return {};
  }

  Task<Status> check_read() {
    const size_t first_index = contents_.history.get_confirmed_index();
    const uint64_t offset = draw_offset();
    RIDGE_CO_ASSIGN(const std::string bytes, co_await thread_.pread(file_, offset, 1));
    EXPECT_TRUE(contents_.has_version(first_index,
                                      [&](const std::string& version) {
                                        return version.substr(std::min(offset, version.size()), 1) == bytes;
                                      }))
        << "stale read: offset " << offset << describe_reader();
    co_return {};
  }

  Task<Status> check_mapped_byte(uint64_t offset) {
    const size_t first_index = contents_.history.get_confirmed_index();
    const Duration start_time = get_simulator().get_scheduler().get_time();
    RIDGE_CO_ASSIGN(const std::optional<char> byte, co_await thread_.load_mapped_byte(file_, offset));
    if (start_time < mount_.cache_recovery_time) co_return {};
    increment_counter("check: mapped byte");
    if (byte) {
      EXPECT_TRUE(contents_.has_version(first_index,
                                        [&](const std::string& version) {
                                          return *byte == (offset < version.size() ? version[offset] : 0);
                                        }))
          << "stale page: offset " << offset << " has " << int{static_cast<uint8_t>(*byte)}
          << describe_reader();
    } else if (!get_hooks().has_injected_fault) {
      // A mount that is paused or cut off cannot raise the kernel's size.
      EXPECT_TRUE(contents_.has_version(
          first_index,
          [&](const std::string& version) { return version.size() <= offset - offset % ::getpagesize(); }))
          << "stale size: a mapping ends before offset " << offset << describe_reader();
    }
    co_return {};
  }

 private:
  std::string describe_reader() const {
    return fmt::format(", in {} for thread {} of {}", contents_.name, thread_.get_id(), mount_.name);
  }

  void check_size(size_t first_index, uint64_t size, std::string_view call_name) const {
    EXPECT_TRUE(contents_.has_version(first_index,
                                      [&](const std::string& version) { return version.size() == size; }))
        << "stale size: " << call_name << " gives " << size << describe_reader();
  }

  Thread& thread_;
  const MountState& mount_;
  const SharedContents& contents_;
  const File& file_;
};

class OpenContentsWorkload final : public MountWorkload {
 public:
  OpenContentsWorkload(const Scenario& scenario, std::string workload_name)
      : max_think_time_(scenario.max_think_time), workload_name_(std::move(workload_name)) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_TRY(co_await create_directory(client, "links"));
    co_return co_await replace_file(client);
  }

  Task<> run_operation(Client& client) override {
    if (contents_->history.is_abandoned())
      co_return record_outcome("replace the open file", co_await replace_file(client));
    co_await change_contents(contents_, std::bind_front(change_through_library, std::ref(client)));
  }

  Task<> run_calls(Thread& thread, const MountState& mount) override {
    const std::shared_ptr<SharedContents> contents = contents_;
    co_await sleep_for(get_random_duration(0s, max_think_time_));
    Result<File> file = co_await thread.open(contents->name, draw_value({O_RDONLY, O_RDONLY, O_RDWR}));
    if (!file) co_return record_outcome("mount: open", file.error());
    Reader reader(thread, mount, *contents, *file);
    if (workload_name_ == "seeks") co_await race_with_seeks(reader, mount);
    if (workload_name_ == "links") co_await race_with_links(thread, reader, contents, *file, mount);
    // A load from a cached page needs no request, so it continues while the mount is paused.
    const uint64_t polled_offset = reader.draw_offset();
    for (uint32_t count = draw_value({0, 0, 50}); count > 0 && !mount.is_stopping; --count) {
      record_outcome("mount: poll a mapping", co_await reader.check_mapped_byte(polled_offset));
      co_await sleep_for(get_random_duration(0s, max_think_time_));
    }
    RandomMix mix(kCallKindCount);
    for (uint32_t count = draw_integer(1, 100); count > 0 && !mount.is_stopping; --count) {
      const size_t kind = draw_boolean(0.4) ? 0 : mix.draw_index();
      spdlog::debug("call {} by thread {} starts", kind, thread.get_id());
      record_outcome("mount: call on an open file", co_await run_call(kind, thread, reader, contents, *file));
      co_await contents_changed_.wait_for(get_random_duration(0s, draw_boolean(0.5) ? max_think_time_ : 1ms));
    }
    record_outcome("mount: close", co_await thread.close(std::move(*file)));
  }

 private:
  static constexpr size_t kLinkCallKind = 6;
  static constexpr size_t kCallKindCount = 7;

  Task<Status> run_call(size_t kind, Thread& thread, Reader& reader, std::shared_ptr<SharedContents> contents,
                        const File& file) {
    if (kind == 0) co_return co_await reader.check_mapped_byte(reader.draw_offset());
    if (kind == 1) co_return co_await reader.check_fstat();
    if (kind == 2) co_return co_await reader.check_seek();
    if (kind == 3) co_return co_await reader.check_read();
    if (kind == 4) {
      co_await change_contents(contents, std::bind_front(change_through_mount, std::ref(thread)));
      co_return {};
    }
    // The kernel applies the size in the replies to these two, even if it has a newer one.
    auto call = kind == 5 ? thread.futimens(file)
                          : thread.link(contents->name, fmt::format("links/{}", name_count_++));
    RIDGE_CO_TRY(co_await call);
    co_return co_await reader.check_mapped_byte(reader.draw_offset());
  }

  // A mount that resumes answers a getattr from before a change, and then the seek from after that change.
  Task<> race_with_seeks(Reader& reader, const MountState& mount) {
    for (const bool is_seeking = draw_boolean(0.5); !mount.is_stopping;) {
      co_await contents_changed_.wait_for(is_seeking ? Duration(10s) : 1ms);
      auto call = is_seeking ? reader.check_seek() : reader.check_fstat();
      record_outcome("mount: call on an open file", co_await call);
    }
  }

  Task<> race_with_links(Thread& thread, Reader& reader, std::shared_ptr<SharedContents> contents,
                         const File& file, const MountState& mount) {
    // The bound keeps the file below the limit of its link count.
    for (int count = 0; count < 100 && !mount.is_stopping; ++count) {
      record_outcome("mount: call on an open file",
                     co_await run_call(kLinkCallKind, thread, reader, contents, file));
      co_await sleep_for(get_random_duration(0s, max_think_time_));
    }
    while (!mount.is_stopping) co_await sleep_for(max_think_time_);
  }

  Task<Status> replace_file(Client& client) {
    const auto contents = std::make_shared<SharedContents>(fmt::format("contents-{}", name_count_++));
    RIDGE_CO_TRY(co_await client.put_file({}, Link{kRootInode, contents->name}, ByteChain()));
    if (!contents_ || contents_->history.is_abandoned()) contents_ = contents;
    co_return {};
  }

  Task<> change_contents(std::shared_ptr<SharedContents> contents,
                         std::function<Task<Status>(const std::string&, const ContentChange&)> run_change) {
    if (!contents->history.may_change()) co_return;
    const ContentChange change = draw_change(contents->history.get_confirmed_state());
    VersionHistory<std::string>::Change attempt(contents->history, contents->history.get_confirmed_state());
    attempt.get_state().replace(change.offset, change.bytes.empty() ? std::string::npos : change.bytes.size(),
                                change.bytes);
    spdlog::debug("change of {} bytes at offset {} to {} starts, for the size {}", change.bytes.size(),
                  change.offset, int{static_cast<uint8_t>(change.bytes[0])}, attempt.get_state().size());
    const Status status = co_await run_change(contents->name, change);
    record_outcome("change the open file", status);
    if (status) attempt.confirm();
    contents_changed_.notify_all();
  }

  Duration max_think_time_;
  std::string workload_name_;
  std::shared_ptr<SharedContents> contents_;
  uint64_t name_count_ = 0;
  Condition contents_changed_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_contents_workload(const Scenario& scenario,
                                                            std::string workload_name) {
  return std::make_unique<OpenContentsWorkload>(scenario, std::move(workload_name));
}

}  // namespace ridge
