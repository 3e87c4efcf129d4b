#include "client/unsynced_targets.h"

#include "layout/health.h"

namespace ridge {

void UnsyncedTargets::add_chunks(const StoredChunks& chunks, Generation base_generation) {
  const auto add_blob = [&](const BlobRef& blob) {
    base_generations_.try_emplace(blob.target_id, base_generation).first->second.last = base_generation;
  };
  for (const std::unique_ptr<StoredChunk>& chunk : chunks) {
    const ChunkWrite& write = chunk->upload.get_shape();
    visit_blobs(write.layer, add_blob);
    for (const Layer& layer : write.extra_layers) visit_blobs(layer, add_blob);
  }
}

Generation UnsyncedTargets::get_base_generation(Generation max_generation) const {
  for (const auto& [target_id, generations] : base_generations_)
    max_generation = std::min(max_generation, generations.first);
  return max_generation;
}

std::optional<Generation> UnsyncedTargets::find_degraded_base_generation(const ClusterMap& map) const {
  std::optional<Generation> result;
  for (const auto& [target_id, generations] : base_generations_) {
    if (!is_blob_available({.target_id = target_id}, map))
      result = std::min(result.value_or(generations.first), generations.first);
  }
  return result;
}

void UnsyncedTargets::record_sync(Generation generation) {
  absl::erase_if(base_generations_, [&](const auto& entry) { return entry.second.last < generation; });
  for (auto& [target_id, generations] : base_generations_)
    generations.first = std::max(generations.first, generation);
}

}  // namespace ridge
