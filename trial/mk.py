import json,subprocess,random,collections,sys
def mk(name,flags,N,cap):
    out=subprocess.run(['/work/s2/build/release/kvtarn','bench','replay','--dump']+flags.split(),capture_output=True,text=True).stdout
    T=[json.loads(l) for l in out.splitlines()]; R=random.Random(1); known={}; lru=collections.OrderedDict(); used=0; pub=0
    def use(ids,b):
        nonlocal used
        for i in reversed(ids):
            if i not in lru: used+=b
            lru[i]=b; lru.move_to_end(i)
        while used>cap: used-=lru.popitem(last=False)[1]
    f=open('/tmp/nw/'+name+'.t','w')
    for r in T:
        ids=r['hash_ids']; s=R.randrange(N)
        d=next((i for i in reversed(ids) if i in known),None)
        if d is not None:
            if not known[d][1] and R.random()<.9: s=known[d][0]
            known[d][1]=True
        for i in ids: known.setdefault(i,[0,False])[0]=s
        while T[pub]['timestamp']+200<=r['timestamp']: use(T[pub]['hash_ids'][T[pub]['n']:],T[pub]['chunk_bytes']); pub+=1
        n=0
        while n<len(ids) and ids[n] in lru:n+=1
        use(ids[:n],r['chunk_bytes']); r['n']=n
        print(r['timestamp']/1e3,s,r['chunk_bytes'],n,len(ids),*ids,file=f)
    print(name,len(T),T[-1]['timestamp'],max(r['chunk_bytes'] for r in T),sum(r['chunk_bytes']*len(r['hash_ids']) for r in T))
for s in (1,5,6):
    mk(f'n{s}',f'--scale=0.25 --load=70% --seed {s}',8,8e9/1.25)
    mk(f'w{s}',f'--wide --nodes=64 --link=0.1 --load=50% --seed {s}',64,64*80e6/1.25)
    mk(f'a{s}',f'--scale=0.25 --load=50% --workload agent --seed {s}',8,8e9/1.25)
