#include "raft/restart_proof.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "raft/incarnation.h"
#include "raft/log.h"

namespace ridge::raft {
namespace {

constexpr uint64_t kMaxReportAgeTicks = 300;

}  // namespace

void RestartProof::add_report(MetaNodeId member_id, Report report) {
  // A restored backup holds no entry that a leader has committed since.
  if (is_restored_position(report.last_position)) report.last_position = {};
  reports_[member_id] = std::move(report);
  lost_member_ids_.erase(member_id);
}

void RestartProof::add_lost_log(MetaNodeId member_id) {
  reports_.erase(member_id);
  lost_member_ids_.insert(member_id);
}

void RestartProof::tick() {
  absl::erase_if(reports_, [](const auto& pair) { return pair.second.age_ticks >= kMaxReportAgeTicks; });
  for (auto& [member_id, report] : reports_) ++report.age_ticks;
}

void RestartProof::evaluate(Quorum quorum) {
  if (!has_quorum(quorum)) return;
  if (fence_term_) {
    vote_floor_ = Position{};
    for (const Member& voter : list_voters()) {
      if (reports_.contains(voter.id))
        vote_floor_ = std::max(*vote_floor_, reports_.at(voter.id).last_position);
    }
    return;
  }
  uint64_t max_term = 0;
  for (const auto& [member_id, report] : reports_) max_term = std::max(max_term, report.term);
  fence_term_ = max_term + 1;
}

std::vector<Member> RestartProof::list_voters() const {
  std::vector<Member> voters;
  const Report* best_report = find_best_report();
  if (best_report == nullptr) return voters;
  for (const Configuration& configuration : best_report->configurations) {
    for (const Member& voter : configuration.voters) {
      if (find_member(voters, voter.id) == nullptr) voters.push_back(voter);
    }
  }
  return voters;
}

std::vector<Member> RestartProof::list_awaited_voters() const {
  std::vector<Member> voters = list_voters();
  std::erase_if(voters, [this](const Member& voter) { return has_current_report(voter.id); });
  return voters;
}

std::optional<HistoryConflict> RestartProof::find_history_conflict() const {
  const Report* best_report = find_best_report();
  if (best_report == nullptr || RIDGE_IS_BUG_PLANTED("terms-order-histories")) return std::nullopt;
  const uint64_t history_id = best_report->configurations.back().get_history_id();
  HistoryConflict conflict;
  for (const Member& voter : list_voters()) {
    const auto iterator = reports_.find(voter.id);
    if (iterator == reports_.end() || iterator->second.last_position == Position{}) continue;
    // A log with any entry after the first of a history knows that the first is committed.
    const std::vector<Configuration>& configurations = iterator->second.configurations;
    if (configurations.back().get_history_id() == history_id)
      conflict.member_ids.push_back(voter.id);
    else if (configurations.front().get_history_id() != 0)
      conflict.other_member_ids.push_back(voter.id);
  }
  if (conflict.other_member_ids.empty() || conflict.other_member_ids.size() < conflict.member_ids.size())
    return std::nullopt;
  return conflict;
}

bool RestartProof::has_current_report(MetaNodeId member_id) const {
  const auto iterator = reports_.find(member_id);
  return iterator != reports_.end() && iterator->second.term >= fence_term_.value_or(0);
}

const RestartProof::Report* RestartProof::find_best_report() const {
  // Of equal logs, the one that knows its configuration to be committed is better.
  const auto get_rank = [](const Report& report) {
    return std::pair(report.last_position, report.configurations.size() == 1);
  };
  const Report* best_report = nullptr;
  for (const auto& [member_id, report] : reports_) {
    if (best_report == nullptr || get_rank(report) > get_rank(*best_report)) best_report = &report;
  }
  return best_report;
}

bool RestartProof::has_quorum(Quorum quorum) const {
  const Report* best_report = find_best_report();
  if (best_report == nullptr || find_history_conflict()) return false;
  if (quorum == Quorum::kAnyVoters) return true;
  return std::ranges::all_of(best_report->configurations, [&](const Configuration& configuration) {
    const auto voter_count = std::ssize(configuration.voters);
    const auto report_count = std::ranges::count_if(
        configuration.voters, [this](const Member& voter) { return has_current_report(voter.id); });
    const auto lost_count = std::ranges::count_if(
        configuration.voters, [this](const Member& voter) { return lost_member_ids_.contains(voter.id); });
    const auto majority = voter_count / 2 + 1;
    const auto current_log_count = std::ranges::count_if(configuration.voters, [this](const Member& voter) {
      return has_current_report(voter.id) && reports_.at(voter.id).is_log_current;
    });
    const auto usable_count = report_count + lost_count == voter_count ? report_count : current_log_count;
    return report_count == voter_count ||
           (quorum == Quorum::kAllIntactVoters && usable_count + majority >= voter_count + 2);
  });
}

}  // namespace ridge::raft
