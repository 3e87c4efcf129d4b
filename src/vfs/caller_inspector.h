#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/session_messages.h"
#include "runtime/task.h"

namespace ridge {

// A call of open(2), openat(2) or creat(2).
struct OpenCall {
  bool operator==(const OpenCall&) const = default;

  int flags = 0;
  uint64_t register_hash = 0;  // Constant during the call. The thread's next call can have the same.
};

// A call that may create a regular file. No member is set for any other call.
struct CreateCall {
  bool is_mknod = false;
  bool has_unknown_flags = false;  // Also if the call is unknown.
  std::optional<int> open_flags;
};

enum class PathCallKind : uint8_t {
  kLookup,  // Any other call that changes no name.
  kStat,    // stat(2) or access(2). A getattr follows its last lookup.
  kOpen,    // Without O_CREAT.
  kCreate,  // An open with O_CREAT.
  kUnlink,
  kRemoveDirectory,
  kMake,    // mkdir(2), mknod(2) or symlink(2). It is not repeated after ESTALE from its last lookup.
  kRename,  // After ESTALE in the directories of its second path, the kernel repeats only that walk.
};

// A call that looks up the last component of its path unless an earlier one fails, and that the kernel
// repeats once after ESTALE.
struct PathCall {
  struct Component {
    std::string name;        // Neither "." nor "..".
    uint32_t dot_count = 0;  // Of the components "." before it.

    bool operator==(const Component&) const = default;
  };
  // It stays inside the mount unless it has a symbolic link.
  struct Path {
    InodeId start_id{};
    std::vector<Component> components;
    bool has_trailing_slash = false;
    // Replaces `start_id` if the path enters by a bind mount of a subdirectory, as in "./projects".
    std::string mount_root;

    bool operator==(const Path&) const = default;
  };

  PathCallKind kind = PathCallKind::kLookup;
  Path path;
  Path new_path;  // It has components only for kRename.
  int open_flags = 0;
  uint64_t register_hash = 0;  // As in OpenCall.
  uint64_t program_counter = 0;

  bool operator==(const PathCall&) const = default;
};

// The system call behind a change of the size.
enum class TruncationCall : uint8_t { kUnknown, kTruncate, kFtruncate, kIoSubmit, kIoUring };

// A read or write request of direct I/O.
struct DirectTransfer {
  pid_t thread_id = 0;
  InodeId inode_id{};
  uint64_t offset = 0;
  uint64_t size = 0;
};

// The flag of one write call.
enum class AppendFlag : uint8_t {
  kNone,
  kAppend,    // RWF_APPEND.
  kNoAppend,  // RWF_NOAPPEND.
  kUnknown,   // Also if the thread's call does not contain the write.
};

struct WriteCall {
  AppendFlag flag = AppendFlag::kUnknown;
  // Of a synchronous, vectored call that the kernel may have split into several requests. Otherwise zero.
  uint64_t split_size = 0;
};

enum class ThreadKind : uint8_t {
  kUser,  // Also if it is unknown.
  kIoUringWorker,
  kWithoutMemory,  // A thread of the kernel, or one that exits or has ended.
};

struct PendingSignals {
  bool is_fatal = false;
  bool is_terminating = false;  // Also during the exit, when the added SIGKILL is no longer pending.
  bool has_sigint = false;
  bool has_handler = false;
};

// Tells what a request omits about its caller. Any answer may be unknown, because the mount may lack the
// privilege to inspect a thread. An unknown answer is false, empty or nullopt unless its type has a value
// for it.
class CallerInspector {
 public:
  virtual ~CallerInspector() = default;

  // For the functions of this group, the thread must be waiting for the reply to a request.

