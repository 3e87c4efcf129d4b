#include "rpc/call_forwarder.h"

namespace ridge {
namespace {

thread_local CallForwarder* current_forwarder = nullptr;

}  // namespace

CallForwarder::CallForwarder() {
  RIDGE_ASSERT(current_forwarder == nullptr, "this thread already has a CallForwarder");
  current_forwarder = this;
}

CallForwarder::~CallForwarder() { current_forwarder = nullptr; }

CallForwarder* CallForwarder::find_current() { return current_forwarder; }

}  // namespace ridge
