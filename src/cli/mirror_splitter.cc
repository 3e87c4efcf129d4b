#include "cli/mirror_splitter.h"

#include "report/layout_format.h"

namespace ridge {
namespace {

class MirrorSplitter {
 public:
  MirrorSplitter(FileBatch& batch, MirrorId mirror_id, std::string new_path)
      : batch_(batch),
        mirror_id_(mirror_id),
        new_path_(std::move(new_path)),
        suffix_(fmt::format(".mirror~{}", mirror_id)) {}

  Task<Status> split_file(const StoreEntry& entry) {
    if (co_await is_created_by_command(entry)) co_return {};
    MirrorChange change{.action = MirrorAction::kSplit,
                        .mirror_id = mirror_id_,
                        .new_link = {entry.link.directory_id, entry.link.name + suffix_},
                        .is_dry_run = batch_.get_arguments().is_dry_run};
    if (!new_path_.empty()) {
      RIDGE_CO_ASSIGN(change.new_link, co_await batch_.get_resolver().resolve_link(new_path_));
    }
    const LinkKey key{change.new_link.directory_id, change.new_link.name};
    ++pending_link_counts_[key];
    const Result<ChangeMirrorsReply> reply =
        co_await batch_.get_session().get_file_admin().change_mirrors(entry.attributes.inode_id, change);
    if (reply && batch_.get_arguments().is_recursive) created_inode_ids_.insert_id(reply->new_inode_id);
    if (--pending_link_counts_[key] == 0) pending_link_counts_.erase(key);
    split_finished_.notify_all();
    if (!reply) co_return reply.error();

    const std::string new_path = new_path_.empty() ? entry.path + suffix_ : new_path_;
    Json fields = Json::object();
    if (batch_.is_json()) {
      fields = describe_decision(*reply);
      fields["new_path"] = new_path;
    }
    batch_.get_report().add_success(get_file_name(entry),
                                    fmt::format("split mirror {} into ridge:{}", mirror_id_, new_path),
                                    std::move(fields));
    co_return {};
  }

 private:
  using LinkKey = std::pair<InodeId, std::string>;

  // A listing can return a new file before the reply to its split has arrived.
  Task<bool> is_created_by_command(const StoreEntry& entry) {
    if (!entry.link.name.ends_with(suffix_)) co_return false;
    const LinkKey key{entry.link.directory_id, entry.link.name};
    while (pending_link_counts_.contains(key)) co_await split_finished_.wait();
    co_return created_inode_ids_.has_id(entry.attributes.inode_id);
  }

  FileBatch& batch_;
  MirrorId mirror_id_;
  std::string new_path_;
  std::string suffix_;
  absl::flat_hash_map<LinkKey, uint32_t> pending_link_counts_;
  InodeSet created_inode_ids_;
  Condition split_finished_;
};

}  // namespace

Task<Status> split_mirrors(FileBatch& batch, MirrorId mirror_id, const std::string& new_path) {
  Operand new_file;
  if (!new_path.empty()) {
    new_file = co_await batch.parse_operand(new_path);
    if (const Status check = batch.check_store_operand(new_file); !check)
      co_return add_context(check.error(), "-f " + new_path);
  }
  MirrorSplitter splitter(batch, mirror_id, new_file.store_path);
  co_return co_await batch.visit_entries(
      {.is_recursive = batch.get_arguments().is_recursive, .should_visit_inode_once = true},
      std::bind_front(&MirrorSplitter::split_file, &splitter));
}

Json describe_decision(const ChangeMirrorsReply& reply) {
  const FileLayout& layout = reply.previous_layout;
  Json description = make_json_object(3);
  description["layout_version"] = layout.layout_version;
  description["data_generation"] = layout.data_generation;
  description["mirrors"] = convert_mirrors_to_json(layout);
  Json fields = make_json_object(2);  // The caller adds one.
  fields["previous_layout"] = std::move(description);
  return fields;
}

}  // namespace ridge
