#pragma once

namespace ridge {

// Makes a failed RIDGE_ASSERT throw std::logic_error instead of aborting the process, whenever `should_throw`
// returns true on the failing thread. An exception that reaches a destructor ends the process too.
void set_assertion_filter(bool (*should_throw)());

}  // namespace ridge
