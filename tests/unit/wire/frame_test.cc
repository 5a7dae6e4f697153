#include "wire/frame.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include "wire/message.pb.h"

namespace kvtarn::wire {
namespace {

using google::protobuf::FieldDescriptor;

constexpr uint32_t kLimit = 100;

std::vector<Message> Split(const Message& batch) {
  std::string output;
  AppendFrames(batch, kLimit, output);
  std::vector<Message> frames;
  for (std::string_view input = output; !input.empty();) {
    if (TakeFrame(input, kLimit, frames.emplace_back()) == FrameState::kComplete) continue;
    ADD_FAILURE() << "a frame is malformed or too long";
    break;
  }
  return frames;
}

// Gives it a value that is not zero.
void Fill(Message& batch, const FieldDescriptor* field) {
  const google::protobuf::Reflection& fields = *Message::GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return void(field->is_repeated() ? fields.AddMessage(&batch, field)
                                       : fields.MutableMessage(&batch, field));
    case FieldDescriptor::CPPTYPE_STRING:
      return field->is_repeated() ? fields.AddString(&batch, field, "text")
                                  : fields.SetString(&batch, field, "text");
    case FieldDescriptor::CPPTYPE_BOOL:
      return fields.SetBool(&batch, field, true);
    case FieldDescriptor::CPPTYPE_UINT32:
      return fields.SetUInt32(&batch, field, 300);
    case FieldDescriptor::CPPTYPE_UINT64:
      return fields.SetUInt64(&batch, field, 300);
    default:
      FAIL() << "this test must learn to fill " << field->name();
  }
}

// It goes through the schema, so it covers fields that are yet to be added.
TEST(AppendFrames, LosesNoFieldAndRepeatsThoseThatDescribeTheBatch) {
  for (int i = 0; i < Message::descriptor()->field_count(); ++i) {
    const FieldDescriptor* field = Message::descriptor()->field(i);
    SCOPED_TRACE(field->name());
    Message batch;
    for (uint64_t tag = 1; tag <= 50; ++tag) {
      batch.add_lookups()->set_tag(tag);
      batch.add_group_requests()->set_tag(tag);
    }
    Fill(batch, field);

    const std::vector<Message> frames = Split(batch);
    EXPECT_GT(frames.size(), 1u);
    Message merged;
    for (const Message& frame : frames) {
      merged.MergeFrom(frame);
      if (!field->is_repeated() && field->message_type() == nullptr) {
        EXPECT_TRUE(Message::GetReflection()->HasField(frame, field));
      }
    }
    EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(merged, batch));
  }
}

TEST(AppendFrames, KeepsFieldsOfEveryWireType) {
  Message batch;
  for (uint64_t tag = 1; tag <= 50; ++tag) batch.add_lookups()->set_tag(tag);
  google::protobuf::UnknownFieldSet& future = *Message::GetReflection()->MutableUnknownFields(&batch);
  future.AddVarint(1000, 300);
  future.AddFixed32(1001, 300);
  future.AddFixed64(1002, 300);
  future.AddLengthDelimited(1003, "text");

  Message merged;
  for (const Message& frame : Split(batch)) merged.MergeFrom(frame);
  EXPECT_EQ(merged.SerializeAsString(), batch.SerializeAsString());
}

}  // namespace
}  // namespace kvtarn::wire
