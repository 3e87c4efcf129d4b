#pragma once

#include "client/client.h"

namespace ridge {

// Stores a source that is too large for one commit in an unnamed file, and then gives that the name.
// With CreateMode::kOpenExisting, the new inode gets the mirrors, parity, sync mode, owner, group, mode and
// extended attributes of an existing file. If anything else would be lost, it fails before reading `source`.
Task<Result<Attributes>> put_oversized_file(Client& client, const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options);

}  // namespace ridge
