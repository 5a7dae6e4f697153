// Between the logic's values and the stored ones of catalogue.proto, which a memory image uses too.
#pragma once

#include "node/shell/disk/catalogue.pb.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

using StoredHorizons = google::protobuf::RepeatedPtrField<CatalogueRow::Birth>;

void ToRow(const CatalogueEntry& entry, CatalogueRow* row);
CatalogueEntry FromRow(ReplicaId replica, const CatalogueRow& row);

void ToRow(const Horizons& horizons, StoredHorizons* stored);
Horizons FromRow(const StoredHorizons& stored);

}  // namespace kvtarn::node
