// A throw-away model of a fleet, around the real schedules (journal/short-queues.md).
#include <bits/stdc++.h>
#include "base/trial.h"
#include "peer/order/ledger.h"
#include "peer/schedule.h"
using namespace kvtarn; using namespace std;
#define T KVTARN_TRIAL
double now; Instant I(double t){return Instant()+24h+Duration((int64_t)(t*1e9));} double D(Instant i){return i==kNever?1e18:ToSeconds(i-I(0))+2e-9;}
struct Ev{double t;uint64_t n;function<void()>*f;bool operator<(const Ev&o)const{return tie(t,n)>tie(o.t,o.n);}};
priority_queue<Ev> q; uint64_t en; void at(double t,function<void()> f){q.push({t,en++,new function<void()>(move(f))});}
mt19937_64 rng(1); double U(){return (rng()>>11)*0x1p-53;} double ex(double m){return -m*log(1-U());}
double LAST,R,MEM,TMO,SCALE; int N,C; uint64_t lw,wakes,drops;
double wake(){return ex(T("WAKE",.1)*1e-3)+(U()<.01?ex(T("WAKE",.1)*1e-2):0);}
struct Port{double v=-1,last=0,qs=0,qn=0; double pass(double b){double B=max(140e3,R*T("BURST",.5)*1e-3)/R; v=max(v,now-B)+b/R; last=max(now,v); if(b<1000)qs+=last-now,qn++; else drops+=(last-now)*R>300e3; return last;}};
vector<Port> outp,inp; uint64_t packets;
void net(int a,int b,double bytes,function<void()> f){
  if(a==b)return at(now+2e-5,f);
  while(bytes>0){double n=min(bytes,66000.);bytes-=n; if(now>7&&now<LAST)packets+=n; function<void()> g=bytes>0?nullptr:f;
    at(a<0?now:outp[a].pass(n)+1e-5,[=]{double t=b<0?now:inp[b].pass(n); if(g)at(t+1e-5,g);});}
}
struct Page:LinkLedger{array<vector<LedgerEntry>,2>*all;size_t i;double last=0;
  void Write(Direction d,const LedgerEntry&e)override{lw++;at(last=max(last,now+wake()),[=,this]{(*all)[(int)d][i]=e;});}
  void Read(Direction d,vector<LedgerEntry>&e)override{e=(*all)[(int)d];e[i]={};}};
