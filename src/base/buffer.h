#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace zonestore {

// A reference-counted slice of memory. Copies share the bytes, which must not change once they are shared.
// A buffer may be passed to, and released on, another thread.
class Buffer {
 public:
  Buffer() = default;
  // Refers to `size` bytes at `data`. Use the aliasing constructor of shared_ptr for memory that another object owns.
  Buffer(std::shared_ptr<char[]> data, size_t size) : data_(std::move(data)), size_(size) {}

  Buffer(const Buffer&) = default;
  Buffer& operator=(const Buffer&) = default;
  Buffer(Buffer&& other) noexcept : data_(std::move(other.data_)), size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }
  ~Buffer() = default;

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  static Buffer allocate_aligned(size_t size, size_t alignment);
  static Buffer copy_from(std::string_view bytes);

  const char* data() const { return data_.get(); }
  char* mutable_data() { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data_.get(), size_}; }
  bool is_shared() const { return data_.use_count() > 1; }

  Buffer slice(size_t offset, size_t length) const;
  // Removes and returns the first `length` bytes. A buffer that becomes empty releases its memory.
  Buffer take_prefix(size_t length);
  void remove_prefix(size_t length);

 private:
  std::shared_ptr<char[]> data_;
  size_t size_ = 0;
};

// A byte sequence made of buffers. Iteration yields the non-empty buffers.
class BufferChain {
 public:
  BufferChain() = default;
  BufferChain(Buffer buffer) : only_buffer_(std::move(buffer)) {}  // NOLINT(google-explicit-constructor)
  BufferChain(const BufferChain& other);
  BufferChain& operator=(const BufferChain& other) { return *this = BufferChain(other); }
  BufferChain(BufferChain&&) noexcept = default;
  BufferChain& operator=(BufferChain&&) noexcept = default;
  ~BufferChain() = default;

  void append(Buffer buffer);
  void append(BufferChain chain);

  size_t size() const { return list_ ? list_->size : only_buffer_.size(); }
  bool empty() const { return !list_ && only_buffer_.empty(); }
  const Buffer* begin() const { return list_ ? &list_->buffers[list_->first_index] : &only_buffer_; }
  const Buffer* end() const {
    return list_ ? list_->buffers.data() + list_->buffers.size() : &only_buffer_ + (only_buffer_.empty() ? 0 : 1);
  }

  // Removes and returns the first `length` bytes, in time proportional to the buffers removed.
  BufferChain take_prefix(size_t length);
  // The same as one buffer. Copies only if the bytes span several.
  Buffer take_flat_prefix(size_t length);
  void remove_prefix(size_t length);
  // Copies the first `length` bytes to `destination`, and removes them.
  void move_prefix_to(char* destination, size_t length);
  BufferChain slice(size_t offset, size_t length) const;

  void copy_to(char* destination) const;
  // Copies only if the chain has more than one buffer.
  Buffer flatten() const;
  std::string to_string() const;

 private:
  struct List {
    size_t size = 0;  // Never 0.
    size_t first_index = 0;
    boost::container::small_vector<Buffer, 6> buffers;
  };
  struct ListDeleter {
    void operator()(List* list) const;
  };

  Buffer& get_first_buffer() { return list_ ? list_->buffers[list_->first_index] : only_buffer_; }
  // Removes and returns at most `max_length` bytes of the first buffer.
  Buffer take_first_buffer(size_t max_length);
  void remove_from_first_buffer(size_t length);
  void account_for_removal(size_t length);

  // Most chains have one buffer, and are moved far more often than they are built. Only one of these is used.
  Buffer only_buffer_;
  std::unique_ptr<List, ListDeleter> list_;
};

}  // namespace zonestore
