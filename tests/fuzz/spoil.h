// Makes a sound message hostile, as the fuzzer's input says.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "meta/control/record.pb.h"
#include "wire/message.pb.h"

namespace kvtarn::fuzz {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

inline uint64_t Spoilt(uint64_t value, FuzzedDataProvider& input) {
  const uint64_t choices[] = {0,         1,          value + 1,  value - 1,
                              value * 2, UINT32_MAX, UINT64_MAX, value ^ (1 << 24)};
  return input.PickValueInArray(choices);
}

inline void Spoil(Message& message, FuzzedDataProvider& input, const FieldDescriptor* field = nullptr);

// Of a log's entries or a pool's record, which keep their form if one byte changes.
inline std::string Spoilt(std::string bytes, FuzzedDataProvider& input) {
  if (stored::Pool record; record.ParseFromString(bytes) && record.shards_size() > 0) {
    Spoil(record, input);
    return record.SerializeAsString();
  }
  if (bytes.empty()) return bytes;
  char& byte = bytes[input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)];
  byte = static_cast<char>(Spoilt(byte, input));
  return bytes;
}

inline void SpoilScalar(Message& message, const FieldDescriptor* field, FuzzedDataProvider& input) {
  const auto& access = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return access.SetUInt64(&message, field, Spoilt(access.GetUInt64(message, field), input));
    case FieldDescriptor::CPPTYPE_INT64:
      return access.SetInt64(&message, field,
                             input.PickValueInArray<int64_t>({0, 1, -1, INT64_MIN, INT64_MAX}));
    case FieldDescriptor::CPPTYPE_UINT32:
      return access.SetUInt32(&message, field, Spoilt(access.GetUInt32(message, field), input));
    case FieldDescriptor::CPPTYPE_BOOL:
      return access.SetBool(&message, field, !access.GetBool(message, field));
    case FieldDescriptor::CPPTYPE_ENUM:
      return access.SetEnumValue(&message, field, input.ConsumeIntegralInRange(-1, 7));
    case FieldDescriptor::CPPTYPE_STRING:
      if (field->type() == FieldDescriptor::TYPE_BYTES && input.ConsumeIntegralInRange(0, 7) > 0)
        return access.SetString(&message, field, Spoilt(access.GetString(message, field), input));
      return access.SetString(&message, field,
                              input.PickValueInArray({"", "node0", "node1", "meta0", "stranger"}));
    default:
      return access.ClearField(&message, field);
  }
}

// Changes, adds or removes one field, at any depth: within `field`, if that is given.
inline void Spoil(Message& message, FuzzedDataProvider& input, const FieldDescriptor* field) {
  const auto& access = *message.GetReflection();
  // Mostly a field that is set; otherwise any.
  std::vector<const FieldDescriptor*> fields;
  if (input.ConsumeIntegralInRange(0, 3) > 0) access.ListFields(message, &fields);
  if (fields.empty()) {
    for (int i = 0; i < message.GetDescriptor()->field_count(); ++i)
      fields.push_back(message.GetDescriptor()->field(i));
  }
  if (fields.empty()) return;
  if (field == nullptr) field = fields[input.ConsumeIntegralInRange<size_t>(0, fields.size() - 1)];
  if (field->message_type() == wire::Replication::descriptor() || field->is_map()) return;

  if (field->message_type() == nullptr) {
    if (!field->is_repeated()) return SpoilScalar(message, field, input);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32)
      return access.AddUInt32(&message, field, Spoilt(2, input));
    return access.ClearField(&message, field);
  }
  if (!field->is_repeated()) return Spoil(*access.MutableMessage(&message, field), input);
  const int size = access.FieldSize(message, field);
  if (const int index = input.ConsumeIntegralInRange(0, size + 1); index < size) {
    Spoil(*access.MutableRepeatedMessage(&message, field, index), input);
  } else if (index == size || size == 0) {
    Message* added = access.AddMessage(&message, field);
    if (size > 0) added->CopyFrom(access.GetRepeatedMessage(message, field, 0));
  } else {
    access.RemoveLast(&message, field);
  }
}

}  // namespace kvtarn::fuzz