struct Proc; struct Fl{Proc*rx,*tx;uint64_t size,pulled=0,seen=0,framed=0,ready=0;bool put,asked=0,space=0,waits=0,dead=0;function<void(bool)> done;double began=0;bool own=0;};
deque<Fl> fl;
struct Proc{int s,id;Page page;unique_ptr<LinkSchedule> f,snd;deque<function<void()>> inbox;bool running=0;double alarm=1e18,look=0,sdue=1e18,mem=0,cost=0;deque<uint64_t> memline;
  struct Dep{double t;uint64_t f,until,n;};deque<Dep> dep;
  double backlog=0;int parts=0;
  void post(function<void()> g){inbox.push_back(g);if(!running){running=1;wakes++;at(now+wake(),[this]{run();});}}
  void run(){auto g=inbox.front();inbox.pop_front();cost=2e-5;g();poll();at(now+cost,[this]{if(inbox.empty())running=0;else run();});}
  void tell(Proc*p,double b,function<void()> g){net(s,p->s,b,[=]{p->post(g);});}
  void ask(uint64_t i){Fl&x=fl[i];x.asked=1;auto d=f->DemandOf(FlowId{i});d.peer=id;
    tell(x.tx,100,[i,d,&x]{if(x.dead)return;x.tx->snd->Add(I(now),FlowId{i},d);at(now+2*wake()+min<double>(x.size,1<<20)/3e9,[&x,i]{x.tx->post([&x,i]{x.ready=x.size;x.tx->snd->Ready(FlowId{i},x.seen);});});});}
  map<double,double> held;
  void freemem(double b,double began=0){mem-=b;if(b&&!(held[began]-=b))held.erase(began);if(T("MORD",1))stable_sort(memline.begin(),memline.end(),[](auto a,auto b){return fl[a].began<fl[b].began;});
    while(memline.size()){auto i=memline[0];Fl&x=fl[i];if(!x.dead){double older=0;for(auto[t,h]:held)if(t<x.began)older+=h;if(mem+x.size+T("ALPHA",0)*older+(older?T("KEEP",0)*MEM:0)>MEM)break;mem+=x.size;held[x.began]+=x.size;x.space=1;f->Ready(FlowId{i},x.size);}memline.pop_front();}}
  static void kill(uint64_t i){Fl&x=fl[i];if(x.dead)return;x.dead=1;x.rx->post([&x,i]{x.rx->f->Remove(I(now),FlowId{i});});x.tx->post([&x,i]{x.tx->snd->Remove(I(now),FlowId{i});x.done(0);});}
  void departures(){look=now+ToSeconds(snd->link().horizon)/6;erase_if(dep,[&](Dep&d){if(d.t>now){uint64_t left=ceil((d.t-now)*R/65536)*65536;if(left<d.n)snd->Through(I(now),FlowId{d.f},d.until-left);return false;}snd->Through(I(now),FlowId{d.f},d.until);if(d.until==fl[d.f].size)snd->Remove(I(now),FlowId{d.f});return true;});}
  void poll(){LinkSchedule::Decisions d;double due;
    for(bool again=1;again;){again=0;d={};due=D(f->Poll(I(now),d));
      for(auto i:d.turned_away)kill((uint64_t)i);
      for(auto[id_,u]:d.grants){uint64_t i=(uint64_t)id_;Fl&x=fl[i];if(x.dead)continue;
        if(x.put&&!x.space){if(!x.waits){x.waits=1;memline.push_back(i);freemem(0);}if(!x.space){f->Ready(id_,0);again=1;continue;}}
        if(!x.put&&!x.asked)ask(i);
        bool ping=x.tx->s!=s&&f->TakePing(I(now));double t=now;
        tell(x.tx,100,[&x,i,u,ping,t]{x.seen=u;x.tx->snd->Ready(FlowId{i},min(u,x.ready));if(ping)x.tx->tell(x.rx,80,[&x,t]{x.rx->f->NoteRoundTrip(I(now),I(now)-I(t));});});}}
    if(now>=look||now>=sdue)departures();
    for(bool again=1;again;){d={};sdue=D(snd->Poll(I(now),d));
      for(auto i:d.turned_away)fl[(uint64_t)i].own=1,kill((uint64_t)i);
      for(auto[id_,u]:d.grants){uint64_t i=(uint64_t)id_;Fl&x=fl[i];if(x.dead)continue;uint64_t n=u-exchange(x.framed,u);cost+=n/8e9;
        tell(x.rx,n+50,[&x,i,u,n]{if(x.dead)return;x.rx->cost+=n/4e9;x.rx->f->Through(I(now),FlowId{i},u);if(u<x.size)return;x.dead=1;x.rx->f->Remove(I(now),FlowId{i});x.put?x.rx->tell(x.tx,100,[&x]{x.done(1);}):x.done(1);});
        dep.push_back({x.rx->s==s?now:outp[s].last,i,u,n});}
      again=d.grants.size()&&snd->full();if(again)departures();}
    due=min({due,sdue,dep.size()&&snd->full()&&T("LOOKS",0)?look:1e18});
    if(due<alarm){alarm=due;at(max(due,now),[this,due]{if(alarm==due)post([this]{alarm=1e18;});});}
  }};
