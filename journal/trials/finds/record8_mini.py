"""A judge that needs no clock and no book: exactly once, answers, money."""
import sys, pickle, json, random, base64, time
from pathlib import Path
from collections import Counter, defaultdict
from urllib.request import urlopen, Request
from urllib.error import HTTPError
from lib.record7_judge import read, brief, SYMBOLS, place
from lib.record7_load import Key
out=Path(sys.argv[1]); run,events=read(out)
ok,bad=Counter(),Counter()
def need(p,h,*what):
    ok[p]+=1
    if not h:
        bad[p]+=1
        if bad[p]<=3: print('BROKEN',p,brief(' '.join(map(str,what)))[:1300],flush=True)
    return h
for p in run['problems']: need('problem',False,p)
acts,answers,settled,adm={},defaultdict(list),defaultdict(list),Counter()
recs=[(g,it) for g,cs in enumerate(run['history']) for c in cs for it in c['records']]
for g,it in recs:
    if it['type']=='admitted' and int(it['actions'][0]['id'][0])==g:
        for n,a in enumerate(it['actions']):
            if n not in it.get('skipped',()): acts[a['id']]=a|{'owner':it['owner'],'signer':it['signer'],'at':it['at'],'t':it['time']}; adm[a['id']]+=1
closed={}; traded=Counter(); trades={}
for g,it in recs:
    k=it['type']
    if k in('completed','refused','duplicate','nothing_to_cancel','reduced','transferred','acknowledged') or k=='escrowed' and not it['claiming']: answers[it['id']].append(it)
    if k=='closed':
        closed[it['order']]=it
        if it['cancel'] and acts.get(it['cancel'],{}).get('type') in('cancel','reduce'): answers[it['cancel']].append(it)
    if k=='filled' and it['stage']!='certified':
        for t in it['trades']:
            settled[t['id']].append(g); trades[t['id']]=t
            for p in('taker','maker'):
                if acts[t[p]['order']]['type']!='sweep' and int(t[p]['order'][0])==g: need('nothing fills after a close',t[p]['order'] not in closed,t)
for id,gs in settled.items():
    need('both groups',len(set(gs))==len(gs)==2,trades[id],gs)
    for p in('taker','maker'): traded[trades[id][p]['order']]+=int(trades[id]['size'])
names=defaultdict(list)
ran=lambda id: any(x['type'] not in('refused','duplicate') for x in answers[id])
for id,a in acts.items():
    need('admitted once',adm[id]==1,a)
    need('answered once',len(answers[id])==1,a,answers[id])
    if not ran(id): need('refused did nothing',not traded[id],a)
    elif a.get('client_id') and a['type'] in('place','take','sweep','transfer'): names[a['owner'],a['type']!='transfer' and a['signer'],id[0],a['client_id']].append(a)
    if a['type'] in('place','take'): need('no overfill',traded[id]<=int(a['size']),a)
    if id in closed: need('close counts',a['type']=='sweep' or int(closed[id]['filled_lots'])*1000==traded[id],a,closed[id])
for k,v in names.items(): need('one per client id',len(v)==1,v)
codes=Counter(); last={}
for e in events:
    if e[0]=='post':
        codes[e[5],e[6].get('error',{}).get('code')]+=1
        for id,said in zip(e[4],e[6].get('answers',())):
            codes[said['status'],said.get('error',{}).get('code')]+=1
            if said['status']=='answered':
                r=said['record']; need('answer is history',[x['at'] for x in answers[said['id']]]==[r['at']],said)
                if r['type']=='duplicate' and not r['names_retry']:
                    first=acts.get(r['first'],{})
                    need('retry gets first answer',first.get('inherits') or first.get('type') not in('place','take','sweep','transfer'),acts.get(id),first,r)
                need('has result',said['result'],said)
            elif said['status']=='never_ran': need('never ran',id not in acts,said)
            elif not said['might_run']: need('did nothing',not traded[id] and (said['status']=='offer_gone' or not ran(id) or acts[id]['type'] not in('place','take','sweep','transfer')),acts.get(id),said,answers[id])
    elif e[0]=='py':
        _,b,en,owner,name,words,more,said,error=e
        codes['py',error and error[0]]+=1
        need('py error',not error or error[0] not in('bug','Conflict','Forged','DuplicateId','MayHaveRun','NotKept'),name,words,more,error)
        if error and 'client_id' in more: last[owner,more['client_id']]=last.get((owner,more['client_id']),[])+[e]
        elif 'client_id' in more: last[owner,more['client_id']]=[e]
    elif e[0]=='spend': need('proceeds spendable',not any(x.get('reason')=='insufficient_funds' for x in answers[e[1]]),acts.get(e[1]))
rann={(k[0],k[3]) for k in names}
for k,es in last.items():
    if all(e[8] and e[8][0] in("Refused","InsufficientFunds","NeverRan","Unavailable","BadRequest","OrderNotFound","Forgotten") for e in es): need('py nothing ran',k not in rann,es)
print(dict(codes)); print(Counter(x.get('reason') or x['type'] for v in answers.values() for x in v))
if (out/'live').exists():
    live=pickle.loads((out/'live').read_bytes())
    def get(path,body=None):
        try:
            with urlopen(Request(random.choice(live['urls'])+path+('&' if '?' in path else '?')+'evidence=false',body and json.dumps(body).encode(),{'content-type':'application/json'}),timeout=40) as r: return json.load(r)
        except HTTPError as e: return json.load(e)
    from concurrent.futures import ThreadPoolExecutor
    def stop(x):
        o,s=x; p=get('/v1/prepare',{'owner':o,'asset':s,'actions':[{'type':'cancel_all'}]})
        r=get('/v1/requests',{'request':p['request'],'signature':Key(live['seeds'][o]).sign(base64.b64decode(p['message'])).hex()})['answers'][0]
        need('last cancel-all',r['status']=='answered',r)
        b=get(f'/v1/balances?accounts={o}&assets={s}')['balances'][0]
        need('no escrow left',b['escrowed']=='0' and not b['in_doubt'],b); return s,int(b['free'])
    tot=Counter()
    for s,n in ThreadPoolExecutor(8).map(stop,[(o,s) for o in live['seeds'] for s in SYMBOLS[:4]]): tot[s]+=n
    need('conserved',set(tot.values())=={sum(run['opening'].values())},tot)
print(len(acts),'actions',len(trades),'trades',{k:(bad[k],v) for k,v in ok.items()})
