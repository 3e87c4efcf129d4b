// Each client keeps files open and caches their generation, as a mount's kernel caches pages: it uses the
// cached value without asking, until the client invalidates it. When any kind of save has returned, no other
// client may still have an older generation cached.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <list>

#include "client/namespace/content_leases.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

// A shorter pause is within the time that a client has for dropping its pages, unless clocks are skewed too.
constexpr Duration kMaxTickGap = 100ms;

Duration get_true_time() { return get_simulator().get_scheduler().get_time(); }

struct CachedFile {
  std::optional<Generation> generation;
  uint64_t invalidation_count = 0;
};

struct PageCache final : ExternalCache {
  explicit PageCache(Client& owner) : client(owner) {}

  Task<> flush_leased_writes(InodeId /*inode_id*/) override { co_return; }
  Task<> drop_pages(InodeId inode_id) override {
    co_await sleep_for(get_random_duration(0ms, 10ms));
    CachedFile& file = files[inode_id];
    file = {std::nullopt, file.invalidation_count + 1};
  }
  Task<> refresh_size(InodeId inode_id) override {
    std::ignore = co_await client.get_namespace().get_inode({}, inode_id);
  }

  // A paused process cannot drop pages, and needs a moment for that when it resumes.
  bool has_been_running() const {
    return get_true_time() - last_tick_time < kMaxTickGap &&
           last_tick_time - last_pause_end_time > kMaxTickGap;
  }
  Task<> detect_pauses() {
    for (;; co_await sleep_for(kMaxTickGap / 6)) {
      if (get_true_time() - std::exchange(last_tick_time, get_true_time()) >= kMaxTickGap)
        last_pause_end_time = last_tick_time;
    }
  }

  Client& client;
  std::map<InodeId, CachedFile> files;
  Duration last_tick_time{};
  Duration last_pause_end_time{};
};

class PageCacheWorkload final : public Workload {
 public:
  explicit PageCacheWorkload(const Scenario& scenario) : duration_(scenario.duration) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(const InodeId directory_id, co_await create_directory(client, "page-cache"));
    // Successive directories are on different shards, so a client can delegate its leases on one of them.
    RIDGE_CO_ASSIGN(const InodeId other_id, co_await create_directory(client, "page-cache-other"));
    // The names of the later files may be on another shard than their inodes.
    for (const InodeId first_directory_id : {directory_id, kRootInode, other_id}) {
      const Link first_link{first_directory_id, "page-cache-file"};
      const Link link{directory_id, std::to_string(files_.size())};
      RIDGE_CO_ASSIGN(const Attributes file, co_await client.put_file({}, first_link, ByteChain()));
      RIDGE_CO_TRY(co_await client.get_namespace().rename({}, first_link, link));
      files_.push_back({link, file.inode_id});
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    record_outcome("save cached file", co_await save_and_check(client, draw_element(files_)));
  }

  Task<> run_background_task(Client& client) override {
    const auto cache = caches_.emplace(caches_.end(), client);
    const absl::Cleanup erase_cache = [&] { caches_.erase(cache); };
    ContentLeases leases(client.get_shard_caller(), client.get_namespace().get_leases(), *cache);
    TaskGroup readers;
    readers.spawn(cache->detect_pauses());
    for (const File& file : files_)
      readers.spawn(read_file_repeatedly(client, leases, file, cache->files[file.inode_id]));
    co_await readers.join();
  }

  Task<> check_files(Client& /*client*/, const std::set<InodeId>& /*lost_inode_ids*/) override { co_return; }

 private:
  struct File {
    Link link;
    InodeId inode_id{};
  };

  Task<Result<Attributes>> save_change(Client& client, const File& file) {
    const ByteChain data = Bytes::take_string(std::string(draw_integer(1, 100), 'x'));
    const uint32_t kind = draw_integer(0, 4);
    if (kind == 0) co_return co_await client.put_file({}, file.link, data);
    if (kind == 1)
      co_return co_await client.set_attributes({}, file.inode_id, {.size = last_set_size_ += kMiB});
    RIDGE_CO_ASSIGN(OpenFile handle,
                    co_await client.open_file({}, file.link, O_WRONLY | (kind == 2 ? O_TRUNC : 0)));
    WriteTracker tracker(handle.get_inode_id());
    auto write = kind == 3 ? handle.append(data) : handle.write(0, data);
    RIDGE_CO_TRY(co_await write);
    RIDGE_CO_TRY(tracker.record_result(co_await handle.close()));
    co_return handle.get_cached_attributes();
  }

  Task<Status> save_and_check(Client& writer, const File& file) {
    RIDGE_CO_ASSIGN(const InodeReply before, co_await writer.get_namespace().get_inode({}, file.inode_id));
    RIDGE_CO_TRY(co_await save_change(writer, file));
    for (PageCache& cache : caches_) {
      if (&cache.client == &writer || !cache.has_been_running()) continue;
      increment_counter("check: page cache after a save");
      EXPECT_GT(cache.files[file.inode_id].generation.value_or(UINT64_MAX), before.attributes.data_generation)
          << "stale page: inode " << to_integer(file.inode_id);
    }
    co_return {};
  }

  Task<> read_file_repeatedly(Client& client, ContentLeases& leases, const File& file, CachedFile& cached) {
    for (;; co_await sleep_for(get_random_duration(0s, duration_ / 8)))
      record_outcome("map cached file", co_await map_file(client, leases, file, cached));
  }

  Task<Status> map_file(Client& client, ContentLeases& leases, const File& file, CachedFile& cached) {
    const uint64_t recall_count = leases.get_recall_count();
    RIDGE_CO_ASSIGN(const OpenFile handle, co_await client.open_file({}, file.link, O_RDONLY));
    RIDGE_CO_TRY(co_await leases.add_file(handle.get_cached_attributes(), recall_count));
    const absl::Cleanup unmap_file = [&] {
      leases.remove_file(file.inode_id);
      cached.generation.reset();
    };
    for (const TimePoint end_time = get_time() + get_random_duration(0s, duration_); get_time() < end_time;
         co_await sleep_for(get_random_duration(1ms, duration_ / 100))) {
      if (cached.generation) continue;
      // Several saves can then follow one recall.
      if (draw_boolean(0.2)) co_await sleep_for(get_random_duration(0s, duration_ / 20));
      RIDGE_CO_ASSIGN(const uint64_t epoch, co_await leases.wait_until_valid(file.inode_id));
      // The kernel's invalidation waits for a page that is being read, and then drops it.
      const uint64_t invalidation_count = cached.invalidation_count;
      RIDGE_CO_TRY(co_await leases.lease_pages(file.inode_id));
      RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().get_inode({}, file.inode_id));
      if (cached.invalidation_count == invalidation_count && leases.is_valid(file.inode_id, epoch))
        cached.generation = reply.attributes.data_generation;
    }
    co_return {};
  }

  Duration duration_;
  std::vector<File> files_;
  uint64_t last_set_size_ = 0;  // It rises, so that each truncation is a change.
  std::list<PageCache> caches_;
};

}  // namespace

std::unique_ptr<Workload> make_page_cache_workload(const Scenario& scenario) {
  return std::make_unique<PageCacheWorkload>(scenario);
}

}  // namespace ridge