deque<Proc> P; deque<array<vector<LedgerEntry>,2>> ledgers;
struct Req{double t;int s;uint64_t b;int ideal;vector<uint64_t> ids;int got=0,left=0;double looked=0,end=0,pub=0;bool failed=0;Proc*c;};
deque<Req> reqs; struct Obj{int state=0;vector<int> at;struct Pub*pub=0;set<int> avoid;}; map<uint64_t,Obj> objs; vector<double> turn,claimed(64); double useful,stored,refused,putlat,putn;
struct Pub{Req*r;Job job;vector<uint64_t> ids;size_t next=0;double own=0,began,written=0;int ownparts=0;bool shed=0;vector<vector<uint64_t>> flows;vector<int> left,bad;size_t ended=0;
  bool under(int k){Proc*c=r->c;return c->parts<k*T("BPARTS",32)||c->backlog<k*T("BBYTES",32)*1048576||own<k*max(2.*1048576,written/(now-began+1e-6)*.016);}
  void finish(size_t k){Obj&o=objs[ids[k]];if(!bad[k]&&now>7&&now<reqs.back().t)useful+=1.25*r->b;
    if(bad[k]>1&&!shed){for(auto i:flows[k])if(fl[i].space){Fl&x=fl[i];x.rx->post([&x]{x.rx->freemem(x.size,x.began);});}flows[k].clear();o.avoid.insert(bad[k]-2);vector<int> g;for(int n=0;n<N;n++)if(!o.avoid.count(n))g.push_back(n);shuffle(g.begin(),g.end(),rng);
      if(g.size()>=5){g.resize(5);o.at=g;}for(int n:o.at)claimed[n]+=r->b/4;if(g.size()==5){bad[k]=0;left[k]=5;return send(k);}shed=1;offer();}
    o.state=bad[k]?0:2;if(!T("EXACT",1)||flows[k].empty())for(int n:o.at)claimed[n]-=r->b/4;(bad[k]?refused:stored)++;if(!bad[k])putlat+=now-began,putn++;for(auto i:flows[k])if(fl[i].space){Fl&x=fl[i];x.rx->post([&x]{x.rx->freemem(x.size,x.began);});}if(++ended==ids.size())r->pub=now-began;}
  void offer(){Proc*c=r->c;if(shed){for(;next<ids.size();next++)bad[next]=1,finish(next);return;}if(!under(1))return;
    for(;next<ids.size()&&under(2);)send(next++);}
  void send(size_t k){Proc*c=r->c;{for(int n:objs[ids[k]].at){uint64_t i=fl.size(),sz=r->b/4;flows[k].push_back(i);own+=sz;c->backlog+=sz;c->parts++;
      Fl&x=fl.emplace_back(Fl{.rx=&P[n*(C+1)],.tx=c,.size=sz,.ready=sz,.put=1});
      x.began=began;x.done=[=,this](bool ok){own-=sz;c->backlog-=sz;c->parts--;written+=sz;if(T("EXACT",1))claimed[n]-=sz;if(!ok&&!bad[k]){if(now-began<TMO/2&&!fl[i].own)bad[k]=2+n;else bad[k]=shed=1;for(auto j:flows[k])Proc::kill(j);}if(!--left[k])at(now+.008,[=,this]{finish(k);});offer();};
      job.lacking_bytes=own+(ids.size()-next)*r->b;c->snd->Add(I(now),FlowId{i},{.job=job,.peer=(uint64_t)n,.bytes=sz,.crosses_link=n!=c->s});auto d=c->snd->DemandOf(FlowId{i});d.peer=c->id;
      c->tell(x.rx,200,[&x,i,d]{if(x.dead)return;x.rx->f->Add(I(now),FlowId{i},d);x.rx->f->Ready(FlowId{i},x.size);});}}}};
