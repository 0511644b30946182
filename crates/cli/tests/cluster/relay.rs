//! A proxy before a node, at which a test can hold a request back, or break it.

use crate::harness::Cluster;
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

pub enum Verdict {
    Pass,
    /// The answer breaks off after this many bytes.
    CutAfter(u64),
    /// The rest of the answer waits for this to run.
    PauseAfter(u64, Box<dyn FnOnce() + Send>),
    /// Once the node has answered, this runs. The client then gets a gateway's error with that status, or nothing.
    Replace(Option<u16>, Box<dyn FnOnce() + Send>),
    /// The node hears nothing. A success, or a body with an `error`, is given in its name.
    Answer(u16, serde_json::Value),
    /// The answer, head and body, is text. The client gets what this makes of it.
    Edit(Box<dyn FnOnce(String) -> String + Send>),
}

type Rule = Arc<dyn Fn(&str) -> Verdict + Send + Sync>;

pub struct Relay {
    pub url: String,
    rule: Arc<Mutex<Rule>>,
}

impl Relay {
    pub fn to(port: u16) -> Self {
        Self::serve(TcpListener::bind("127.0.0.1:0").unwrap(), port)
    }

    /// A cluster of one node, whose routes lead to the relay. So does its endpoint, which gets a request whose route is not yet known.
    pub fn with_cluster() -> (Self, Cluster) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, mut cluster) = (listener.local_addr().unwrap(), Cluster::start("--nodes 1"));
        let relay = Self::serve(listener, cluster.port);
        cluster.stop();
        cluster.try_start(&format!("--nodes 1 --set http.advertise={address}")).unwrap();
        cluster.endpoint_port = address.port();
        (relay, cluster)
    }

    pub fn serve(listener: TcpListener, port: u16) -> Self {
        let rule: Rule = Arc::new(|_| Verdict::Pass);
        let relay = Self { url: format!("http://{}", listener.local_addr().unwrap()), rule: Arc::new(rule.into()) };
        let rule = relay.rule.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let rule = rule.lock().unwrap().clone();
                thread::spawn(move || pass_on(client, port, rule));
            }
        });
        relay
    }

    /// `rule` gets the first line of each request, which waits meanwhile.
    pub fn set(&self, rule: impl Fn(&str) -> Verdict + Send + Sync + 'static) {
        *self.rule.lock().unwrap() = Arc::new(rule);
    }
}

/// The header that names the cluster: that of the rest of this request's head, or else the node's.
fn cluster_line(request: &mut impl BufRead, port: u16) -> Option<String> {
    let find = |head: &mut dyn BufRead| {
        let mut lines = head.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        lines.find(|line| line.starts_with("oncekv-cluster:")).map(|line| line + "\r\n")
    };
    find(request).or_else(|| {
        let mut node = TcpStream::connect(("127.0.0.1", port)).ok()?;
        node.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").ok()?;
        find(&mut BufReader::new(node))
    })
}

/// One request a connection.
fn pass_on(mut client: TcpStream, port: u16, rule: Rule) -> io::Result<()> {
    let (mut request, mut line) = (BufReader::new(client.try_clone()?), String::new());
    request.read_line(&mut line)?;
    let (mut replacement, mut edit) = (None, None);
    let (most_bytes, pause) = match rule(&line) {
        Verdict::Pass => (u64::MAX, None),
        Verdict::CutAfter(bytes) => (bytes, None),
        Verdict::PauseAfter(bytes, run) => (bytes, Some(run)),
        Verdict::Replace(status, run) => {
            replacement = Some((status, run));
            (0, None)
        }
        Verdict::Edit(make) => {
            edit = Some(make);
            (0, None)
        }
        Verdict::Answer(status, body) => {
            let head = format!("HTTP/1.1 {status} \r\nConnection: close\r\nContent-Length: {}", body.to_string().len());
            let name =
                (status == 200 || body.get("error").is_some()).then(|| cluster_line(&mut request, port)).flatten();
            client.write_all(format!("{head}\r\n{}\r\n{body}", name.unwrap_or_default()).as_bytes())?;
            return io::copy(&mut request, &mut io::sink()).map(drop);
        }
    };
    let mut node = TcpStream::connect(("127.0.0.1", port))?;
    node.write_all(format!("{line}Connection: close\r\n").as_bytes())?;
    let mut answer = node.try_clone()?.take(most_bytes);
    thread::spawn(move || (io::copy(&mut request, &mut node), node.shutdown(Shutdown::Both)));
    io::copy(&mut answer, &mut client)?;
    if let Some((status, run)) = replacement {
        answer.get_mut().read_exact(&mut [0])?;
        run();
        status
            .iter()
            .try_for_each(|it| write!(client, "HTTP/1.1 {it} \r\nConnection: close\r\nContent-Length: 0\r\n\r\n"))?;
    }
    if let Some(edit) = edit {
        let text = io::read_to_string(answer.get_mut())?;
        let edited = edit(text.clone());
        let body_bytes = |text: &str| format!("content-length: {}\r\n", text.split_once("\r\n\r\n").unwrap().1.len());
        client.write_all(edited.replacen(&body_bytes(&text), &body_bytes(&edited), 1).as_bytes())?;
    }
    if let Some(run) = pause {
        run();
        io::copy(answer.get_mut(), &mut client)?;
    }
    client.shutdown(Shutdown::Both)
}
