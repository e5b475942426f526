//! Buckets that were set up wrongly, as when several validators were given one prefix.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Barrier},
    thread,
};

use parking_lot::Mutex;
use tidelog_core::ValidatorId;
use tidelog_store::{Archive, BucketArchive, MemoryDisk, Settings, Store};

use crate::history::settings;

/// An S3 server that holds back every put until two have come, so that each of two validators has
/// found the prefix empty before either has claimed it. Its listings are always empty.
struct Server {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    two_puts: Barrier,
    /// How many puts have taken effect.
    puts: Mutex<u32>,
}

impl Server {
    fn start() -> (Arc<Self>, String) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let server = Arc::new(Self {
            objects: Mutex::default(),
            two_puts: Barrier::new(2),
            puts: Mutex::default(),
        });
        let started = server.clone();
        thread::spawn(move || {
            for stream in listener.incoming() {
                let server = server.clone();
                thread::spawn(move || server.serve(stream.unwrap()));
            }
        });
        (started, endpoint)
    }

    fn serve(&self, mut stream: TcpStream) {
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map(|line| line.unwrap().to_lowercase());
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; header("content-length: ").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).unwrap();

        let (method, rest) = head[0].split_once(' ').unwrap();
        let (code, answer) = match method {
            "put" => (self.put(rest, body, header("if-none-match: ").is_some()), Vec::new()),
            _ if rest.contains("list-type") => (200, b"<ListBucketResult/>".to_vec()),
            _ => self.objects.lock().get(rest).map_or((404, Vec::new()), |it| (200, it.clone())),
        };
        let head = format!(
            "HTTP/1.1 {code} \r\nconnection: close\r\ncontent-length: {}\r\netag: \"0\"\r\n\r\n",
            answer.len()
        );
        stream.write_all(&[head.as_bytes(), &answer].concat()).unwrap();
    }

    fn put(&self, name: &str, body: Vec<u8>, only_if_absent: bool) -> u16 {
        self.two_puts.wait();
        let mut objects = self.objects.lock();
        if only_if_absent && objects.contains_key(name) {
            return 412;
        }
        *self.puts.lock() += 1;
        objects.insert(name.to_owned(), body);
        200
    }
}

#[test]
fn of_two_validators_that_find_a_prefix_empty_only_one_gets_it() {
    let (server, endpoint) = Server::start();
    let claim = |me| {
        let options =
            [("endpoint", &*endpoint), ("allow_http", "true"), ("skip_signature", "true")];
        let bucket = Arc::new(BucketArchive::new("s3://acme/tidelog", options).unwrap());
        let settings = Settings { me: ValidatorId(me), ..settings() };
        let (store, _) = Store::open(Arc::new(MemoryDisk::new(0)), bucket, settings).unwrap();
        store.claim_archive().map_err(|refusal| refusal.to_string())
    };
    let claims = thread::scope(|scope| {
        [0, 1].map(|me| scope.spawn(move || claim(me))).map(|claim| claim.join().unwrap())
    });
    let winner = claims.iter().position(Result::is_ok).unwrap();
    let refusal = claims[1 - winner].as_ref().unwrap_err();
    assert!(refusal.contains(&format!("it belongs to validator {winner}")), "{refusal}");
    assert_eq!(*server.puts.lock(), 1, "the name of the owner was overwritten");
}

#[test]
fn an_endpoint_without_tls_is_refused_unless_that_is_allowed() {
    let options = [("endpoint", "http://127.0.0.1:9"), ("allow_http", "false")];
    let refusal = BucketArchive::new("s3://acme/tidelog", options).err().unwrap().to_string();
    assert!(refusal.contains(r#"allow_http = "true""#), "{refusal}");
}

#[test]
fn a_request_that_fails_says_why() {
    // It never answers, though the kernel accepts connections for it.
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", server.local_addr().unwrap());
    let options = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("skip_signature", "true"),
        ("timeout", "10ms"),
    ];
    let bucket = BucketArchive::new("s3://acme/tidelog", options).unwrap();
    let failure = bucket.get("owner").unwrap_err().to_string();
    assert!(failure.contains("timed out"), "{failure}");
}