void publish(Req&r){auto*p=new Pub{&r,{.id=rng(),.kind=wire::Job::PUT,.began_at=I(now),.deadline=I(now+TMO),.optional=true}};p->began=now;if(T("HEAD",0))p->job.due=I(now+T("HEAD",0)*log(1.*(r.ids.size()-r.got)/r.ids.size()+1e-3));if(T("LIFO",0))p->job.due=I(-now);if(T("COLD",0)&&r.got<1)p->job.due=I(now-T("COLD",0));
  vector<int> g(N);iota(g.begin(),g.end(),0);mt19937_64 h(r.ids[min<size_t>(1,r.ids.size()-1)]);shuffle(g.begin(),g.end(),h);g.resize(8);if(T("LOCAL",0)&&!count(g.begin(),g.end(),r.s))g[7]=r.s;
  for(size_t k=r.got;k<r.ids.size();k++){Obj&o=objs[r.ids[k]];if(o.state)continue;o.state=1;o.pub=p;o.avoid={};sort(g.begin(),g.end(),[](int a,int b){auto f=[](int a){return turn[a]+4*T("STEER",0)*(claimed[a]+T("RB",0)*P[a*(C+1)+1].f->link().backlog_bytes);};return f(a)<f(b);});for(int n:g)turn[n]=max(turn[n],turn[g[7]]-T("OWED",3)*r.b);if(U()<T("LOCAL",0)){auto it=find(g.begin()+5,g.end(),r.s);if(it!=g.end())swap(*it,g[4]);}o.at.assign(g.begin(),g.begin()+5);for(int n:o.at)turn[n]+=r.b*(.9+.2*U()),claimed[n]+=r.b/4;shuffle(o.at.begin(),o.at.end(),rng);p->ids.push_back(r.ids[k]);}
  size_t n=p->ids.size();p->flows.resize(n);p->left.assign(n,5);p->bad.resize(n);p->offer();
  at(now+TMO,[p]{p->shed=1;for(auto&v:p->flows)for(auto i:v)Proc::kill(i);});}
void ended(Req&r){if(T("WHO",0)&&now-r.t>4)fprintf(stderr,"%.1f s%d wait %.1f alone %.2f inq %.0f outq %.0f rate %.2f hor %.0f backlog %.1f id %lu\n",now,r.s,now-r.t,r.got*r.b/R,1e3*max(0.,inp[r.s].v-now),1e3*max(0.,outp[r.s].v-now),r.c->f->link().bytes_per_s/R,1e3*ToSeconds(r.c->f->link().horizon),r.c->f->link().backlog_bytes/R,r.ids[0]);if(!r.failed&&now>7&&now<reqs.back().t)useful+=r.got*r.b;r.end=now;at(now+.21,[&r]{r.c->post([&r]{publish(r);});});}
void restore(Req&r){r.looked=now;if(T("RATES",0)){Proc&n=P[r.s*(C+1)];for(auto*x:{&*r.c->f,&*r.c->snd,&*n.f,&*n.snd})fprintf(stderr,"%.2f %.1f  ",x->link().bytes_per_s/R,1e3*ToSeconds(x->link().horizon));fprintf(stderr,"\n");}for(size_t k=r.ideal;k<r.ids.size();k++)if(objs[r.ids[k]].state==2)objs[r.ids[k]].state=0;
  while(r.got<r.ideal&&objs[r.ids[r.got]].state==2)r.got++;
  if(T("WHY",0)&&r.got<r.ideal){Obj&o=objs[r.ids[r.got]];fprintf(stderr,"%.2f lost %.0f of %.0f state %d age %.2f writer %d size %.0f\n",now,(r.ideal-r.got)*r.b/1e6,r.ids.size()*r.b/1e6,o.state,o.pub?now-o.pub->began:-1,o.pub?o.pub->r->s:-1,o.pub?o.pub->ids.size()*r.b/1e6:0);}
  if(T("BOOST",0)&&r.got<r.ids.size()){Obj&o=objs[r.ids[r.got]];if(o.state==1)o.pub->job.due=I(o.pub->began-T("BOOST",0));}
  if(!r.got)return ended(r);Job job{.id=rng(),.began_at=I(r.t),.deadline=I(r.t+TMO),.lacking_bytes=r.got*r.b,.optional=true};
  for(int k=0;k<r.got;k++)for(int j=0;j<4;j++){int n=objs[r.ids[k]].at[j];uint64_t i=fl.size();r.left++;Fl&x=fl.emplace_back(Fl{.rx=r.c,.tx=&P[n*(C+1)],.size=r.b/4,.put=0});x.done=[&r](bool ok){r.failed|=!ok;if(!--r.left)ended(r);};
    r.c->f->Add(I(now),FlowId{i},{.job=job,.peer=(uint64_t)n,.bytes=x.size,.crosses_link=n!=r.s});r.c->ask(i);r.c->f->Ready(FlowId{i},x.size);}}
