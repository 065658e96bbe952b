#pragma once

#include "gateway/bucket_manager.h"
#include "gateway/follower_registry.h"
#include "gateway/piece_writer.h"
#include "gateway/staged_bodies.h"

namespace zonestore {

// Implements ObjectService with requests to range owners and reads from targets.
class GatewayService final : public ObjectService {
 public:
  GatewayService(ReadServices reads, PieceWriter& pieces, ClusterView& view, BucketCatalog& catalog,
                 BucketManager& buckets, RangeClient& ranges, FollowerRegistry& followers)
      : reads_(reads),
        pieces_(pieces),
        view_(view),
        catalog_(catalog),
        buckets_(buckets),
        ranges_(ranges),
        followers_(followers) {}

  void mark_departing() { is_departing_ = true; }
  Task<> abort_staged_bodies(Duration timeout) { return bodies_.abort_all_bodies(timeout); }

  Task<Result<void>> create_bucket(std::string name, pb::BucketSettings settings, const Caller* caller) override {
    return buckets_.create_bucket(std::move(name), std::move(settings), caller);
  }
  Task<Result<void>> delete_bucket(std::string name, const Caller* caller) override {
    return buckets_.delete_bucket(std::move(name), caller);
  }
  Task<Result<BucketCatalog::BucketList>> list_buckets() override { return catalog_.load_all_buckets(); }
  Task<Result<std::shared_ptr<const pb::Bucket>>> get_bucket(std::string name) override {
    return buckets_.get_bucket(std::move(name));
  }
  std::shared_ptr<const pb::Bucket> find_cached_bucket(std::string_view name) const override {
    return catalog_.find_cached_bucket(name);
  }
  Task<Result<void>> update_bucket(std::string name, std::function<void(pb::BucketSettings&)> modify,
                                   const Caller* caller) override {
    return buckets_.update_bucket(std::move(name), std::move(modify), caller);
  }

  Task<Result<WriteResponse>> write_object(const ObjectName& name, WriteRequest& write, BodySource& body) override;
  Task<Result<pb::ObjectInfo>> head_object(ObjectName name) override;
  Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectName name, ByteRange range) override;
  Task<Result<std::unique_ptr<ObjectFollower>>> follow_object(ObjectName name) override {
    return followers_.follow_object(make_client(std::move(name.bucket), /*caller=*/nullptr, name.generation),
                                    std::move(name.key));
  }
  Task<Result<std::vector<uint64_t>>> list_object_parts(ObjectName name, uint64_t version) override;
  Task<Result<void>> delete_object(ObjectName name, pb::WriteConditions conditions) override;
  Task<Result<void>> set_tags(ObjectName name, pb::ObjectAttributes tags, pb::WriteConditions conditions) override;
  Task<Result<void>> set_legal_hold(ObjectName name, bool is_held, pb::WriteConditions conditions) override;
  Task<Result<void>> record_moved_size(ObjectName name, pb::CopiedExtent extent, bool may_use_reserve) override;
  Task<Result<ListPage>> list_objects(ListQuery query) override {
    return list_entries(std::move(query), /*lists_uploads=*/false);
  }

  Task<Result<uint64_t>> create_multipart(ObjectName name, pb::UploadInfo upload) override;
  Task<Result<pb::UploadInfo>> get_multipart(ObjectName name, uint64_t multipart_id) override;
  Task<Result<std::vector<pb::UploadInfo>>> list_parts(ObjectName name, uint64_t multipart_id) override;
  Task<Result<pb::ObjectInfo>> complete_multipart(ObjectName name, pb::CompleteMultipartOperation operation) override;
  Task<Result<void>> abort_multipart(ObjectName name, uint64_t multipart_id) override;
  Task<Result<ListPage>> list_multipart_uploads(ListQuery query) override {
    return list_entries(std::move(query), /*lists_uploads=*/true);
  }

  Task<Result<pb::ObjectPlacement>> locate_object(ObjectName name) override;
  std::string_view find_owner_endpoint(const ObjectName& name) const override;
  std::optional<std::string> get_unready_reason() const override;
  bool is_isolated() const override { return view_.is_isolated(); }
  ClusterVersion get_cluster_version() const override { return view_.get_cluster_version(); }

 private:
  BucketClient make_client(std::string bucket, const Caller* caller = nullptr, uint64_t* generation = nullptr) {
    return {catalog_, ranges_, std::move(bucket), caller, generation};
  }
  Task<Result<pb::RangeResponse>> send_request(ObjectName name, pb::RangeRequest request);
  Task<Result<void>> send_mutation(ObjectName name, pb::RangeRequest request);
  Task<Result<ListPage>> list_entries(ListQuery query, bool lists_uploads);

  ReadServices reads_;
  PieceWriter& pieces_;
  ClusterView& view_;
  BucketCatalog& catalog_;
  BucketManager& buckets_;
  RangeClient& ranges_;
  FollowerRegistry& followers_;
  StagedBodies bodies_{reads_.runtime, ranges_};
  bool is_departing_ = false;
};

}  // namespace zonestore
