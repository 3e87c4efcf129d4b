#pragma once

// The encoding of a list of puts and erasures, in log entries, snapshots and backups.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "replica/store.h"

namespace ridge {

// Appends a put, or without `value` an erasure.
void append_write(std::string& list, std::string_view key, std::optional<std::string_view> value);

// Visits the writes in order. Fails with kCorrupt, possibly after some visits, if `list` is malformed.
Status visit_writes(
    std::string_view list,
    absl::FunctionRef<void(std::string_view key, std::optional<std::string_view> value)> visitor);

// Returns the data of a log entry for `list`: its compressed form, or a copy if that would save little. The
// compressed form exists since format version 6.
Bytes compress_write_list(std::string_view list);
// Returns `data` itself if it is not compressed. Fails with kCorrupt if the compressed form is malformed.
Result<Bytes> decompress_write_list(Bytes data);

// Returns the cursor's next pairs as puts, until they hold `max_bytes`. Each key loses its first
// `prefix_size` bytes.
StoreSnapshot::Part read_snapshot_part(StoreCursor& cursor, size_t prefix_size, size_t max_bytes);

}  // namespace ridge
