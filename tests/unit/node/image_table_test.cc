#include "node/shell/memory/image_table.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

TEST(ImageTable, RowsThatAreWrittenApartAreOneSignedMessage) {
  const Scratch scratch;
  const net::Fd file(open((scratch.path() / "table").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  ImageTable head, row;
  head.set_pool(7);
  row.add_replicas()->set_tag(std::string(1000, 't'));
  const size_t bytes = head.ByteSizeLong() + 3000 * row.ByteSizeLong();
  std::vector<ImageKey::Signer> signers;
  signers.emplace_back(ImageKey::Random(), "token", bytes);
  TableWriter writer(file, std::move(signers));
  writer.Add(head);
  for (int i = 0; i < 3000; ++i) writer.Add(row);
  ASSERT_EQ(writer.Finish(), 0);

  const std::string text = ReadTable(file).value();
  ImageTable whole;
  ASSERT_TRUE(whole.ParseFromString(text));
  EXPECT_EQ(whole.pool(), 7);
  EXPECT_EQ(whole.replicas_size(), 3000);
  EXPECT_TRUE(ImageKey::Verify("token", text.substr(0, bytes), whole.signatures(0)));
  int rows = 0;
  ConsumeRows(text, [&](const ImageTable& each) { rows += each.replicas(0).tag() == row.replicas(0).tag(); });
  EXPECT_EQ(rows, 3000);
}

// Its rows are pages that are never touched.
TEST(ImageTable, MayBeLargerThanAnyMessage) {
  constexpr size_t kRows = 9, kBytes = 1 << 28;
  constexpr std::string_view kRowHeader = "\x2a\x80\x80\x80\x80\x01";  // Field 5, of kBytes.
  ImageTable ending;
  ending.set_pool(7);
  const std::string last = ending.SerializeAsString();
  const size_t stride = kRowHeader.size() + kBytes, size = kRows * stride + last.size();
  void* pages =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(pages, MAP_FAILED);
  char* text = static_cast<char*>(pages);
  for (size_t row = 0; row < kRows; ++row) std::ranges::copy(kRowHeader, text + row * stride);
  std::ranges::copy(last, text + kRows * stride);

  const TableHead head = HeadOf({text, size}).value_or(TableHead{});
  EXPECT_EQ(head.replicas, kRows);
  EXPECT_EQ(head.text, last);
  EXPECT_FALSE(HeadOf({text, size - 1}));
  munmap(pages, size);
}

}  // namespace
}  // namespace kvtarn::node
