#pragma once

#include "client/client.h"

namespace ridge {

// On a cluster without faults, makes folds due in files that have more units than most clusters have failure
// domains. No file's fault tolerance may fall.
Task<> check_folds(Client& client, int file_count);

}  // namespace ridge
