#pragma once

#include "client/client.h"
#include "client/client_context.h"

namespace ridge {

// Stores a source that is too large for one commit in an unnamed file. That then gets the name, or replaces
// the contents of an existing file.
Task<Result<Attributes>> put_oversized_file(Client& client, ClientContext& context,
                                            const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options);

}  // namespace ridge
