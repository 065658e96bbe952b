#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "drive/io_ring.h"

namespace zonestore {

// Asynchronous I/O on one file. A cancelled request may still execute. Errors: kIoError, also at the end of the file.
class AsyncFile {
 public:
  static Result<std::unique_ptr<AsyncFile>> create(EventLoop& event_loop, FileDescriptor file, std::string path);
  AsyncFile(FileDescriptor file, std::string path, std::unique_ptr<IoRing> ring)
      : file_(std::move(file)), path_(std::move(path)), ring_(std::move(ring)) {}

  // Fills `buffer`.
  Task<Result<void>> read_bytes(uint64_t offset, Buffer buffer);
  // Completes once `bytes` would survive a power loss. Requires: at most IOV_MAX buffers.
  Task<Result<void>> write_durably(uint64_t offset, BufferChain bytes);
  // Fails unless the path still names the open file.
  Result<void> verify_path() const;

 private:
  Task<Result<void>> transfer_bytes(int opcode, uint64_t offset, BufferChain bytes);

  FileDescriptor file_;
  std::string path_;
  std::unique_ptr<IoRing> ring_;
};

}  // namespace zonestore
