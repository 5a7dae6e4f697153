import re,sys,collections
N=int(sys.argv[1]); run={}; wait={}; last=None; H=collections.Counter(); dl=collections.defaultdict(list)
sw=re.compile(r'prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)')
for l in sys.stdin:
    m=re.match(r'\s*\[(\d+)\]\s+([\d.]+):\s+sched:(\w+):(.*)',l)
    if not m: continue
    c,t,e,r=int(m[1]),float(m[2]),m[3],m[4]
    if last:
        busy=sum(1 for v in run.values() if v); H['busy']+=busy*(t-last); H['all']+=N*(t-last)
        H['wasted']+=min(N-busy,len(wait))*(t-last); H['waiting']+=len(wait)*(t-last)
    last=t
    if e=='sched_switch':
        m=sw.search(r); p,n=int(m[2]),int(m[5]); run[c]=n; wait.pop(p,None)
        if p and m[3].startswith('R'): wait[p]=t
        if n in wait: dl[m[4]].append(t-wait.pop(n))
    elif e=='sched_waking':
        p=int(re.search(r'pid=(\d+)',r)[1])
        if p not in run.values(): wait[p]=t
    if len(wait) and int(t*1e6)%50==0: wait={p:s for p,s in wait.items() if t-s<.3}
print({k:round(v,2) for k,v in H.items()})
for k,v in sorted(dl.items(),key=lambda x:-len(x[1]))[:5]:
    v.sort(); print(k,len(v),*[f'{v[int(len(v)*q)]*1e3:.2f}' for q in(.5,.9,.99,.999)])
