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

void BufferChain::ListDeleter::operator()(List* list) const { delete list; }

BufferChain::BufferChain(const BufferChain& other)
    : only_buffer_(other.only_buffer_), list_(other.list_ ? new List(*other.list_) : nullptr) {}

void BufferChain::append(Buffer buffer) {
  if (buffer.empty()) return;
  if (empty()) {
    only_buffer_ = std::move(buffer);
    return;
  }
  if (!list_) {
    list_.reset(new List);
    list_->size = only_buffer_.size();
    list_->buffers.push_back(std::move(only_buffer_));
  }
  list_->size += buffer.size();
  list_->buffers.push_back(std::move(buffer));
}

void BufferChain::append(BufferChain chain) {
  if (empty()) {
    *this = std::move(chain);
  } else if (!chain.list_) {
    append(std::move(chain.only_buffer_));
  } else {
    for (Buffer& buffer : chain.list_->buffers) append(std::move(buffer));
  }
}

Buffer BufferChain::take_first_buffer(size_t max_length) {
  Buffer& first = get_first_buffer();
  Buffer prefix = first.take_prefix(std::min(max_length, first.size()));
  account_for_removal(prefix.size());
  return prefix;
}

void BufferChain::remove_from_first_buffer(size_t length) {
  get_first_buffer().remove_prefix(length);
  account_for_removal(length);
}

void BufferChain::account_for_removal(size_t length) {
  if (!list_) return;
  list_->size -= length;
  if (list_->size == 0) {
    list_.reset();
  } else if (get_first_buffer().empty() && ++list_->first_index * 2 >= list_->buffers.capacity()) {
    const auto first = list_->buffers.begin();
    list_->buffers.erase(first, first + static_cast<ptrdiff_t>(std::exchange(list_->first_index, 0)));
  }
}

BufferChain BufferChain::take_prefix(size_t length) {
  ZS_CHECK(length <= size(), "length={} size={}", length, size());
  if (length == size()) return std::move(*this);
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
  ZS_CHECK(length <= size(), "length={} size={}", length, size());
  while (length > 0) {
    const size_t removed_bytes = std::min(length, begin()->size());
    remove_from_first_buffer(removed_bytes);
    length -= removed_bytes;
  }
}

void BufferChain::move_prefix_to(char* destination, size_t length) {
  ZS_CHECK(length <= size(), "length={} size={}", length, size());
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
  Buffer buffer = Buffer::allocate(size());
  copy_to(buffer.mutable_data());
  return buffer;
}

std::string BufferChain::to_string() const {
  std::string bytes(size(), '\0');
  copy_to(bytes.data());
  return bytes;
}

}  // namespace zonestore
