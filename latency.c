#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/random.h>
double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int cmp(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
#define RUN(name,n,pre,x) {for(int i=0;i<n;i++){pre;double s=now();x;v[i]=now()-s;}qsort(v,n,8,cmp);printf("%s %.0f/%.0f  ",name,v[n/2],v[n*99/100]);}
int main(int c,char**a){static double v[99999];char b[4096];chdir(a[1]);int f=open("mbfile",O_WRONLY|O_CREAT|O_TRUNC,0644);
RUN("write",10000,getrandom(b,64,0),write(f,b,4096));
RUN("write+fsync",1500,getrandom(b,64,0),(write(f,b,4096),fsync(f)));close(f);
RUN("open+read+close",5000,,(f=open("mbfile",O_RDONLY),read(f,b,4096),close(f)));unlink("mbfile");puts("us p50/p99");}
