#pragma once

#include "client/client.h"
#include "client/client_context.h"

namespace ridge {

// These store a source that is too large for one commit in an unnamed file.

// Replaces the contents of an existing file. Returns nullopt if the put needs a new inode.
Task<Result<std::optional<Attributes>>> overwrite_with_oversized_source(ClientContext& context,
                                                                        const Credentials& credentials,
                                                                        const Link& link,
                                                                        const FileSource& source,
                                                                        const PutOptions& options);

// Gives the unnamed file the name.
Task<Result<Attributes>> put_oversized_file(Client& client, const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options);

}  // namespace ridge
