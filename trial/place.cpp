// A throw-away model of placement and eviction, with no links (journal/even-fill.md).
#include <bits/stdc++.h>
using namespace std;
#define T(n,d) ([]{static double v=getenv("T_" n)?atof(getenv("T_" n)):d;return v;}())
struct Req{double t;int s;double b;int ideal;vector<uint64_t> ids;int got=0;};
struct Obj{int state=0,merit=0,depth=0,conts=0,home;double b,rank;vector<int> at;uint64_t group;};
unordered_map<uint64_t,Obj> O; struct Node{double used=0,claimed=0,turn=0,turns[3]={},owed[3]={},cl[3]={},sig=0,recent=0;set<pair<double,uint64_t>> o[4];}; vector<Node> n; double now,CAP,stay=5; mt19937_64 rng(1);
void out(uint64_t i){Obj&o=O[i];for(int k:o.at)n[k].o[o.merit].erase({o.rank,i}),n[k].used-=o.b;}
void in(uint64_t i,double t){Obj&o=O[i];o.rank=t-o.depth*stay/1024*T("DEPTH",1);for(int k:o.at)n[k].o[o.merit].insert({o.rank,i}),n[k].used+=o.b;}
double age(double r,int m){return (now-r)/(1+m*T("MERIT",.125));}
int main(int,char**v){bool wide=v[1][0]=='w';int N=wide?T("N",64):8;n.resize(N);CAP=(wide?80e6:1e9)*T("CAP",.88);vector<Req> R;ifstream f(v[1]);for(Req r;f>>r.t>>r.s>>r.b>>r.ideal;){int k;f>>k;r.ids.resize(k);for(auto&i:r.ids)f>>i;R.push_back(r);}
 multimap<double,function<void()>> q;double last=R.back().t,fs=0,fn=0,loc=0,objs=0;
 for(double t=0;t<last;t+=.25)q.emplace(t,[&]{for(auto&x:n){double s=x.used;x.recent*=exp(-.25/stay/T("TAU",1));if(T("YOUNG",0))for(int m=0;m<4;m++)for(auto[r,i]:x.o[m]){double a=age(r,m)/stay;if(a<T("YOUNG",0))break;s-=O[i].b*min(1.,(a-T("YOUNG",0))/T("RAMP",1e-9));}x.sig=s;if(now>last/4)fs+=x.used/CAP,fn++;}});
 for(Req&r:R)q.emplace(r.t,[&]{for(auto i:r.ids){Obj&o=O[i];if(o.state!=2)break;r.got++;out(i);o.merit=min(3,o.merit+1);in(i,now);}
  q.emplace(now+.2,[&]{int S=rng()%3;vector<int> prev;double run=1e18;uint64_t g=rng();int home=r.s;auto members=[&](uint64_t g){vector<int> m(N);iota(m.begin(),m.end(),0);mt19937_64 h(g);shuffle(m.begin(),m.end(),h);m.resize(min<int>(N,T("WIDTH",8)));return m;};
   auto fill=[&](int k){return (n[k].sig+(T("OWNCL",2)?T("OWNCL",2)*n[k].cl[S]:n[k].claimed)+T("RECENT",0)*n[k].recent)/CAP;};auto mean=[&](vector<int> m){double s=0;for(int k:m)s+=fill(k);return s/m.size();};
   for(int c=1;c<T("CHOICES",1);c++){auto h=rng();if(mean(members(h))<mean(members(g)))g=h;}
   if(r.got&&r.got<r.ids.size()&&O[r.ids[r.got-1]].conts++<3)g=O[r.ids[r.got-1]].group,home=O[r.ids[r.got-1]].home;
   auto m=members(g);double t=now,t0=now;
   for(size_t d=r.got;d<r.ids.size();d++){auto i=r.ids[d];Obj&o=O[i];if(o.state==2)out(i),in(i,now);if(o.state)continue;o={1,0,(int)d,0,home,r.b/4};o.group=g;if(d%16==0)S=rng()%3,run=1e18;
    if((run+=r.b)>T("RUN",4.2)*1e6){run=r.b;double b=o.b*max(1.,min<double>(r.ids.size()-d,floor(T("RUN",4.2)*1e6/r.b)));
    vector<double> z;for(int k:m)z.push_back(fill(k));sort(z.begin(),z.end());auto share=[&](int k){return clamp(exp(T("GAIN",20)*(z[4]-fill(k))),T("LEASTC",.125),T("MOSTC",2));};
    prev={};if(n[r.s].owed[S]+b<=T("LOCAL",1./32)*CAP&&share(r.s)>T("GUARD",0))prev={r.s},n[r.s].owed[S]+=b;
    vector<int> c;double latest=0,longest=0;for(int k:m)if(prev.empty()||k!=r.s)c.push_back(k),latest=max(latest,n[k].turns[S]),longest=max(longest,b/share(k));
    for(int k:c){double&u=n[k].turns[S];if(u<latest-3*longest)u=latest-(2+rng()%100/100.)*longest;if(T("SPAN",0))u=max(u,latest-T("SPAN",0)*b);if(share(k)>T("FORGIVE",9))n[k].owed[S]=0;double sat=min(n[k].owed[S]/b,(latest-u)/(b/share(k)));n[k].owed[S]-=sat*b;u+=sat*b/share(k);}
    sort(c.begin(),c.end(),[&](int x,int y){return T("GREEDY",0)?fill(x)<fill(y):n[x].turns[S]+b/share(x)<n[y].turns[S]+b/share(y);});
    for(int k:c)if(prev.size()<5)prev.push_back(k),n[k].turns[S]+=b/share(k);}
    o.at=prev;objs++;for(int k:o.at)loc+=k==r.s,n[k].claimed+=o.b,n[k].cl[S]+=o.b;
    q.emplace(t+=r.b*T("SLOW",0)/(wide?12e6:3e8),[&,i,t0,S]{Obj&o=O[i];o.state=2;in(i,T("BEGAN",0)?t0:now);for(int k:o.at)n[k].claimed-=o.b,n[k].cl[S]-=o.b,n[k].sig+=o.b;
     for(int k:o.at)while(n[k].used>CAP){double a=-1e9;uint64_t w;for(int m=0;m<4;m++)if(n[k].o[m].size()&&age(n[k].o[m].begin()->first,m)>a)a=age(n[k].o[m].begin()->first,m),w=n[k].o[m].begin()->second;out(w);O[w].state=0;stay+=(a-stay)/500;}});}});});
 while(q.size()){auto e=q.extract(q.begin());now=e.key();e.mapped()();}
 vector<double> z;for(Req&r:R)if(r.t>last/4)z.push_back(r.b*r.ids.size());sort(z.begin(),z.end());double a[2]={},l[2]={};for(Req&r:R)if(r.t>last/4)for(int k=0;k<2;k++)if(!k||r.b*r.ids.size()>=z[z.size()*.9])a[k]+=r.b*r.ids.size(),l[k]+=r.b*(r.ideal-r.got);
 printf("gap %.2f big %.2f fill %.3f local %.2f\n",100*l[0]/a[0],100*l[1]/a[1],fs/fn,loc/objs);}
