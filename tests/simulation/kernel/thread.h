#pragma once

#include "simulation/kernel/kernel.h"

namespace ridge::kernel {

// An open file description.
struct File {
  std::shared_ptr<Entry> entry;
  FileInfo info;
};

// What /proc shows of a thread's system call.
struct SystemCall {
  enum class Kind : uint8_t { kOther, kStat, kFstat, kAccess, kOpen, kFtruncate, kRename };

  Kind kind = Kind::kOther;
  int open_flags = 0;
  uint64_t register_hash = 0;
  std::optional<PathCall> path_call;
};

// A thread of a program, or a helper thread of the mount. Its functions are system calls, which run one at a
// time in the kernel's process. Absolute paths start at the mount's root. A user's group id equals its user
// id.
class Thread {
 public:
  explicit Thread(Kernel& kernel) : kernel_(kernel), id_(++kernel.last_thread_id) {
    kernel_.threads[id_] = this;
  }
  Thread(const Thread&) = delete;
  ~Thread() { kernel_.threads.erase(id_); }

  Kernel& get_kernel() const { return kernel_; }
  pid_t get_id() const { return id_; }
  // Its call ends when the mount replies. Afterwards it may only close its files.
  void kill() { kernel_.connection.kill_thread(id_); }
  uint32_t get_user_id() const { return user_id_; }
  void set_user_id(uint32_t user_id) { user_id_ = user_id; }
  // Null stands for the root. Unlike fchdir(), it sends no request.
  void set_working_directory(std::shared_ptr<Entry> directory) { working_directory_ = std::move(directory); }
  const SystemCall& get_system_call() const { return call_; }
  // True while it has a reply that it has not applied.
  bool is_preempted() const { return is_preempted_; }

  // path_calls.cc. Each repeats its path walk once after ESTALE.

  // Without `should_synchronize` it is AT_STATX_DONT_SYNC.
  Task<Result<Attributes>> stat(std::string path, bool should_synchronize = true);
  Task<Status> access(std::string path, uint32_t mask);
  Task<Status> chmod(std::string path, uint32_t mode);
  // It does not repeat the lookup of the last name.
  Task<Status> mkdir(std::string path, uint32_t mode);
  Task<Status> link(std::string path, std::string new_path);
  Task<Status> unlink(std::string path);
  Task<Status> rmdir(std::string path);
  Task<Status> rename(std::string path, std::string new_path);
  Task<Result<File>> open(std::string path, int flags, uint32_t mode = 0666);

  // file_calls.cc

  Task<Status> close(File file);
  Task<Result<Attributes>> fstat(const File& file);
  // It only checks the search permission.
  Task<Status> fchdir(const File& directory);
  Task<Result<uint64_t>> seek_to_end(const File& file);
  Task<Result<std::string>> pread(const File& file, uint64_t offset, size_t size);
  // With O_APPEND it ignores `offset`.
  Task<Status> pwrite(const File& file, uint64_t offset, std::string bytes);
  Task<Status> fsync(const File& file);
  Task<Status> ftruncate(const File& file, uint64_t size);
  Task<Status> futimens(const File& file);
  // fchmod(2) or fchown(2).
  Task<Status> fsetattr(const File& file, AttributeChange change);
  // A load from a shared mapping. Returns nullopt for the SIGBUS beyond the kernel's size.
  Task<Result<std::optional<char>>> load_mapped_byte(const File& file, uint64_t offset);

 private:
  // A name in a directory that the thread may search.
  struct Name {
    std::shared_ptr<Entry> parent;
    std::string name;
    bool needs_lookup = false;  // LOOKUP_EXCL or LOOKUP_RENAME_TARGET.
  };

