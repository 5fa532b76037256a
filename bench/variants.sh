D=$PWD; export PATH=$D/build:$PATH
Q='[.committed_gb_per_second,.files_per_second,.fsync_ms.p50,.client_cpu_seconds_per_gb,.server_cpu_seconds_per_gb,.writer_cpu_seconds_per_gb,.writes_per_second,.write_and_fsync_ms]|map(select(.))'
P=/tmp/p
up(){ B=hivefs; shift; $B cluster up $P --journal-size ${J:-256MiB} "$@" >/dev/null; sleep 1; read H _ <$P/run/host-0.pid; S=$(cut -d' ' -f1 $P/run/node-*.pid|paste -sd,); }
dn(){ $B cluster kill $P '*' >/dev/null; $B cluster down $P >/dev/null; rm -rf $P; }
m(){ timeout 20 $PRE mount_benchmark --pregenerate $P/mnt/* --client-pids $H --server-pids $S "$@" | jq -c "$Q"; }
fs(){ echo -n "fsync "; m --workload fsync --file-size 16MiB --seconds 1.5; }
k4(){ echo -n "4k "; m --streams 1 --size 48MiB --write-size 4KiB; }
du(){ echo -n "dup "; m --streams 1 --size 1536MiB --duplicates 100 --library-size 32MiB; }
nw(){ echo -n "new "; m --streams 1 --size 768MiB; }
fr(){ echo -n "frames "; m --streams 1 --size 384MiB --file-size 8MiB --rename; }
ut(){ d=$P/mnt/0/t$RANDOM; mkdir $d; TIMEFORMAT="untar %R"; { time timeout 20 $PRE tar xf /tmp/t.tar -C $d; } 2>&1; }
tl(){ python3 -c "
import os,time,random
f=os.open('$P/mnt/0/tl',os.O_RDWR|os.O_CREAT);os.write(f,os.urandom(16<<20));os.fsync(f);time.sleep(.3);L=[];T=time.perf_counter;s=T()
while T()-s<2.5:
  b=os.urandom(4096);o=random.randrange(4096)*4096;a=T();os.pwrite(f,b,o);m=T();os.fsync(f);L.append((a-s,m-a,T()-m))
print(len(L),[sorted(x[i] for x in L)[len(L)//2]*1e6//1 for i in(1,2)],' '.join('%d:%d+%d'%(a*1e3,w*1e6,y*1e6) for a,w,y in L if w+y>.0008)[:2500])"; }
fp(){ echo -n "private "; m --streams 1 --size 384MiB --file-size 8MiB --rename --private; }
vs(){ local w=$1; shift; for v; do (export $v; echo "== $v"; up x $U; eval "$w"; dn); done; }
