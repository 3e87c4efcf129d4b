#include "meta/jobs/tree_operation.h"

#include "meta/jobs/tree_measurement.h"
#include "meta/jobs/tree_removal.h"
#include "meta/lifecycle/rule_walker.h"

namespace ridge {

const TreeOperation* find_tree_operation(TreeJobKind kind) {
  static constexpr TreeOperation kMeasurement{.visit_files = measure_tree_files};
  static constexpr TreeOperation kRemoval{true, remove_tree_files, remove_tree_entry};
  static constexpr TreeOperation kRuleApplication{.visit_files = queue_tree_files};
  switch (kind) {
    case TreeJobKind::kMeasure:
      return &kMeasurement;
    case TreeJobKind::kRemove:
      return &kRemoval;
    case TreeJobKind::kApplyRules:
      return &kRuleApplication;
  }
  return nullptr;
}

}  // namespace ridge
