"""bill error of a job, pinned to cores, beside hogs at a priority"""
import subprocess,sys,json,os,tempfile,time
from concurrent.futures import ThreadPoolExecutor
B=sys.argv[1]
def job(seed):
    with tempfile.TemporaryDirectory() as d:
        e={'AWS_EC2_METADATA_DISABLED':'true','HOME':d}
        c=subprocess.Popen(f"{B} local-cloud --no-sync --dir cloud --bucket bucket --invocation-log inv --latency 0ms --memory 256MiB --concurrency 8 --scratch-buckets 0 --link 512KiB --kill 15% --seed {seed}".split(),cwd=d,env=e,stdout=subprocess.PIPE,stderr=subprocess.DEVNULL)
        try:
            e|=json.loads(c.stdout.readline())['env']
            r=lambda l: subprocess.run([B,*l.split()],cwd=d,env=e,capture_output=True,check=True,timeout=170).stdout
            r("gen s3://bucket/in/ --size 10MB --local --workers 1")
            t=time.time(); s=json.loads(r("sort s3://bucket/in/ s3://bucket/out/ --workers 8 --worker-link 512KiB --memory 32MiB --passes 2 --record-size 100 --json")); t=time.time()-t
            time.sleep(4)
            true=sum(j['memory_bytes']/2**30*(j['end']-j['start']) for j in map(json.loads,open(d+'/inv')))
            return round(100*(s['gb_seconds']/true-1),1),round(t)
        except subprocess.TimeoutExpired: return (99,170)
        finally: c.terminate(); c.wait()
for name,pre in [('none',None),('nice 0',[]),('nice 9',['nice','-n9']),('nice 19',['nice','-n19']),('idle',['chrt','-i','0'])]:
    hogs=[subprocess.Popen([*pre,'sh','-c','while :; do :; done']) for _ in range(8)] if pre is not None else []
    try:
        with ThreadPoolExecutor(4) as p: r=list(p.map(job,range(8)))
    finally:
        for h in hogs: h.kill(); h.wait()
    print(name,'errors',[x[0] for x in r],'seconds',[x[1] for x in r],'load',os.getloadavg()[0],flush=True)
