#include "meta/tenants/tenant_view.h"

namespace kvtarn::meta {

TenantView::Lock TenantView::Take() { return beside_others_ && !kept_ ? Lock(*kept_.mutex()) : Lock(); }

void TenantView::Keep(Lock lock) {
  if (lock) kept_ = std::move(lock);
}

void TenantView::EndWork() {
  EndDecision();
  beside_others_ = false;
}

void TenantView::HandInActivity() {
  for (const auto& [id, activity] : activity_) namespaces_.ActivityOf(id) += activity;
  activity_.clear();
}

Quotas& TenantView::quotas() {
  if (!quotas_.empty()) Keep(Take());
  return quotas_;
}

Quota* TenantView::QuotaOf(NamespaceId id) {
  if (quotas_.empty()) return nullptr;
  Lock lock = Take();
  Quota* quota = namespaces_.QuotaOf(id);
  if (quota != nullptr) Keep(std::move(lock));
  return quota;
}

Quota* TenantView::QuotaCharged(const Object& object) {
  return QuotaOf(object.key.name_space) == nullptr ? nullptr : namespaces_.QuotaCharged(object);
}

std::string_view TenantView::NameOf(NamespaceId id) {
  Lock lock = Take();
  const std::string_view name = namespaces_.NameOf(id);
  if (!name.empty()) Keep(std::move(lock));
  return name;
}

void TenantView::Found(NamespaceId id, const std::string& name) {
  const Lock lock = Take();
  namespaces_.Found(id, name);
}

void TenantView::Pin(NamespaceId id) {
  const Lock lock = Take();
  namespaces_.Pin(id);
}

void TenantView::Unpin(NamespaceId id) {
  const Lock lock = Take();
  namespaces_.Unpin(id);
}

Generation TenantView::CurrentGeneration(NamespaceId id) {
  if (log_.cleared_prefixes().empty()) return log_.CurrentGeneration(id);
  const Lock lock = Take();
  return namespaces_.CurrentGeneration(id);
}

bool TenantView::IsCleared(NamespaceId id, Generation generation) {
  if (log_.cleared_prefixes().empty()) return log_.IsCleared(id, generation);
  const Lock lock = Take();
  return namespaces_.IsCleared(id, generation);
}

AgeLimit TenantView::AgeLimitOf(NamespaceId id) {
  if (!has_max_ages()) return {};
  const Lock lock = Take();
  return namespaces_.AgeLimitOf(id);
}

uint64_t TenantView::TenantDigestOf(NamespaceId id) {
  const Lock lock = Take();
  return namespaces_.TenantDigestOf(id);
}

void TenantView::Add(NamespaceId id, Generation generation, const Holdings& holdings) {
  const Lock lock = Take();
  namespaces_.Add(id, generation, holdings);
}

void TenantView::Subtract(NamespaceId id, Generation generation, const Holdings& holdings) {
  const Lock lock = Take();
  namespaces_.Subtract(id, generation, holdings);
}

bool TenantView::HasRoomFor(NamespaceId id) {
  const Lock lock = Take();
  return namespaces_.HasRoomFor(id);
}

}  // namespace kvtarn::meta
