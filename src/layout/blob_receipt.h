#pragma once

#include <array>

namespace ridge {

// A target's proof that it has stored a blob. Only servers can read or create one
// (protocol/receipt_authority.h).
using BlobReceipt = std::array<char, 36>;

}  // namespace ridge
