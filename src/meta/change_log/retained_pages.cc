#include "meta/change_log/retained_pages.h"

#include "base/checksum.h"
#include "meta/records.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

std::string make_page_key(BlobId blob_id) { return make_key(KeyPrefix::kRetainedPage, blob_id); }

}  // namespace

RetainedPages::RetainedPages(Leadership& leadership, ClusterConnection& connection)
    : leadership_(leadership), connection_(connection) {
  scan_prefix(*BackgroundTransaction(leadership_), make_key(KeyPrefix::kRetainedPage),
              [&](std::string_view key, std::string_view /*value*/) {
                blob_ids_.insert(take_key_component<BlobId>(key));
              });
}

void RetainedPages::retain_page(const StoredPage& page, const ByteChain& data) {
  if (page.target_ids.size() > 1) return;
  const ClusterMap& map = *connection_.get_map();
  const DomainId domain_id = map.find_target(page.target_ids.front())->domain_id;
  const auto is_in_other_domain = [&](const TargetInfo& target) {
    return target.domain_id != domain_id && !target.is_declared_lost;
  };
  if (std::ranges::none_of(map.targets, is_in_other_domain)) return;
  BackgroundTransaction(leadership_)->put(make_page_key(page.blob.blob_id), data.to_string());
  blob_ids_.insert(page.blob.blob_id);
}

void RetainedPages::release_page(const StoredPage& page) {
  if (page.target_ids.size() > 1) erase_page(page.blob.blob_id);
}

void RetainedPages::erase_page(BlobId blob_id) {
  if (blob_ids_.erase(blob_id) == 0) return;
  BackgroundTransaction(leadership_)->erase(make_page_key(blob_id));
}

Task<Status> RetainedPages::store_pages(BlobId first_blob_id) {
  for (BlobId blob_id{};; co_await leadership_.yield_to_requests()) {
    const auto next_page = blob_ids_.upper_bound(blob_id);
    if (next_page == blob_ids_.end()) co_return {};
    blob_id = *next_page;
    if (blob_id < first_blob_id) {
      erase_page(blob_id);
      continue;
    }
    std::optional<std::string> value = BackgroundTransaction(leadership_)->get(make_page_key(blob_id));
    if (!value) {
      report_inconsistency(fmt::format("the retained page {} of the change log does not exist", blob_id));
      erase_page(blob_id);
      continue;
    }
    const ByteChain data = Bytes::take_string(std::move(*value));
    StoredPage page{.blob = {blob_id, static_cast<uint32_t>(data.size()), compute_checksum(data)}};
    const Status status = co_await store_page_copies(connection_, page, data);
    release_page(page);
    if (blob_ids_.contains(blob_id)) RIDGE_CO_TRY(status);
  }
}

}  // namespace ridge
