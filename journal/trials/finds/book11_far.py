import sys,time,random,threading,collections
from lib.book7_desk import *
from lib.network import *
from lib.harness import as_released,last_release
from contextlib import nullcontext
h=int(sys.argv[1])
with as_released(last_release()) if "old" in sys.argv else nullcontext():
    desk=Desk("BTC/EUR","GOLD/EUR","GOLD/BTC"); T=[desk.funded() for _ in range(7)]
m0=desk.traders[0]
for m in ("BTC/EUR","GOLD/EUR"):
    desk.offer(m0,"buy",10**5,99,m); desk.offer(m0,"sell",10**5,101,m)
for a in desk.groups: desk.distance(a,h)
time.sleep(3)
stats=collections.Counter(); worst=collections.Counter(); end=time.time()+25
def work(t,kind):
    while time.time()<end:
        g,act={"sale":("BTC",order("sell",1,99)),"buy":("EUR",order("buy",1,101,tif="ioc")),"sweep":("EUR",sweep(leg("buy",1,101),leg("buy",1,101,"GOLD/EUR")))}[kind]
        t0=time.time(); a=desk.groups[g][0].send(t,act)[0]; stats[kind,outcome(a),len(trades(a))]+=1; worst[kind]=max(worst[kind],round(time.time()-t0,1)); time.sleep(random.random()*.5)
th=[threading.Thread(target=work,args=x) for x in zip(T,["sale"]*3*("nosale" not in sys.argv)+["buy"]*3*("nobuy" not in sys.argv)+["sweep"])]
[t.start() for t in th];[t.join() for t in th]
print(sys.argv[1:],sorted(stats.items()),dict(worst))
