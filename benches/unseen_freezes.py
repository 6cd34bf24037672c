import sys,statistics as st,collections
res=collections.defaultdict(list)
for f in sys.argv[1:]:
    L=[l.split() for l in open(f)]
    B={l[2]:l for l in L if l[0]=='XB'}
    if len(B)<2: continue
    used=float(B['status'][6])/float(B['status'][5])*float(B['status'][4])*8
    R=[]
    for l in L:
        if l[0]=='XT':
            fz=None if 'None' in l[8] else float(l[8][12:-1]); b=float(l[3])-(fz or 0)
            timed=fz is not None and (fz==0 or fz>15)
            R.append(dict(k=l[4],fate=l[5],b=b,fz=fz or 0,timed=timed,un=not timed and l[6]=='est=false' and l[5]!='Lost',bulk=l[4] in('Sort','Merge')))
    T={k:st.median([r['b'] for r in R if r['k']==k and r['fate']=='Finished'] or [1]) for k in {r['k'] for r in R}}
    old=sum(r['fz'] for r in R if r['un'])
    def ratio(w):
        d=sum(w(r) for r in R if r['timed']); return sum(r['fz'] for r in R if r['timed'])/d*sum(w(r) for r in R if r['un']) if d else 0
    left=lambda r:max(0,1-r['b']/T[r['k']])*(r['fate']!='Finished')
    short=lambda r:(r['fate']!='Finished')*(r['b']<2*T[r['k']])*r['bulk']
    late=sum(r['fz']>15 for r in R if r['timed'])
    S=[l for l in L if l[0]=='XS']; fs=sum(float(l[l.index('frozen_s:')+1][:-1]) for l in S)
    haz=fs/max(1,sum(r['bulk'] for r in R))*sum(left(r)*r['bulk'] for r in R if r['un'])
    Y=[r for r in R if r['bulk'] and r['fate']!='Finished']; fn=sum(int(l[l.index('frozen:')+1][:-1]) for l in S); plus1=(sum(r['fz'] for r in Y if r['timed'])+fs/max(1,fn))/(1+sum(r['timed'] for r in Y))*sum(r['un'] for r in Y)
    for n,v in dict(old=old,kind=sum(ratio(lambda r:(r['k']==k)*(r['fate']!='Finished')) for k in T),pooled=ratio(lambda r:r['bulk']*(r['fate']!='Finished')),plus1=plus1,none=0,left=ratio(lambda r:left(r)*r['bulk']),short=ratio(short),haz=haz).items():
        for k in B: res[n,k].append(float(B[k][5])+(v-old)/used)
for k,v in sorted(res.items()): print(k,len(v),f"{st.mean(v):.4f} {st.stdev(v):.4f}",sum(abs(x-1)>.05 for x in v),[round(x,3) for x in sorted(v)[:3]+sorted(v)[-3:]])
