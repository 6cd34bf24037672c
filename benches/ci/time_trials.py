"""runs each quick trial as a process under measure"""
import sys, subprocess, os
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0,'.')
from tests.promises import scenarios
from tests.promises.trial import SCENARIOS
trials=[(s.name,t+s.seed_offset) for s in SCENARIOS.values() if s.quick for t in s.quick_turns]
print(len(trials),flush=True)
def go(t):
    r=subprocess.run(['benches/ci/measure','python','-m','tests.promises','--binary',os.environ['SKYSORT'],'--only',t[0],'--seed',str(t[1]),'--repeats','1','--jobs','1'],capture_output=True,text=True)
    print(r.stdout.split('\n\nmet')[0],flush=True)
with ThreadPoolExecutor(int(sys.argv[1])) as p: list(p.map(go,trials))
