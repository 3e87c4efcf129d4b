#include "replica/store.h"

#include "runtime/runtime.h"

namespace ridge {

Task<> write_to_store(KeyValueStore& store, std::span<const StoreWrite> batch) {
  while (!store.try_write(batch)) co_await sleep_for(kStoreRetryInterval);
}

}  // namespace ridge
