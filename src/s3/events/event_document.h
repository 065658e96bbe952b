#pragma once

#include <string>

#include "events/event_sender.h"

namespace zonestore {

// Returns the JSON document {"Records": [...]} of S3's event notifications. Keys are URL-encoded, as in S3.
std::string format_event_document(const EventBatch& batch);

}  // namespace zonestore
