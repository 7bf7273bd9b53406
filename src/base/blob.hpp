#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace holdup {

// Immutable bytes that copies share, so a segment goes from socket to disk to analysis without being copied.
class Blob {
 public:
  Blob() = default;
  explicit Blob(std::string bytes) {
    auto owned = std::make_shared<const std::string>(std::move(bytes));
    bytes_ = *owned;
    owner_ = std::move(owned);
  }
  // `bytes` must stay valid for as long as `owner` lives.
  Blob(std::shared_ptr<const void> owner, std::string_view bytes) : owner_(std::move(owner)), bytes_(bytes) {}

  std::string_view view() const { return bytes_; }
  std::size_t size() const { return bytes_.size(); }
  Blob part(std::size_t offset, std::size_t size) const { return {owner_, bytes_.substr(offset, size)}; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

}  // namespace holdup