  // True if the mount cannot tell which operation the thread is in.
  virtual Task<bool> is_call_unknown(pid_t thread_id) = 0;
  // True for fstat(2), fchmod(2) and the other calls on the attributes of a descriptor, which look up no
  // path.
  virtual Task<bool> is_descriptor_call(pid_t thread_id) = 0;
  // False if the call is known to return no times of a file.
  virtual Task<bool> may_return_times(pid_t thread_id) = 0;
  // True for chdir(2) and fchdir(2).
  virtual Task<bool> is_changing_directory(pid_t thread_id) = 0;
  // False if the call is known to be no rename.
  virtual Task<bool> may_rename(pid_t thread_id) = 0;
  // True if the call repeats its path lookup once after ESTALE.
  virtual Task<bool> is_lookup_retried(pid_t thread_id) = 0;
  virtual Task<std::optional<OpenCall>> inspect_open_call(pid_t thread_id) = 0;
  // Returns OpenCall::register_hash for any call. All unknown calls have one value of their own.
  virtual Task<uint64_t> read_register_hash(pid_t thread_id) = 0;
  virtual Task<CreateCall> inspect_create_call(pid_t thread_id) = 0;
  virtual Task<std::optional<PathCall>> inspect_path_call(pid_t thread_id) = 0;
  virtual Task<TruncationCall> inspect_truncation_call(pid_t thread_id) = 0;
  // Returns the kernel's cached size of the file that the thread reads with sendfile(2) or splice(2). Returns
  // nullopt for a page fault or another call.
  virtual Task<std::optional<uint64_t>> find_spliced_file_size(pid_t thread_id) = 0;
  // The thread may have left the call, unless the write extends the kernel's size, as each append does. So
  // kNone can also stand for RWF_NOAPPEND. `is_at_possible_size` is false if the write's offset rules out an
  // append.
  virtual Task<WriteCall> inspect_write_call(DirectTransfer transfer, Bytes data,
                                             bool is_at_possible_size) = 0;
  // True if the thread is known not to wait for the write in a system call on a descriptor of its file.
  virtual Task<bool> is_asynchronous_write(DirectTransfer transfer) = 0;
  // Returns the number of the thread's writable descriptors of its file. The thread may have left the call.
  virtual Task<std::optional<size_t>> count_descriptors(DirectTransfer transfer) = 0;
  // Stores `data` into those parts of the read's buffer that are in a shared mapping of one of `inode_ids`.
  //
  // The kernel copies the reply into pages that it pinned before the request. If it has invalidated them
  // since, they are no longer part of the file, and those bytes are lost. It does nothing for an asynchronous
  // read, or if the buffer is unknown. The request must not be answered before it returns.
  virtual Task<Status> fill_mapped_buffer(DirectTransfer transfer, ByteChain data,
                                          std::vector<InodeId> inode_ids) = 0;

  virtual std::vector<uint32_t> read_supplementary_groups(pid_t thread_id) = 0;
  // Returns the effective capabilities that concern file permissions.
  virtual LinuxCapabilities read_linux_capabilities(pid_t thread_id) = 0;
  // Without CAP_FSETID, even root's writes clear the set-id bits.
  virtual bool lacks_set_id_capability(pid_t thread_id) = 0;
  virtual ThreadKind read_thread_kind(pid_t thread_id) = 0;
  virtual PendingSignals read_pending_signals(pid_t thread_id) = 0;
  // False if the thread closes its descriptors because it exits.
  virtual bool has_descriptor_table(pid_t thread_id) = 0;
  // Returns the files of this mount for which the thread has a descriptor. A thread that has ended has none.
  virtual Task<std::optional<std::vector<InodeId>>> list_open_files(pid_t thread_id) = 0;
  // Returns the real, effective, saved, file system and login uids of the thread and of its ancestors. The
  // leaders of their process groups and sessions count as ancestors. A thread that has ended has none.
  virtual std::optional<std::vector<uint32_t>> list_ancestor_users(pid_t thread_id) = 0;
  // Returns kJobVariable of the process's environment.
  virtual Task<std::string> read_job_id(pid_t thread_id) = 0;

  virtual bool has_thread_ended(pid_t thread_id) = 0;
  // False if wait_for_preempted_threads() would ignore the thread.
  virtual bool can_observe_preemption(pid_t thread_id) = 0;
  // Waits, for at most a second, until each thread sleeps or has had CPU time.
  virtual Task<> wait_for_preempted_threads(std::vector<pid_t> thread_ids) = 0;
  // For a call that has at most a request left that the mount answers at once. Waits, for at most 10 s, until
  // the thread stays asleep or has had more CPU time than the rest of the call needs.
  virtual Task<> wait_for_call_return(pid_t thread_id) = 0;
};

}  // namespace ridge
