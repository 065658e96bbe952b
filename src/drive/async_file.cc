#include "drive/async_file.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/stat.h>

namespace zonestore {

Result<std::unique_ptr<AsyncFile>> AsyncFile::create(EventLoop& event_loop, FileDescriptor file, std::string path) {
  ZS_ASSIGN(auto ring, IoRing::create(event_loop, /*setup_flags=*/0, path));
  return std::make_unique<AsyncFile>(std::move(file), std::move(path), std::move(ring));
}

Task<Result<void>> AsyncFile::read_bytes(uint64_t offset, Buffer buffer) {
  return transfer_bytes(IORING_OP_READV, offset, std::move(buffer));
}

Task<Result<void>> AsyncFile::write_durably(uint64_t offset, BufferChain bytes) {
  return transfer_bytes(IORING_OP_WRITEV, offset, std::move(bytes));
}

Result<void> AsyncFile::verify_path() const {
  struct stat opened{};
  struct stat named{};
  if (fstat(file_.get(), &opened) != 0 || stat(path_.c_str(), &named) != 0)
    return make_error(ErrorCode::kIoError, "stat of path={} failed: {}", path_, describe_errno());
  if (opened.st_dev != named.st_dev || opened.st_ino != named.st_ino)
    return make_error(ErrorCode::kIoError, "path={} no longer names the open file", path_);
  return {};
}

Task<Result<void>> AsyncFile::transfer_bytes(int opcode, uint64_t offset, BufferChain bytes) {
  const bool is_write = opcode == IORING_OP_WRITEV;
  const auto build_entry = [&](io_uring_sqe& entry, std::span<const iovec> vectors) {
    io_uring_prep_rw(opcode, &entry, file_.get(), vectors.data(), vectors.size(), offset);
    entry.rw_flags = is_write ? RWF_DSYNC : 0;
  };
  while (!bytes.empty()) {
    const int result = (co_await ring_->execute_request(bytes, build_entry)).result;
    if (result == -EINTR || result == -EAGAIN) continue;
    if (result <= 0) {
      co_return make_error(ErrorCode::kIoError, "{} of path={} offset={} length={} failed: {}",
                           is_write ? "write" : "read", path_, offset, bytes.size(),
                           result < 0 ? describe_errno(-result) : "short transfer");
    }
    offset += result;
    bytes.remove_prefix(result);
  }
  // Unlike fstat(), this needs no I/O and queries no timestamp, which would make the next write update the inode.
  if (struct statx status{}; is_write &&
                             statx(file_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) == 0 &&
                             (status.stx_mask & STATX_NLINK) != 0 && status.stx_nlink == 0) {
    co_return make_error(ErrorCode::kIoError, "path={} was deleted or replaced while it was open", path_);
  }
  co_return {};
}

}  // namespace zonestore
