# Packets to 192.0.2.2 come back from it 40 ms later.
import os,fcntl,struct,select,time,collections
t=os.open('/dev/net/tun',os.O_RDWR); fcntl.ioctl(t,0x400454ca,struct.pack('16sH',b'far',0x1001))
os.system('ip addr add 192.0.2.1/24 dev far; ip link set far up mtu 60000 txqueuelen 10000')
q=collections.deque(); end=time.time()+900
while time.time()<end:
    if select.select([t],[],[],max(0,q[0][0]-time.time()) if q else 1)[0]:
        p=os.read(t,65536)
        if p[0]>>4==4: q.append((time.time()+.04,p[:12]+p[16:20]+p[12:16]+p[20:]))
    while q and q[0][0]<=time.time(): os.write(t,q.popleft()[1])
