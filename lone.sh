B=build/release/bin/zonestore; D=/tmp/lone
$B cluster up --dir $D --base-port 13000 --drive-size 128MiB $1 >/dev/null 2>&1
$B bench fleet --dir $D --json --appends-only --live-bytes 32MiB --warmup 0 --connections 1 --threads 1 --duration 1 2>/dev/null | python3 -c "
import json,sys
s=json.load(sys.stdin)['summary'];print('lone $K $1',s['latency_ms']['p50'],s['latency_ms']['p99'],round(s['server_cpu_us_per_operation']['target']))"
$B cluster down --dir $D >/dev/null 2>&1; rm -rf $D
