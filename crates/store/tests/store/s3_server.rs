//! An S3 server on loopback, whose answers a test chooses.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use md5::{Digest, Md5};
use tidelog_store::{BucketArchive, Result};

/// With these, the client asks no other server for credentials.
const CREDENTIALS: [(&str, &str); 2] = [("access_key_id", "test"), ("secret_access_key", "test")];

pub const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";
/// An entity tag that is no checksum.
const ANY_TAG: &str = "etag: \"0\"";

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

    /// Sends all that comes before a body of `length` bytes, with one further `header`.
    pub fn begin_answer(&mut self, status: u16, header: &str, length: usize) {
        let headers = format!("connection: close\r\ncontent-length: {length}\r\n{header}");
        // The client may have been killed.
        _ = write!(self.stream, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n");
    }

    pub fn answer(self, status: u16, body: impl AsRef<[u8]>) {
        self.answer_with(status, ANY_TAG, body);
    }

    pub fn answer_with(mut self, status: u16, header: &str, body: impl AsRef<[u8]>) {
        self.begin_answer(status, header, body.as_ref().len());
        _ = self.stream.write_all(body.as_ref());
    }

    /// Answers a put with the checksum of its body.
    pub fn confirm(self) {
        let header = format!("etag: {}", tag_of(&self.body));
        self.answer_with(200, &header, "");
    }

    fn key(&self) -> &str {
        self.line().1.splitn(3, '/').nth(2).unwrap_or_default()
    }

    /// Whether its conditions, if it has any, hold for this `object`.
    fn applies_to(&self, object: Option<&Vec<u8>>) -> bool {
        (self.header("if-none-match").is_none() || object.is_none())
            && self.header("if-match").is_none_or(|tag| object.is_some_and(|it| tag_of(it) == tag))
    }

    /// What a server makes of it that does not know the header `name`.
    pub fn without(mut self, name: &str) -> Self {
        self.head.retain(|line| !line.starts_with(name));
        self
    }
}

fn tag_of(bytes: &[u8]) -> String {
    format!("\"{}\"", hex::encode(Md5::digest(bytes)))
}

/// The answer to a listing that finds objects of these keys and sizes.
pub fn listing<'a>(objects: impl IntoIterator<Item = (&'a str, usize)>) -> String {
    let entries = String::from_iter(objects.into_iter().map(|(key, size)| {
        let time = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
    }));
    format!("<ListBucketResult>{entries}</ListBucketResult>")
}

/// What a server holds. Its listings show no folders.
#[derive(Default)]
pub struct Objects {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    /// How many puts have taken effect.
    pub puts: Mutex<u32>,
}

impl Objects {
    /// Whether the object that `request` is about exists.
    pub fn has(&self, request: &Request) -> bool {
        self.objects.lock().unwrap().contains_key(request.key())
    }

    /// Every object, by its key.
    #[allow(dead_code, reason = "only the tests of real processes copy a bucket")]
    pub fn all(&self) -> BTreeMap<String, Vec<u8>> {
        self.objects.lock().unwrap().clone()
    }

    /// Replaces an object, or deletes it.
    #[allow(dead_code, reason = "only the tests of real processes harm a bucket")]
    pub fn set(&self, key: &str, object: Option<Vec<u8>>) {
        let mut objects = self.objects.lock().unwrap();
        objects.remove(key);
        objects.extend(object.map(|it| (key.to_owned(), it)));
    }

    /// Whether the conditions of `request` hold.
    pub fn would_take(&self, request: &Request) -> bool {
        request.applies_to(self.objects.lock().unwrap().get(request.key()))
    }

    /// Stores the body of `request`, whatever its conditions.
    pub fn store(&self, request: &Request) {
        self.objects.lock().unwrap().insert(request.key().to_owned(), request.body.clone());
    }

    pub fn serve(&self, request: Request) {
        let ((method, target), mut objects) = (request.line(), self.objects.lock().unwrap());
        let key = request.key();
        match (method, target.split_once("prefix=")) {
            ("put", _) if !request.applies_to(objects.get(key)) => request.answer(412, ""),
            ("put", _) => {
                *self.puts.lock().unwrap() += 1;
                objects.insert(key.to_owned(), request.body.clone());
                request.confirm();
            }
            ("get", prefix) if target.contains("list-type") => {
                let folder = prefix.unwrap_or_default().1.replace("%2f", "/");
                let is_inside =
                    |key: &str| key.strip_prefix(&folder).is_some_and(|rest| !rest.contains('/'));
                let sizes = objects.iter().map(|(key, bytes)| (&**key, bytes.len()));
                request.answer(200, listing(sizes.filter(|(key, _)| is_inside(key))));
            }
            ("get", _) => match objects.get(key) {
                Some(bytes) => request.answer_with(200, &format!("etag: {}", tag_of(bytes)), bytes),
                None => request.answer(404, NO_SUCH_KEY),
            },
            _ => request.answer(501, ""),
        }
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
