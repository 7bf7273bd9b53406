// Base64, by OpenSSL, which a user of this header must link.
#pragma once

#include <openssl/evp.h>

#include <string>
#include <string_view>

#include "base/error.hpp"

namespace holdup {

inline std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

// Throws Error if `text` is malformed.
inline std::string from_base64(std::string_view text) {
  if (text.empty()) return {};
  std::string bytes(text.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  if (size <= 0) throw Error("malformed base64");
  bytes.resize(size - static_cast<int>(text.ends_with("=")) - static_cast<int>(text.ends_with("==")));
  return bytes;
}

}  // namespace holdup
