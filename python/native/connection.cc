#include "connection.h"

#include <unistd.h>

#include <set>

namespace kvtarn::python {
namespace {

std::set<Connection*>& Connections() {
  static auto& connections = *new std::set<Connection*>;
  return connections;
}

}  // namespace

Connection::Connection(ClientOptions options)
    : options_(std::move(options)), client_(std::make_shared<Client>(options_)), owner_(getpid()) {
  Connections().insert(this);
}

Connection::~Connection() {
  Close();
  Connections().erase(this);
}

std::shared_ptr<Client> Connection::client() {
  if (closed_) throw std::invalid_argument("this kvtarn client is closed");
  AbandonIfInherited();
  if (client_ == nullptr) client_ = std::make_shared<Client>(options_, *inherited_);
  return client_;
}

void Connection::Close() {
  AbandonIfInherited();
  closed_ = true;
  client_.reset();
}

void Connection::CloseAll() {
  for (Connection* connection : Connections()) connection->Close();
}

void Connection::AbandonIfInherited() {
  if (owner_ == getpid()) return;
  owner_ = getpid();
  if (client_ != nullptr)
    inherited_ = (new std::shared_ptr<Client>(std::move(client_)))->get();  // Leaked on purpose.
}

}  // namespace kvtarn::python
