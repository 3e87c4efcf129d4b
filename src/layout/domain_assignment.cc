#include "layout/domain_assignment.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <random>

#include "base/simulation_hooks.h"
#include "layout/copy_plan.h"
#include "layout/health.h"
#include "layout/merge_rule.h"

namespace ridge {
namespace {

// The search tries this many moves for each new unit, up to a limit that bounds its time in a shard.
constexpr size_t kMoveCountPerUnit = 24;
constexpr size_t kMaxMoveCount = 1024;

// True if the current copies have layers of different generations after `plan`. The placement rule does not
// separate those.
bool has_misaligned_layers(const Chunk& chunk, const ResyncPlan& plan) {
  const bool merges_layers = is_merge(chunk, plan);
  if (!merges_layers && plan.replaced_blob_ids.empty()) return false;
  const ChunkCopy& first_copy = get_current_copy(chunk);
  return std::ranges::any_of(chunk.copies, [&](const ChunkCopy& copy) {
    if (copy.generation != chunk.generation || copy.layers.empty()) return false;
    return merges_layers ? !plan.rewrites_layer(copy.mirror_id, copy.layers.back())
                         : !std::ranges::equal(copy.layers, first_copy.layers, {}, &Layer::generation,
                                               &Layer::generation);
  });
}

bool depends_on_assignment(const Chunk& chunk, const ResyncPlan& plan) {
  if (plan.empty() || chunk.copies.size() < 2) return false;
  const auto has_parity = [](const ChunkCopy& copy) {
    return !copy.layers.empty() && copy.layers.front().parity;
  };
  return std::ranges::any_of(chunk.copies, has_parity) || has_misaligned_layers(chunk, plan);
}

// Returns the chunk after `plan`. The new units have no target.
Chunk make_planned_chunk(const Chunk& chunk, const ResyncPlan& plan) {
  Chunk planned_chunk{.generation = chunk.generation, .copies = chunk.copies};
  const absl::flat_hash_set<BlobId> replaced_ids(plan.replaced_blob_ids.begin(),
                                                 plan.replaced_blob_ids.end());
  visit_blobs(planned_chunk, [&](BlobRef& blob) {
    if (replaced_ids.contains(blob.blob_id)) blob = {};
  });
  for (CopyResult& result : list_planned_copies(chunk, plan)) {
    ChunkCopy& copy = get_or_add_copy(planned_chunk, result.mirror_id);
    if (!result.has_new_data) {
      std::ranges::find(copy.layers, result.layer->generation, &Layer::generation)->parity =
          result.layer->parity;
      continue;
    }
    std::erase_if(copy.layers,
                  [&](const Layer& layer) { return plan.rewrites_layer(copy.mirror_id, layer); });
    copy.generation = chunk.generation;
    copy.data_ranges = get_current_copy(chunk).data_ranges;
    if (result.layer) copy.layers.push_back(std::move(*result.layer));
  }
  return planned_chunk;
}

// A local search. It starts with a placement by the rule, and then moves or swaps units of the layers whose
// bytes survive too few losses. It keeps each step that makes nothing worse.
class DomainSearch {
 public:
  DomainSearch(const Chunk& chunk, const ResyncPlan& plan, const ClusterMap& map, uint32_t fault_tolerance)
      : chunk_(chunk),
        plan_(plan),
        map_(map),
        fault_tolerance_(fault_tolerance),
        planned_chunk_(make_planned_chunk(chunk, plan)) {
    // The seed spreads the assignments of different chunks over the domains.
    visit_blobs(get_current_copy(chunk), [&](const BlobRef& blob) { seed_ += to_integer(blob.blob_id); });
    random_.seed(seed_);
  }

  DomainAssignment run_search(std::span<const MirrorPool> mirror_pools,
                              std::span<const TargetId> excluded_target_ids) {
    for (ChunkCopy& copy : planned_chunk_.copies) {
      const MoveDestination destination =
          plan_.destination.value_or(MoveDestination{get_mirror_pool(mirror_pools, copy.mirror_id)});
      for (Layer& layer : copy.layers) add_stripe(copy.mirror_id, layer, destination, excluded_target_ids);
    }
    // See get_required_domain_count().
    std::ranges::stable_sort(stripes_, {}, [](const Stripe& stripe) { return stripe.layer->units.size(); });
    for (Stripe& stripe : stripes_) {
      if (!place_stripe(stripe)) return {};
    }
    add_requirements();
    if (!has_shared_domain_ && count_deficit(/*is_for_new_mirrors=*/false) == 0)
      return {.keeps_fault_tolerance = true};
    size_t unit_count = 0;
    for (const Stripe& stripe : stripes_) unit_count += stripe.slots.size();
    size_t move_count = std::min(kMoveCountPerUnit * unit_count, kMaxMoveCount);
    while (move_count > 0 && try_move()) --move_count;

    DomainAssignment assignment{.keeps_fault_tolerance = count_deficit(/*is_for_new_mirrors=*/false) == 0};
    for (const Stripe& stripe : stripes_) {
      for (size_t index = 0; index < stripe.slots.size(); ++index)
        assignment.units.push_back({stripe.slots[index], get_target(stripe, index).domain_id});
    }
    return assignment;
  }