double pct(vector<double> v,double p){sort(v.begin(),v.end());return v[(size_t)(p*(v.size()-1))];}
int main(int,char**v){bool wide=strrchr(v[1],'/')[1]=='w';N=wide?64:8;C=T("CLIENTS",1);SCALE=T("SCALE",1);R=(wide?12.5e6*.956:312.5e6*.99)*SCALE;MEM=(wide?32e6:150e6)*T("MEM",.8)*SCALE;TMO=wide?15:5;outp.resize(N);inp.resize(N);turn.resize(N);
  for(int s=0;s<N;s++){auto&l=ledgers.emplace_back();l[0].resize(C+1);l[1].resize(C+1);for(int k=0;k<=C;k++){Proc&p=P.emplace_back();p.s=s;p.id=P.size();p.page.all=&l;p.page.i=k;p.f=MakeFetcher({.ledger=&p.page});p.snd=MakeSender({.ledger=&p.page});}}
  ifstream in(v[1]);for(Req r;in>>r.t>>r.s>>r.b>>r.ideal;){int n;in>>n;r.ids.resize(n);for(auto&i:r.ids)in>>i;r.b*=SCALE;r.t*=T("STRETCH",1);r.c=&P[r.s*(C+1)+1+rng()%C];Req&x=reqs.emplace_back(r);
    at(r.t+wake(),[&x]{net(x.s,-1,300,[&x]{at(now+.0003+6*wake(),[&x]{net(-1,x.s,900,[&x]{at(now+wake(),[&x]{x.c->post([&x]{restore(x);});});});});});});}
  double last=LAST=reqs.back().t;while(q.size()&&q.top().t<last+3*TMO){Ev e=q.top();q.pop();now=e.t;(*e.f)();delete e.f;}
  auto alone=[](Req&r){return r.got*r.b*(1-1./N)/R;};double perfect=0,waited=0,all=0,lost=0,look=0,n=0,moved=0;vector<double> w,lim,pubs;vector<pair<double,double>> sl;int failed=0;
  for(int s=0;s<N;s++){multimap<double,pair<Req*,double>> m;double t=0,fr=0;auto run=[&](double u){while(m.size()){auto&[r,l]=m.begin()->second;if(t+l>u){l-=u-t;break;}t+=l;if(r->t>last/4)perfect+=t-r->t;m.erase(m.begin());}t=u;};
    for(Req&r:reqs)if(r.s==s){double a=alone(r);fr=max(fr,r.t)+a;moved+=r.ids.size()*r.b;if(a)run(r.t),m.emplace(r.t+.3*log(-expm1(-a/.3)),pair(&r,a));if(r.t<=last/4)continue;failed+=r.failed;w.push_back(r.end-r.t);lim.push_back(a?fr-r.t:0);all+=r.ids.size()*r.b;lost+=(r.ideal-r.got)*r.b;if(r.pub)pubs.push_back(r.pub);if(a)waited+=r.end-r.t,look+=r.looked-r.t,n++,sl.push_back({a,(r.end-r.t)/a});}run(1e9);}
  vector<double> sz;for(Req&r:reqs)if(r.t>last/4)sz.push_back(r.ids.size()*r.b);double big=pct(sz,.9),ba=0,bl=0;for(Req&r:reqs)if(r.t>last/4&&r.ids.size()*r.b>=big)ba+=r.ids.size()*r.b,bl+=(r.ideal-r.got)*r.b;
  sort(sl.begin(),sl.end());vector<double> sh;for(size_t i=0;i<sl.size()/4;i++)sh.push_back(sl[i].second);
  printf("m %.3f p %.2f s %.2f of %.1f look %.1f ref %.1f gap %.1f big %.1f put %.2f pub50 %.2f wakes/MB %.1f lw %.2f raw %.2f use %.2f fail %d\n",waited/perfect,pct(w,.99)/pct(lim,.99),pct(sh,.5),sl[sl.size()/8].first*1e3,look/n*1e3,100*refused/(stored+refused),100*lost/all,100*bl/ba,putlat/putn,pct(pubs,.5),wakes/moved*1e6,lw/moved*1e6,packets/R/N/(last-7),useful*7/8/N/R/(last-7),failed);fflush(stdout);_exit(0);}
