import os
R=[list(map(float,l.split())) for l in open('/tmp/jobs.trace')]; os.remove('/tmp/jobs.trace'); R=R[len(R)//4:]
def q(n,v):
    v=sorted(v)
    if v: print(n,len(v),*[f'{v[int(len(v)*p)]:.2f}' for p in(.1,.5,.9,.99,.999)])
q('lookup',[r[1] for r in R if r[0]==2]); J=[r for r in R if r[0]<2 and r[1]>1]
q('start',[r[2] for r in J]);q('dial',[r[3] for r in J if r[0]]);q('first',[r[4] for r in J]);q('report',[r[6] for r in J])
for a,b in((1,3),(3,10),(10,99)): q(f'ms/MB {a}-{b}',[r[5]/r[1] for r in J if a<r[1]<=b and not r[0]])
q('ms/MB dialed',[r[5]/r[1] for r in J if r[0]])
