// The C interface of RidgeFS. Link with -lridge (pkg-config: ridge; CMake: find_package(ridge),
// ridge::ridge).
//
// Errors: a function that returns int or int64_t returns a negated errno value on failure, and
// ridge_get_error_message() then describes it.
//
// Threads: any thread may call any function on any object, concurrently, except that the call that frees an
// object must be its last. Each client runs one thread of its own, with all signals blocked.
//
// fork(): the child must connect again. There, calls on inherited objects fail with ENOTCONN, and freeing
// them does not affect the parent.
//
// Paths start at the root of the store, and may have the prefix "ridge:". A client acts as the process's user
// and groups, as they were when it connected. Each call applies the umask that its thread has at that time.
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct ridge_client ridge_client;
typedef struct ridge_file ridge_file;
typedef struct ridge_queue ridge_queue;

// Returns a version such as "0.1.0".
const char* ridge_get_version(void);
// Describes the calling thread's last failed call. The text is valid until its next failure.
const char* ridge_get_error_message(void);

// Clients

// A zero field selects its default.
typedef struct ridge_options {
  const char* config_path;          // Default: $RIDGE_CONFIG, then /etc/ridge/ridge.toml.
  uint64_t write_buffer_bytes;      // Default: 256 MiB. At least 1 MiB.
  uint64_t read_ahead_bytes;        // Default: 128 MiB.
  uint64_t unavailable_timeout_ms;  // How long a read waits for a server to return. Default: 30,000.
  uint64_t disables_leases;         // If not zero, it overrides `enables_leases`.
  uint64_t cache_bytes;  // For data that was read. Default: 512 MiB. Less than 1 MiB disables the cache.
  // If not zero, repeated reads do not ask the metadata service. They can be old if this host's clocks stop.
  uint64_t enables_leases;
  uint64_t reserved[1];  // Must be zero.
} ridge_options;

// `options` may be NULL.
int ridge_connect(const ridge_options* options, ridge_client** client);
// Frees `client`. The connection ends once its files and queues are freed too.
void ridge_disconnect(ridge_client* client);

// Requests on paths

typedef enum ridge_operation {
  // Stores `size` bytes of `data` as the file, atomically and durably. An existing file keeps its mirrors.
  // Flags: RIDGE_EXCLUSIVE, RIDGE_CREATE_PARENTS.
  RIDGE_PUT = 1,
  // Reads up to `size` bytes (0: all, at most 16 GiB) from `offset`, all of one version of the file.
  RIDGE_GET,
  // Flags: RIDGE_NO_FOLLOW.
  RIDGE_STAT,
  // Lists a directory from the position `offset` (0: the start). It stops at the first page boundary after
  // `size` entries (0: at the end). Symbolic links among the entries are not followed.
  RIDGE_LIST,
  // Flags: RIDGE_CREATE_PARENTS, which also accepts an existing directory.
  RIDGE_MAKE_DIRECTORY,
  // Removes anything but a directory. Flags: RIDGE_RECURSIVE, which also removes a directory and its
  // contents.
  RIDGE_REMOVE,
  // Removes an empty directory.
  RIDGE_REMOVE_DIRECTORY,
  // Atomically renames `path` to `new_path`. Flags: RIDGE_EXCLUSIVE, RIDGE_CREATE_PARENTS,
  // RIDGE_KEEP_REFERENT.
  RIDGE_RENAME,
  // RIDGE_PUT of the local regular file `path` as `new_path`, in bounded memory and with the same flags.
  RIDGE_UPLOAD,
  // The same for one version of the stored file `path`. It fails if that file changes meanwhile.
  RIDGE_COPY,
} ridge_operation;

enum {
  RIDGE_EXCLUSIVE = 1,       // Fails with EEXIST if the name exists.
  RIDGE_CREATE_PARENTS = 2,  // Creates missing directories.
  RIDGE_NO_FOLLOW = 4,       // Does not follow a symbolic link at the last name.
  RIDGE_RECURSIVE = 8,
  RIDGE_KEEP_REFERENT =
      16,  // Fails with EPERM if a symbolic link would replace the file that it resolves to.
};

// Set the fields that the operation uses, and leave the others zero.
typedef struct ridge_request {
  uint32_t operation;  // A ridge_operation.
  uint32_t flags;
  const char* path;
  const char* new_path;
  uint64_t offset;
  uint64_t size;
  const void* data;
  // If NULL, `data` is copied before the submitting call returns. Otherwise it is used in place, and must
  // stay valid until release_data(release_context) is called: exactly once, also if the request is refused,
  // on any thread, and after a server failure possibly later than the result. It must not block or call this
  // library.
  void (*release_data)(void* release_context);
  void* release_context;
  void* user_data;       // Returned in the result.
  uint32_t mode;         // Of a new file or directory, before the umask. Default: 0666 or 0777.
  uint32_t reserved[7];  // Must be zero.
} ridge_request;

