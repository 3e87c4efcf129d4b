#pragma once

// The transitions of a target's state, without I/O. docs/cluster.md has the table.

#include "root/records.h"

namespace ridge {

// Applies an answer of a running target with a responsive disk.
void apply_probe_answer(TargetRecord& target, uint64_t incarnation, const TargetStatus& status);

// Applies the verdict that the target is unreachable.
void mark_target_down(TargetRecord& target);

void mark_target_failed(TargetRecord& target);
void declare_target_lost(TargetRecord& target);

void apply_server_action(TargetRecord& target, ServerAction action, bool is_reachable);

// True if more than two failure domains, and more than a quarter of those in use, have a target that is
// kDown and whose server is not in maintenance.
bool is_mass_outage(const std::vector<TargetRecord>& targets, const std::vector<ServerRecord>& servers);

}  // namespace ridge
