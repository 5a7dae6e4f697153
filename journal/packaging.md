# One wheel for every engine

**The problem.** Engines run on Ubuntu, with Python 3.12 or later. Our wheel was for Debian 12 and Python 3.11 alone, linked 41 of that
system's libraries, and needed etcd installed beside it. On Debian 13 the source did not compile
([why](watching-a-pool.md#who-owns-the-sockets)). A new user gave up before the first restore.

## One build for every Python

| Option | Verdict |
|---|---|
| nanobind's stable ABI | It begins with Python 3.12, and Debian 12 has only 3.11 to build with. |
| nanobind's split mode | It reaches 3.11, but moves the part that depends on the version into a second package, which must be installed too. |
| A wheel for each Python | Needs every Python at build time, and a new wheel each autumn. |
| **Python's limited C API, directly** | Chosen, in cd039a2. The buffer protocol joined that API in 3.11, and we need little else. It costs about 250 lines, in `python/native/{object,binding}.h`, and reading DLPack's tensors ourselves. |

Only the last was built; the first two were judged from nanobind's build files. `abi3audit` checks the result in every test run.

## Carrying the libraries

I expected to need an old distribution to build in. In fact nothing that we link uses a symbol newer than glibc 2.35, Ubuntu 22.04's, so a
build on Debian 12 qualifies as it is. A test fails if that stops being true.

The hard part is that an engine's process often holds another protobuf, Abseil or OpenSSL.

| Option | Verdict |
|---|---|
| Link Debian's static libraries | They cannot go into a shared module: `libprotobuf.a` has 34 relocations for thread-local storage that only a program may have, and Abseil's have more. `libxxhash.a` also lacks the choice of AVX2 at run time, which is worth four times the speed. |
| Build those libraries from source | Minutes more for every build, and we would take over their security updates. Not built. |
| `auditwheel` alone | It gives each library's *file* a private name, but the loader binds *symbols* by name, first come first served. With a trap named `RAND_bytes` and two of its kin loaded beforehand, the client called the trap and died. |
| **`auditwheel`, then rename the symbols** | Chosen. `patchelf` puts `kvtarn_` before every symbol of the libraries that the module loads, in them and in all their users. The same test passes. |

The wheel is 22 MB, of which etcd is about a third. Most of its libraries come with libcurl, which only the servers load.

## etcd

`kvtarn up` takes the etcd that lies beside the program before any on the path, and the wheel puts Debian's there, with its licence. A pool
with no etcd at all would have been a second way to choose leaders, and one that production never runs.

## The image

The image is the wheel, unpacked, on a slim Debian. So one artefact is tested, not two, and an engine's pod can copy the client out of it
into the engine's own stock image. The chart runs etcd from it as well.

## The benchmarks

They were nearly a fifth of the source in the program that a storage node runs. Now `kvtarn bench` replaces itself with `kvtarn-bench`, from the
same folder. Each finds the other by its own name, so a copy of both runs from anywhere.

## Debian 13 breaks easily

Its Abseil includes less and deprecates more, and the source stopped compiling there twice more in one day. Only `./dev test install`
sees that, and it is too long for every change. Run it before a release.

## clang-tidy

It comes from PyPI, at one version, so that Debian 12 and 13 find the same things. At first it ran beside the compiler in a preset, so that ninja
knew which files a change could affect. A fresh clone then checked every file, so [its passes are now cached](test-graph.md#clang-tidy).

A wide set of checks was tried first, on `src/` and the Python module. It made 137 findings, and **none was a bug.**

| Findings | Check | Verdict |
|--:|---|---|
| 78 | A parameter passed by value, a `const` that prevents a move, a vector that was not reserved, and the like | Off. Nearly all were in start-up and error paths. |
| 20 | Functions that are not thread-safe | Off. Most were `strerror`, which is safe in glibc, and `getenv`. |
| 10 | A static's constructor may throw | Off. Only for want of memory. |
| 9 | An assignment in a condition | Off, since it is our idiom for `if ((error = ...))`. The compiler's own warning is on, and found the one without parentheses. |
| 20 | Others | Read one by one, and off where the code was right. |

Within an hour, what stays on had found two risky lines in new code: a `std::move` of a forwarding reference, and a `|` between two conditions.
It also looks for a use after a move, a dangling view, a sliced object, swapped
arguments, and a coroutine that captures or that holds a lock while it waits. The tests' own C++ is left out, to save a third of the time.
