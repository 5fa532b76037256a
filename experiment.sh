cc -O2 -w latency.c -o latency; C=/dev/shm/experiment-$$
for v in "0 0" "0 150" "0 600" "1 600" "8 600" "2 600"; do set -- $v
WARM=$1 POLL=$2 build/hivefs cluster up $C --journal-size 256M >/dev/null; echo -n "warm $1 poll $2:"
build/mount_benchmark --size=2GiB --streams=1 --duplicates=100 --library-size=128MiB $C/mnt/0 $C/mnt/1 | grep -oE '(committed_gb_per_second|client_cpu_seconds_per_gb|writer_cpu_seconds_per_gb|verified_read_gb_per_second)"?: *[0-9.]*' | sed 's/.*://' | xargs echo -n ""
[ $2 = 600 ] && echo || (echo -n " "; ./latency $C/mnt/0); build/hivefs cluster down $C >/dev/null; rm -rf $C; done
