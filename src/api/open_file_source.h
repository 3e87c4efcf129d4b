#pragma once

#include "client/open_file.h"

namespace ridge {

// Returns the present contents of `file` for a put, without the chunks that are holes. A read fails with
// kConflict once the contents have changed. `file` must outlive the result.
Task<Result<FileSource>> make_file_source(OpenFile& file);

}  // namespace ridge
