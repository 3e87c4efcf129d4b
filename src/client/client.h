#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "client/client_options.h"
#include "client/namespace/namespace_client.h"
#include "client/open_file.h"
#include "transfer/chunk_reader.h"

namespace ridge {

// The client library, on one Runtime. Calls are batched by running them concurrently, thousands at a time,
// and all are safe to cancel. Cancel all calls and destroy all OpenFiles before destroying it.
//
// A call that takes a Link (a directory's inode and a name) does not follow a symbolic link at that name, and
// fails with kSymlinkLoop instead. A call that takes a path follows it, and names the path in its errors.
class Client {
 public:
  static Task<Result<std::unique_ptr<Client>>> connect(ClientOptions options);
  // Without close(), uncommitted writes are lost, and the session expires by its timeout.
  ~Client();

  // Commits all buffered writes, then releases the grants and the session. Returns the first failure to
  // commit that no handle has reported. No call may be running.
  Task<Status> close();
  // For a process that exits with open files: commits their buffered writes, and flags each file with a
  // failed save that no call has reported. Other calls may be running, except close().
  Task<> save_open_files();

  Role get_role() const;  // Of the key.
  NamespaceClient& get_namespace();
  ShardCaller& get_shard_caller();
  ClusterConnection& get_connection();
  ChunkReader& get_chunk_reader();

  // Whole files. These calls bypass the write buffer of open files, as if they came from another client.

  // Stores a file atomically and durably, with one storage round trip and one commit. The first put into a
  // directory also fetches its policy.
  Task<Result<Attributes>> put_file(Credentials credentials, Link link, ByteChain data,
                                    PutOptions options = {});
  Task<Result<Attributes>> put_file(Credentials credentials, std::string path, ByteChain data,
                                    PutOptions options = {});
  // The same for contents of any size, in bounded memory.
  Task<Result<Attributes>> put_file(Credentials credentials, Link link, FileSource source,
                                    PutOptions options = {});
  Task<Result<Attributes>> put_file(Credentials credentials, std::string path, FileSource source,
                                    PutOptions options = {});
  // Saves put_file() the round trip for the policy of a directory whose attributes the caller has.
  void add_policy_hint(const Attributes& directory);

  // Returns `range` of one generation of the file, with one metadata and one storage round trip.
  Task<Result<FileContents>> get_file(Credentials credentials, Link link, ByteRange range = kWholeFile);
  Task<Result<FileContents>> get_file(Credentials credentials, std::string path,
                                      ByteRange range = kWholeFile);
  // Loads a file into the cache, unless the read-ahead budget is used up. `reply` has a layout.
  Task<> prefetch_file(Credentials credentials, InodeReply reply);

  // Returns the directory and last name of `path`, without following a symbolic link at that name. Calls for
  // one directory that start in the same iteration of the event loop share its resolution.
  Task<Result<Link>> resolve_link(Credentials credentials, std::string path);

  // Open files. `flags` are those of open(2), of which the access mode, O_TRUNC, O_CREAT and O_EXCL matter.
  // For O_APPEND, call OpenFile::append(). `mode` is before the umask.

  Task<Result<OpenFile>> open_file(Credentials credentials, InodeId inode_id, int flags);
  // `reserved_id` is that of CreateRequest.
  Task<Result<OpenFile>> open_file(Credentials credentials, Link link, int flags, uint32_t mode = 0644,
                                   InodeId reserved_id = {});
  Task<Result<OpenFile>> open_file(Credentials credentials, std::string path, int flags,
                                   uint32_t mode = 0644);
  // NamespaceClient::lookup_entry() that also sets `file`, if the name is a regular file that permits
  // `access_mode`.
  Task<Result<InodeReply>> look_up_and_open(Credentials credentials, Link link, int access_mode,
                                            std::optional<OpenFile>& file);
  // Starts a streaming put of unknown size: a readable and writable file that OpenFile::publish() names
  // atomically, and that disappears if it is not published.
  Task<Result<OpenFile>> create_unnamed_file(Credentials credentials, Link link, PutOptions options = {});

  // For callers that mix open files with get_namespace().

  // Updates the size and modification time in `attributes` with this client's own writes. Call it on every
  // result of lookup, get_inode, link and read_directory.
  void apply_buffered_writes(Attributes& attributes);
  // Call it before that if the size must be exact. It waits for a commit in flight that `attributes` may or
  // may not include. After an error the size is unknown.
  Task<Status> wait_for_concurrent_commit(Attributes attributes);
  // Returns the newest attributes that this client has seen of a file that it has open.
  std::optional<Attributes> find_committed_attributes(InodeId inode_id);
  // Waits until the file's earlier writes with WriteSource::kLeasedCall are committed or have failed.
  Task<> flush_leased_writes(InodeId inode_id);
  // True if flush_leased_writes() would wait.
  bool has_leased_writes(InodeId inode_id);
  // True if the next leased append would join earlier ones in one commit.
  bool has_open_leased_append(InodeId inode_id);
  // Waits until the earlier changes of all files have failed, or are committed and in the other mounts'
  // caches.
  Task<> flush_all_files();
  // The same for the files that one of `user_ids` has changed, and for `inode_id`.
  Task<> flush_user_files(LockFences::UserIds user_ids, InodeId inode_id);
  // True if one of `user_ids` may have stored into a mapping of the open file.
  bool may_have_mapped_stores(InodeId inode_id, const LockFences::UserIds& user_ids);
  // True if the file is open, and `user_id` has opened none of its handles.
  bool is_open_only_by_other_users(InodeId inode_id, uint32_t user_id);
  // Returns the data generation of this client's last change of an open file, or zero.
  Generation get_written_generation(InodeId inode_id);
  // `handler` is called when a failed save has discarded a file's buffered writes. It may be null.
  void set_discard_handler(std::function<void(InodeId)> handler);
  // NamespaceClient::set_attributes(), ordered after the inode's buffered writes.
  Task<Result<Attributes>> set_attributes(Credentials credentials, InodeId inode_id, AttributeChange change);

 private:
  class Implementation;
  explicit Client(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
