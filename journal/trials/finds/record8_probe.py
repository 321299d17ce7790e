"""After a run of record8-check: reads everything back through the command line and HTTP, and holds it to history."""
import sys, pickle, json, random, subprocess, csv, time, os, re, datetime, io, contextlib
from pathlib import Path
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen, Request
from urllib.error import HTTPError
from lib import network
network.python_client()
from lib.record7_judge import Judge, read, brief, SYMBOLS, NEVER
csv.field_size_limit(1<<30)
out=Path(sys.argv[1]); which=sys.argv[2:]
live=pickle.loads((out/'live').read_bytes())
from lib import record7_books
record7_books.judge=lambda j: None
Judge.actions=lambda j: None
j=Judge(*read(out),0); j.run["options"]["clients"]=0; j.all(); print("judge",dict(j.broken))
W=out/'w'; subprocess.run(['rm','-rf',W]); W.mkdir()
subprocess.run(['cp',live['genesis'],live['folder']+'/opening.bin',W])
for name,seed in [*live['seeds'].items(),('auditor',live['auditor'])]:
    (W/name).touch(0o600); (W/name).write_text(seed.hex()+'\n')
def cli(key,*w):
    return subprocess.run([os.environ['HARBOURLINE'],*map(str,w),*(['--key',key] if key else [])],cwd=W,capture_output=True,text=True)
def get(path,body=None):
    try:
        with urlopen(Request(random.choice(live['urls'])+path+('&' if '?' in path else '?')+'evidence=false',body and json.dumps(body).encode(),{'content-type':'application/json'}),timeout=40) as r: return json.load(r)
    except HTTPError as e: return json.load(e)
ok,bad=Counter(),Counter()
def need(p,h,*what):
    ok[p]+=1
    if not h:
        bad[p]+=1
        if bad[p]<=int(os.environ.get('SHOW',2)): print('BROKEN',p,(str if os.environ.get('FULL') else brief)(' '.join(map(str,what)))[:1100],flush=True)
    return h
pool=ThreadPoolExecutor(6)
def each(f,xs): list(pool.map(f,xs))
trades=[t for ts in j.fills.values() for t in ts.values()]
acts=list(j.acts.values())
def kind(a): return (a.type,a.tif,a.outcome,a.answer and a.answer.get('reason'),a.closed and a.closed['cause'],bool(a.trades),bool(a.do.get('replaces')),bool(a.shrunk),bool(a.effects),a.claims>0,bool(a.do.get('quote')),bool(a.admitted) and a.escrow_time>a.admitted['time'],any(t['time']>=(a.do.get('expires_at') or 1e18)-300 for t in a.trades))
def strata(xs,n):
    by=defaultdict(list)
    for a in xs: by[kind(a)].append(a)
    return [a for l in by.values() for a in random.sample(l,min(n,len(l)))]
