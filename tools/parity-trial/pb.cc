#include "base/parity.h"
#include <sys/mman.h>
#include <chrono>
#include <cstdio>
#include <cstring>
using namespace kvtarn;
namespace kvtarn{void CheckFailed(const char*,const char*,int){abort();}}
int main(){size_t N=1ul<<30;for(int huge:{1,0}){auto*p=(std::byte*)mmap(0,N+4096,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(p,N,huge?MADV_HUGEPAGE:MADV_NOHUGEPAGE);
for(size_t i=0;i<N/8;i++)((uint64_t*)p)[i]=i*0x9e3779b97f4a7c15;std::vector<double>v;Checksum c;
for(int r=0;r<5;r++){auto t=std::chrono::steady_clock::now();size_t P=1<<20;
for(size_t o=0;o<N;o+=4*P){std::vector<ConstPieces>x;for(int i=1;i<4;i++)x.push_back({{p+o+i*P,P}});XorFilter f(x,0,true);
for(size_t a=0;a<P;a+=kBlockBytes)f.Apply({{p+o+a,kBlockBytes}});c+=f.sum()+f.input_sums()[3];}
v.push_back(std::chrono::duration<double>(std::chrono::steady_clock::now()-t).count()/1.074);}
std::sort(v.begin(),v.end());printf("%.4f(%.4f-%.4f) %04lx  ",v[2],v[0],v[4],c.low&65535);munmap(p,N);}puts("");}
