#pragma once

#include "replica/store.h"

namespace ridge {

// Like open_rocksdb_store(), for a format or a restore. No erasure will free space, so a full disk is a
// background error instead of a stall.
Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store_for_loading(const std::string& directory);

}  // namespace ridge
