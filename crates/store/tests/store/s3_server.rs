//! An S3 server on loopback, whose answers a test chooses.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use tidelog_store::{BucketArchive, Result};

/// With these, the client asks no other server for credentials.
const CREDENTIALS: [(&str, &str); 2] = [("access_key_id", "test"), ("secret_access_key", "test")];

pub struct Request {
    /// The request line and the headers, in lower case.
    head: Vec<String>,
    pub body: Vec<u8>,
    pub stream: TcpStream,
}

impl Request {
    /// It is `None` if the client hangs up first.
    fn read(stream: TcpStream) -> Option<Self> {
        let mut reader = BufReader::new(stream.try_clone().unwrap());
        let lines = reader.by_ref().lines().map_while(|line| Some(line.ok()?.to_lowercase()));
        let head = lines.take_while(|line| !line.is_empty()).collect();
        let mut request = Self { head, body: Vec::new(), stream };
        request.body =
            vec![0; request.header("content-length").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut request.body).ok()?;
        (!request.head.is_empty()).then_some(request)
    }

    /// The method and the target.
    pub fn line(&self) -> (&str, &str) {
        let mut words = self.head[0].split(' ');
        (words.next().unwrap(), words.next().unwrap())
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    /// Sends all that comes before a body of `length` bytes.
    pub fn begin_answer(&mut self, status: u16, length: usize) {
        let headers = format!("connection: close\r\ncontent-length: {length}\r\netag: \"0\"");
        // The client may have been killed.
        _ = write!(self.stream, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n");
    }

    pub fn answer(mut self, status: u16, body: impl AsRef<[u8]>) {
        self.begin_answer(status, body.as_ref().len());
        _ = self.stream.write_all(body.as_ref());
    }
}

/// What a server holds. Its listings are always empty, and it has no request to delete many objects.
#[derive(Default)]
pub struct Objects {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    /// How many puts have taken effect.
    pub puts: Mutex<u32>,
}

impl Objects {
    pub fn serve(&self, request: Request) {
        let ((method, name), mut objects) = (request.line(), self.objects.lock().unwrap());
        let (status, body) = match method {
            "put" if request.header("if-none-match").is_some() && objects.contains_key(name) => {
                (412, Vec::new())
            }
            "put" => {
                *self.puts.lock().unwrap() += 1;
                objects.insert(name.to_owned(), request.body.clone());
                (200, Vec::new())
            }
            "get" if name.contains("list-type") => (200, b"<ListBucketResult/>".to_vec()),
            "get" => objects.get(name).map_or((404, Vec::new()), |it| (200, it.clone())),
            "delete" => (objects.remove(name).map_or(404, |_| 204), Vec::new()),
            _ => (501, Vec::new()),
        };
        request.answer(status, body);
    }
}

/// Has `handle` take each request on a thread of its own, and returns the endpoint.
pub fn serve(handle: impl Fn(Request) + Send + Sync + 'static) -> String {
    let (listener, handle) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(handle));
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming() {
            let handle = handle.clone();
            thread::spawn(move || Request::read(stream.unwrap()).map(&*handle));
        }
    });
    endpoint
}

/// The archive `s3://acme/tidelog` at `endpoint`. It sees no `variables` but these.
pub fn bucket_with(
    endpoint: &str,
    variables: &[(&str, &str)],
    options: &[(&str, &str)],
) -> Result<BucketArchive> {
    let variables = variables.iter().map(|(name, value)| (name.to_string(), value.to_string()));
    let options =
        [&[("endpoint", endpoint), ("allow_http", "true")], &CREDENTIALS, options].concat();
    BucketArchive::with_variables("s3://acme/tidelog", variables, options)
}

pub fn bucket_at(endpoint: &str) -> BucketArchive {
    bucket_with(endpoint, &[], &[]).unwrap()
}
