"""Runs a third of the lines of trial.txt: CASE SWITCH=VALUE..."""
import json,os,subprocess,sys,time
if not os.path.exists('build/release/kvtarn'): sys.exit()
n=len(open('count','a+').name and open('count').read()); open('count','a').write('x')
F={'r':'','p':'--publish','2':'--round-trip=2ms','8':'--clients=8','t':'--tls','n':'--token=0123456789abcdef0123456789abcdef0123 --narrow-token','s':'--chunk-bytes=224KiB --chunks=512','c':''}
began=time.time()
for line in [l.strip() for l in open('trial.txt').read().replace(';','\n').split('\n') if l.strip()][n%3::3]:
    case,*sw=line.split(); env=os.environ|dict(s.split('=') for s in sw if s[0]!='-')
    cmd=('taskset -c 0-11 ' if 'c' in case else '')+'build/release/kvtarn bench rate --json --seconds=0.7 --memory=900MB '+' '.join(F[c] for c in case)
    o=subprocess.run(cmd.split()+[s for s in sw if s[0]=='-'],env=env,capture_output=True,text=True)
    try:
        r=json.loads(o.stdout);c=r['cpu_s_per_gb'];s=r['streams']
        print(line,f"| {r['gbit_per_s']:.0f} cpu {c['total']:.2f} c{c['client']:.2f} n{c['node']:.2f} p50 {r['round_ms']['p50']:.0f}",f"st {s['gbit_per_s']:.0f} {s['cpu_s_per_gb']:.2f}"*(s['gbit_per_s']>0),'BAD'*(r['wrong_chunks']+r['failed_chunks']>0),flush=True)
    except Exception: print(line,'FAIL',o.stderr[-150:])
print(round(time.time()-began),'s')
