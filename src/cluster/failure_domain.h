#pragma once

#include <string>

namespace zonestore {

// Returns the UTF-8 `name` in Unicode's NFKC_Casefold form and without white space. Names with equal results are one
// failure domain: merging two real domains costs capacity at worst, whereas splitting one could put every replica in
// it.
std::string normalize_failure_domain(const std::string& name);

}  // namespace zonestore
