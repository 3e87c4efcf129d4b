#pragma once

// A shard does not refuse growth at once if files without a name take the room, because the reports of their
// closes may be on their way. It lets the sender repeat the request meanwhile.

#include "base/result.h"
#include "protocol/session_messages.h"

namespace ridge {

// A client reports a close within two keep-alives, after the recall of its lease.
inline constexpr Duration kMaxCloseReportWait = 2 * kKeepAliveInterval + 2s;

// Senders compare the text.
inline constexpr std::string_view kCloseWaitMessage = "the quota has room only if removed files are closed";

inline Error make_close_wait_error() { return {ErrorCode::kBusy, std::string(kCloseWaitMessage)}; }

inline bool is_close_wait_error(const Error& error) {
  return error.code == ErrorCode::kBusy && error.message.ends_with(kCloseWaitMessage);
}

}  // namespace ridge
