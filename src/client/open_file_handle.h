#pragma once

// The state behind an OpenFile. Private to the client library.

#include <string>

#include "client/file_reader.h"
#include "client/file_writer.h"
#include "client/open_file.h"
#include "client/quota_estimate.h"

namespace ridge {

class OpenFile::Handle {
 public:
  // Takes over the open reference of `reply`, which is a regular file with a layout.
  Handle(ClientContext& client_context, const Credentials& credentials, AccessMask access_mask,
         InodeReply reply);
  Handle(const Handle&) = delete;
  ~Handle();

  // O_TRUNC.
  Task<Status> truncate_on_open();
  void end_truncation();
  Status require_access(AccessMask required_access) const;
  // Returns a failed save once, so that the application can still free space afterwards.
  Status report_new_failure() const;
  Task<Status> sync(bool is_reported, SyncCall call) const;
  // Adds the file's path or inode number to the message.
  Task<Error> describe_error(Error error) const;

  ClientContext& context;
  const AccessMask access;
  const std::shared_ptr<FileWriter> writer;
  FileWriter::Caller caller;
  QuotaEstimate quota_estimate;
  const OpenLease open_lease;
  FileReader reader;
  std::string path;  // Empty unless the file was opened by its path.
  bool is_truncating = false;
  bool is_closed = false;
  // A read has found the end of the file moved under a buffered append. Later reads there commit first.
  bool has_moved_append = false;
  // Set for an unnamed file.
  std::optional<Link> destination;
  PutOptions put_options;
};

}  // namespace ridge
