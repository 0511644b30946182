//! The links between nodes. Each node advertises a proxy, which can hold back, slow and count its peers' bytes.
//!
//! A cut link holds its bytes, and its end of stream, until it heals, as TCP would. The proxy knows nothing of the
//! peer protocol: it asks the kernel which process a connection comes from.

use super::sockets;
use parking_lot::{Condvar, Mutex};
use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::{Child, Command},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

const CHUNK_BYTES: usize = 64 << 10;

/// One direction between two nodes.
#[derive(Clone, Copy, Debug, Default)]
struct Link {
    cut: bool,
    bits_per_s: Option<u64>,
    busy_until: Option<Instant>,
    carried_bytes: u64,
}

#[derive(Default)]
struct State {
    links: BTreeMap<(usize, usize), Link>,
    pids: BTreeMap<usize, u32>,
    connections: Vec<(usize, usize, Weak<TcpStream>)>,
    /// Of the nodes that are served.
    proxies: BTreeMap<usize, SocketAddr>,
}

#[derive(Default)]
pub struct Network {
    state: Mutex<State>,
    healed: Condvar,
}

impl Network {
    /// Passes the connections that reach `proxy` on to node `to`, which listens at `target`.
    pub fn serve(self: &Arc<Self>, proxy: TcpListener, to: usize, target: SocketAddr) -> io::Result<()> {
        let address = proxy.local_addr()?;
        self.state.lock().proxies.insert(to, address);
        let network = self.clone();
        thread::spawn(move || {
            for inbound in
                proxy.incoming().flatten().take_while(|_| network.state.lock().proxies.get(&to) == Some(&address))
            {
                let network = network.clone();
                thread::spawn(move || network.connect(inbound, to, target));
            }
        });
        Ok(())
    }

    /// Under the lock, since a proxy drops the connections of a process that it doesn't know yet.
    pub fn spawn(&self, node: usize, command: &mut Command) -> std::io::Result<Child> {
        let mut state = self.state.lock();
        command.spawn().inspect(|child| _ = state.pids.insert(node, child.id()))
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.state.lock().links.entry((from, to)).or_default().cut = true;
    }

    pub fn slow(&self, from: usize, to: usize, bits_per_s: u64) {
        self.state.lock().links.entry((from, to)).or_default().bits_per_s = Some(bits_per_s);
    }

    /// Breaks a node's connections, and loses the bytes that are held in them.
    pub fn reset(&self, node: usize) {
        for (_, _, stream) in self.state.lock().connections.iter().filter(|(a, b, _)| *a == node || *b == node) {
            stream.upgrade().map(|stream| stream.shutdown(Shutdown::Both));
        }
    }

    pub fn heal(&self) {
        for link in self.state.lock().links.values_mut() {
            *link = Link { carried_bytes: link.carried_bytes, ..Link::default() };
        }
        self.healed.notify_all();
    }

    pub fn bytes_into(&self, node: usize) -> u64 {
        self.state.lock().links.iter().filter(|((_, to), _)| *to == node).map(|(_, link)| link.carried_bytes).sum()
    }

    /// Ends the proxies' threads, once the nodes are gone.
    pub fn close(&self) {
        self.heal();
        let served: Vec<_> = self.state.lock().proxies.keys().copied().collect();
        served.into_iter().for_each(|node| self.stop_serving(node));
    }

    pub fn stop_serving(&self, node: usize) {
        let proxy = self.state.lock().proxies.remove(&node);
        // The proxy's thread notices when it next accepts.
        proxy.into_iter().for_each(|proxy| drop(TcpStream::connect(proxy)));
    }

    fn connect(&self, inbound: TcpStream, to: usize, target: SocketAddr) -> Option<()> {
        let from = self.caller(&inbound)?;
        // Across a cut, not even a refusal comes back.
        self.pass(from, to, 0);
        self.pass(to, from, 0);
        let ends = [inbound, TcpStream::connect(target).ok()?].map(Arc::new);
        for end in &ends {
            end.set_nodelay(true).ok()?;
            let connections = &mut self.state.lock().connections;
            connections.retain(|(_, _, stream)| stream.strong_count() > 0);
            connections.push((from, to, Arc::downgrade(end)));
        }
        thread::scope(|scope| {
            scope.spawn(|| self.pump(&ends[1], &ends[0], to, from));
            self.pump(&ends[0], &ends[1], from, to);
        });
        Some(())
    }

    /// `None` if the connection is from none of the nodes, or its process has died.
    fn caller(&self, inbound: &TcpStream) -> Option<usize> {
        let socket = sockets::far_end(inbound)?;
        let pids = self.state.lock().pids.clone();
        pids.into_iter().find(|&(_, pid)| sockets::is_held_by(pid, socket)).map(|(node, _)| node)
    }

    fn pump(&self, mut source: &TcpStream, mut sink: &TcpStream, from: usize, to: usize) {
        let mut chunk = vec![0; CHUNK_BYTES];
        loop {
            let read = source.read(&mut chunk);
            let len = *read.as_ref().unwrap_or(&0);
            self.pass(from, to, len as u64);
            if len == 0 || sink.write_all(&chunk[..len]).is_err() {
                let _ = sink.shutdown(if matches!(read, Ok(0)) { Shutdown::Write } else { Shutdown::Both });
                return;
            }
        }
    }

    /// Waits until the link would have carried this much.
    fn pass(&self, from: usize, to: usize, bytes: u64) {
        let mut state = self.state.lock();
        self.healed.wait_while(&mut state, |state| state.links.get(&(from, to)).is_some_and(|link| link.cut));
        let link = state.links.entry((from, to)).or_default();
        link.carried_bytes += bytes;
        let Some(bits_per_s) = link.bits_per_s else { return };
        let now = Instant::now();
        let arrival = link.busy_until.unwrap_or(now).max(now) + Duration::from_micros(bytes * 8_000_000 / bits_per_s);
        link.busy_until = Some(arrival);
        drop(state);
        thread::sleep(arrival - now);
    }
}
