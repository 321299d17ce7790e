# Two ends trade blocks in rounds, as mates do. A block holds what came since the last, at RATE bytes a second.
import socket,sys,time,threading,struct,os
label,rate=sys.argv[1],float(sys.argv[2])*1e6
l=socket.create_server(('192.0.2.1',0)); kid=os.fork()==0
s=socket.create_connection(('192.0.2.2',l.getsockname()[1])) if kid else l.accept()[0]
s.setsockopt(6,socket.TCP_NODELAY,1)
f=s.makefile('rb'); t0=last=time.time(); q=0; R=[];Q=[]
import queue; out=queue.Queue()
def w():
    try:
        while 1: s.sendall(out.get())
    except OSError: pass
threading.Thread(target=w,daemon=True).start()
try:
  while (now:=time.time())-t0<17:
    on=now-t0>3; q+=(now-last)*(rate if on else 1e4)
    n=int(min(q,512<<10)); q-=n
    if on: R.append(now-last); Q.append(q/rate)
    last=now; out.put(struct.pack('I',n)+bytes(n)); f.read(struct.unpack('I',f.read(4))[0])
except Exception: pass
if not kid:
  P=sorted((a+b)*500 for a,b in zip(R,R[1:])); print(label,sys.argv[2],'round mean %.0f p50 %.0f p90 %.0f max %.0f queue max %.0f'%(sum(R)/len(R)*1e3,P[len(P)//2],P[len(P)*9//10],P[-1],max(Q)*1e3))
