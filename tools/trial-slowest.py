import struct,sys
def fields(b):
    i=0
    while i<len(b):
        def vi():
            nonlocal i
            r=s=0
            while True:
                c=b[i];i+=1;r|=(c&127)<<s;s+=7
                if c<128:return r
        k=vi();t=k&7
        if t==0:v=vi()
        elif t==1:v=struct.unpack('d',b[i:i+8])[0];i+=8
        elif t==5:v=0;i+=4
        else:n=vi();v=b[i:i+n];i+=n
        yield k>>3,v
def samples(path):
    out=[]
    for k,v in fields(open(path,'rb').read()):
        if isinstance(v,bytes) and len(v)>10000:
            for k2,s in fields(v):
                if k2==3:
                    d=dict(fields(s)); out.append(dict(at=d.get(1,0),n=len(d[2])//8,c=d[3],began=d.get(5,0),end=d.get(6,0),got=d.get(7,0),pub=d.get(12,0)))
    return sorted(out,key=lambda s:s['at'])
if __name__=='__main__':
    S=samples(sys.argv[1]); T=S[-1]['at']; M=[s for s in S if s['at']>T/4]
    w=lambda s:(s['end']-s['at'])*1e3
    key={'wait':w,'excess':lambda s:w(s)-s['got']*s['c']/8e6}[sys.argv[2]]
    top=sorted(M,key=key)[-int(sys.argv[3]):]
    for s in sorted(top,key=lambda s:s['at']):
        o=[x for x in S if x['at']<s['end'] and x['end']>s['at']]
        p=[x for x in S if x['pub'] and x['end']+.2<s['end'] and x['pub']>s['at']]
        print(f"{s['at']:.3f} w{w(s):.0f} late{(s['began']-s['at'])*1e3:.0f} {s['got']*s['c']/1e6:.0f}MB R{len(o)}:{sum(x['got']*x['c'] for x in o)/1e6:.0f} P{len(p)}:{sum((x['n']-x['got'])*x['c'] for x in p)/1e6:.0f}")
