#pragma once

// How much of the targets' free space new files can use.

#include <absl/container/flat_hash_map.h>

#include "layout/file_layout.h"

namespace ridge {

using BytesByDomain = absl::flat_hash_map<DomainId, uint64_t>;
using BytesByPool = absl::flat_hash_map<PoolId, BytesByDomain>;

// Returns the bytes of blobs that fit if each chunk is spread over as many domains as `layout` requires.
uint64_t count_placeable_bytes(const BytesByDomain& available_bytes, const FileLayout& layout);
// The same for `domain_count` domains.
uint64_t count_placeable_bytes(const BytesByDomain& available_bytes, uint32_t domain_count);

// Returns the size of the large file whose mirrors and parity occupy `stored_bytes`.
uint64_t get_logical_bytes(const FileLayout& layout, uint64_t stored_bytes);

// The blobs of `mirrors` can occupy at most `placeable_bytes`.
struct SpaceLimit {
  std::optional<PoolId> pool_id;  // Unset for the limit of all pools together.
  FileLayout mirrors;
  uint64_t placeable_bytes = 0;
};

// Returns a limit for each pool of `layout` that has an entry. The units for which a pool lacks failure
// domains go to other pools, so all pools together are then a limit too.
std::vector<SpaceLimit> list_space_limits(const BytesByPool& available_bytes, const FileLayout& layout);

struct WritableSpace {
  uint64_t logical_bytes = 0;
  uint64_t stored_bytes = 0;  // With the mirrors and parity.
};

// Returns how much of large files with `layout` fits before a SpaceLimit is reached.
WritableSpace count_writable_space(const BytesByPool& available_bytes, const FileLayout& layout);

}  // namespace ridge
