#include "io/tls/aes_gcm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "io/tls/aes_gcm_vaes.h"

namespace hivefs {
namespace {

using AesGcmFactory = std::unique_ptr<AesGcm> (*)(const AesGcm::Key&);

class AesGcmTest : public testing::TestWithParam<AesGcmFactory> {
 protected:
  void SetUp() override {
    if (!GetParam()({})) GTEST_SKIP() << "the processor lacks the instructions";
  }

  template <typename Bytes>
  Bytes Randomize(Bytes bytes) {
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random_()); });
    return bytes;
  }

  // Encrypts `text` in place, in calls of 1 to `max_part_size` bytes, and appends the tag.
  std::string SealInParts(AesGcm& cipher, const AesGcm::Nonce& nonce,
                          std::string_view associated_data, std::string text,
                          size_t max_part_size) {
    cipher.StartEncryption(nonce, associated_data);
    for (size_t offset = 0; offset < text.size();) {
      const auto part = std::string_view(text).substr(offset, 1 + (random_() % max_part_size));
      cipher.EncryptBytes(part, &text[offset]);
      offset += part.size();
    }
    std::string tag(AesGcm::kTagSize, '\0');
    cipher.FinishEncryption(tag.data());
    return text + tag;
  }

  std::mt19937_64 random_{1};
};

TEST_P(AesGcmTest, MatchesOpenSslForEverySizeAndDivision) {
  for (size_t size = 0; size <= 17000; size += size < 2100 ? 1 : 97) {
    SCOPED_TRACE(size);
    const auto key = Randomize(AesGcm::Key());
    const auto nonce = Randomize(AesGcm::Nonce());
    const std::string associated_data = Randomize(std::string(1 + (size % 40), '\0'));
    const std::string plaintext = Randomize(std::string(size, '\0'));
    const std::string expected =
        SealInParts(*AesGcm::CreateWithOpenSsl(key), nonce, associated_data, plaintext, SIZE_MAX);

    const std::unique_ptr<AesGcm> cipher = GetParam()(key);
    for (const size_t max_part_size : {size_t{20}, size_t{1800}, SIZE_MAX})
      ASSERT_EQ(SealInParts(*cipher, nonce, associated_data, plaintext, max_part_size), expected);
    std::string output(expected.size(), '\0');
    cipher->StartEncryption(nonce, associated_data);
    cipher->EncryptBytes(plaintext, output.data());
    cipher->FinishEncryption(&output[size]);
    ASSERT_EQ(output, expected);

    ASSERT_TRUE(cipher->DecryptMessage(nonce, associated_data, output, output.data()));
    ASSERT_EQ(output, plaintext + expected.substr(size));
    std::string separate_output(size, '\0');
    ASSERT_TRUE(cipher->DecryptMessage(nonce, associated_data, expected, separate_output.data()));
    ASSERT_EQ(separate_output, plaintext);
  }
}

TEST_P(AesGcmTest, RejectsEveryFlippedBit) {
  constexpr size_t kAssociatedSize = 21;
  const std::unique_ptr<AesGcm> cipher = GetParam()(Randomize(AesGcm::Key()));
  const auto nonce = Randomize(AesGcm::Nonce());
  std::string output = Randomize(std::string(1111, '\0'));
  std::string message = Randomize(std::string(kAssociatedSize, '\0'));
  message += SealInParts(*cipher, nonce, message, output, SIZE_MAX);
  const auto is_authentic = [&](std::string_view bytes) {
    return cipher->DecryptMessage(nonce, bytes.substr(0, kAssociatedSize),
                                  bytes.substr(kAssociatedSize), output.data());
  };
  for (size_t bit = 0; bit < 8 * message.size(); ++bit) {
    std::string damaged = message;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_FALSE(is_authentic(damaged)) << "bit " << bit;
  }
  EXPECT_TRUE(is_authentic(message));
}

constexpr std::array kImplementationNames{"Library", "Vaes256", "Vaes512"};

INSTANTIATE_TEST_SUITE_P(Implementations, AesGcmTest,
                         testing::Values(&AesGcm::CreateWithLibrary, &CreateVaes256AesGcm,
                                         &CreateVaes512AesGcm),
                         [](const auto& info) { return kImplementationNames.at(info.index); });

}  // namespace
}  // namespace hivefs
