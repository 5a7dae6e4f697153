// The ledger of a real server: a small file for each direction, named after the network namespace, so that a
// node and its clients find each other with no setting.
//
// Each process locks a slot in it, and the kernel frees the slot when the process ends. A process that cannot
// use the file keeps a window of its own, and shares the link as TCP does.
//
// The file is in /run/kvtarn-links if the machine has that folder, and otherwise in /dev/shm. A container can
// be given the first without being given the nodes' memory images too. Only root can make it, so no other
// user can part a machine's processes by doing so.
//
// Engines and nodes run as different users, so anybody on the machine may write to the file. It is not
// mapped, since truncating it would then kill its readers. A write holds the file's lock in the kernel for as
// long as it lasts, so any user can stall ours, and they are made by a thread for which nobody waits. Reads
// take no such lock.
#pragma once

#include <memory>
#include <string>

#include "peer/order/ledger.h"

namespace kvtarn {

// How the paths of the files for this thread's network namespace begin.
std::string LinkLedgerPath();

// The files are opened, and the thread started, when first needed. So a pool on loopback makes none. The
// ledger must outlive its schedules, and be used under their lock.
std::unique_ptr<LinkLedger> OpenLinkLedger(const std::string& path = LinkLedgerPath());

// Makes the writes of `ledger`, which must allow one beside a read, on a thread for which nobody waits.
std::unique_ptr<LinkLedger> WithWritingThread(std::unique_ptr<LinkLedger> ledger);

}  // namespace kvtarn
