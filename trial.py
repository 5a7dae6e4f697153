"""Runs a third of the lines of trial.txt, or with `all` each of them: CASE SWITCH=VALUE... Cases that & joins run side by side."""
import json,os,subprocess,sys,time
from concurrent.futures import ThreadPoolExecutor
n=len(open('count','a+').name and open('count').read()); open('count','a').write('x')
T='--token=0123456789abcdef0123456789abcdef0123'
F={'p':'--publish','2':'--round-trip=2ms','8':'--clients=8','t':T+' --tls','n':T+' --narrow-token','s':'--chunk-bytes=224KiB --chunks=512','f':'--flow-rate=5','d':'--memory=64MB --ssd=900MB','y':"--caller='.venv/bin/python bench/rate/caller.py'"}
C={'c':'0-11','L':'0-15','H':'16-31'}
def one(line):
    case,*sw=line.split(); env=os.environ|{'PYTHONPATH':'build/release/python'}|dict(s.split('=') for s in sw if s[0]!='-')
    cmd=''.join(f'taskset -c {C[c]} ' for c in case if c in C)+'../start/'*('o' in case)+'build/release/kvtarn bench '
    if 'N' in case: cmd+=f'replay --scale=0.25 --load=70% --mtu=9000 --link-queue=4MB --seed={n+2 if sys.argv[1:] else 1} --seconds=16 --json '
    else: cmd+='rate --json --seconds=0.7 '+' '.join(F.get(c,'') for c in case)
    if 'D' in case: cmd='cd ../start;'*('o' in case)+'./dev measure ssd rate --chunk-kib 4096'
    o=subprocess.run(' '.join([cmd]+[s for s in sw if s[0]=='-']),shell=True,env=env,capture_output=True,text=True)
    try:
        r=json.loads(o.stdout);c=r['cpu_s_per_gb']
        if 'D' in case: return f"{line}|{r['gb_per_s']} of {r['disk_gb_per_s']} {r['share']} cpu {c}"
        cpu=f"{c['total']:.2f} c{c['client']:.2f} n{c['node']:.2f}"
        if 'N' in case: return f"{line}|{cpu} m{c['meta']:.2f} mean {r['mean_over_perfect']} p99 {r['wait_ms']['p99']} ref {r['puts']['refused_share']} w{r['wrong_chunks']}"
        s=r['streams']
        return f"{line}|{r['gbit_per_s']:.0f} {cpu}"+f" st {s['gbit_per_s']:.0f} {s['cpu_s_per_gb']:.2f}"*(s['gbit_per_s']>0)+' BAD'*(r['wrong_chunks']+r['failed_chunks']>0)
    except Exception: return line+' FAIL '+o.stderr[-100:]
began=time.time()
lines=[l.strip() for l in open('trial.txt').read().replace(';','\n').split('\n') if l.strip()]
for line in lines if sys.argv[1:] else lines[n%3::3]:
    print(*ThreadPoolExecutor().map(one,line.split(' & ')),sep='\n',flush=True)
print(round(time.time()-began),'s')
