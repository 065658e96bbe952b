#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "gateway/bucket_catalog.h"
#include "gateway/system_records.h"
#include "protocol/webhook.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// A client's rule names its webhook, and a stored one refers to it. See kWebhookIdSeparator.
bool has_unresolved_rules(const pb::BucketSettings& settings);

// Names the cause and the remedy for a webhook whose secret is empty.
std::string describe_undecryptable_webhook(std::string_view name);

// The first argument of both functions is the webhook's name.
struct WebhookCipher {
  static constexpr size_t kMaxCiphertextCount = 2;
  static constexpr size_t get_max_ciphertext_size(size_t secret_size) { return ((secret_size + 18) / 3) * 4; }

  // Returns one ciphertext for each cluster secret. It is deterministic.
  std::function<std::vector<std::string>(std::string_view, std::string_view)> encrypt_secret;
  std::function<std::optional<std::string>(std::string_view, std::string_view)> decrypt_secret;
};

// Stores the webhooks in one system record, so that they survive the loss of etcd. Every change is idempotent.
// Errors: kNotImplemented before Feature::kEvents.
class WebhookRegistry {
 public:
  WebhookRegistry(RecordStore& records, BucketCatalog& catalog) : records_(records), catalog_(catalog) {}

  void register_handlers(RpcDispatcher& dispatcher);
  // Without one, secrets are stored as they are.
  void set_cipher(WebhookCipher cipher) { cipher_ = std::move(cipher); }

  Task<Result<pb::WebhookList>> list_webhooks();
  // Resolves the rules of `settings`, and returns the fence under which they must be stored. Either that or a
  // concurrent removal then fails: this reads the fence and then raises the list's version, and a removal reads that
  // version, raises the fence, and only then reads the buckets. Errors: kInvalidArgument if a rule names a webhook that
  // does not exist.
  Task<Result<int64_t>> claim_webhooks(pb::BucketSettings& settings);
  // Requires: the caller has validated the webhook. Errors: kAlreadyExists, kTooLarge.
  Task<Result<pb::Webhook>> add_webhook(pb::AddWebhookRequest request);
  // Succeeds for a missing webhook. Errors: kPermissionDenied if a bucket's rule names it.
  Task<Result<pb::RemoveWebhookResponse>> remove_webhook(pb::RemoveWebhookRequest request);

 private:
  struct StoredList {
    uint64_t version = 0;
    std::string bytes;
    pb::WebhookList list;
  };

  Task<Result<pb::WebhookList>> answer_list_request(pb::ListWebhooksRequest request);
  bool encrypts_secrets() const;
  // Returns the size that `list` may reach during a change of the cluster secret.
  size_t compute_max_stored_size(const pb::WebhookList& list) const;
  std::string encode_list(pb::WebhookList list) const;
  Task<Result<StoredList>> read_list();
  Task<Result<void>> modify_list(std::optional<uint64_t> state_token,
                                 std::function<Result<void>(pb::WebhookList&)> modify);

  RecordStore& records_;
  BucketCatalog& catalog_;
  WebhookCipher cipher_;
};

}  // namespace zonestore
