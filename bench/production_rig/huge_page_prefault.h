#pragma once

namespace zonestore::bench {

// Makes the pools of huge pages that the process creates from now on resident at once, as they are in a node that has
// run for days. In a virtual machine the first write to each page can block for 10 ms, which would dominate a short
// run.
void enable_huge_page_prefault();

}  // namespace zonestore::bench
