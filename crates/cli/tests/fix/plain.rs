//! A client of the session `bot` that does only what a test tells it to, and always resets.

use crate::quickfix::Seen;
use crate::*;

pub struct Plain {
    socket: BufReader<TcpStream>,
    sent: u64,
}

impl Plain {
    pub fn log_on(network: &Network) -> Plain {
        let address = fs::read_to_string(network.dir.path().join("address")).unwrap();
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut client = Plain { socket: BufReader::new(socket), sent: 0 };
        client.send("A", "98=0|108=0|141=Y");
        client.until("35=A");
        client
    }

    pub fn send(&mut self, kind: &str, body: &str) {
        self.sent += 1;
        let frame = frame(kind, &format!("34={}", self.sent), body);
        self.socket.get_mut().write_all(frame.as_bytes()).unwrap();
    }

    pub fn next(&mut self) -> Seen {
        let mut text = String::new();
        loop {
            let mut field = Vec::new();
            assert_ne!(self.socket.read_until(1, &mut field).unwrap(), 0, "it hung up");
            text += &String::from_utf8_lossy(&field).replace('\x01', "|");
            if field.starts_with(b"10=") {
                return Seen(text);
            }
        }
    }

    pub fn until(&mut self, fields: &str) -> Seen {
        std::iter::repeat_with(|| self.next()).find(|seen| seen.has(fields)).unwrap()
    }
}
