# The threads that move bytes, and TLS's cipher

The old shell ran a coroutine and a connection for each transfer, on four to eight threads of one Asio loop. Behind a slow link, wake-ups were 39% of its CPU. With no cap, one client restored at 0.4 of
what 16 plain streams carry, and published at 0.1. Now one carrier (`src/peer/sockets/`) serves clients and nodes.

## The roofline

CPU s/GB of a restore, both ends. These come from profiles on six cores of a busy virtual machine, of the carrier's first version.

| | 16 streams | kvtarn |
|---|--:|--:|
| The kernel's copy to the bounce buffer | 0.07 | 0.07 |
| The sum, and the copy to cold memory | 0.05 | 0.06 |
| Acknowledgements, and the sending that they release | 0.10 | 0.09 |
| splice, with the stack below it | 0.08 | 0.16 |
| All else: wake-ups, pulls, receipts, polls, timers and the ledger | 0.04 | 0.24 |

So a byte costs about what it must, and the excess goes with events. A node slept 1,500 times for each GB, and sent 20,600 packets where 16,000 would do.

## The design

- **One epoll, with one-shot events.** The prototype gave each loop its own connections, and moved them when the number of loops changed. Here any idle thread takes the next ready connection, at the price
  of one `epoll_ctl` for each visit. That needs no rule for balance. The other design was not built here, so the two have not been compared.
- **Small frames are written by whoever made them.** Payload is handed to the loops by asking epoll for room to write.
- **A pipe belongs to a thread.** What a full socket refuses is spliced to `/dev/null`, so a connection keeps no pipe, and a stopped flow no queued page.
- **Half as many threads again as are busy.** The first rule was one for each 0.75 GB/s. A larger constant saved CPU, but a processor that moves less than the constant would never get a second thread.

## Each change by itself

`kvtarn bench rate`, on a quiet machine of 32 cores. Gbit/s (CPU s/GB). These are single runs of 0.8 s, between which the streams moved from 238 to 293 on 12 cores, so a tenth is noise.

| | Restore, 12 cores | Restore, 32 | Publish, 12 | Kept |
|---|--:|--:|--:|---|
| First version, with `TCP_CORK` | 140 (0.60) | 155 (0.92) | 73 (1.12) | |
| Without the cork | 131 (0.64) | | 70 (1.18) | The cork |
| Ranges of up to 8 MiB, not 2. A piece was 4 | 149 (0.57) | 185 (0.87) | | 4 MiB |
| A thread for each 2 GB/s, not 0.75 | 131 (0.63) | 182 (0.67) | 76 (1.05) | As the rule above |
| No ledger | 127 (0.66) | 180 (0.86) | 77 (1.10) | A lone process writes it seldom |
| `SO_RCVLOWAT` at every rate | 143 (0.59) | | | Only while one or two threads are in use |
| Each thread on cores of its own | | 170 (0.84) | | No |
| `SCHED_BATCH` | 138 (0.61) | 191 (0.86) | 81 (1.06) | No: such a thread waits behind an engine's |

With several of these together, visits of 8 MiB in place of 2 took 151 (0.57) to 170 (0.51), and were kept.

## Old against new

Three alternate runs of 0.6 s, all shown, against dc91797. The host took cores away in the second and third new runs. No byte was wrong. The old figures for 32 cores are in [standard-runs.md](standard-runs.md).

| | Old, Gbit/s | New | The streams beside the new | Old, median s/GB | New |
|---|---|---|---|--:|--:|
| 12 cores: restore | 128, 115, 102 | 145, 146, 148 | 268, 230, 223 | 0.58 | 0.58 |
| Publish | 34, 35, 31 | 81, 73, 74 | 274, 255, 245 | 1.57 | 1.09 |
| Restore with TLS | 37, 28, 28 | 57, 45, 42 | 260, 236, 219 | 2.16 | 1.95 |
| With a narrow token | | 95, 86, 89 | 275, 224, 252 | | 0.92 |
| By eight processes | | 140, 102, 113 | 280, 226, 252 | | 0.63 |
| 32 cores: restore | | 229, 216, 210 | 334, 319, 289 | | 0.76 |
| Publish | | 97, 78, 29 | 359, 300, 170 | | 1.38 |
| Restore at 2 ms | | 79, 64, 45 | 180, 170, 93 | | 0.57 |
| Publish at 2 ms | | 50, 47, 37 | 179, 100, 146 | | 1.07 |

The aims were 0.7 of the streams for a restore and 0.4 for a publish, at 1.3 and 2.1 times their CPU. Only the restore's rate on 32 cores comes close.
At 2 ms the cores are mostly idle, so the windows are the limit there: slacks of 8 ms took a restore from 71 to 90, and a publish from 47 to 52.

The whole path, on 32 cores: `./dev measure fast,small --seed 2 --seconds=1`, three alternate runs, in Gbit/s. [fast-links.md](fast-links.md) starts from these.

| | dc91797 | bc46533 | Share of the undelayed streams | CPU s/GB |
|---|---|---|---|---|
| Restore | 123, 140, 143 | 138, 245, 228 | 0.40 to 0.63 | 0.58 to 0.70, which is worse |
| Publish | 33, 39, 40 | 57, 105, 94 | 0.12 to 0.27 | 1.62 to 1.33 |
| Restore at 2 ms | 20, 45, 41 | 80, 88, 88 | 0.24 | |
| Publish at 2 ms | 7.2, 7.2, 7.7 | 49, 50, 51 | 0.14 | |
| Small chunks: restore | 47, 50, 50 | 56, 58, 58 | | |
| Publish | 2.6, 4.0, 3.8 | 22, 21, 22 | | |

## TLS

The cipher was 44% of an encrypted restore. Debian 12 has no OpenSSL newer than 3.0. Seconds for each GB of 16 KiB records, on a busy machine, the median of three:

| OpenSSL 3.0, AES-128-GCM | Its ChaCha20-Poly1305 | libgcrypt 1.10 | Intel's Multi-Buffer 1.3 |
|--:|--:|--:|--:|
| 0.60 | 0.40 | 0.41 | 0.13 |

So the last now supplies the cipher, as an OpenSSL provider in a library context of kvtarn's own, where the processor has VAES and AVX-512. The cipher is now a sixth of the cost.
A restore took 1.17 s/GB in one run on six cores, but 1.6 to 2.1 in the runs above, and the cause of that difference was not found.
In a profile, the kernel's copying send is a quarter of what is left, with the fresh pages that it zeroes, and the copies in and around OpenSSL an eighth. Sealing records into a ring that is lent would remove most of both. It has not been built.

`kvtarn bench rate --tls` had never worked: the certificate named only loopback, so the fleet's nodes could not join.
