// Python, linked with a sanitizer's runtime so that it can load a sanitized module. LD_PRELOAD would do the
// same, but would also reach every program that a test starts, etcd included.
#include <Python.h>

// The interpreter does not free everything at exit.
extern "C" const char* __asan_default_options() { return "detect_leaks=0"; }

int main(int argc, char** argv) { return Py_BytesMain(argc, argv); }
