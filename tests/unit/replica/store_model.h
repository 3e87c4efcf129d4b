#pragma once

#include <map>

#include "replica/write_list.h"
#include "support/assertions.h"

namespace ridge {

using Model = std::map<std::string, std::string>;

inline Model read_all(StoreCursor& cursor) {
  Model pairs;
  for (; cursor.is_valid(); cursor.advance()) {
    EXPECT_TRUE(pairs.empty() || pairs.rbegin()->first < cursor.get_key());
    pairs.emplace(cursor.get_key(), cursor.get_value());
  }
  return pairs;
}

inline Task<Result<Model>> read_snapshot(StoreSnapshot& snapshot, std::string prefix = std::string(1, '\0')) {
  Model pairs;
  while (true) {
    RIDGE_CO_ASSIGN(const StoreSnapshot::Part part, co_await snapshot.read_part(4 * kKiB));
    RIDGE_CO_TRY(visit_writes(
        part.write_list, [&](auto key, auto value) { pairs.emplace(prefix + std::string(key), *value); }));
    if (part.is_last) co_return pairs;
  }
}

}  // namespace ridge
