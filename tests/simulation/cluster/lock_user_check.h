#pragma once

#include "client/client.h"

namespace ridge {

// Takes locks as two ordinary users of a new session, and makes one of them lose its lock during a tree job.
// The loss must fence that user, its delegate and the job, and must spare the other user.
// `owner_id` is unique among the calls, and no other owner locks the file `locked_id`.
Task<Status> check_lock_users(Client& client, InodeId directory_id, InodeId locked_id, uint64_t owner_id);

}  // namespace ridge