def exports():
    def one(x):
        time_,sym=x; g=SYMBOLS.index(sym)
        model=Counter(j.run['opening'])
        for t in trades:
            if t['time']<=time_ and sym in t['market']:
                base=t['market'].startswith(sym); gives,gets=('taker','maker') if (t['taker_side']=='sell')==base else ('maker','taker')
                n=int(t['size' if base else 'cost']); model[t[gives]['owner']]-=n; model[t[gets]['owner']]+=n
        for c in j.run['history'][g]:
            for it in c['records'] if c['time']<=time_ else ():
                if it['type'] in('transferred','fee_paid'): model[it['from']]-=int(it['amount']); model[it['to']]+=int(it['amount'])
        f=f'e-{sym}-{time_}.csv'; at=datetime.datetime.fromtimestamp(time_//1000,datetime.UTC).strftime('%Y-%m-%dT%H:%M:%S')+f'.{time_%1000:03}'
        d=cli('auditor','export',f,'--asset',sym,'--at',at)
        if not need('export runs',d.returncode==0,sym,at,d.stdout,d.stderr): return
        rows=list(csv.DictReader((W/f).open(encoding='utf-8-sig')))
        said={r['account']:int(r.get('balance') or r.get('total')) for r in rows if r.get('account')}
        need('export is the model',said=={k:v for k,v in model.items() if v},sym,time_,{k:said.get(k,0)-v for k,v in model.items() if said.get(k,0)!=v})
        d=cli(None,'verify',f); need('export verifies',d.returncode==0,d.stderr); (W/f).unlink()
    slow=sorted(trades,key=lambda t:-max(abs(it['time']-t['time']) for it in j.settled[t['id']].values()))
    each(one,[(t['time']-random.choice([0,1]),s) for t in random.sample(slow[:60],6)+random.sample(trades,4) for s in t['market'].split('/') if s!='EEE'])
def statements():
    def one(owner):
        f=f's-{owner[:8]}.csv'; d=cli(owner,'statement',f)
        if not need('statement runs',d.returncode==0,d.stderr): return
        d=cli(None,'verify',f); need('statement verifies',d.returncode==0,d.stderr)
        rows=list(csv.DictReader((W/f).open(encoding='utf-8-sig')))
        for r in rows: r.pop('certificate')
        need('closing complete',all(r['note']=='complete' for r in rows if r['entry']=='closing'),[r for r in rows if r['entry']=='closing'])
        for s in SYMBOLS[:4]:
            end=[r for r in rows if r['entry']=='closing' and r['asset']==s][0]
            need('amounts add up',j.run['opening'][owner]+sum(int(r['amount']) for r in rows if r['asset']==s and r['amount'])==int(end['free'])+int(end['escrowed']),owner,s)
        mine=Counter(t['id'] for t in trades if owner in(t['taker']['owner'],t['maker']['owner']) for _ in 'ab')
        need('statement has each trade twice',mine==Counter(r['trade'].lstrip("'") for r in rows if r['entry']=='trade'))
        by=defaultdict(list)
        for r in rows: by[r['order']].append(r)
        for a in acts:
            if a.owner!=owner or not a.ran: continue
            own=by[a.id]
            for r in own:
                if r['entry'] in('order','transfer','key granted','key revoked','switch set'):
                    need(f'signed_by of {r["entry"]}',r['signed_by']==(a.signer or owner),a,r)
                    need(f'client id of {r["entry"]}',r['client_id'].lstrip("'")==(a.do.get('inherits') or a.name or ''),a,r)
            es=[r['entry'] for r in own]
            if a.type in('place','take','sweep'):
                need('order row',"order" in es,a,own)
                if a.type=='place' and a.receipt!=NEVER:
                    need('order row has size',all(r['size'] and r['price'] for r in own if r['entry']=='order'),a,own)
                    0 and need('one close at most',es.count('closed')<=1,a,own)
                if a.closed: need('close row','closed' in es,a,own)
            elif a.type=='transfer': need('transfer row','transfer' in es,a)
            elif a.type=='cancel_all' and int(a.answer['closed']): need('cancel-all row','request' in es,a,own)
            elif a.type=='grant_key': need('grant row','key granted' in es,a)
            elif a.type=='revoke_key': need('revoke row','key revoked' in es,a)
            elif a.type in('cancel','reduce') and a.outcome in('closed','reduced'):
                need('end names its signer',any(r['entry'] in('closed','reduced','request') and r['signed_by']==(a.signer or owner) for r in by[a.answer['order']]+own),a,by[a.answer['order']])
        (W/f).unlink()
        t=random.uniform(j.began,j.ended)/1000
        d=cli(owner,'statement',f,'--since',datetime.datetime.fromtimestamp(int(t),datetime.UTC).strftime('%Y-%m-%dT%H:%M:%S'))
        if need('statement since runs',d.returncode==0,d.stderr):
            d=cli(None,'verify',f); need('statement since verifies',d.returncode==0,d.stderr)
            got=Counter(r['trade'].lstrip("'") for r in csv.DictReader((W/f).open(encoding='utf-8-sig')) if r['entry']=='trade')
            miss=[x for x in trades if x['id'] in mine and x['time']>=int(t)*1000 and got[x['id']]!=2]
            need('statement since has later trades',not miss,int(t),miss[:1]); (W/f).unlink()
    each(one,list(live['seeds']))
def proofs():
    def one(a):
        def prove(what,*more,may=()):
            f=f'p-{a.id}-{what}{len(more)}.json'; d=cli(a.owner,'prove',what,a.id,*more,'--save',f)
            if d.returncode==1 and any(m in d.stderr for m in may): return
            if need(f'prove {what} {more[:1]} {d.returncode} {brief(d.stderr)[:70] if d.returncode else ""}',d.returncode==0,a,kind(a),a.closed,d.stdout[-500:],d.stderr):
                d=cli(None,'verify',f,'--offline'); need(f'proof {what} verifies',d.returncode==0,a,d.stderr)
            (W/f).unlink(missing_ok=True)
        prove('limit')
        if a.trades: prove('limit','--public')
        if a.type=='place' and a.tif in('gtc','post_only') and a.receipt!=NEVER:
            prove('claims',may=['never rested']*(not a.ran))
            if a.claims: prove('claims','--public')
            if a.closed: prove('cancel')
    each(one,strata([a for a in acts if a.type in('place','take','sweep') and a.answer and a.outcome!='duplicate'],int(os.environ.get('N',1))))
def claimants():
    def one(t):
        mk,tk=j.acts[t['maker']['order']],j.acts[t['taker']['order']]
        f=f'c-{t["id"]}.json'; d=cli(mk.owner,'prove','claims',mk.id,'--claimant',tk.id,'--save',f)
        need(f'claimant that traded {tk.type} {tk.tif} {tk.limits[t["leg"] if tk.type=="sweep" else 0]["side"]} {d.returncode}',d.returncode==0,t,tk,mk,d.stderr)
    each(one,random.sample(trades,150))
def looks():
    C=Counter()
    def ms(s): return round(datetime.datetime.fromisoformat(s.lstrip("'")).timestamp()*1000)
    for it in pickle.loads((out/'looks').read_bytes()):
        norm=lambda e: re.sub(r'[0-9][-0-9a-f:.TZ]+','N',e.strip())[:190]
        if it[0]=='export':
            _,began,sym,code,err,rows,v=it; C['export',code,norm(err)]+=1
            if not rows: continue
            time_=ms(rows[0]['as_of']); g=SYMBOLS.index(sym); model=Counter(j.run['opening'])
            for t in trades:
                if t['time']<=time_ and sym in t['market']:
                    base=t['market'].startswith(sym); gives,gets=('taker','maker') if (t['taker_side']=='sell')==base else ('maker','taker')
                    n=int(t['size' if base else 'cost']); model[t[gives]['owner']]-=n; model[t[gets]['owner']]+=n
            for c in j.run['history'][g]:
                for r in c['records'] if c['time']<=time_ else ():
                    if r['type'] in('transferred','fee_paid'): model[r['from']]-=int(r['amount']); model[r['to']]+=int(r['amount'])
            said={r['account'].lower():int(r['balance']) for r in rows}
            need('live export is the model',said=={k:v for k,v in model.items() if v},sym,time_,{k:said.get(k,0)-v for k,v in model.items() if said.get(k,0)!=v}); need('live export verifies',not v)
        elif it[0]=='prove':
            _,began,id,what,code,err,so,v=it; C['prove',' '.join(what),code,norm(err),v]+=1
            need('live proof',code!=3 and not v and 'leave out' not in err and 'no record that the order ran' not in err,j.acts[id],it)
        elif it[0]=='statement':
            _,began,owner,sym,code,err,v,rows=it; C['statement',code,norm(err),v]+=1
            for r in rows or ():
                if r['entry'] in('order','reduced') or r['entry']=='transfer' and r['amount'].startswith('-'): need('since: signer of '+r['entry'],r['signed_by'],r,j.acts.get(r['order']))
        else: C[it[0],it[2]]+=1
    for k,n in sorted(C.items(),key=str): print(n,k)
def lists():
    for m in sorted({t['market'] for t in trades}):
        true=[t for t in trades if t['market']==m]; ids=[]; nxt=''
        while nxt is not None:
            p=get(f'/v1/trades?market={m}&limit=50'+(nxt and f'&from={nxt}')); ids+=p['trades']; nxt=p['next']
        need('tape is whole',sorted((t['id'],t['time'],t['price'],t['size'],t['taker_side']) for t in ids)==sorted((t['id'],t['time'],t['price'],t['size'],t['taker_side']) for t in true),m,len(ids),len(true))
        for iv in (60000,1000,7000):
            p=get(f'/v1/candles?market={m}&interval_ms={iv}&limit=1000')
            if 'candles' not in p: print(p); continue
            for c in p['candles']:
                ts=[t for t in true if c['start']<=t['time']<c['start']+iv]
                need('candle',int(c['volume'])==sum(int(t['size']) for t in ts) and int(c['high'])==max(int(t['price']) for t in ts),c,len(ts))
            need('candles whole',sum(int(c['volume']) for c in p['candles'])==sum(int(t['size']) for t in true),m,iv,{k:v for k,v in p.items() if k!='candles'})
def pyreads():
    import asyncio, harbourline as h
    from lib.record7_clients import plain
    async def main():
        net=h.Network.load(live['genesis'])
        cs={o:h.Client(net,random.sample(live['urls'],5),h.Key(s)) for o,s in live['seeds'].items()}
        sem=asyncio.Semaphore(8)
        async def alist(g): return [x async for x in g]
        async def tr(c):
            try: return await c
            except Exception as e: return e
        async def one(a):
          async with sem:
            c=cs[a.owner]; r=await tr(c.resolve(a.id)); name=type(r).__name__
            tab[a.type,a.outcome if a.ran or a.outcome in('duplicate','none') else 'refused',name]+=1
            if a.ran and a.type in('place','take','sweep','transfer'): need('resolve of what ran',not isinstance(r,Exception),a,repr(r))
            if a.type=='place' and a.ran:
                o=O=await tr(c.fetch_order(a.id))
                if need('fetch_order finds',not isinstance(o,Exception),a,kind(a),repr(o)):
                    o=plain(o)
                    need('fetch_order filled',o['filled']-o.get('counted',0)==a.filled*1000,a,kind(a),a.filled,o)
                    is_open=a.rested!=NEVER and not a.closing and a.filled<a.size
                    if not a.do.get('expires_at'): need('fetch_order status',(o['status']=='open')==is_open,a,kind(a),o)
                    if a.receipt!=NEVER and not is_open: need('fetch_order closed',(o['status']=='closed')==(a.filled==a.size),a,kind(a),a.filled,a.size,o)
                    if a.receipt!=NEVER: need('fetch_order amount',o['amount']==(a.size+a.counted)*1000,a,kind(a),a.size,a.counted,o)
                r=await tr(alist(c.fetch_order_trades(O)))
                need('fetch_order_trades',not isinstance(r,Exception) and {t.id for t in r}>=j.answer_trades(a),a,kind(a),repr(r)[:300],len(a.trades))
        tab=Counter()
        for c in cs.values(): await c.__aenter__()
        await asyncio.gather(*map(one,strata(acts,2)))
        for o,c in cs.items():
            for m in {t['market'] for t in trades}:
                own=[t for t in trades if t['market']==m and o in(t['taker']['owner'],t['maker']['owner'])]
                if not own: continue
                since=random.choice(own)['time']; r=await tr(c.fetch_my_trades(m,since,1000))
                need('my trades since',not isinstance(r,Exception) and sorted(t.id for t in r)==sorted(t['id'] for t in own if t['time']>=since),m,since,repr(r)[:200])
            r=[x for m in {t["market"] for t in trades} for x in await c.fetch_orders(m,None,1000)]
            if need('fetch_orders',not isinstance(r,Exception),repr(r)) and len(r)<1000:
                got={x.id:plain(x) for x in r}
                for a in acts:
                    if a.owner==o and a.type in('place','take') and a.ran and need('fetch_orders lists',a.id in got,a,kind(a)):
                        need('fetch_orders filled',got[a.id]['filled']-got[a.id].get('counted',0)==a.filled*1000,a,got[a.id])
        for m in {t['market'] for t in trades}:
            own=[t for t in trades if t['market']==m]
            for _ in range(5):
                since=random.choice(own)['time']; r=await tr(c.fetch_trades(m,since,1000))
                need('trades since',not isinstance(r,Exception) and sorted(t.id for t in r)==sorted(t['id'] for t in own if t['time']>=since),m,since,repr(r)[:200])
        for c in cs.values(): await c.__aexit__(None,None,None)
    asyncio.run(main())
def reposts():
    """Signs each named order and transfer again, under its client id."""
    from lib.record7_load import Key
    import base64
    def one(a):
        k=Key(live['seeds'][a.owner]); do={x:v for x,v in a.do.items()}
        p=get('/v1/prepare',{'owner':a.owner,'asset':SYMBOLS[a.group],'actions':[do]})
        if not need('prepared','request' in p,p): return
        r=get('/v1/requests',{'request':p['request'],'signature':k.sign(base64.b64decode(p['message'])).hex()})['answers'][0]
        heir=any(x.do.get('inherits')==a.name for x in acts)
        need('late retry gets first answer'+' (heir)'*heir,r['record']==a.answer and r['result'],a,kind(a),r)
    each(one,strata([a for a in acts if a.name and a.ran and a.session and (not a.signer or a.type=='transfer') and a.type in('place','take','sweep','transfer')],2))
for w in which or 'lists claimants exports statements proofs pyreads reposts'.split():
    t=time.time()
    try: globals()[w]()
    except Exception: import traceback; traceback.print_exc()
    print(w,round(time.time()-t),flush=True)
print({k:(bad[k],v) for k,v in ok.items()})
