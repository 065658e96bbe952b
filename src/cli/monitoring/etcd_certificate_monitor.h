#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/task_scope.h"
#include "runtime/tls.h"

namespace zonestore {

// Exports when the certificate of each etcd member expires. etcd reads its own copies of the files, so a renewal of the
// nodes' certificates would otherwise clear the alert although every connection to etcd is about to fail.
class EtcdCertificateMonitor {
 public:
  EtcdCertificateMonitor(EventLoop& loop, const std::vector<std::string>& etcd_endpoints,
                         const std::shared_ptr<TlsContext>& tls);

 private:
  TaskScope scope_;
};

}  // namespace zonestore
