#include "replica/consistency_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/assertion.h"
#include "base/assertion_filter.h"
#include "runtime/exception_handler.h"

namespace ridge {
namespace {

constexpr size_t kMaxMessageCount = 8;

// Of all threads, because an event loop can move to its standby thread.
std::mutex monitors_mutex;
boost::intrusive::list<ConsistencyMonitor> monitors;

}  // namespace

ConsistencyMonitor::ConsistencyMonitor(TaskDomain domain, std::function<void()> abandon_term)
    : domain_(domain), abandon_term_(std::move(abandon_term)) {
  set_assertion_filter(can_tolerate_failure);
  set_exception_handler(handle_exception);
  const std::scoped_lock lock(monitors_mutex);
  monitors.push_front(*this);
}

ConsistencyMonitor::~ConsistencyMonitor() {
  const std::scoped_lock lock(monitors_mutex);
  monitors.erase(monitors.iterator_to(*this));
}

ConsistencyMonitor* ConsistencyMonitor::find_current() {
  const std::scoped_lock lock(monitors_mutex);
  for (ConsistencyMonitor& monitor : monitors) {
    // The domain comes first, because an assertion can fail on a thread without a runtime.
    if (monitor.domain_ == get_current_domain() && monitor.runtime_ == &get_runtime()) return &monitor;
  }
  return nullptr;
}

bool ConsistencyMonitor::can_tolerate_failure() { return !should_abort && find_current() != nullptr; }

bool ConsistencyMonitor::handle_exception(const std::exception& exception) {
  // The checks of the standard library, such as that of std::optional::value(), arrive here too.
  if (!can_tolerate_failure()) return false;
  report_inconsistency(exception.what());
  find_current()->abandon_term_();
  return true;
}

void report_inconsistency(std::string message) {
  ConsistencyMonitor* monitor = ConsistencyMonitor::find_current();
  RIDGE_ASSERT(ConsistencyMonitor::can_tolerate_failure(), "{}", message);
  std::vector<std::string>& messages = monitor->messages_;
  if (std::ranges::count(messages, message) > 0) return;
  spdlog::error("inconsistent metadata: {}", message);
  if (messages.size() < kMaxMessageCount) messages.push_back(std::move(message));
}

Status run_checked(absl::FunctionRef<void()> body) {
  try {
    body();
    return {};
  } catch (const std::exception& exception) {
    if (!ConsistencyMonitor::handle_exception(exception)) std::terminate();
    return make_error(ErrorCode::kCorrupt, "a check of the metadata failed, so nothing was changed: {}",
                      exception.what());
  }
}

absl::btree_set<InodeId>* find_quarantined_inode_ids() {
  ConsistencyMonitor* monitor = ConsistencyMonitor::find_current();
  return monitor != nullptr ? &monitor->quarantined_inode_ids_ : nullptr;
}

std::vector<std::string> list_inconsistencies() {
  const ConsistencyMonitor* monitor = ConsistencyMonitor::find_current();
  return monitor != nullptr ? monitor->messages_ : std::vector<std::string>();
}

}  // namespace ridge