 private:
  // The new units of one layer.
  struct Stripe {
    const Layer* layer = nullptr;
    std::vector<UnitSlot> slots;
    std::vector<BlobRef*> blobs;
    std::vector<const TargetInfo*> candidates;  // One for each domain.
    std::vector<size_t> requirement_indexes;    // Those with a source in `layer`.
  };

  // Some bytes must survive `fault_tolerance_` losses with these sources.
  struct Requirement {
    SourceUnits sources;
    bool is_for_new_mirrors = false;
    uint32_t deficit = 0;
  };

  const TargetInfo& get_target(const Stripe& stripe, size_t index) const {
    return *map_.find_target(stripe.blobs[index]->target_id);
  }

  ChunkPlacement& get_placement(const Stripe& stripe) { return placements_.at(stripe.layer->generation); }

  void add_stripe(MirrorId mirror_id, Layer& layer, const MoveDestination& destination,
                  std::span<const TargetId> excluded_target_ids) {
    Stripe stripe{&layer};
    size_t unit_index = 0;
    visit_blobs(layer, [&](BlobRef& blob) {
      if (blob.target_id == TargetId{} && !blob.is_missing) {
        stripe.slots.push_back(make_unit_slot(mirror_id, layer, unit_index));
        stripe.blobs.push_back(&blob);
      }
      ++unit_index;
    });
    if (stripe.slots.empty()) return;
    if (!placements_.contains(layer.generation))
      placements_.emplace(layer.generation, make_generation_placement(chunk_, plan_, map_, layer.generation));
    size_t unit_count = 0;
    for (const ChunkCopy& copy : planned_chunk_.copies) {
      for (const Layer& other : copy.layers) unit_count += get_stripe_width(other);
    }
    absl::flat_hash_set<DomainId> domain_ids;
    // With a domain for each unit of the chunk, further ones add nothing.
    for (size_t index = 0; index < map_.targets.size() && domain_ids.size() < unit_count; ++index) {
      const TargetInfo& target = map_.targets[(seed_ + index) % map_.targets.size()];
      if (destination.contains(target) && is_target_writable(target) &&
          has_space_for_unit(target, layer.unit_size) && !domain_ids.contains(target.domain_id) &&
          std::ranges::count(excluded_target_ids, target.id) == 0) {
        domain_ids.insert(target.domain_id);
        stripe.candidates.push_back(&target);
      }
    }
    stripes_.push_back(std::move(stripe));
  }

  bool place_stripe(Stripe& stripe) {
    ChunkPlacement& placement = get_placement(stripe);
    const auto targets = placement.match_targets(stripe.slots, stripe.candidates);
    if (!targets) return false;
    for (size_t index = 0; index < stripe.slots.size(); ++index) {
      const TargetInfo& target = *(*targets)[index];
      has_shared_domain_ |= placement.uses_domain(target.domain_id);
      placement.add_unit(stripe.slots[index], target);
      stripe.blobs[index]->target_id = target.id;
    }
    return true;
  }

  void add_requirement(SourceUnits sources, bool is_for_new_mirrors) {
    for (Stripe& stripe : stripes_) {
      if (std::ranges::count(sources, stripe.layer, &SourceUnit::first) == 0) continue;
      stripe.requirement_indexes.push_back(requirements_.size());
      // A domain that the stripe's generation does not use may hold the same bytes in another one.
      has_shared_domain_ |= std::ranges::any_of(sources, [&](const SourceUnit& source) {
        return source.first != nullptr && source.first->generation != stripe.layer->generation;
      });
    }
    const uint32_t deficit = compute_deficit(sources);
    requirements_.push_back({std::move(sources), is_for_new_mirrors, deficit});
  }

  void add_requirements() {
    absl::flat_hash_set<const Layer*> new_mirror_layers;
    for (const ChunkCopy& copy : planned_chunk_.copies) {
      const ChunkCopy* old_copy = find_copy(chunk_, copy.mirror_id);
      if (!copy.layers.empty() && (old_copy == nullptr || old_copy->layers.empty()))
        new_mirror_layers.insert(&copy.layers.front());
    }
    for (SourceUnits& sources : list_source_units(planned_chunk_)) {
      SourceUnits new_sources;
      std::ranges::copy_if(sources, std::back_inserter(new_sources), [&](const SourceUnit& source) {
        return new_mirror_layers.contains(source.first);
      });
      add_requirement(std::move(sources), false);
      if (new_sources.size() > 1) add_requirement(std::move(new_sources), true);
    }
  }

  uint32_t compute_deficit(const SourceUnits& sources) const {
    const uint32_t required_count = fault_tolerance_ + 1;
    return required_count - std::min(required_count, count_fatal_losses(sources, map_));
  }

