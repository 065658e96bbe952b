#include "base/buffer.h"

#include <algorithm>
#include <cstdint>

#include "base/log.h"

namespace zonestore {

Buffer Buffer::allocate(size_t size) { return {std::make_shared_for_overwrite<char[]>(size), size}; }

Buffer Buffer::allocate_aligned(size_t size, size_t alignment) {
  const Buffer padded = allocate(size + alignment - 1);
  return padded.slice(-reinterpret_cast<uintptr_t>(padded.data()) % alignment, size);
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.mutable_data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t length) const {
  ZS_CHECK(offset <= size_ && length <= size_ - offset, "offset={} length={} size={}", offset, length, size_);
  return {std::shared_ptr<char[]>(data_, data_.get() + offset), length};
}

Buffer Buffer::take_prefix(size_t length) {
  if (length == size_) return std::exchange(*this, {});
  Buffer prefix = slice(0, length);
  remove_prefix(length);
  return prefix;
}

void Buffer::remove_prefix(size_t length) {
  ZS_CHECK(length <= size_, "length={} size={}", length, size_);
  size_ -= length;
  char* const remainder = data_.get() + length;
  data_ = empty() ? nullptr : std::shared_ptr<char[]>(std::move(data_), remainder);
}

BufferChain& BufferChain::operator=(BufferChain&& other) noexcept {
  buffers_ = std::move(other.buffers_);
  other.buffers_.clear();
  first_index_ = std::exchange(other.first_index_, 0);
  size_ = std::exchange(other.size_, 0);
  return *this;
}

void BufferChain::append(Buffer buffer) {
  if (buffer.empty()) return;
  constexpr size_t kInitialCapacity = 4;
  buffers_.reserve(kInitialCapacity);
  size_ += buffer.size();
  buffers_.push_back(std::move(buffer));
}

void BufferChain::append(BufferChain chain) {
  if (empty()) {
    *this = std::move(chain);
    return;
  }
  for (size_t index = chain.first_index_; index < chain.buffers_.size(); ++index) {
    append(std::move(chain.buffers_[index]));
  }
}

Buffer BufferChain::take_first_buffer(size_t max_length) {
  Buffer& first = buffers_[first_index_];
  Buffer prefix = first.take_prefix(std::min(max_length, first.size()));
  size_ -= prefix.size();
  if (first.empty()) skip_first_buffer();
  return prefix;
}

void BufferChain::remove_from_first_buffer(size_t length) {
  Buffer& first = buffers_[first_index_];
  first.remove_prefix(length);
  size_ -= length;
  if (first.empty()) skip_first_buffer();
}

void BufferChain::skip_first_buffer() {
  if (++first_index_ * 2 < buffers_.size()) return;
  buffers_.erase(buffers_.begin(), begin());
  first_index_ = 0;
}

BufferChain BufferChain::take_prefix(size_t length) {
  ZS_CHECK(length <= size_, "length={} size={}", length, size_);
  if (length == size_) return std::move(*this);
  BufferChain prefix;
  while (prefix.size() < length) prefix.append(take_first_buffer(length - prefix.size()));
  return prefix;
}

Buffer BufferChain::take_flat_prefix(size_t length) {
  if (length == 0) return {};
  if (!empty() && length <= begin()->size()) return take_first_buffer(length);
  Buffer prefix = Buffer::allocate(length);
  move_prefix_to(prefix.mutable_data(), length);
  return prefix;
}

void BufferChain::remove_prefix(size_t length) {
  ZS_CHECK(length <= size_, "length={} size={}", length, size_);
  while (length > 0) {
    const size_t removed_bytes = std::min(length, begin()->size());
    remove_from_first_buffer(removed_bytes);
    length -= removed_bytes;
  }
}

void BufferChain::move_prefix_to(char* destination, size_t length) {
  ZS_CHECK(length <= size_, "length={} size={}", length, size_);
  while (length > 0) {
    const size_t copied_bytes = begin()->view().copy(destination, length);
    remove_from_first_buffer(copied_bytes);
    destination += copied_bytes;
    length -= copied_bytes;
  }
}

BufferChain BufferChain::slice(size_t offset, size_t length) const {
  BufferChain remainder = *this;
  remainder.remove_prefix(offset);
  return remainder.take_prefix(length);
}

void BufferChain::copy_to(char* destination) const {
  for (const Buffer& buffer : *this) destination = std::copy_n(buffer.data(), buffer.size(), destination);
}

Buffer BufferChain::flatten() const {
  if (end() - begin() == 1) return *begin();
  Buffer buffer = Buffer::allocate(size_);
  copy_to(buffer.mutable_data());
  return buffer;
}

std::string BufferChain::to_string() const {
  std::string bytes(size_, '\0');
  copy_to(bytes.data());
  return bytes;
}

}  // namespace zonestore
