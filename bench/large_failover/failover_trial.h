#pragma once

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/node_environment.h"
#include "dataset.h"
#include "runtime/event_loop.h"
#include "s3/auth/credentials.h"

namespace zonestore::bench {

struct TrialOptions {
  std::string victim_name;
  int victim_pid = 0;  // A process on this machine, so that one clock times the signal and the responses.
  int signal_number = SIGKILL;
  uint64_t tail_record_count = 7400;  // Appended to each range after one of its checkpoints. 0 skips that.
  double append_rate = 8300;
  double timeout_s = 300;  // For the victim to load every range, and for the survivors to do so.
};

// Waits until the victim owns and has loaded every range, fills the log tails, and signals the victim while it appends
// to the trips and reads from every range through the other gateways. Returns the measurements. Errors: kCorruption if
// any response, or the final audit, contradicts the dataset or an acknowledged append.
Task<Result<nlohmann::ordered_json>> run_failover_trial(EventLoop& loop, NodeEnvironment environment,
                                                        Credentials credentials, Dataset dataset, TrialOptions options);

}  // namespace zonestore::bench
