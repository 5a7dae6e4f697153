// Switches for a trial, from the environment.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = std::getenv(#name) ? std::atof(std::getenv(#name)) : (usual); return v; }())
#define KNOBI(name, usual) static_cast<uint64_t>(KNOB(name, usual))
#define KNOBMS(name, usual) Duration(static_cast<int64_t>(KNOB(name, usual) * 1e6))