  uint32_t count_deficit(bool is_for_new_mirrors) const {
    uint32_t deficit = 0;
    for (const Requirement& requirement : requirements_)
      deficit += requirement.is_for_new_mirrors == is_for_new_mirrors ? requirement.deficit : 0;
    return deficit;
  }

  // Moves unit `index` to `target`, and a new unit of the stripe in that domain to the one that it leaves.
  // Returns false, with nothing changed, if the placement rule forbids that.
  bool move_unit(Stripe& stripe, size_t index, const TargetInfo& target) {
    absl::InlinedVector<std::pair<size_t, const TargetInfo*>, 2> moves{{index, &target}};
    for (size_t other = 0; other < stripe.slots.size(); ++other) {
      if (other != index && get_target(stripe, other).domain_id == target.domain_id)
        moves.emplace_back(other, &get_target(stripe, index));
    }
    ChunkPlacement& placement = get_placement(stripe);
    for (const auto& [unit, destination] : moves)
      placement.remove_unit(stripe.slots[unit], get_target(stripe, unit).domain_id);
    const bool is_allowed = std::ranges::all_of(moves, [&](const auto& move) {
      return placement.is_allowed(stripe.slots[move.first], move.second->domain_id);
    });
    for (const auto& [unit, destination] : moves) {
      if (is_allowed) stripe.blobs[unit]->target_id = destination->id;
      placement.add_unit(stripe.slots[unit], get_target(stripe, unit));
    }
    return is_allowed;
  }

  // Returns false if no stripe has a deficit.
  bool try_move() {
    std::vector<Stripe*> weak_stripes;
    const auto has_deficit = [&](size_t index) { return requirements_[index].deficit > 0; };
    for (Stripe& stripe : stripes_) {
      if (std::ranges::any_of(stripe.requirement_indexes, has_deficit)) weak_stripes.push_back(&stripe);
    }
    if (weak_stripes.empty()) return false;
    Stripe& stripe = *weak_stripes[random_() % weak_stripes.size()];
    const size_t index = random_() % stripe.slots.size();
    const TargetInfo& old_target = get_target(stripe, index);
    const TargetInfo& target = *stripe.candidates[random_() % stripe.candidates.size()];
    if (&target == &old_target || !move_unit(stripe, index, target)) return true;

    std::vector<uint32_t> deficits;
    std::pair<int64_t, int64_t> change;  // Of the deficit of all mirrors, then of the new ones alone.
    for (const size_t requirement_index : stripe.requirement_indexes) {
      const Requirement& requirement = requirements_[requirement_index];
      (requirement.is_for_new_mirrors ? change.second : change.first) +=
          int64_t{deficits.emplace_back(compute_deficit(requirement.sources))} - requirement.deficit;
    }
    if (change > decltype(change)()) {
      move_unit(stripe, index, old_target);
      return true;
    }
    for (size_t position = 0; position < deficits.size(); ++position)
      requirements_[stripe.requirement_indexes[position]].deficit = deficits[position];
    return true;
  }

  const Chunk& chunk_;
  const ResyncPlan& plan_;
  const ClusterMap& map_;
  const uint32_t fault_tolerance_;
  Chunk planned_chunk_;
  uint64_t seed_ = 0;
  std::minstd_rand random_;
  std::vector<Stripe> stripes_;
  std::vector<Requirement> requirements_;
  absl::btree_map<Generation, ChunkPlacement> placements_;
  bool has_shared_domain_ = false;
};

}  // namespace

std::optional<DomainId> DomainAssignment::take_domain(const UnitSlot& slot) {
  const auto unit = std::ranges::find(units, slot, &Unit::slot);
  if (unit == units.end()) return std::nullopt;
  const DomainId domain_id = unit->domain_id;
  units.erase(unit);
  return domain_id;
}

std::optional<DomainAssignment> assign_domains(const Chunk& chunk, const ResyncPlan& plan,
                                               const ClusterMap& map,
                                               std::span<const MirrorPool> mirror_pools,
                                               std::span<const TargetId> excluded_target_ids) {
  if (!depends_on_assignment(chunk, plan) || RIDGE_IS_BUG_PLANTED("resync-ignores-fault-tolerance"))
    return std::nullopt;
  const uint32_t fault_tolerance = get_fault_tolerance(chunk, map);
  if (fault_tolerance == 0) return std::nullopt;
  return DomainSearch(chunk, plan, map, fault_tolerance).run_search(mirror_pools, excluded_target_ids);
}

bool lowers_fault_tolerance(const FileLayout& layout, const Chunk& chunk, const ResyncPlan& plan,
                            const ClusterMap& map) {
  const std::optional<DomainAssignment> assignment =
      assign_domains(chunk, plan, map, list_mirror_pools(layout));
  return assignment && !assignment->keeps_fault_tolerance;
}

}  // namespace ridge
