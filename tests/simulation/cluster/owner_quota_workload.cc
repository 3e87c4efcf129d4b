// Clients create, grow, give away and extend files in directories on several shards. A user and a group must
// never pass their limits, and at the end their usage must equal that of a listing.

#include "admin/file_admin.h"
#include "protocol/file_messages.h"
#include "protocol/quota_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// The uid and the gid that have quotas. The next id has none.
constexpr uint32_t kLimitedId = 5000;
constexpr std::array kOwnerQuotas = {
    OwnerQuota{{QuotaKind::kUser, kLimitedId}, {.byte_count = 12'000, .file_count = 3}},
    OwnerQuota{{QuotaKind::kGroup, kLimitedId}, {.stored_bytes = 20'000}}};

class OwnerQuotaWorkload final : public Workload {
 public:
  Task<Status> create_files(Client& client) override {
    for (InodeId& directory_id : directory_ids_) {
      RIDGE_CO_ASSIGN(
          directory_id,
          co_await create_directory(client, fmt::format("owners-{}", &directory_id - directory_ids_.data())));
    }
    for (const auto& [owner, limit] : kOwnerQuotas) {
      RIDGE_CO_TRY(co_await client.get_shard_caller().call_mutation(
          kQuotaShard, SetQuotaRequest{.byte_limit = limit.byte_count,
                                       .file_limit = limit.file_count,
                                       .stored_byte_limit = limit.stored_bytes,
                                       .owner = owner}));
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    std::vector<Task<Status>> changes;
    while (changes.size() < 4) changes.push_back(change_file(client));
    for (const Status& status : co_await when_all(std::move(changes))) {
      if (status.has_error_code(ErrorCode::kQuotaExceeded))
        increment_counter("refusal: owner's quota exceeded");
      else
        record_outcome("change under an owner's quota", status);
    }
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    std::array<Usage, 2> usages;
    for (const InodeId directory_id : directory_ids_) {
      for (DirectoryCursor cursor = 0; cursor != kEndCursor;) {
        CO_ASSERT_ASSIGN(const DirectoryPage page,
                         co_await client.get_namespace().read_directory({}, directory_id, cursor, false));
        cursor = page.next_cursor;
        for (const DirectoryEntry& entry : page.entries) {
          CO_ASSERT_ASSIGN(const GetLayoutReply file,
                           co_await client.get_shard_caller().call_read(
                               get_shard_id(entry.inode_id), GetLayoutRequest{.inode_id = entry.inode_id}));
          const uint64_t size = file.attributes.size;
          const Usage usage{
              .byte_count = size, .file_count = 1, .stored_bytes = size * file.layout->mirrors.size()};
          if (file.attributes.user_id == kLimitedId) usages[0] += usage;
          if (file.attributes.group_id == kLimitedId) usages[1] += usage;
        }
      }
    }
    for (size_t index = 0; index < usages.size(); ++index) {
      const auto& [owner, limit] = kOwnerQuotas[index];
      CO_ASSERT_ASSIGN(const TreeReport report,
                       co_await client.get_connection().call_shard(kQuotaShard, GetOwnerQuotaRequest{owner}));
      EXPECT_EQ(report.usage.file_count, usages[index].file_count)
          << "wrong usage of " << format_owner(owner);
      for (const auto member : {&Usage::byte_count, &Usage::file_count, &Usage::stored_bytes}) {
        // A file that grew after its unlink may still count.
        EXPECT_GE(report.usage.*member, usages[index].*member) << "wrong usage of " << format_owner(owner);
        EXPECT_TRUE(limit.*member == 0 || usages[index].*member <= limit.*member)
            << "quota overshoot of " << format_owner(owner);
      }
    }
  }

 private:
  static uint32_t draw_owner_id() { return kLimitedId + draw_value({0, 0, 1}); }

  // The files are holes, so that no fault can make them lost.
  static Task<Result<ByteChain>> read_hole(ByteRange /*range*/) { co_return ByteChain(); }

  Task<Status> change_file(Client& client) {
    const Link link{draw_element(directory_ids_), std::to_string(draw_integer(0, 2))};
    NamespaceClient& names = client.get_namespace();
    if (draw_boolean(0.4)) {
      const Credentials user{.user_id = draw_owner_id(), .group_id = draw_owner_id(), .is_prechecked = true};
      RIDGE_CO_TRY(co_await client.put_file(user, link, FileSource{draw_value({0U, 3000U, 6000U}), read_hole},
                                            {.policy = Policy{2}}));
      co_return {};
    }
    if (draw_boolean(0.1)) co_return co_await names.unlink({}, link.directory_id, link.name);
    RIDGE_CO_ASSIGN(const InodeReply file, co_await names.lookup({}, link.directory_id, link.name));
    const InodeId inode_id = file.attributes.inode_id;
    if (draw_boolean(0.5)) {
      RIDGE_CO_TRY(co_await FileAdmin(client.get_shard_caller(), {})
                       .change_mirrors(inode_id, {.action = MirrorAction::kExtendToTotal, .count = 3}));
      co_return {};
    }
    AttributeChange change{.user_id = draw_owner_id(), .group_id = draw_owner_id()};
    if (draw_boolean(0.3)) change.size = draw_integer(0, 6000);
    RIDGE_CO_TRY(co_await client.set_attributes({}, inode_id, change));
    co_return {};
  }

  std::array<InodeId, 3> directory_ids_{};
};

}  // namespace

std::unique_ptr<Workload> make_owner_quota_workload() { return std::make_unique<OwnerQuotaWorkload>(); }

}  // namespace ridge