typedef struct ridge_attributes {
  uint64_t inode;
  uint64_t size;
  uint64_t data_generation;  // Rises with every saved change of a regular file's contents.
  int64_t modification_time_ns;
  int64_t change_time_ns;
  uint32_t mode;  // As st_mode, with the file type.
  uint32_t user_id;
  uint32_t group_id;
  uint32_t link_count;
} ridge_attributes;

typedef struct ridge_entry {
  const char* name;
  ridge_attributes attributes;
} ridge_entry;

// Allocated by the library. Its pointers are valid until ridge_free_result().
typedef struct ridge_result {
  int error_number;           // Zero, or a positive errno value.
  const char* error_message;  // Empty on success.
  void* user_data;
  ridge_attributes attributes;  // After PUT, UPLOAD, COPY, GET, STAT and MAKE_DIRECTORY.
  uint64_t data_size;           // After GET.
  const ridge_entry* entries;   // After LIST, in no particular order.
  size_t entry_count;
  uint64_t next_offset;  // After LIST: the position to continue from, or zero at the end.
} ridge_result;

// Runs one request and waits for it. On success it stores the result, unless `result` is NULL.
int ridge_execute(ridge_client* client, const ridge_request* request, ridge_result** result);
// Short forms of ridge_execute().
int ridge_put(ridge_client* client, const char* path, const void* data, size_t size);
int ridge_get(ridge_client* client, const char* path, ridge_result** result);

// Copies the `data_size` bytes of a GET to `destination`.
void ridge_copy_data(const ridge_result* result, void* destination);
// Returns the same bytes, joining them first if they arrived in pieces. NULL if memory ran out.
const void* ridge_get_data(ridge_result* result);
void ridge_free_result(ridge_result* result);

// Batched, asynchronous requests

int ridge_create_queue(ridge_client* client, ridge_queue** queue);
// Starts the requests, which run concurrently and in no particular order. Each one yields one result, also if
// it is invalid. It blocks only while the queue's unfinished requests hold more than `write_buffer_bytes`.
int ridge_submit(ridge_queue* queue, const ridge_request* requests, size_t request_count);
// Stores up to `capacity` results, which the caller frees, and returns their number. It waits until that many
// are ready, or no request is unfinished, or `timeout_ms` has passed (negative: no limit).
int64_t ridge_wait(ridge_queue* queue, ridge_result** results, size_t capacity, int64_t timeout_ms);
// Cancels the unfinished requests, each of which may or may not take effect, and frees the queue.
void ridge_free_queue(ridge_queue* queue);

// Open files

// `flags` are those of open(2): the access mode, O_CREAT, O_EXCL, O_TRUNC and O_APPEND.
int ridge_open(ridge_client* client, const char* path, int flags, uint32_t mode, ridge_file** file);
// Like ridge_open(), but the calling thread calls `should_cancel(context)` every 100 ms while it waits. A
// nonzero result cancels the open, which fails with EINTR. It may have created or truncated the file by then.
int ridge_open_cancellable(ridge_client* client, const char* path, int flags, uint32_t mode,
                           int (*should_cancel)(void* context), void* context, ridge_file** file);
// Opens an empty, unnamed file for reading and writing, which ridge_publish() gives the name `path`.
int ridge_open_unnamed(ridge_client* client, const char* path, uint32_t mode, ridge_file** file);
// Syncs the file, and atomically replaces whatever has its name.
int ridge_publish(ridge_file* file);
// Like ridge_publish() if the name is free. Otherwise it stores a copy of the contents there as a put does,
// so the existing file keeps its inode, mode and mirrors. Later changes through `file` then fail with EACCES.
int ridge_put_unnamed(ridge_file* file);

// Returns the number of bytes read, which is less than `size` only at the end of the file. They are at least
// as new as every sync that finished, on any client, before the call.
int64_t ridge_read(ridge_file* file, void* buffer, size_t size, uint64_t offset);
// Buffers all of `data`. With O_APPEND it ignores `offset`, and adds `data` (at most 1 GiB) in one piece.
int ridge_write(ridge_file* file, const void* data, size_t size, uint64_t offset);
int ridge_truncate(ridge_file* file, uint64_t size);
int ridge_punch_hole(ridge_file* file, uint64_t offset, uint64_t size);
// `whence` is SEEK_DATA or SEEK_HOLE. Returns the offset, or -ENXIO as lseek(2) does.
int64_t ridge_seek(ridge_file* file, uint64_t offset, int whence);
int ridge_get_attributes(ridge_file* file, ridge_attributes* attributes);
// Returns once the writes are durable and visible to all clients. After buffered writes were lost, every
// ridge_write(), ridge_sync() and ridge_close() of the file fails.
int ridge_sync(ridge_file* file);
// Declares that the application will ignore the file's later results, as in a destructor. A failed save that
// no earlier call has returned then flags the file; see `ridge lost list`.
int ridge_stop_reporting(ridge_file* file);
// Syncs the file, and frees it whatever the result.
int ridge_close(ridge_file* file);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
