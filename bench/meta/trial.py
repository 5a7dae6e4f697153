"""trial.py KVTARN 'BENCH FLAGS' ROUNDS SETTING...   A setting is KNOB=VALUE,...; the first is also the start's."""
import glob, mmap, os, shutil, statistics as st, subprocess, sys, tempfile, time
exe, flags, rounds, settings = sys.argv[1], sys.argv[2].split(), int(sys.argv[3]), sys.argv[4:]
d = tempfile.mkdtemp(dir="/dev/shm")
f = open(d + "/knobs", "w+b"); f.truncate(4096); knobs = memoryview(mmap.mmap(f.fileno(), 4096)).cast("q")
def apply(s):
    want = dict(map(int, p.split("=")) for p in s.split(",") if "=" in p)
    for k in range(1, 64): knobs[k] = want.get(k, 0)
W = 1.2
apply(settings[0])
p = subprocess.Popen([exe, "bench", "meta", *flags, "--seconds", str(1 + rounds * len(settings) * (W + .3))], env={**os.environ, "KVTARN_TRIAL": d}, stdout=subprocess.PIPE, text=True)
knobs[0] = 9999
while not glob.glob(d + "/table1.*") and p.poll() is None: time.sleep(.1)
knobs[0] = 0; time.sleep(2.5)
pids = [int(n.split(".")[-1]) for n in glob.glob(d + "/table0.*")]
cpu = lambda: sum(sum(map(int, open(f"/proc/{x}/stat").read().split()[13:15])) for x in pids) / 100
cores = {}
for w in range(rounds * len(settings)):
    apply(settings[w % len(settings)]); time.sleep(.3); c = cpu(); knobs[0] = w + 1; time.sleep(W); knobs[0] = 0
    cores[w + 1] = (cpu() - c) / W / len(pids)
print(" ".join(l.strip() for l in p.communicate()[0].splitlines() if any(k in l for k in ("_ms", "cores", "load_s", "lost", "wrong", "plans", "motions")))[:1500])
def table(n):
    by = {}
    for name in glob.glob(f"{d}/table{n}.*"):
        g = open(name, "r+b"); m = memoryview(mmap.mmap(g.fileno(), 0)).cast("q")
        for i in range(0, len(m), 32):
            if m[i] == 0: break
            by.setdefault(m[i], []).append(m[i:i + 32].tolist())
    return by
turns, looks = table(0), table(1)
mean = lambda xs: st.fmean(xs) if xs else 0
for i, s in enumerate(settings):
    ws = range(i + 1, rounds * len(settings) + 1, len(settings))
    L = [sorted((r for r in looks[w] if all(r[1:7]) and r[4] >= r[3]), key=lambda r: r[6] - r[1]) for w in ws]
    q = lambda x: " ".join("%.2f" % ((l[int(len(l) * x)][6] - l[int(len(l) * x)][1]) / 1e6) for l in L)
    print(f"== {s}: p50 {q(.5)} | p99 {q(.99)} | cores", " ".join("%.2f" % cores[w] for w in ws))
    for name, a, b in (("typical", .4, .6), ("slowest", .99, 1)):
        R = [r for l in L for r in l[int(len(l) * a):int(len(l) * b)]]
        print("  ", name, *("%s %.2f" % (n, mean([r[k + 1] - r[k] for r in R]) / 1e6) for k, n in enumerate(("queue", "turn", "round", "release", "send"), 1)))
    T = [r for w in ws for r in turns[w] if r[6] and r[8]]; total = W * 1e9 * rounds * len(pids)
    parts = dict(recv=(1, 2), before=(2, 7), wake=(7, 12), own=(12, 14), wait=(14, 8), flush=(8, 3), join=(3, 4), ship=(4, 5), free=(5, 6))
    print("   turns/s %d weighted %.0f us frames/turn %.1f |" % (len(T) * 1e9 / total, sum((r[6] - r[1]) ** 2 for r in T) / sum(r[6] - r[1] for r in T) / 1e3, mean([r[9] for r in T])), *("%s %.1f%%" % (n, 100 * sum(r[b] - r[a] for r in T) / total) for n, (a, b) in parts.items()))
    lanes = lambda r: [r[17 + 2 * k] - r[16 + 2 * k] for k in range(8) if r[17 + 2 * k]] or [0]
    S = [r for r in T if r[11]]
    print("   lanes: all %.0f%% slowest %.0f%% estimated %.0f%% | shared %.0f%% of turns, taken back %.2f, last begins after %.0f us" % (100 * sum(sum(lanes(r)) for r in T) / total, 100 * sum(max(lanes(r)) for r in T) / total, 100 * sum(r[10] for r in T) / total, 100 * len(S) / len(T), mean([r[13] for r in S]), mean([max(r[16:32:2]) - r[7] for r in S]) / 1e3), "each", *("%.0f%%" % (100 * sum(r[17 + 2 * k] - r[16 + 2 * k] for r in T) / total) for k in range(8)))
shutil.rmtree(d)
