#include "replica/consistency_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assertion.h"
#include "base/assertion_scope.h"

namespace ridge {
namespace {

constexpr size_t kMaxMessageCount = 8;

thread_local boost::intrusive::list<ConsistencyMonitor> monitors;

}  // namespace

ConsistencyMonitor::ConsistencyMonitor(TaskDomain domain, std::function<void()> abandon_term)
    : domain_(domain), abandon_term_(std::move(abandon_term)) {
  monitors.push_front(*this);
}

ConsistencyMonitor::~ConsistencyMonitor() { monitors.erase(monitors.iterator_to(*this)); }

ConsistencyMonitor* ConsistencyMonitor::find_current() {
  for (ConsistencyMonitor& monitor : monitors) {
    if (monitor.runtime_ == &get_runtime() && monitor.domain_ == get_current_domain()) return &monitor;
  }
  return nullptr;
}

void report_inconsistency(std::string message) {
  ConsistencyMonitor* monitor = ConsistencyMonitor::find_current();
  RIDGE_ASSERT(monitor != nullptr && !ConsistencyMonitor::should_abort, "{}", message);
  std::vector<std::string>& messages = monitor->messages_;
  if (std::ranges::count(messages, message) > 0) return;
  spdlog::error("inconsistent metadata: {}", message);
  if (messages.size() < kMaxMessageCount) messages.push_back(std::move(message));
}

Status run_checked(absl::FunctionRef<void()> body) {
  try {
    const AssertionScope scope(/*should_throw=*/!ConsistencyMonitor::should_abort);
    body();
    return {};
  } catch (const std::exception& exception) {
    // The checks of the standard library, such as that of std::optional::value(), arrive here too.
    report_inconsistency(exception.what());
    ConsistencyMonitor::find_current()->abandon_term_();
    return make_error(ErrorCode::kCorrupt, "a check of the metadata failed, so nothing was changed: {}",
                      exception.what());
  }
}

std::vector<std::string> list_inconsistencies() {
  const ConsistencyMonitor* monitor = ConsistencyMonitor::find_current();
  return monitor != nullptr ? monitor->messages_ : std::vector<std::string>();
}

}  // namespace ridge