  // `start` is a function of Dispatcher, and the other arguments follow its header.
  template <typename Start, typename... Arguments>
  Task<Result<Reply>> send_request(const Inode& inode, Start start, Arguments... arguments) {
    return wait_for_reply(inode.node_id, [=](Dispatcher& dispatcher, const KernelRequest& header) {
      (dispatcher.*start)(header, arguments...);
    });
  }
  Task<Result<Reply>> wait_for_reply(NodeId node_id, Connection::StartFunction start);
  // Spans a system call until the result is destroyed.
  [[nodiscard]] auto enter_call(SystemCall call = {}) {
    call_ = std::move(call);
    return absl::Cleanup([this] { kernel_.cache.evict_inodes(); });
  }
  const std::shared_ptr<Entry>& get_start_entry(const std::string& path) const {
    return working_directory_ && !path.starts_with('/') ? working_directory_ : kernel_.cache.get_root();
  }
  std::optional<PathCall::Path> parse_path(const std::string& text) const;
  // ProcInspector::inspect_path_call(). `new_path` is that of a rename.
  SystemCall describe_call(SystemCall call, PathCallKind kind, const std::string& path,
                           const std::string& new_path = "") const;
  template <typename Function, typename... Arguments>
  std::invoke_result_t<Function, Thread&, Arguments&...> run_with_retry(SystemCall call, Function attempt,
                                                                        Arguments... arguments);

  // path_walk.cc
  Task<Result<Attributes>> fetch_attributes(Inode& inode, bool has_handle = false);
  Task<Result<Attributes>> update_attributes(Inode& inode, bool has_handle = false);
  bool may_use_cache(const Name& name, TimePoint expiry_time) const;
  bool is_cached_as_absent(const Name& name) const;
  Task<Status> check_permission(Inode& inode, uint32_t mask);
  // These three return null if the name is absent. The last two need the directory's lock.
  Task<Result<std::shared_ptr<Entry>>> revalidate_entry(const Name& name);
  Task<Result<std::shared_ptr<Entry>>> send_lookup(const Name& name);
  Task<Result<std::shared_ptr<Entry>>> look_up_locked(const Name& name);
  Task<Result<std::shared_ptr<Entry>>> look_up_name(const Name& name);
  Task<Result<Name>> walk_to_parent(const std::string& path);
  Task<Result<Name>> walk_to_parent_with_retry(const std::string& path);
  Task<Result<std::shared_ptr<Entry>>> walk_path(const std::string& path);
  Task<Result<std::shared_ptr<Entry>>> add_entry(const Name& name, const Reply& reply,
                                                 uint64_t request_version = Cache::kForcedVersion);

  Task<Result<Attributes>> try_stat(const std::string& path, bool should_synchronize);
  Task<Status> try_access(const std::string& path, uint32_t mask);
  Task<Status> try_chmod(const std::string& path, uint32_t mode);
  Task<Status> try_mkdir(const std::string& path, uint32_t mode);
  Task<Status> try_link(const std::string& path, const std::string& new_path);
  Task<Status> try_remove(const std::string& path, bool is_directory);
  Task<Status> try_rename(const std::string& path, const std::string& new_path);
  Task<Status> rename_locked(const Name& source, const Name& destination);
  Task<Result<File>> try_open(const std::string& path, int flags, uint32_t mode);
  // Sets `file.entry`, and `file.info` if the create has opened it. Returns true if it has created the file.
  Task<Result<bool>> look_up_or_create(const Name& name, int flags, uint32_t mode, File& file);
  Task<Status> finish_open(File& file, int flags, bool is_created);

  Task<Status> change_attributes(Inode& inode, uint64_t handle_id, AttributeChange change);
  void release_file(File file);

  Kernel& kernel_;
  const pid_t id_;
  uint32_t user_id_ = 0;
  std::shared_ptr<Entry> working_directory_;
  SystemCall call_;
  bool is_preempted_ = false;
  int last_error_number_ = 0;  // Of the last reply. No ErrorCode represents ENOMEM.
  bool may_retry_ = false;
  bool is_retry_ = false;  // LOOKUP_REVAL.
};

}  // namespace ridge::kernel
