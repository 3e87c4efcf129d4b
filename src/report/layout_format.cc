#include "report/layout_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "layout/policy_format.h"
#include "layout/pools.h"

namespace ridge {
namespace {

std::vector<std::string> list_flags(const Mirror& mirror) {
  std::vector<std::string> flags;
  if (mirror.is_nosync) flags.emplace_back("nosync");
  if (mirror.is_preferred) flags.emplace_back("prefer");
  return flags;
}

std::string_view format_failed_save(FailedSave failed_save) {
  return failed_save == FailedSave::kMappedStores ? "mapped-stores" : "writes";
}

// `report` may be null.
Json convert_mirror_to_json(const FileLayout& layout, const Mirror& mirror, const MirrorReport* report) {
  const bool is_parity = mirror.kind == MirrorKind::kParity;
  constexpr size_t kMaxMemberCount = 12;
  Json object = make_json_object(kMaxMemberCount);
  object["id"] = to_integer(mirror.id);
  object["kind"] = is_parity ? "parity" : "data";
  object["state"] = format_mirror_state(report != nullptr ? report->state : get_mirror_state(layout, mirror));
  object["current"] = report != nullptr ? report->is_current : is_mirror_current(layout, mirror);
  if (report != nullptr) object["degraded"] = report->is_degraded;
  object["generation"] = mirror.generation;
  object["flags"] = list_flags(mirror);
  if (report != nullptr) object["pool"] = report->pool_name;
  if (report != nullptr) object["servers"] = report->server_names;
  if (is_parity) {
    object["source_mirror_id"] = to_integer(mirror.source_mirror_id);
    object["k"] = mirror.geometry.data_unit_count;
    object["p"] = mirror.geometry.parity_unit_count;
  }
  return object;
}

std::string format_mirror(const MirrorReport& report) {
  const Mirror& mirror = report.mirror;
  const std::string kind =
      mirror.kind == MirrorKind::kData
          ? "data"
          : fmt::format("parity {} of {}", format_geometry(mirror.geometry), mirror.source_mirror_id);
  std::vector<std::string> notes = list_flags(mirror);
  if (report.state == MirrorState::kNoSync) notes.emplace_back(report.is_current ? "current" : "out of date");
  if (report.pool_name != kDefaultPoolName) notes.push_back("pool " + report.pool_name);
  if (report.is_degraded) notes.emplace_back("degraded");
  return fmt::format("  mirror {}  {:16} {:8} generation {}{}  {}\n", mirror.id, kind,
                     format_mirror_state(report.state), mirror.generation,
                     notes.empty() ? "" : fmt::format(" ({})", fmt::join(notes, ", ")),
                     fmt::join(report.server_names, " "));
}

}  // namespace

Json convert_ranges_to_json(const RangeList& ranges) {
  Json array = Json::array();
  for (const ByteRange& range : ranges) array.push_back({range.begin, range.end});
  return array;
}

Json convert_mirrors_to_json(const FileLayout& layout) {
  Json mirrors = Json::array();
  for (const Mirror& mirror : layout.mirrors)
    mirrors.push_back(convert_mirror_to_json(layout, mirror, nullptr));
  return mirrors;
}

Json convert_layout_to_json(std::string_view path, const LayoutReport& report) {
  const FileLayout& layout = report.layout;
  Json object = {{"path", path},
                 {"size", layout.size},
                 {"layout_version", layout.layout_version},
                 {"data_generation", layout.data_generation},
                 {"fault_tolerance", report.fault_tolerance},
                 {"lost", report.is_lost},
                 {"protected", report.is_protected},
                 {"sync", format_sync_mode(layout.sync_mode)}};
  if (layout.failed_save != FailedSave::kNone) object["failed_save"] = format_failed_save(layout.failed_save);
  if (!report.lost_ranges.empty()) object["lost_ranges"] = convert_ranges_to_json(report.lost_ranges);
  if (!report.unavailable_ranges.empty())
    object["unavailable_ranges"] = convert_ranges_to_json(report.unavailable_ranges);
  Json& mirrors = object["mirrors"] = Json::array();
  for (const MirrorReport& mirror : report.mirrors)
    mirrors.push_back(convert_mirror_to_json(layout, mirror.mirror, &mirror));
  return object;
}

std::string format_layout(std::string_view name, const LayoutReport& report) {
  const FileLayout& layout = report.layout;
  std::string text =
      fmt::format("{}: {} bytes, generation {}, layout version {}, {}, fault tolerance {}\n",
                  escape_for_terminal(name), layout.size, layout.data_generation, layout.layout_version,
                  report.is_protected ? "protected" : "unprotected", report.fault_tolerance);
  if (layout.failed_save != FailedSave::kNone)
    text += fmt::format("  failed save: {}\n", format_failed_save(layout.failed_save));
  if (!report.lost_ranges.empty()) text += fmt::format("  lost: {}\n", format_ranges(report.lost_ranges));
  if (!report.unavailable_ranges.empty())
    text += fmt::format("  unavailable: {}\n", format_ranges(report.unavailable_ranges));
  for (const MirrorReport& mirror : report.mirrors) text += format_mirror(mirror);
  return text;
}

}  // namespace ridge
